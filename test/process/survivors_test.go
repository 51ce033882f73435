package process_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/cluster"
	"github.com/novellastream/chunkpay/internal/load/cluster/clustertest"
	"github.com/novellastream/chunkpay/payword"
)

// requireBrokerRefusal runs broker 3 on the cluster directory, until it exits with expectedMessage.
func (h *harness) requireBrokerRefusal(directory, expectedMessage string) {
	h.t.Helper()
	output, err := exec.CommandContext(h.ctx, clustertest.BuildExecutable(h.t), "broker", "--id", "3", "--dir", directory).CombinedOutput()
	if err == nil || !strings.Contains(string(output), expectedMessage) {
		h.t.Fatalf("the broker ended with %v, expected %q:\n%s", err, expectedMessage, output)
	}
}

func TestDiskFromBeforeARestoreIsRefused(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	subject, survivor := h.createAccount(payword.Cash, 1000), cluster.Broker(3)
	// The second round meets the disk of an earlier restore.
	for round, expectedCash := range []string{"1500", "2000"} {
		testutil.RequireNoError(t, h.Kill(survivor))
		host := t.TempDir()
		copyPaths(t, host, os.DirFS(h.Config.Directory), config.FileName, "keys", "data/broker-3")
		h.requireOutput("deposit "+subject+" 500 --reference "+expectedCash, true, "")
		h.requireOutput("backup", true, "Archived")
		for id := range uint16(2) {
			testutil.RequireNoError(t, h.Kill(cluster.Broker(id+1)))
		}
		h.applyToBrokers(h.WipeDisk)
		h.requireOutput("restore", true, "Restored")
		for id := range uint16(2) {
			testutil.RequireNoError(t, h.Restart(cluster.Broker(id+1)))
		}

		h.requireBrokerRefusal(host, "the cluster has been restored")
		bundlePath := filepath.Join(t.TempDir(), "bundle")
		h.requireOutput("bundle broker-3 --output "+bundlePath, true, "")
		output, err := exec.CommandContext(h.ctx, clustertest.BuildExecutable(t), "join", "--dir", host, bundlePath).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "move that directory away") {
			t.Fatalf("join ended with %v in round %d, expected it to refuse the old disk: %s", err, round, output)
		}
		copyPaths(t, host, os.DirFS(h.Config.Directory), config.FileName)
		h.requireBrokerRefusal(host, "the cluster has been restored")
		testutil.RequireNoError(t, os.Remove(filepath.Join(host, "data/broker-3/superseded")))
		h.requireBrokerRefusal(host, "If the disk is from before that restore")

		testutil.RequireNoError(t, h.WipeDisk(survivor))
		testutil.RequireNoError(t, h.Restart(survivor))
		testutil.RequireNoError(t, h.WaitUntilReady(h.ctx, h.ListNodes()...))
		h.requireOutput("balance "+subject, true, expectedCash)
		h.requireBalancedAudit()
	}
}

func TestUnfinishedRestoreIsRefusedAndRepeated(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	subject := h.createAccount(payword.Cash, 777)
	h.requireOutput("backup", true, "Archived")
	h.applyToBrokers(h.Kill)
	h.applyToBrokers(h.WipeDisk)
	// A directory at the name of the temporary file makes the last write of the restore fail.
	obstacle := h.Config.ResolvePath("." + config.FileName + ".partial")
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(obstacle, "content"), 0o700))
	h.requireOutput("restore", false, obstacle)
	h.requireBrokerRefusal(h.Config.Directory, "`chunkpay restore` did not finish")
	h.requireOutput("bundle broker-1 --output "+filepath.Join(t.TempDir(), "bundle"), false, "`chunkpay restore` did not finish")

	testutil.RequireNoError(t, os.RemoveAll(obstacle))
	h.requireOutput("restore", true, "Restored 1 accounts")
	// This is the state after a kill between the releases of two disks.
	testutil.RequireNoError(t, os.Mkdir(filepath.Join(h.Config.DataDirectory(3), config.RestoreStagingName), 0o700))
	h.requireOutput("restore", true, "Finished the interrupted restore")
	h.requireOutput("restore", false, "is not empty")
	h.restartBrokers()
	h.requireOutput("balance "+subject, true, "777")
	h.requireBalancedAudit()
}
