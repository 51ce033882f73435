package process_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
)

// Release 0.5.0 could override a shard and abandon a restore. Its archives record both, and this release must read them.

func startOneShardOfTheRelease(t *testing.T) (h *harness, release string) {
	release = clustertest.BuildRelease(t)
	options := cluster.Options{GatewayCount: gatewayCount, Executable: release, Configure: func(settings *config.Cluster) { settings.ShardCount = 1 }}
	return startClusterWith(t, options), release
}

// overrideWith makes broker 1 the only voter of every shard, which then has at least minGeneration.
func (h *harness) overrideWith(release string, minGeneration uint16) {
	h.t.Helper()
	h.waitUntil("the override has started a generation in every shard", func() bool {
		// It fails until the shards have no leader.
		_ = exec.CommandContext(h.ctx, release, "broker", "override", "1", "--accept-data-loss", "--dir", h.Config.Directory).Run()
		status, err := h.admin.GetStatus(h.ctx)
		return err == nil && !slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool { return shard.Generation < minGeneration })
	})
}

// abandonRestore returns from the first restore to the data directories in earlierPath.
func (h *harness) abandonRestore(earlierPath string) {
	h.t.Helper()
	h.applyToBrokers(h.Kill)
	testutil.RequireNoError(h.t, os.RemoveAll(h.Config.ResolvePath("data")))
	testutil.RequireNoError(h.t, os.Rename(earlierPath, h.Config.ResolvePath("data")))
	abandoned := testutil.Must(config.Load(h.Config.Directory))
	abandoned.Restore, abandoned.OverrideGeneration = config.Restore{}, abandoned.Restore.Generation
	testutil.RequireNoError(h.t, abandoned.Save())
	h.restartBrokers()
}

func TestReconcileAcceptsTheRepeatOfADepositThatAnOverrideLost(t *testing.T) {
	t.Parallel()
	h, release := startOneShardOfTheRelease(t)
	first, second, third := cluster.Broker(1), cluster.Broker(2), cluster.Broker(3)
	path := filepath.Join(t.TempDir(), "deposits.csv")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("account,amount,class,reference\nalice,1000,cash,card-1\n"), 0o600))
	h.requireBalancedAudit()
	testutil.RequireNoError(t, h.Kill(first))
	h.requireOutput("deposit --csv "+path, true, "Applied 1 deposits")
	h.requireOutput("backup", true, "Archived")
	testutil.RequireNoError(t, errors.Join(h.Kill(second), h.Kill(third), h.Restart(first)))
	h.overrideWith(release, 1)
	h.requireOutput("deposit --csv "+path, true, "Applied 1 deposits")
	h.requireOutput("backup", true, "Archived")
	h.requireOutput("reconcile "+path, true, "1 rows match the files")
}

func TestReconcileSinceReportsTheDepositsThatAnAbandonedRestoreBringsBack(t *testing.T) {
	t.Parallel()
	h, release := startOneShardOfTheRelease(t)
	earlierPath := filepath.Join(t.TempDir(), "data")
	h.createAccount(payword.Cash, 1111)
	h.requireSuccessOf(release, "backup")
	h.createAccount(payword.Cash, 4242)
	// The end of a comparison is printed in whole seconds.
	time.Sleep(time.Second)
	h.applyToBrokers(h.Kill)
	testutil.RequireNoError(t, os.Rename(h.Config.ResolvePath("data"), earlierPath))
	h.requireSuccessOf(release, "restore")
	h.restartBrokers()
	h.requireSuccessOf(release, "backup")
	requireFinding := func(line, expectedAmount string) (end string) {
		output, err := h.runCommand(line)
		if amounts := regexp.MustCompile(`"amount":(\d+)`).FindAllStringSubmatch(output, -1); err == nil || len(amounts) != 1 || amounts[0][1] != expectedAmount {
			t.Fatalf("%s ended with %v, expected a failure with only the deposit of %s: %s", line, err, expectedAmount, output)
		}
		return regexp.MustCompile(`The comparison ends at (\S+)\.`).FindStringSubmatch(output)[1]
	}
	end := requireFinding("reconcile", "1111")

	time.Sleep(time.Second)
	h.abandonRestore(earlierPath)
	h.requireSuccessOf(release, "settings --quality-price 7")
	h.requireSuccessOf(release, "backup")
	laterEnd := requireFinding("reconcile --since "+end, "4242")
	h.requireOutput("reconcile --since "+laterEnd, true, "no admin operation")

	for _, path := range testutil.Must(filepath.Glob(h.Config.ResolvePath("archive/shard-*/*/*.snapshot"))) {
		testutil.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-2*time.Hour)))
	}
	h.requireOutput("backup --retain 1h", true, "Archived")
	if paths := testutil.Must(filepath.Glob(h.Config.ResolvePath("archive/shard-*/timeline-000001/*.snapshot"))); len(paths) > 0 {
		t.Fatalf("the retention has kept %v of the abandoned restore", paths)
	}
	requireFinding("reconcile --since "+end, "4242")
	h.requireOutput("reconcile --since "+laterEnd, true, "no admin operation")

	h.applyToBrokers(h.Terminate)
	h.requireOutput("backup --from-disk "+h.moveDisks()(1, 2, 3), true, "has a majority of its disks, and is archived until")
	h.requireOutput("restore", true, "Restored 2 accounts and 0 open chains")
	testutil.RequireEqual(t, "generation after the abandoned one", testutil.Must(config.Load(h.Config.Directory)).Restore.Generation, 2)
}
