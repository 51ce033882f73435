package archive

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// captureDisks returns a function that rolls every shard back to its present state, and restarts it.
func (c *testCluster) captureDisks() (rollBack func()) {
	var disks [testShardCount]bytes.Buffer
	for id, keeper := range c.keepers {
		snapshot := keeper.Snapshot()
		testutil.Must(snapshot.WriteTo(&disks[id]))
		snapshot.Release()
	}
	return func() {
		c.dropRecords()
		for id, keeper := range c.keepers {
			testutil.RequireNoError(c.t, keeper.Restore(bytes.NewReader(disks[id].Bytes())))
		}
		c.electLeaders()
	}
}

func TestBackupRefusesARolledBackCluster(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeShards()
	c.runSteps(100)
	rollBack := c.captureDisks()
	c.runSteps(100)
	c.writeTexts(c.accounts[0], "archived")
	c.backUp(directory)
	expected := testutil.Must(c.tryRestore(t, copyArchive(t, directory), RestoreOptions{}))
	rollBack()
	// The second backup meets shards whose entry counts have passed the archive's.
	for _, stepCount := range []int{0, 1000} {
		c.runSteps(stepCount)
		c.dropRecords()
		c.updateArchive(directory, func(writer *Writer) {
			if err := writer.Summarize(t.Context(), c); !errors.Is(err, ErrRolledBack) {
				t.Fatalf("Summarize returned %v after %d steps, expected %v", err, stepCount, ErrRolledBack)
			}
		})
	}
	testutil.RequireNoError(t, tryAudit(t, directory))
	for index, content := range testutil.Must(c.tryRestore(t, copyArchive(t, directory), RestoreOptions{})) {
		testutil.RequireEqual(t, "restored balance", content.Balance, expected[index].Balance)
	}

	c.backUp(t.TempDir())
	c.restore(directory, RestoreOptions{})
	c.backUp(directory)
	c.runSteps(100)
	c.dropRecords()
	c.backUp(directory)
}

// partialSource is a cluster whose last shard is down.
type partialSource struct{ *testCluster }

func (s partialSource) ReadEntries(ctx context.Context, shard uint16, after ledger.Position) ([]byte, *ledger.Position, error) {
	if shard == testShardCount-1 {
		return nil, nil, protocol.NewError(protocol.CodeUnavailable)
	}
	return s.testCluster.ReadEntries(ctx, shard, after)
}

func (c *testCluster) eraseAccount(account payword.AccountID) {
	c.applyBatch(account.Shard(testShardCount), func(b *ledger.Batch) { b.Append(&op.Erase{Account: account}) })
}

func TestErasureWaitsForNoOtherShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, directory := newTestCluster(t, 1), t.TempDir()
		c.upgradeShards()
		c.writeTexts(testPayer, "private")
		c.backUp(directory)
		c.eraseAccount(testPayer)
		c.updateArchive(directory, func(writer *Writer) {
			if err := writer.Summarize(t.Context(), partialSource{c}); !IsClusterFailure(err) {
				t.Errorf("Summarize returned %v, expected the failure of one shard", err)
			}
		})
		if paths := findText(directory, "private"); len(paths) > 0 {
			t.Errorf("%v still hold the erased text", paths)
		}
	})
}

func TestErasureReachesTheFileOfAnAbandonedRestore(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeShards()
	c.writeTexts(testPayer, "private")
	c.backUp(directory)
	testutil.Must(c.tryRestore(t, directory, RestoreOptions{}))
	c.eraseAccount(testPayer)
	c.backUp(directory)
	if paths := findText(directory, "private"); len(paths) > 0 {
		t.Errorf("%v still hold the erased text", paths)
	}
}

func TestStoppedBackupHasTheLatestNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, directory := newTestCluster(t, 1), t.TempDir()
		c.upgradeShards()
		c.backUp(directory)
		c.writeTexts(testPayer, "name")
		c.updateArchive(directory, func(writer *Writer) {
			ctx, cancel := context.WithTimeout(t.Context(), fetchInterval+100*time.Millisecond)
			defer cancel()
			testutil.RequireNoError(t, writer.Follow(ctx, c))
		})
		testutil.RequireEqual(t, "HasOutdatedNames", c.restore(directory, RestoreOptions{}).HasOutdatedNames, false)
	})
}

func TestEventsHaveTheDepositsAfterAnAcceptedRollback(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeShards()
	c.depositCash(1, 1)
	rollBack := c.captureDisks()
	c.depositCash(100, 40)
	c.backUp(directory)
	rollBack()
	c.now = c.now.Add(time.Minute)
	c.depositCash(10, 5)
	c.followFork(directory)
	if counts := c.countEventsByAmount(directory); counts[1] != 1 || counts[10] != 5 {
		t.Errorf("the events have the counts %v by amount, expected 1 of the first deposit and 5 of those after the rollback", counts)
	}
}

// slowSource answers as late as a cluster whose first two brokers hang.
type slowSource struct{ *testCluster }

func (s slowSource) ReadEntries(ctx context.Context, shard uint16, after ledger.Position) ([]byte, *ledger.Position, error) {
	if err := sleep.For(ctx, 4*time.Second); err != nil {
		return nil, nil, err
	}
	return s.testCluster.ReadEntries(ctx, shard, after)
}

func TestStoppedBackupHasEveryWriteOrFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, directory := newTestCluster(t, 1), t.TempDir()
		c.upgradeShards()
		c.backUp(directory)
		c.writeTexts(testPayer, "last")
		expected := c.getBalance(testPayer)
		stopped, stop := context.WithCancel(t.Context())
		stop()
		c.updateArchive(copyArchive(t, directory), func(writer *Writer) {
			if err := writer.Follow(stopped, partialSource{c}); !IsClusterFailure(err) {
				t.Errorf("Follow returned %v, expected the failure of one shard", err)
			}
		})
		c.updateArchive(directory, func(writer *Writer) { testutil.RequireNoError(t, writer.Follow(stopped, slowSource{c})) })
		c.restore(directory, RestoreOptions{})
		testutil.RequireEqual(t, "restored balance", c.getBalance(testPayer), expected)
	})
}

func TestErasureReachesTheNotesOfAnAbandonedRestore(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeToLatest()
	c.runSteps(10)
	c.backUp(directory)
	abandonRestore := c.restoreTentatively(directory)
	c.runSteps(100)
	// The next day closes a segment with the first text. The second stays among the recent notes.
	c.writeTexts(testPayer, "private")
	c.now = c.now.Add(24 * time.Hour)
	c.runSteps(10)
	c.backUp(directory)
	c.writeTexts(testPayer, "private")
	c.updateArchive(directory, func(writer *Writer) { testutil.RequireNoError(t, writer.Fetch(t.Context(), c)) })
	abandonRestore()
	c.now = c.now.Add(time.Minute)
	c.eraseAccount(testPayer)
	c.followFork(directory)
	if paths := findText(directory, "private"); len(paths) > 0 {
		t.Errorf("%v still hold the erased text", paths)
	}
	testutil.RequireNoError(t, tryAudit(t, directory))
	testutil.Must(c.listEvents(directory, EventCursor{}))
}
