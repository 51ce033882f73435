package ledger

import (
	"fmt"
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func buildRaise(chargeback *op.ChargeBack, total int64) *op.RaiseChargeback {
	return &op.RaiseChargeback{Account: chargeback.Account, Reference: chargeback.Reference, Total: total}
}

func newVersion3Fixture(t *testing.T) *fixture {
	f := newFixture(t, 1)
	f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version3}) })
	return f
}

// Both orders leave version 3 in the same state, although their chargebacks must take different amounts.
func TestStatedTotalOfADepositFromVersion3IsExactInBothOrders(t *testing.T) {
	deposit, use := billingStep{"deposit", payword.Cash, 100}, billingStep{"use", payword.Cash, 100}
	var states []string
	for expected, steps := range map[int64][]billingStep{100: {use, deposit}, 0: {deposit, use}} {
		f := newVersion3Fixture(t)
		a := newOracleAccount(f, 0)
		a.requireStep(deposit)
		for _, step := range steps {
			if a.applyStep(step); step == use {
				a.redeemChain(a.escrowAmount(step.amount, 1), 1, true)
			} else {
				a.applyOperation(&op.Deposit{Account: a.account, Reference: op.HashReference("mistake"), Amount: step.amount, Class: step.class})
			}
		}
		f.shards[0].historyHash = newFixture(t, 1).shards[0].historyHash
		states = append(states, fmt.Sprint(hashShard(f.shards[0])))
		f.upgradeShards()
		a.requireStep(billingStep{"adjust", payword.Cash, -100})
		expectEqual(t, "amount of the oracle", a.applyStep(billingStep{"chargeback", payword.Cash, 0}), expected)

		chargeback := &op.ChargeBack{Account: a.account, Reference: a.references[0]}
		a.expectReclaim(chargeback, 0, op.Reclaim{Shortfall: 100})
		a.expectReclaim(buildRaise(chargeback, expected), expected, op.Reclaim{})
		a.expectReclaim(chargeback, expected, op.Reclaim{})
		expectEqual(t, "balance", a.getBalance(a.account), a.computeBalance())
		expectEqual(t, "shortfall of the shard", f.expectBalanced().Totals.Shortfall, 0)
	}
	expectEqual(t, "hash of the state in the second order", states[1], states[0])
}

// Two accounts exchange their histories, which leaves version 3 in the same state. Only the
// history with debt has corrected the second deposit.
func TestStatedTotalAfterACorrectionAtVersion3IsExactWithAndWithoutDebt(t *testing.T) {
	var hashes []uint64
	for _, debtorIndex := range []int{0, 1} {
		f := newVersion3Fixture(t)
		var chargebacks []*op.ChargeBack
		for index := range 2 {
			chargebacks = append(chargebacks, correctAtVersion3(newOracleAccount(f, 0), index == debtorIndex))
		}
		f.applyBatch(0, func(b *Batch) { b.Append(&op.StartGeneration{Generation: 1}) })
		f.shards[0].historyHash = 0
		hashes = append(hashes, hashShard(f.shards[0]))
		f.upgradeShards()

		f.expectReclaim(chargebacks[debtorIndex], 0, op.Reclaim{Shortfall: 400})
		f.expectReclaim(buildRaise(chargebacks[debtorIndex], 0), 0, op.Reclaim{})
		used := chargebacks[1-debtorIndex]
		before := computeTotal(f.getBalance(used.Account))
		f.expectReclaim(buildRaise(used, 400), 400, op.Reclaim{})
		expectEqual(t, "total after the chargeback", computeTotal(f.getBalance(used.Account)), before-400)
		f.expectBalanced()
	}
	expectEqual(t, "hash of the state with exchanged histories", hashes[1], hashes[0])
}

// correctFirstDeposit leaves an account with 500, and a deposit of 100 whose chargeback takes 20.
func correctFirstDeposit(a *oracleAccount) *op.ChargeBack {
	a.requireStep(billingStep{"deposit", payword.Cash, 100})
	a.requireStep(billingStep{"adjust", payword.Cash, -80})
	a.requireStep(billingStep{"deposit", payword.Cash, 480})
	return &op.ChargeBack{Account: a.account, Reference: a.references[0]}
}

