package process_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
)

// A service manager restarts a broker whose disk is lost, so an operator can pass disks that have no replica.
func TestImportOfFiveReplicasCountsNoEmptyDisk(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{BrokerCount: 5, GatewayCount: 1, Configure: func(settings *config.Cluster) {
		settings.ShardCount, settings.ReplicaCount = 1, 5
	}})
	subject := h.createAccount(payword.Cash, 1000)
	// The audit returns once every replica has that write.
	h.requireBalancedAudit()
	h.applyToBrokers(h.Kill)
	majority := h.Config.DataDirectory(1) + " " + h.Config.DataDirectory(3) + " " + h.Config.DataDirectory(5)
	h.requireOutput("backup --archive "+t.TempDir()+" --from-disk "+majority, true, "has a majority")

	for id := uint16(3); id <= 5; id++ {
		testutil.RequireNoError(t, h.WipeDisk(cluster.Broker(id)))
	}
	h.applyToBrokers(h.Restart)
	h.waitUntil("every broker has a log", func() bool {
		return len(testutil.Must(filepath.Glob(h.Config.ResolvePath("data/broker-[345]/log/0*[0-9a-f]")))) >= 3
	})
	h.applyToBrokers(h.Kill)
	listDisks := h.moveDisks()

	// The logs have every entry, so damage to the feeds must not stop the import.
	for _, path := range testutil.Must(filepath.Glob(filepath.Dir(listDisks(1)) + "/broker-[12]/feed/*/*.entries")) {
		testutil.RequireNoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	}
	h.restoreFromDisks(listDisks(1, 2, 3, 4, 5), "has a minority")
	testutil.RequireEqual(t, "cash", h.readCash(subject), 1000)
}
