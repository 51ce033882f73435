package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// restoredAccount is a historyAccount on shard 0, for which a restore loses every redemption on shard 1.
type restoredAccount struct {
	*historyAccount
	reconciler *Reconciler
	// lostSteps has the indexes of the steps whose tokens the restore refunds.
	lostSteps []int
}

func newRestoredAccount(t *testing.T) *restoredAccount {
	f, archived := newFixture(t, 2), newFixture(t, 2)
	f.upgradeShards()
	archived.upgradeShards()
	a := newHistoryAccount(f)
	a.device = f.startDevice(makeAccountID(20))
	return &restoredAccount{historyAccount: a, reconciler: NewReconciler([]*Shard{f.shards[0], archived.shards[1]})}
}

// openOnShard opens a chain of two tokens at price, for a payee on the given shard.
func (a *restoredAccount) openOnShard(shard int, price int64) {
	a.payee = makeAccountID(30 + shard)
	a.sendCommand(billingStep{"open", 0, price})
}

func (a *restoredAccount) settleBeforeRestore(position int, tokenCount uint16) {
	chain := a.chains[position]
	if chain.terms.Chain.PayeeShard == 1 {
		a.redeemChain(chain.terms, min(tokenCount, chain.terms.Length), true)
		message, _ := a.shards[1].AppendSettlement(nil, 0, Cursor{})
		testutil.RequireNoError(a.t, a.reconciler.ApplyUnmatched(a.shards[0], func() error {
			a.applyBatch(0, func(b *Batch) { b.Append(&op.Deliver{Message: message}) })
			return nil
		}))
		a.lostSteps = append(a.lostSteps, chain.stepIndex)
	}
	a.settleChain(position, tokenCount)
}

// restoreShards refunds the lost tokens, in the ledger and in the history of the oracle, and then settles the open chains.
func (a *restoredAccount) restoreShards(random *rand.Rand) {
	a.reconciler.Reconcile()
	restoreShard(a.t, a.shards[0], encodeSnapshot(a.t, a.shards[0].Snapshot()))
	a.trace = append(a.trace, fmt.Sprint("refund steps ", a.lostSteps))
	for _, index := range a.lostSteps {
		a.steps[index].amount = 0
	}
	for _, chain := range a.chains {
		tokenCount := min(uint16(random.IntN(3)), chain.terms.Length)
		a.redeemChain(chain.terms, tokenCount, true)
		a.drainOutboxes()
		a.steps[chain.stepIndex].amount, a.steps[chain.stepIndex].settledAt = int64(tokenCount)*int64(chain.terms.Price), len(a.steps)
		a.trace = append(a.trace, fmt.Sprint("settle step ", chain.stepIndex, " with ", tokenCount))
	}
	a.chains = nil
}

func (a *restoredAccount) sendRandomCommands(random *rand.Rand, class payword.Class, names []string) {
	for range 4 + random.IntN(20) {
		name, amount := drawElement(random, slices.Concat(names, []string{"open", "open", "open", "settle", "settle"})), 10*(1+random.Int64N(12))
		switch {
		case name == "open":
			a.openOnShard(random.IntN(2), amount/2)
		case name == "settle" && len(a.chains) > 0:
			a.settleBeforeRestore(random.IntN(len(a.chains)), uint16(1+random.IntN(2)))
		case name == "correction" && class == payword.Allowance && random.IntN(2) == 0:
			a.sendCommand(billingStep{"lower", class, amount})
		case name == "correction":
			a.sendCommand(billingStep{"adjust", class, -amount})
		case name == "chargeback":
			if chargebacks := a.listChargebacks(); len(chargebacks) > 0 {
				a.sendCommand(drawElement(random, chargebacks))
			}
		case name == "earn" && class == payword.Allowance:
			a.sendCommand(billingStep{name, payword.Cash, amount})
		default:
			a.sendCommand(billingStep{name, class, amount})
		}
	}
}

// Without a correction before the restore, the account must be as if the lost tokens had never been redeemed.
func TestSeededRestoresRefundToTheDepositsAndEarningsOfTheOracle(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		for index := range 40 {
			a := newRestoredAccount(t)
			a.sendRandomCommands(random, []payword.Class{payword.Cash, payword.Promo}[index%2], []string{"deposit", "earn"})
			a.restoreShards(random)
			a.checkResults("restore")
			a.probeDeposits()
		}
	}
}

// Seed 440 needs the order of the refunds, and seed 10643 the maximum of updateUsedEarnings.
func TestRestoreRefundsChainsInTheReverseOrderOfTheirUse(t *testing.T) {
	for _, seed := range []uint64{440, 10643} {
		a, random := newRestoredAccount(t), rand.New(rand.NewPCG(seed, 0))
		a.sendRandomCommands(random, payword.Promo, []string{"deposit", "earn"})
		a.restoreShards(random)
		a.checkResults("restore")
		a.probeDeposits()
	}
}

// What was taken before the restore stays taken, so the oracle does not apply.
func TestSeededRestoresKeepEachRangeAndTakeEachDepositOnce(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			for index := range 100 {
				a, class := newRestoredAccount(t), disputableClasses[index%2]
				a.sendRandomCommands(random, class, []string{"deposit", "deposit", "earn", "correction", "chargeback"})
				a.restoreShards(random)
				// TestRefundedAllowanceReturnsToTheEarningsThatAChargebackTookForIt shows the case that this omits.
				hasChargeback := slices.ContainsFunc(a.steps, func(step historyStep) bool { return step.name == "chargeback" })
				if class == payword.Cash || !hasChargeback {
					a.credited += a.applyOperation(&op.Adjust{Account: a.account, Reference: a.makeReference(), Class: class, Amount: -1 - random.Int64N(200)}).Amount
				}
				a.chargeBackAllDeposits()
			}
		})
	}
}