func TestStatedTotalIsAbsoluteAndLimitedByTheDeposit(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	chargeback := correctFirstDeposit(a)
	for _, step := range []struct {
		total, expectedTaken int64
		expectedCode         protocol.Code
		isDuplicate          bool
	}{
		{total: 101, expectedCode: protocol.CodeInvalidArgument}, {total: -1, expectedCode: protocol.CodeInvalidArgument},
		{total: 5, expectedTaken: 20}, {total: 60, expectedTaken: 60}, {total: 60, expectedTaken: 60, isDuplicate: true},
		{total: 100, expectedTaken: 100}, {total: 60, expectedTaken: 100, isDuplicate: true},
	} {
		result, name := a.applyOperation(buildRaise(chargeback, step.total)), fmt.Sprint(" for the total ", step.total)
		expectEqual(t, "code"+name, result.Code, step.expectedCode)
		expectEqual(t, "amount"+name, result.Amount, step.expectedTaken)
		expectEqual(t, "Duplicate"+name, result.Duplicate, step.isDuplicate)
		expectEqual(t, "cash"+name, a.getBalance(a.account).Cash, 500-step.expectedTaken)
	}
	expectEqual(t, "a raise is a known repeat", a.shards[0].IsKnownRepeat(&op.Request{Operation: buildRaise(chargeback, 100)}), false)
	a.expectBalanced()
}

func TestStatedTotalLeavesOpenChainsFunded(t *testing.T) {
	for tokenCount, expected := range []protocol.Balance{{Cash: 400}, {Debt: 100}} {
		a := newOracleAccount(newOracleFixture(t), 0)
		raise := buildRaise(correctFirstDeposit(a), 100)
		chain := a.escrowAmount(500, 1)
		a.expectReclaim(raise, 0, op.Reclaim{Pending: 100})
		restoreShard(t, a.shards[0], encodeSnapshot(t, a.shards[0].Snapshot()))
		a.expectReclaim(raise, 0, op.Reclaim{Pending: 100})
		a.redeemChain(chain, uint16(tokenCount), true)
		a.expectReclaim(raise, 100, op.Reclaim{})
		expectEqual(t, "balance", a.getBalance(a.account), expected)
		a.expectBalanced()
	}
}

func TestStatedTotalCountsAChargebackOfVersion3(t *testing.T) {
	f := newVersion3Fixture(t)
	a := newOracleAccount(f, 0)
	a.requireStep(billingStep{"deposit", payword.Cash, 100})
	a.requireStep(billingStep{"chargeback", payword.Cash, 0})
	f.upgradeShards()
	a.expectReclaim(&op.RaiseChargeback{Account: a.account, Reference: a.references[0], Total: 100}, 100, op.Reclaim{})
	expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{})
}

// While a top-up is in the timeline, the bound of its chargeback includes the open chains. The settlement of the
// first chain removes it from there, and the bound that no longer holds must not count towards the total.
func TestStatedTotalCountsNoOutdatedPendingAmount(t *testing.T) {
	for _, version := range []uint16{op.Version4, op.Version5} {
		a := newOracleAccount(newVersion3Fixture(t), 0)
		a.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: version}) })
		a.depositDisputable(payword.Allowance, 100)
		first := a.escrowAmount(10, 1)
		a.lowerAllowance(100) // This takes nothing, and starts the timeline.
		cash, topUp := a.depositDisputable(payword.Cash, 30), a.depositDisputable(payword.Allowance, 50)
		a.escrowAmount(20, 1)
		a.applyOperation(cash)
		a.expectReclaim(topUp, 0, op.Reclaim{Pending: 30})
		a.redeemChain(first, 0, true)
		a.upgradeShards()
		a.expectReclaim(buildRaise(topUp, 50), 50, op.Reclaim{})
	}
}
