package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Two unused top-ups are downgraded under version 3, and the rest is cancelled after the upgrade.
func TestChargebacksOfDowngradedAndCancelledTopUpsLeaveNoDebt(t *testing.T) {
	for _, isInEscrow := range []bool{false, true} {
		f := newFixture(t, 1)
		f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version3}) })
		a := newOracleAccount(f, 0)
		first, second := a.depositDisputable(payword.Allowance, 100), a.depositDisputable(payword.Allowance, 200)
		var terms payword.Terms
		if isInEscrow {
			terms = a.escrowAmount(200, 1)
		}
		a.lowerAllowance(100)
		a.depositDisputable(payword.Allowance, 10)
		f.upgradeShards()
		a.lowerAllowance(0)
		a.applyOperation(second)
		if a.applyOperation(first); isInEscrow {
			a.redeemChain(terms, 0, true)
		}
		expectEqual(t, fmt.Sprint("balance with isInEscrow=", isInEscrow), a.getBalance(a.account), protocol.Balance{})
	}
}

// Once every deposit is charged back, an account owes at most its use, whichever versions its history spans.
func TestChargebacksAfterAnUpgradeTakeNoMoreThanTheDeposits(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		f, random := newFixture(t, 1), rand.New(rand.NewPCG(seed, 0))
		accounts, chains, traces := make([]*oracleAccount, 500), map[*oracleAccount][]payword.Terms{}, map[*oracleAccount][]string{}
		for index := range accounts {
			accounts[index] = newOracleAccount(f, 0)
		}
		for version := op.Version2; version <= op.Version4; version++ {
			f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: version}) })
			for index, a := range accounts {
				class := disputableClasses[index%4/3]
				traces[a] = append(traces[a], fmt.Sprint("version ", version))
				for range random.IntN(6) {
					if usable := a.computeUsable(class); usable > 0 && index%2 == 1 && random.IntN(3) == 0 {
						price := usable - random.Int64N(2)*random.Int64N(usable)
						chains[a], traces[a] = append(chains[a], a.escrowAmount(price, 1)), append(traces[a], fmt.Sprint("open ", price))
					}
					if step := a.drawStep(random, class); version == op.Version4 || step.name != "chargeback" {
						a.sendStep(step)
						traces[a] = append(traces[a], fmt.Sprint(a.steps[len(a.steps)-1]))
					}
				}
			}
		}
		for _, a := range accounts {
			chargebacks := listChargebacks(a.steps)
			for _, index := range random.Perm(len(chargebacks)) {
				a.sendStep(chargebacks[index])
				traces[a] = append(traces[a], fmt.Sprint(chargebacks[index]))
			}
			for _, terms := range chains[a] {
				a.redeemChain(terms, 0, true)
			}
			var use int64
			for _, step := range a.steps {
				if step.name == "use" {
					use += step.amount
				}
			}
			if total := computeTotal(a.getBalance(a.account)); total < -use {
				t.Errorf("%q left %d, expected at least %d", traces[a], total, -use)
			}
		}
		f.expectBalanced()
	}
}

// correctAtVersion3 deposits 800, 1200 and 400, charges the second back, corrects 400 and uses 800. It returns the chargeback of the third deposit.
// With hasDebt, the use comes first, and the second deposit is in escrow until after the correction.
func correctAtVersion3(a *oracleAccount, hasDebt bool) *op.ChargeBack {
	if a.fundAccount(a.account, payword.Cash, 800); hasDebt {
		a.redeemChain(a.escrowAmount(800, 1), 1, true)
	}
	first, second := a.depositDisputable(payword.Cash, 1200), a.depositDisputable(payword.Cash, 400)
	var terms payword.Terms
	if hasDebt {
		terms = a.escrowAmount(1200, 1)
	}
	a.applyOperation(first)
	if a.adjustDeposits(payword.Cash, -400); hasDebt {
		a.redeemChain(terms, 0, true)
	} else {
		a.redeemChain(a.escrowAmount(800, 1), 1, true)
	}
	return second
}

func TestChargebackTakesNothingThatVersion3CorrectedInDebt(t *testing.T) {
	f := newFixture(t, 1)
	f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version3}) })
	a := newOracleAccount(f, 0)
	chargeback := correctAtVersion3(a, true)
	f.upgradeShards()
	a.expectReclaim(chargeback, 0, op.Reclaim{Shortfall: 400})
	expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{})
}

// The second top-up finds only the adjustment, although its list suggests that it found the first top-up.
func TestTopUpAssumesNothingThatVersion3CorrectedBeforeIt(t *testing.T) {
	f := newFixture(t, 1)
	f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version3}) })
	a := newOracleAccount(f, 0)
	first := a.depositDisputable(payword.Allowance, 100)
	a.adjustDeposits(payword.Allowance, -100)
	a.adjustDeposits(payword.Allowance, 100)
	second := a.depositDisputable(payword.Allowance, 100)
	f.upgradeShards()
	a.applyOperation(first)
	a.applyOperation(second)
	expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Allowance: 100})
}

// A chargeback spares corrected cash only if the shard has had debt and the account has another disputable deposit.
func TestChargebackAfterACorrectionAtVersion3IsExactWithoutDebtOrASecondDeposit(t *testing.T) {
	for _, shardHasDebt := range []bool{false, true} {
		f := newFixture(t, 1)
		f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version3}) })
		a, debtor := newOracleAccount(f, 0), newOracleAccount(f, 0)
		chargeback := a.depositDisputable(payword.Cash, 400)
		a.redeemChain(a.escrowAmount(400, 1), 1, true)
		if shardHasDebt {
			other := debtor.depositDisputable(payword.Cash, 100)
			debtor.redeemChain(debtor.escrowAmount(100, 1), 1, true)
			debtor.applyOperation(other)
			a.fundAccount(a.account, payword.Cash, 800)
		} else {
			a.depositDisputable(payword.Cash, 800)
		}
		a.adjustDeposits(payword.Cash, -400)
		a.redeemChain(a.escrowAmount(400, 1), 1, true)
		f.upgradeShards()
		expectEqual(t, "amount of the chargeback", a.applyOperation(chargeback).Amount, 400)
	}
}

func TestChargebackSparesACorrectionOfVersion3OnlyOnce(t *testing.T) {
	f := newFixture(t, 1)
	f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version3}) })
	correctAtVersion3(newOracleAccount(f, 0), true)
	a := newOracleAccount(f, 0)
	chargeback := a.depositDisputable(payword.Cash, 400)
	a.redeemChain(a.escrowAmount(300, 1), 1, true)
	a.adjustDeposits(payword.Cash, -100)
	a.depositDisputable(payword.Cash, 800)
	a.redeemChain(a.escrowAmount(800, 1), 1, true)
	f.upgradeShards()
	a.expectReclaim(chargeback, 300, op.Reclaim{})
}
