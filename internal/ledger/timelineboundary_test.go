package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// newUncertainAccount returns an account with two open chains, whose tokens decide what its chargeback takes.
func newUncertainAccount(f *fixture) *historyAccount {
	const cash, allowance = payword.Cash, payword.Allowance
	a := newHistoryAccount(f)
	for _, command := range []billingStep{
		{"deposit", cash, 110}, {"open", 0, 55}, {"adjust", cash, -100}, {"deposit", cash, 20}, {"adjust", allowance, 30}, {"open", 0, 15}, {"chargeback", cash, 3},
	} {
		a.sendCommand(command)
	}
	return a
}

// The chargeback turns out to take the cash that a chain has used, so the allowance must pay for that chain, and not the later earnings.
func TestChargebackTakesAllowanceBeforeLaterEarningsInALongTimeline(t *testing.T) {
	for name, commands := range map[string][]billingStep{
		"no commands": nil, "corrections": {{"adjust", payword.Promo, -1}}, "payments": {{"spend", payword.Cash, 1}, {"earn", payword.Cash, 1}},
	} {
		a := newUncertainAccount(newOracleFixture(t))
		for range maxTimelineLength - 10 {
			for _, command := range commands {
				expectEqual(t, fmt.Sprint("acceptance of ", command), a.sendCommand(command), true)
			}
		}
		a.sendCommand(billingStep{"open", 0, 10})
		a.sendCommand(billingStep{"earn", payword.Cash, 100})
		for _, tokenCount := range []uint16{0, 1, 2} {
			a.settleChain(0, tokenCount)
		}
		balance := a.getBalance(a.account)
		expectEqual(t, "total after "+name, computeTotal(balance), 105)
		expectEqual(t, "allowance after "+name, balance.Allowance, 5)
	}
}

func TestSeededPaymentsDuringAChargebackMatchTheOracleInAShortTimeline(t *testing.T) {
	for seed := range *seedCount {
		f, random := newOracleFixture(t), rand.New(rand.NewPCG(seed, 0))
		for range 5 {
			a := newUncertainAccount(f)
			for range random.IntN(300) {
				name, amount := drawElement(random, []string{"earn", "earn", "spend", "spend", "open", "invoice"}), 1+random.Int64N(12)
				if a.sendCommand(billingStep{name, payword.Cash, amount}); len(a.chains) > 4 {
					a.settleChain(2+random.IntN(3), uint16(random.IntN(3)))
				}
				if count := len(f.shards[0].timelines[a.account].steps); count > 12 {
					t.Fatalf("%q: the timeline has %d steps, expected at most 12", a.trace, count)
				}
			}
			for len(a.chains) > 0 {
				a.settleChain(random.IntN(len(a.chains)), uint16(random.IntN(3)))
			}
			a.probeDeposits()
		}
	}
}

func TestChainsBetweenEarningsAreLimitedDuringAChargeback(t *testing.T) {
	a := newUncertainAccount(newOracleFixture(t))
	a.sendCommand(billingStep{"deposit", payword.Cash, 200})
	for range maxOpenBoundaryCount {
		// The two chains can use more than the last earnings.
		for range 2 {
			expectEqual(t, "acceptance of an open", a.sendCommand(billingStep{"open", 0, 1}), true)
		}
		a.sendCommand(billingStep{"earn", payword.Cash, 3})
	}
	expectEqual(t, "code at the limit", a.applyOpen(a.buildOpen(payee, 1)).Grants[0].Code, protocol.CodeEscrowLimit)
	a.settleChain(2, 1)
	a.settleChain(2, 1)
	expectEqual(t, "acceptance of an open after a settlement", a.sendCommand(billingStep{"open", 0, 1}), true)
	for len(a.chains) > 0 {
		a.settleChain(0, 1)
	}
	a.probeDeposits()
}

// The spend uses cash that the second chargeback turns out to take, so allowance replaces it. The earnings follow
// when nothing is owed any longer, but an open chain still keeps the spend in the timeline.
func TestEarningsAfterACollectedChargebackPayForNoEarlierSpend(t *testing.T) {
	const cash, allowance = payword.Cash, payword.Allowance
	a := newHistoryAccount(newOracleFixture(t))
	for _, command := range []billingStep{
		{"deposit", allowance, 200}, {"open", 0, 25}, {"deposit", cash, 100}, {"deposit", cash, 100},
		{"adjust", cash, -10},
		{"chargeback", cash, 2}, {"chargeback", cash, 3}, {"open", 0, 5}, {"open", 0, 5}, {"adjust", allowance, 10},
		{"spend", cash, 30}, {"settle", 0, 0}, {"settle", 0, 0}, {"earn", cash, 10},
		{"lower", allowance, 0}, {"settle", 0, 0},
	} {
		expectEqual(t, "command "+command.name+" is possible", a.sendCommand(command), true)
	}
	a.probeDeposits()
}
