package process_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
)

func TestBrokerRefusesARuntimeDirectoryThatRollsBackWithItsDisk(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	const warning = "one more reboot"
	h := startCluster(t)
	hasWarning := func() bool { return h.hasShardAtMinimumQuorum(0) || h.hasShardAtMinimumQuorum(1) }
	h.waitUntil("no shard is at its minimum quorum", func() bool { return !hasWarning() })
	testutil.RequireNoError(t, h.Kill(cluster.Broker(3)))
	h.waitForOutput("status", warning)
	h.waitUntil("a metric warns", hasWarning)

	h.rebootBroker(2)
	h.waitForOutput("status", "for nodes [3] to answer")

	testutil.RequireNoError(t, h.Restart(cluster.Broker(3)))
	testutil.RequireNoError(t, h.WaitUntilReady(h.ctx, h.ListNodes()...))
	h.waitUntil("the warning ends", func() bool {
		output, err := h.runCommand("status")
		return err == nil && !regexp.MustCompile(warning).MatchString(output) && !hasWarning()
	})
}

// rebootBroker restarts a broker without its runtime record.
func (h *harness) rebootBroker(id uint16) {
	h.t.Helper()
	testutil.RequireNoError(h.t, h.Kill(cluster.Broker(id)))
	testutil.RequireNoError(h.t, broker.RemoveRuntimeRecord(h.Config, id))
	testutil.RequireNoError(h.t, h.Restart(cluster.Broker(id)))
}

func TestDocumentedDeploymentSurvivesADeadBrokerAndAReboot(t *testing.T) {
	t.Parallel()
	hosts := regexp.MustCompile(`chunkpay init .*--brokers (\S+)`).FindSubmatch(testutil.Must(os.ReadFile("../../docs/deployment.md")))[1]
	h := startClusterWith(t, cluster.Options{BrokerCount: 1 + strings.Count(string(hosts), ","), GatewayCount: 1, Configure: func(settings *config.Cluster) {
		settings.ShardCount, settings.Broker.RebuildDelay = 4, 2*time.Second
	}})
	subject := h.createAccount(payword.Cash, 777)
	testutil.RequireNoError(t, h.Kill(cluster.Broker(3)))
	h.waitUntil("the dead broker's replicas are rebuilt", func() bool {
		status, err := h.admin.GetStatus(h.ctx)
		return err == nil && status.Serving && status.Brokers[2].ReplicaCount == 0
	})
	h.rebootBroker(2)
	testutil.RequireNoError(t, h.WaitUntilReady(h.ctx, cluster.Broker(2)))
	testutil.RequireEqual(t, "cash", testutil.Must(h.admin.GetAccount(h.ctx, subject)).Cash, 777)
	h.requireBalancedAudit()
}

func TestStatusGivesTheLosslessRecoveryFirst(t *testing.T) {
	const advice = "Start brokers [3], on new hosts if necessary. If a disk is lost, start its broker with an empty data directory"
	t.Parallel()
	h := startCluster(t)
	subject := h.createAccount(payword.Cash, 777)
	h.applyToBrokers(h.Kill)
	h.rebootBroker(1)
	h.waitForOutput("status", "for nodes [2 3] to answer")
	if output, _ := h.runCommand("status"); strings.Contains(output, "empty data directory") {
		t.Errorf("status advises an empty disk although only one disk of three answers:\n%s", output)
	}
	h.rebootBroker(2)
	h.waitForOutput("status", advice)

	testutil.RequireNoError(t, h.WipeDisk(cluster.Broker(3)))
	h.rebootBroker(3)
	testutil.RequireNoError(t, h.WaitUntilReady(h.ctx, h.ListNodes()...))
	testutil.RequireEqual(t, "cash", testutil.Must(h.admin.GetAccount(h.ctx, subject)).Cash, 777)
	testutil.RequireEqual(t, "loss count", len(testutil.Must(h.admin.RunAudit(h.ctx)).Losses), 0)
}
