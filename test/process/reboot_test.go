package process_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker"
	"github.com/novellastream/chunkpay/internal/load/cluster"
	"github.com/novellastream/chunkpay/internal/load/cluster/clustertest"
)

func TestBrokerRefusesARuntimeDirectoryThatRollsBackWithItsDisk(t *testing.T) {
	h := startCluster(t)
	testutil.RequireNoError(t, h.Terminate(cluster.Broker(1)))
	// The temporary directory may be a tmpfs, unlike that of the binary.
	onDisk := filepath.Join(filepath.Dir(clustertest.BuildExecutable(t)), "runtime")
	link := filepath.Join(t.TempDir(), "link")
	testutil.RequireNoError(t, os.Symlink(filepath.Dir(onDisk), link))
	for directory, expectedMessage := range map[string]string{
		onDisk: "is not on a tmpfs", link: "is not on a tmpfs",
		filepath.Join(h.Config.DataDirectory(1), "runtime"): "is inside the data directory",
	} {
		changed := *h.Config
		changed.Broker.RuntimeDirectory = directory
		testutil.RequireNoError(t, changed.Save())
		h.requireOutput("broker --id 1", false, expectedMessage)
	}
}

// hasShardAtMinimumQuorum reads the metrics of a broker.
func (h *harness) hasShardAtMinimumQuorum(brokerIndex int) bool {
	metrics := testutil.Must(testutil.FetchText(h.viewerTLS, "https://"+h.Config.Brokers[brokerIndex].AdminAddress+"/metrics"))
	return regexp.MustCompile(`chunkpay_replica_at_minimum_quorum\{.*\} 1`).MatchString(metrics)
}

func TestStatusWarnsWhileOneRebootWouldStopAShard(t *testing.T) {
	const warning = "one more reboot"
	h := startCluster(t)
	hasWarning := func() bool { return h.hasShardAtMinimumQuorum(0) || h.hasShardAtMinimumQuorum(1) }
	h.waitUntil("no shard is at its minimum quorum", func() bool { return !hasWarning() })
	testutil.RequireNoError(t, h.Kill(cluster.Broker(3)))
	h.waitForOutput("status", warning)
	h.waitUntil("a metric warns", hasWarning)

	testutil.RequireNoError(t, h.Kill(cluster.Broker(2)))
	testutil.RequireNoError(t, broker.RemoveRuntimeRecord(h.Config, 2))
	testutil.RequireNoError(t, h.Restart(cluster.Broker(2)))
	h.waitForOutput("status", "for nodes [3] to answer")

	testutil.RequireNoError(t, h.Restart(cluster.Broker(3)))
	testutil.RequireNoError(t, h.WaitUntilReady(h.ctx, h.ListNodes()...))
	h.waitUntil("the warning ends", func() bool {
		output, err := h.runCommand("status")
		return err == nil && !regexp.MustCompile(warning).MatchString(output) && !hasWarning()
	})
}
