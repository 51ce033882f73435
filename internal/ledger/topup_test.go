package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestChargebackAndLaterTopUpCommute(t *testing.T) {
	t.Parallel()
	for _, level := range []int64{40_000, 100_000, 250_000} {
		for _, order := range listPermutations([]string{"top-up", "chargeback", "settlement", "downgrade"}) {
			if slices.Index(order, "downgrade") > slices.Index(order, "top-up") {
				continue
			}
			t.Run(fmt.Sprint(level, order), func(t *testing.T) {
				d := newEarningDevice(t, payword.Cash)
				first, terms := d.depositDisputable(payword.Allowance, 100_000), d.openChain(payee, 100)
				var second *op.ChargeBack
				steps := map[string]func(){
					"top-up":     func() { second = d.depositDisputable(payword.Allowance, level) },
					"chargeback": func() { d.applyOperation(first) },
					"settlement": func() { d.closeChain(terms, 0) },
					"downgrade":  func() { d.lowerAllowance(70_000) },
				}
				for _, step := range order {
					steps[step]()
					restoreShard(t, d.shards[0], encodeSnapshot(t, d.shards[0].Snapshot()))
				}
				d.expectBalance(protocol.Balance{Allowance: level, Cash: 900})
				d.applyOperation(second)
				d.expectBalance(protocol.Balance{Cash: 900})
			})
		}
	}
}

func TestSubscriberKeepsTheHighestLevelThatIsStillPaid(t *testing.T) {
	t.Parallel()
	months := []string{"January", "February", "March", "April", "May"}
	for _, levels := range [][]int64{{100_000, 100_000, 100_000, 100_000, 100_000}, {100_000, 40_000, 250_000, 70_000, 100_000}} {
		for _, order := range listPermutations(months) {
			d, paidLevels := newEarningDevice(t, payword.Cash), slices.Clone(levels)
			var chargebacks []*op.ChargeBack
			for _, level := range levels {
				chargebacks = append(chargebacks, d.depositDisputable(payword.Allowance, level))
			}
			for _, month := range order {
				index := slices.Index(months, month)
				d.applyOperation(chargebacks[index])
				paidLevels[index] = 0
				d.expectBalance(protocol.Balance{Allowance: slices.Max(paidLevels), Cash: 900})
			}
		}
	}
}

func TestChargebackTakesWhatItsOwnMonthUsed(t *testing.T) {
	for usedMonth, expectedAllowance := range []int64{97_000, 100_000, 100_000} {
		d := newEarningDevice(t, payword.Cash)
		first := d.depositDisputable(payword.Allowance, 100_000)
		for month := range 3 {
			if month == usedMonth {
				d.closeChain(d.openChain(payee, 100), 30)
			}
			d.fundAccount(payer, payword.Allowance, 100_000)
		}
		d.applyOperation(first)
		d.expectBalance(protocol.Balance{Allowance: expectedAllowance, Cash: 900})
	}
}

func TestChargebacksOfManyTopUpsLeaveNothing(t *testing.T) {
	requireChargebacksOfManyTopUps(newEarningDevice(t, payword.Cash))
}

func requireChargebacksOfManyTopUps(d *device) {
	var chargebacks []*op.ChargeBack
	for index := range 3 * topUpCount {
		if chargebacks = append(chargebacks, d.depositDisputable(payword.Allowance, 100_000)); index == 1 {
			d.applyOperation(chargebacks[0])
		}
	}
	for _, chargeback := range chargebacks {
		d.expectBalance(protocol.Balance{Allowance: 100_000, Cash: 900})
		d.applyOperation(chargeback)
	}
	d.expectBalance(protocol.Balance{Cash: 900})
}

func TestChargebacksOfUnlistedTopUpsLeaveNothing(t *testing.T) {
	f := newFixture(t, 2)
	for shard := range f.shardCount() {
		f.applyBatch(shard, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version3}) })
	}
	f.fundAccount(payee, payword.Cash, 1e6)
	f.redeemChain(f.startDevice(payee).openChain(payer, 10), 10, true)
	f.drainOutboxes()
	requireChargebacksOfManyTopUps(f.startDevice(payer))
}
