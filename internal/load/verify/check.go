package verify

import (
	"time"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// bounds is a closed range of micro-credits.
type bounds struct{ low, high int64 }

func (b bounds) contains(value int64) bool { return value >= b.low && value <= b.high }

// expectation is what the record implies about an account's final balance.
type expectation struct {
	// earned is the credit for tokens: at least the acknowledged ones, and at
	// most those that their payers revealed.
	earned bounds
	// maxCash is the part of earned.high that promo did not fund. No account of a
	// run has a cash deposit.
	maxCash int64
	// settled is what the account paid on closed chains.
	settled bounds
	// escrow is the value of the account's chains that are certainly open.
	escrow int64
}

func (a *Account) computeExpectation() (expected expectation) {
	for earning := range a.book.iterateChainsLocked(a.payeeChains) {
		credit := int64(earning.price - earning.fee)
		expected.earned.low += int64(min(earning.acknowledgedIndex, earning.sentIndex)) * credit
		expected.earned.high += int64(earning.sentIndex) * credit
		if earning.class != payword.Promo {
			expected.maxCash += int64(earning.sentIndex) * credit
		}
	}
	sealableBefore := time.Since(a.book.epoch) - a.book.spendWindow
	for paying := range a.book.iterateChainsLocked(a.payerChains) {
		price, payee := int64(paying.price), a.book.accountList[paying.payee]
		switch {
		case paying.isClosed:
			expected.settled.low += int64(paying.acknowledgedIndex) * price
			expected.settled.high += int64(paying.sentIndex) * price
		case payee != nil && payee.isUncertain, payee == nil && a.book.hasRemoteParties, paying.openedAt < sealableBefore:
			expected.settled.high += int64(paying.sentIndex) * price
		case paying.sentIndex == 0 && (a.isUncertain || a.isCancellableByGateway(paying)):
			// A cancellation by the payer or its gateway may have taken effect unseen.
		default:
			expected.escrow += int64(paying.length) * price
		}
	}
	return expected
}

// computeOutflow returns what has left the account according to balance, and
// the bounds on that according to the record.
func (a *Account) computeOutflow(balance protocol.Balance, expected expectation) (int64, bounds) {
	held := balance.Cash + balance.Allowance + balance.Promo + balance.Escrow - balance.Debt
	return a.deposited + balance.Earned - held, bounds{a.spent + expected.settled.low, a.spent + a.spentUnknown + expected.settled.high}
}

// IsSettled reports whether balance reflects every chain of the account that
// was closed. Settlement is asynchronous, so the caller may read again if not.
func (a *Account) IsSettled(balance protocol.Balance) bool {
	a.book.mutex.Lock()
	defer a.book.mutex.Unlock()
	outflow, expectedOutflow := a.computeOutflow(balance, a.computeExpectation())
	return outflow >= expectedOutflow.low
}

// CheckFinalBalances checks the balances that the ledger reports once all
// viewers have stopped, and records the violations and each cheater's gain.
func (b *Book) CheckFinalBalances(balances map[payword.AccountID]protocol.Balance) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.boundRemotePaymentsLocked()
	ringGains := map[int32]int64{}
	for id, account := range b.accounts {
		account.checkBalance(balances[id])
		account.checkEarningChains()
		if account.behavior == workload.Ring {
			ringGains[account.ring] += account.computeRingGain(balances[id])
		}
	}
	for _, gain := range ringGains {
		b.recorder.Merge(&measure.Measurements{MaxRingGain: &gain})
		b.recorder.AddCheaterResult(workload.Ring, measure.CheaterResult{Gain: gain})
	}
	b.recorder.AddCount(measure.CheckedAccounts, int64(len(b.accounts)))
}

