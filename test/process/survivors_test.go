package process_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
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
		h.followRestore()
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

func TestRestoreWithAHostDownSaysHowToServe(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	subject, down := h.createAccount(payword.Cash, 777), cluster.Broker(3)
	h.requireOutput("backup", true, "Archived")
	h.applyToBrokers(h.Kill)
	h.applyToBrokers(h.WipeDisk)
	h.requireOutput("restore", true, "If a listed host is down, start its broker on another host")
	h.followRestore()
	testutil.RequireNoError(t, errors.Join(h.WipeDisk(down), h.Restart(cluster.Broker(1)), h.Restart(cluster.Broker(2))))
	h.waitUntil("status fails with the advice", func() bool {
		output, err := h.runCommand("status")
		return err != nil && strings.Contains(output, "Start brokers [3], on new hosts if necessary. If a disk is lost, start its broker with an empty data directory")
	})
	testutil.RequireNoError(t, errors.Join(h.Restart(down), h.WaitUntilReady(h.ctx, h.ListNodes()...)))
	h.requireOutput("balance "+subject, true, "777")
	h.requireBalancedAudit()
}

func TestUpRefusesAClusterOfOtherHosts(t *testing.T) {
	t.Parallel()
	settings, directory := config.NewCluster(), t.TempDir()
	settings.Origin.Address = "127.0.0.1:1"
	// The addresses are reserved for documentation. The directory has no keys, so no node can start or dial them.
	for id := uint16(1); id <= 3; id++ {
		settings.Brokers = append(settings.Brokers, config.Node{ID: id, Address: fmt.Sprintf("192.0.2.%d:7100", id), AdminAddress: fmt.Sprintf("192.0.2.%d:7101", id)})
	}
	settings.Gateways, settings.Directory = []config.Node{{ID: 1, Address: "127.0.0.1:2", AdminAddress: "127.0.0.1:3"}}, directory
	settings.ID = strings.Repeat("a", 32)
	settings.RecordFounders()
	testutil.RequireNoError(t, settings.Save())
	command := exec.CommandContext(t.Context(), clustertest.BuildExecutable(t), "up")
	command.Env = append(os.Environ(), "CHUNKPAY_DIR="+directory)
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "has brokers on other hosts") {
		t.Errorf("up ended with %v, expected a refusal: %s", err, output)
	}
	testutil.RequireEqual(t, "count of files in the directory", len(testutil.Must(os.ReadDir(directory))), 1)
}
