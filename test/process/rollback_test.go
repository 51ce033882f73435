package process_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// startWithDiskCopies starts a cluster of one shard, and returns it with the function that rolls all disks back to this moment.
func startWithDiskCopies(t *testing.T) (h *harness, rollBack func()) {
	return startExecutableWithDiskCopies(t, clustertest.BuildExecutable(t))
}

func startExecutableWithDiskCopies(t *testing.T, executable string) (h *harness, rollBack func()) {
	h = startClusterWith(t, cluster.Options{GatewayCount: gatewayCount, Executable: executable, Configure: func(settings *config.Cluster) {
		settings.ShardCount, settings.Broker.RuntimeDirectory = 1, "none"
	}})
	h.createAccount(payword.Cash, 1)
	h.applyToBrokers(h.Terminate)
	copies, copiedAt := t.TempDir(), time.Now()
	copyPaths(t, copies, os.DirFS(h.Config.Directory), "data")
	h.restartBrokers()
	return h, func() {
		h.applyToBrokers(h.Terminate)
		copyPaths(t, h.Config.Directory, os.DirFS(copies), "data")
		time.Sleep(time.Until(copiedAt.Add(history.MaxTimeStep)))
		h.restartBrokers()
	}
}

// readLastIndex returns the length of the longest log of shard 0.
func (h *harness) readLastIndex() (lastIndex uint64) {
	for _, replica := range testutil.Must(h.admin.GetStatus(h.ctx)).Shards[0].Replicas {
		lastIndex = max(lastIndex, replica.LastIndex)
	}
	return lastIndex
}

func TestBackupThatWasStoppedDuringARollbackKeepsItsWrites(t *testing.T) {
	t.Parallel()
	h, rollBack := startWithDiskCopies(t)
	subject := h.createAccount(payword.Cash, 4242)
	h.requireOutput("backup", true, "Archived")
	archivedIndex := h.readLastIndex()
	rollBack()
	h.waitUntil("the shard has passed the archive", func() bool {
		h.createAccount(payword.Cash, 1)
		return h.readLastIndex() > archivedIndex+10
	})
	h.requireOutput("backup", false, "as after a rollback of their disks")
	stoppedAt := time.Now()
	h.restoreFromArchive()
	h.requireOutput("balance "+subject, true, "4242")
	var resumedAt time.Time
	h.waitUntil("a leader has confirmed the end of the loss", func() bool {
		resumedAt = testutil.Must(h.admin.RunAudit(h.ctx)).Losses[0].ResumedAt
		return !resumedAt.IsZero()
	})
	if resumedAt.Before(stoppedAt) || resumedAt.After(time.Now()) {
		t.Errorf("the loss ends at %v, expected a time from %v to now", resumedAt, stoppedAt)
	}
}

func TestRestoreAfterARollbackRefusesTheChainsOfTheRolledBackDisks(t *testing.T) {
	t.Parallel()
	h, rollBack := startWithDiskCopies(t)
	payerName, payeeName := h.createAccount(payword.Allowance, 1_000_000), h.createAccount(payword.Cash, 1)
	payee := h.connectDevice(payeeName, 0)
	archived := h.openChain(h.connectDevice(payerName, 0), payee, 8)
	h.requireOutput("backup", true, "Archived")
	// Chain numbers follow whole seconds.
	time.Sleep(time.Second)
	rollBack()
	lost := h.openChain(h.connectDevice(h.createAccount(payword.Allowance, 1_000_000), 0), payee, 64)
	h.restoreFromArchive()
	testutil.RequireEqual(t, "code of the lost chain", h.redeemUntilFinal(payee, lost.buildRedeem(64, false)).Code, protocol.CodeChainLost)
	testutil.RequireEqual(t, "code of the archived chain", h.redeemUntilFinal(payee, archived.buildRedeem(8, false)).Code, protocol.CodeOK)
	testutil.RequireEqual(t, "payee's cash", h.readBalance(payee).Cash, 1+8*earning)
	h.requireBalancedAudit()
}

func TestGatewayFollowsTheSettingsOfRolledBackDisks(t *testing.T) {
	t.Parallel()
	h, rollBack := startWithDiskCopies(t)
	surviving := h.connectRouter()
	for _, newPrice := range []uint32{110, 120, 130} {
		h.changePrice(surviving, newPrice)
	}
	rollBack()
	h.changePrice(surviving, 150)
}

// The backup of release 0.5.0 could accept a rollback, and so its archives can have a deposit twice.
func TestReconcileReportsARepeatWhoseFirstEventPrecedesSince(t *testing.T) {
	t.Parallel()
	release := clustertest.BuildRelease(t)
	h, rollBack := startExecutableWithDiskCopies(t, release)
	path := filepath.Join(t.TempDir(), "deposits.csv")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("account,amount,class,reference\nalice,1000,cash,card-1\n"), 0o600))
	h.requireOutput("deposit --csv "+path, true, "Applied 1 deposits")
	h.requireSuccessOf(release, "backup")
	archivedIndex, since := h.readLastIndex(), time.Now().UTC().Format(time.RFC3339Nano)
	rollBack()
	h.waitUntil("the shard has passed the archive", func() bool {
		h.requireOutput("settings --quality-price "+fmt.Sprint(h.readLastIndex()), true, "")
		return h.readLastIndex() > archivedIndex
	})
	h.requireOutput("deposit --csv "+path, true, "Applied 1 deposits")
	h.requireOutput("backup --accept-data-loss", false, "it has been removed. To keep rolled-back disks")
	h.requireSuccessOf(release, "backup --accept-data-loss")
	h.requireOutput("reconcile --since "+since+" "+path, false, `"cause":"repeated"`)
}