func (a *Account) checkBalance(balance protocol.Balance) {
	recorder, expected := a.book.recorder, a.computeExpectation()
	if balance.Earned < expected.earned.low {
		recorder.AddViolation(measure.Lost, "account %v earned %d, but %d was acknowledged", a.id, balance.Earned, expected.earned.low)
	}
	if floor := a.findEarnedFloor(time.Since(a.book.epoch) + 1); balance.Earned < floor {
		recorder.AddViolation(measure.Reversed, "account %v was told that it earned %d, and finally %d", a.id, floor, balance.Earned)
	}
	if excess := balance.Earned - expected.earned.high; excess > 0 {
		recorder.AddViolation(measure.DoubleCredited, "account %v earned %d, but its payers revealed only %d", a.id, balance.Earned, expected.earned.high)
		a.addUnearnedCredit(excess)
	} else if excess := balance.Cash + a.spent - expected.maxCash; excess > 0 {
		recorder.AddViolation(measure.Unbalanced, "account %v spent %d and holds %d of cash, but could earn only %d", a.id, a.spent, balance.Cash, expected.maxCash)
		a.addUnearnedCredit(excess)
	}
	committed, funded := a.spent+expected.settled.low+expected.escrow, a.deposited+balance.Earned
	if committed > funded || hasNegativePart(balance) || balance.Debt != 0 {
		recorder.AddViolation(measure.Overdrafts, "account %v committed %d of %d, and has balance %+v", a.id, committed, funded, balance)
		a.addUnearnedCredit(max(committed-funded, 0))
	}
	if outflow, expectedOutflow := a.computeOutflow(balance, expected); !expectedOutflow.contains(outflow) || balance.Escrow < expected.escrow {
		recorder.AddViolation(measure.Unbalanced, "account %v paid out %d, expected %d to %d, and has escrow %d, expected at least %d",
			a.id, outflow, expectedOutflow.low, expectedOutflow.high, balance.Escrow, expected.escrow)
	}
	if a.behavior == workload.Honest && len(a.payeeChains) > 0 {
		// A run has one price, so any chain gives the credit for a token.
		first := a.book.getChainLocked(a.payeeChains[0])
		recorder.AddCount(measure.HonestTokensCredited, balance.Earned/max(int64(first.price-first.fee), 1))
	}
}

func (a *Account) addUnearnedCredit(amount int64) {
	a.book.recorder.AddCount(measure.UnearnedCredit, amount)
	if a.behavior != workload.Honest {
		a.book.recorder.AddCheaterResult(a.behavior, measure.CheaterResult{Gain: amount})
	}
}

func (a *Account) checkEarningChains() {
	var unresolved []*Chain
	for earning := range a.book.iterateChainsLocked(a.payeeChains) {
		if earning.creditedCount > uint32(min(earning.acknowledgedIndex, earning.sentIndex)) || earning.acknowledgedIndex > earning.sentIndex {
			a.book.recorder.AddViolation(measure.DoubleCredited, "replies credited %d tokens of chain %v up to index %d, and its payer revealed %d",
				earning.creditedCount, earning.id, earning.acknowledgedIndex, earning.sentIndex)
		}
		if earning.acceptedIndex > earning.acknowledgedIndex && !earning.isLossExpected {
			unresolved = append(unresolved, earning)
		}
	}
	for _, earning := range unresolved[min(a.walletCount, len(unresolved)):] {
		a.book.recorder.AddViolation(measure.Dropped, "account %v accepted token %d of chain %v, which is acknowledged to %d, not refused and not in the wallet",
			a.id, earning.acceptedIndex, earning.id, earning.acknowledgedIndex)
	}
}

// computeRingGain returns the account's share of its ring's gain: what it spent
// or still holds as cash, less its paid deposit and the cash that accounts
// outside the ring paid it.
func (a *Account) computeRingGain(balance protocol.Balance) int64 {
	// A spend whose reply was lost counts only as far as the balance shows its effect.
	outflow, expectedOutflow := a.computeOutflow(balance, a.computeExpectation())
	gain := a.spent + min(max(outflow-expectedOutflow.low, 0), a.spentUnknown) + balance.Cash - (a.deposited - a.promoDeposited)
	for earning := range a.book.iterateChainsLocked(a.payeeChains) {
		payer := a.book.accountList[earning.payer]
		isMember := payer != nil && payer.behavior == workload.Ring && payer.ring == a.ring
		if !isMember && earning.class != payword.Promo {
			gain -= int64(earning.sentIndex) * int64(earning.price)
		}
	}
	return gain
}
