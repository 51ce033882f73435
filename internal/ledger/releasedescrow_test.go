package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// chargeBackAfterACorrectionOfCash has a correction from version 3 await a chain of 100. At the given version, a
// deposit of cash is corrected in full, the allowance is charged back, and the chain is redeemed. It returns the
// chargeback of the allowance, and the unsent one of the cash.
func chargeBackAfterACorrectionOfCash(t *testing.T, version uint16) (a *oracleAccount, allowance, cash *op.ChargeBack) {
	a = newOracleAccount(newVersion3Fixture(t), 0)
	allowance = a.depositDisputable(payword.Allowance, 100)
	chain := a.escrowAmount(100, 1)
	a.adjustDeposits(payword.Allowance, -100)
	a.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: version}) })
	cash = a.depositDisputable(payword.Cash, 500)
	a.adjustDeposits(payword.Cash, -500)
	a.expectReclaim(allowance, 0, op.Reclaim{Pending: 100})
	a.redeemChain(chain, 1, true)
	return a, allowance, cash
}

func TestChargebackOfReleasedEscrowFollowsACollectedCorrection(t *testing.T) {
	a, allowance, cash := chargeBackAfterACorrectionOfCash(t, op.Version5)
	a.expectReclaim(allowance, 100, op.Reclaim{})
	a.expectReclaim(cash, 0, op.Reclaim{})
	a.expectReclaim(buildRaise(allowance, 100), 100, op.Reclaim{})
	a.expectReclaim(buildRaise(cash, 0), 0, op.Reclaim{})
	expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Debt: 100})
	a.expectBalanced()
}

// Release 0.5.0 attributes the tokens to the other deposit. Its logs must replay to the same amounts.
func TestVersion4ChargesReleasedEscrowBeforeACollectedCorrection(t *testing.T) {
	a, allowance, cash := chargeBackAfterACorrectionOfCash(t, op.Version4)
	a.expectReclaim(allowance, 0, op.Reclaim{Shortfall: 100})
	a.expectReclaim(cash, 100, op.Reclaim{})
	expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Debt: 100})
}

// The further deposits make the timeline detach each number of its first steps from the open chain.
func TestChargebackOfReleasedEscrowIsExactInALongTimeline(t *testing.T) {
	t.Parallel()
	for depositCount := int64(maxTimelineLength - 6); depositCount <= maxTimelineLength; depositCount++ {
		for tokenCount := range uint16(3) {
			a := newOracleAccount(newVersion3Fixture(t), 0)
			first := a.depositDisputable(payword.Cash, 100)
			refunded, chain := a.escrowAmount(20, 1), a.escrowAmount(40, 2)
			a.adjustDeposits(payword.Cash, -100)
			a.upgradeShards()
			second := a.depositDisputable(payword.Cash, 500)
			a.adjustDeposits(payword.Cash, -500)
			a.applyOperation(first)
			a.redeemChain(refunded, 0, true)
			for range depositCount {
				a.adjustDeposits(payword.Promo, 1)
			}
			a.redeemChain(chain, tokenCount, true)

			a.expectReclaim(first, 100, op.Reclaim{})
			a.expectReclaim(second, 0, op.Reclaim{})
			expected := protocol.Balance{Promo: depositCount, Debt: 40 * int64(tokenCount)}
			expectEqual(t, "balance", a.getBalance(a.account), expected)
			a.expectBalanced()
		}
	}
}

// startReleasedHistory has corrections from version 3 await all of a first deposit, which is in two chains.
func startReleasedHistory(f *fixture, class payword.Class) *historyAccount {
	a := newHistoryAccount(f)
	for _, command := range []billingStep{
		{"deposit", class, 120}, {"open", 0, 20}, {"open", 0, 40}, {"adjust", class, -50}, {"adjust", class, -70},
	} {
		a.sendCommand(command)
	}
	// The oracle counts the refunded tokens for these corrections, and the ledger for the chargeback.
	for _, index := range []int{3, 4} {
		delete(a.reclaims, index)
		delete(a.ranges, index)
	}
	return a
}

// Each history charges the first deposit back among random commands, and then states every chargeback's true total.
func TestHistoriesWithReleasedEscrowMatchTheOracle(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			for index := range 60 {
				f := newVersion3Fixture(t)
				a := startReleasedHistory(f, disputableClasses[index%2])
				f.upgradeShards()
				runReleasedHistory(a, random)
				f.expectBalanced()
			}
		})
	}
}

func runReleasedHistory(a *historyAccount, random *rand.Rand) {
	sendCommands := func(count int, maySettle bool) {
		for range count {
			command := a.drawCommand(random, disputableClasses)
			isFirstChargeback := command.name == "chargeback" && command.amount == 0
			if !isFirstChargeback && (maySettle || command.name != "settle") {
				a.sendCommand(command)
			}
		}
	}
	sendCommands(random.IntN(12), false)
	released := &op.ChargeBack{Account: a.account, Reference: a.references[0]}
	a.applyOperation(released)
	a.steps = append(a.steps, historyStep{billingStep: billingStep{"chargeback", a.steps[0].class, 0}})
	a.checkResults("chargeback of the first deposit")
	sendCommands(random.IntN(12), true)
	for len(a.chains) > 0 {
		a.settleChain(random.IntN(len(a.chains)), uint16(random.IntN(3)))
		restoreShard(a.t, a.shards[0], encodeSnapshot(a.t, a.shards[0].Snapshot()))
	}
	a.expectReclaim(released, 120, op.Reclaim{})
	for _, command := range a.listChargebacks() {
		a.sendCommand(command)
	}
	a.applyOperation(buildRaise(released, 120))
	totals := a.evaluate().taken
	for index, reclaim := range a.reclaims {
		if chargeback, isChargeback := reclaim.(*op.ChargeBack); isChargeback {
			a.expectReclaim(buildRaise(chargeback, totals[index]), totals[index], op.Reclaim{})
		}
	}
	a.checkResults("true totals")
	a.probeDeposits()
}
