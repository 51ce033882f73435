package ledger

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

func TestFrozenListFollowsFreezesSnapshotsAndResets(t *testing.T) {
	const seed = 1
	t.Log("seed", seed)
	f, random := newFixture(t, 1), rand.New(rand.NewPCG(seed, 0))
	shard, frozen, listsByDigest := f.shards[0], map[payword.AccountID]bool{}, map[string][]payword.AccountID{}
	expectFrozen := func(expected []payword.AccountID) (digest []byte) {
		t.Helper()
		actual, digest := shard.ListFrozen()
		if !slices.Equal(actual, expected) {
			t.Fatalf("ListFrozen = %v, expected %v", actual, expected)
		}
		if earlier, exists := listsByDigest[string(digest)]; exists && !slices.Equal(earlier, actual) {
			t.Fatalf("lists %v and %v both have digest %x", earlier, actual, digest)
		}
		listsByDigest[string(digest)] = actual
		return digest
	}
	for range 100 {
		for range random.IntN(5) {
			freeze := op.SetFrozen{Account: makeAccountID(1 + random.IntN(6)), Frozen: random.IntN(2) == 0}
			f.applyBatch(0, func(b *Batch) { b.Append(&freeze) })
			frozen[freeze.Account] = freeze.Frozen
		}
		maps.DeleteFunc(frozen, func(_ payword.AccountID, isFrozen bool) bool { return !isFrozen })
		expected := slices.SortedFunc(maps.Keys(frozen), payword.AccountID.Compare)
		digest, snapshot := expectFrozen(expected), encodeSnapshot(t, shard.Snapshot())
		shard.Reset()
		expectFrozen(nil)
		restoreShard(t, shard, snapshot)
		if restored := expectFrozen(expected); !bytes.Equal(restored, digest) {
			t.Fatalf("digest is %x after a restore of the snapshot, expected %x", restored, digest)
		}
	}
}
