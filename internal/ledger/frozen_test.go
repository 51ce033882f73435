package ledger

import (
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

func TestFrozenListFollowsFreezesSnapshotsAndResets(t *testing.T) {
	f, frozen, thawed := newFixture(t, 1), makeAccountID(1), makeAccountID(2)
	for _, freeze := range []op.SetFrozen{{Account: frozen, Frozen: true}, {Account: thawed, Frozen: true}, {Account: thawed}} {
		f.applyBatch(0, func(b *Batch) { b.Append(&freeze) })
	}
	shard, revision := f.shards[0], uint64(0)
	expectFrozen := func(expected ...payword.AccountID) {
		t.Helper()
		if actual := shard.ListFrozen(); !slices.Equal(actual, expected) || shard.FrozenRevision() <= revision {
			t.Errorf("ListFrozen = %v at revision %d, expected %v at a revision above %d", actual, shard.FrozenRevision(), expected, revision)
		}
		revision = shard.FrozenRevision()
	}
	expectFrozen(frozen)
	snapshot := encodeSnapshot(t, shard.Snapshot())
	shard.Reset()
	expectFrozen()
	restoreShard(t, shard, snapshot)
	expectFrozen(frozen)
}
