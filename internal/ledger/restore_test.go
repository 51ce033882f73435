package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// startRestoredGeneration does to every shard what a restore does after its replay.
func (f *fixture) startRestoredGeneration(generation uint16, id RestoreID, incarnation uint32) {
	for index, shard := range f.shards {
		f.applyBatch(uint16(index), func(b *Batch) {
			b.Append(&op.StartGeneration{Generation: generation, IsConsistent: true})
			b.Append(&op.Upgrade{Version: op.LatestVersion})
		})
		shard.MarkRestored(id, incarnation)
	}
	f.drainOutboxes()
}

func TestRetriedOpenHasTheSameGrantsInEveryIncarnation(t *testing.T) {
	for _, incarnation := range []uint32{1, 255, 256, 511, 512, 4096, MaxIncarnation} {
		f := newFixture(t, 2)
		f.fundAccount(payer, payword.Cash, 1e9)
		f.startRestoredGeneration(1, RestoreID{1}, incarnation)
		d := f.startDevice(payer)
		request := d.buildOpen(payee, 1, payword.MaxChainLength, 0)
		first, retry := d.applyOpen(request), d.applyOpen(request)
		if !slices.Equal(retry.Grants, first.Grants) {
			t.Fatalf("incarnation %d: the retry has grants %+v, expected %+v", incarnation, retry.Grants, first.Grants)
		}
		expectEqual(t, "credit", d.redeemChain(buildTerms(payer, payee, retry.Tariff, retry.Grants[1]), 7, true), Credit{TokenCount: 7})
	}
}

func TestPackedGrantRoundTripsAtItsLimits(t *testing.T) {
	s := newState(0, 1)
	expectRoundTrip := func(grant Grant) {
		var unpacked Grant
		s.unpackGrant(&unpacked, grant.pack(), 0)
		expectEqual(t, "unpacked grant", unpacked, grant)
	}
	for code := range protocol.Code(255) {
		expectRoundTrip(Grant{Code: code + 1})
	}
	for incarnation := range uint64(MaxIncarnation + 1) {
		first := incarnation << incarnationShift
		s.counterparts[0].currentIssued().next = first + maxChainNumber + 1
		expectRoundTrip(Grant{Chain: payword.ChainID{Sequence: first}, Length: 1, Class: payword.Allowance})
		expectRoundTrip(Grant{Chain: payword.ChainID{Sequence: first + maxChainNumber}, Length: payword.MaxChainLength, Class: payword.Cash})
	}
}

func TestSequenceNeverEntersTheNextIncarnation(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1e9)
	d.upgradeShards()
	d.shards[0].counterparts[1].currentIssued().next = maxChainNumber - 1
	grants := d.applyOpen(d.buildOpen(payee, 5, 5)).Grants
	expectEqual(t, "codes", [2]protocol.Code{grants[0].Code, grants[1].Code}, [2]protocol.Code{protocol.CodeOK, protocol.CodeOverflow})
}

func TestRestoreIDCoversTheGenerationsUpToTheNextRestore(t *testing.T) {
	f := newFixture(t, 1)
	f.startRestoredGeneration(2, RestoreID{1}, 1)
	f.startRestoredGeneration(4, RestoreID{2}, 1)
	loaded := NewShard(0, 1)
	restoreShard(t, loaded, encodeSnapshot(t, f.shards[0].Snapshot()))
	for generation, expected := range []RestoreID{{}, {}, {1}, {1}, {2}, {2}} {
		expectEqual(t, fmt.Sprint("ID of generation ", generation), loaded.FindRestoreID(uint16(generation)), expected)
	}
}

// The payer has deposited 1000 and earned 900. The payee's shard loses the redemption, and the restore refunds it.
func TestRefundOfARestoreReturnsToTheDepositsOrEarningsThatPaid(t *testing.T) {
	for _, testCase := range []struct {
		class              payword.Class
		laterUse, deposits int64
		hasTimeline        bool
	}{
		{payword.Cash, 0, 1000, false}, {payword.Promo, 0, 1000, false}, {payword.Cash, 300, 700, false}, {payword.Cash, 0, 1001, true},
	} {
		d := newEarningDevice(t, testCase.class)
		d.fundAccount(payer, testCase.class, 1000)
		d.tariff.Price = 1200
		terms, payerShard, payeeShard := d.openChain(payee, 1), d.shards[d.findShard(payer)], d.shards[d.findShard(payee)]
		if d.tariff.Price = 100; testCase.hasTimeline {
			d.openChain(payee, 1)
			d.fundAccount(payer, testCase.class, 1)
		}
		beforeRedemption, reconciler := encodeSnapshot(t, payeeShard.Snapshot()), NewReconciler(d.shards)
		d.redeemChain(terms, 1, true)
		message, _ := payeeShard.AppendSettlement(nil, payerShard.id, Cursor{})
		restoreShard(t, payeeShard, beforeRedemption)
		testutil.RequireNoError(t, reconciler.ApplyUnmatched(payerShard, func() error {
			if d.applyBatch(payerShard.id, func(b *Batch) { b.Append(&op.Deliver{Message: message}) }); testCase.laterUse > 0 {
				d.spendCash(protocol.PurposeQuality, testCase.laterUse)
			}
			return nil
		}))
		// Earnings of the other class are no use of this one's.
		source := d.startDevice(makeAccountID(20))
		d.fundAccount(source.account, payword.Cash+payword.Promo-testCase.class, 1e6)
		d.redeemChain(source.openChain(payer, 10), 10, true)
		expectEqual(t, "refunded credit", reconciler.Reconcile().RefundedCredit, 1200)
		var reclaim op.Reclaim
		result := d.applyOperation(&op.Adjust{Account: payer, Reference: d.makeReference(), Amount: -5000, Class: testCase.class})
		testutil.RequireNoError(t, codec.Decode(result.Record, &reclaim))
		expectEqual(t, fmt.Sprintf("deposits with %+v", testCase), reclaim.Pending-result.Amount, testCase.deposits)
	}
}

func TestRefundsOfTwoChainsReturnToTheEarningsThatPaid(t *testing.T) {
	for _, class := range []payword.Class{payword.Cash, payword.Promo} {
		d := newEarningDevice(t, class)
		d.tariff.Price = 100
		chains, payerShard, payeeShard := []payword.Terms{d.openChain(payee, 1), d.openChain(payee, 1)}, d.shards[d.findShard(payer)], d.shards[d.findShard(payee)]
		beforeRedemption, reconciler := encodeSnapshot(t, payeeShard.Snapshot()), NewReconciler(d.shards)
		for _, terms := range chains {
			d.redeemChain(terms, 1, true)
		}
		message, _ := payeeShard.AppendSettlement(nil, payerShard.id, Cursor{})
		restoreShard(t, payeeShard, beforeRedemption)
		testutil.RequireNoError(t, reconciler.ApplyUnmatched(payerShard, func() error {
			d.applyBatch(payerShard.id, func(b *Batch) { b.Append(&op.Deliver{Message: message}) })
			return nil
		}))
		expectEqual(t, "refunded credit", reconciler.Reconcile().RefundedCredit, 200)
		result := d.applyOperation(&op.Adjust{Account: payer, Reference: d.makeReference(), Amount: -5000, Class: class})
		expectEqual(t, fmt.Sprint("correction of ", class), result.Amount, 0)
	}
}
