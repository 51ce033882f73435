package ledger

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// A replica that has just read a snapshot has no anchors, and must reach the same state.
func TestAnchorsChangeNoState(t *testing.T) {
	for _, version := range []uint16{op.Version3, op.LatestVersion} {
		for seed := range uint64(3) {
			t.Log("version", version, "seed", seed)
			f, follower, random := newFixture(t, 1), newFixture(t, 1).shards[0], rand.New(rand.NewPCG(seed, 0))
			f.onEntry = func(_ uint16, entry []byte) {
				follower.expiryAnchors = nil
				testutil.RequireNoError(t, follower.Apply(entry, nil))
			}
			f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: version}) })
			for range 3000 {
				switch reference := f.makeReference(); random.IntN(100) {
				case 0:
					f.applyOperation(&op.Adjust{Account: payer, Reference: reference, Amount: -1 - random.Int64N(500), Class: payword.Promo})
				case 1:
					f.now = f.now.Add(time.Second)
					f.expirePromo()
				default:
					f.applyOperation(&op.DepositExpiring{Account: payer, Reference: reference, Amount: 10, ExpiresAt: f.now.Unix() + 1 + random.Int64N(60)})
				}
			}
			expectEqual(t, "the leader has anchors", len(f.shards[0].expiryAnchors), 1)
			expectEqual(t, "hash of the follower", hashShard(follower), hashShard(f.shards[0]))
			f.now = f.now.Add(time.Hour)
			f.expirePromo()
			expectEqual(t, "accounts with anchors after all expiries", len(f.shards[0].expiryAnchors), 0)
			f.expectBalanced()
		}
	}
}

func BenchmarkExpiringDepositsOfOneAccount(b *testing.B) {
	for b.Loop() {
		f := newFixture(b, 1)
		f.upgradeShards()
		for index := range int64(10_000) {
			f.applyOperation(&op.DepositExpiring{Account: payer, Reference: f.makeReference(), Amount: 10, ExpiresAt: f.now.Unix() + 1 + index*7919%1000})
		}
	}
}
