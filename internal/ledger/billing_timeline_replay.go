package ledger

import (
	"math"
	"slices"

	"github.com/novellastream/chunkpay/payword"
)

// replayedAccount is the account during a replay. A replay assumes an outcome for each open chain, so its chains
// settle as they open, and it has no escrow.
type replayedAccount struct {
	deposits, earnings ClassAmounts
	debt               int64
	// expiringPromos is the expiring part of deposits.Promo, by expiry.
	expiringPromos []expiringPromo
	// overdueUntil is the level of the last stepOverdue.
	overdueUntil int64
}

// expiringPromo is a deposit of promo with a date.
type expiringPromo struct {
	lotNumber            uint32
	expiresAt, remaining int64
}

func (a *replayedAccount) clone() replayedAccount {
	clone := *a
	clone.expiringPromos = slices.Clone(a.expiringPromos)
	return clone
}

func (a *replayedAccount) getHoldings(class payword.Class) int64 {
	return *a.deposits.Of(class) + *a.earnings.Of(class)
}

// computeNet returns what a chargeback can take, less the debt.
func (a *replayedAccount) computeNet() int64 {
	return a.getHoldings(payword.Allowance) + a.getHoldings(payword.Cash) - a.debt
}

// sumExpiringPromo returns the promo that expires up to the Unix time end.
func (a *replayedAccount) sumExpiringPromo(end int64) (sum int64) {
	for index := 0; index < len(a.expiringPromos) && a.expiringPromos[index].expiresAt <= end; index++ {
		sum += a.expiringPromos[index].remaining
	}
	return sum
}

func (a *replayedAccount) sumOverduePromo() int64 { return a.sumExpiringPromo(a.overdueUntil) }

// debitCounter lowers counter by up to amount, and returns the rest of amount.
func debitCounter(counter *int64, amount int64) int64 {
	part := min(amount, *counter)
	*counter -= part
	return amount - part
}

// usePromo takes amount from the promo that expires after the Unix time start, other deposits and earnings. It returns the rest.
func (a *replayedAccount) usePromo(amount, start int64) int64 {
	if amount == 0 {
		return 0
	}
	spared := a.sumExpiringPromo(start)
	a.debitExpiringPromo(amount, start+1)
	used := min(amount, a.deposits.Promo-spared)
	a.deposits.Promo -= used
	return debitCounter(&a.earnings.Promo, amount-used)
}

// takeCredit takes amount from class, cash and allowance, deposits before earnings, and the rest as debt.
func (a *replayedAccount) takeCredit(class payword.Class, amount int64) {
	for _, class := range [...]payword.Class{class, payword.Cash, payword.Allowance} {
		amount = debitCounter(a.earnings.Of(class), debitCounter(a.deposits.Of(class), amount))
	}
	a.debt += amount
}

func (a *replayedAccount) repayDebt() {
	debt := a.debt
	a.debt = 0
	a.takeCredit(payword.Cash, debt)
}

// applySegment counts the open chains of usedClasses as redeemed in full, and the others as refunded.
func (a *replayedAccount) applySegment(segment *segment, usedClasses []payword.Class) {
	used := segment.used
	for _, class := range usedClasses {
		*used.Of(class) += *segment.escrow.Of(class)
	}
	a.earnings.Add(segment.earned)
	a.usePromo(a.usePromo(used.Promo, a.overdueUntil), 0)
	a.takeCredit(payword.Allowance, used.Allowance)
	a.takeCredit(payword.Cash, used.Cash)
	a.repayDebt()
}

// timelineReplay applies steps to a copy of an account.
type timelineReplay struct {
	billing billing
	row     *accountRow
	account replayedAccount
	// histories is indexed by class, and loaded on demand. Without keepsHistories, no step may be a stepChargeback.
	histories      [payword.Cash + 1]*loadedHistory
	keepsHistories bool
	// canAbsorb is set after a correction or a level. Only then does stepOutcome.isFinal matter.
	canAbsorb bool
	// openTokens has the open chains of allowance so far, if they count as redeemed.
	openTokens tokenPositions
	// withheld has what each stepWithhold so far has taken, by the number of its lot.
	withheld map[uint32]int64
	// outcomes is indexed like the steps.
	outcomes []stepOutcome
}

type stepOutcome struct {
	// shortfall is what a chargeback may have missed.
	taken, shortfall int64
	// netBefore is replayedAccount.computeNet before the step, and depositsBefore the deposits of its class.
	netBefore, depositsBefore int64
	// isFinal is set for a chargeback whose deposit had no effect left at the start of the timeline.
	isFinal bool
}

// replayTimeline applies all of t, with the usedClasses of replayedAccount.applySegment.
func (b billing) replayTimeline(row *accountRow, t *timeline, usedClasses []payword.Class) *timelineReplay {
	replay := &timelineReplay{
		billing: b, row: row, account: t.base.clone(), outcomes: make([]stepOutcome, len(t.steps)),
		keepsHistories: slices.ContainsFunc(t.steps, func(step timelineStep) bool { return step.kind == stepChargeback }),
	}
	for index := range t.steps {
		replay.account.applySegment(&t.steps[index].segment, usedClasses)
		if escrow := t.steps[index].escrow.Allowance; escrow > 0 && replay.keepsHistories && slices.Contains(usedClasses, payword.Allowance) {
			replay.openTokens = replay.openTokens.addTokens(tokenPositions{escrow})
		}
		replay.outcomes[index] = replay.applyStep(&t.steps[index])
		replay.openTokens = replay.openTokens.passStep(&t.steps[index])
	}
	return replay
}

func (r *timelineReplay) ensureHistory(class payword.Class) *loadedHistory {
	if r.histories[class] == nil {
		r.histories[class] = r.billing.loadBillingHistory(r.row, class, *r.account.deposits.Of(class))
	}
	return r.histories[class]
}

func (r *timelineReplay) storeHistories() {
	for class, history := range r.histories {
		if history != nil {
			r.billing.storeBillingHistory(r.row, payword.Class(class), history)
		}
	}
}

func (s *timelineStep) isCorrection() bool {
	return s.kind == stepAdjustment || s.kind == stepLowering || s.kind == stepExpiry
}

func (s *timelineStep) isLevel() bool { return s.kind == stepTopUp || s.kind == stepLowering }

func (s *timelineStep) isCharge() bool {
	return s.kind == stepChargeback || s.kind == stepCharge || s.kind == stepReleasedCharge
}

func (r *timelineReplay) applyStep(step *timelineStep) stepOutcome {
	account := &r.account
	deposits, outcome := account.deposits.Of(step.class), stepOutcome{netBefore: account.computeNet()}
	outcome.depositsBefore = *deposits
	r.canAbsorb = r.canAbsorb || step.isCorrection() || step.isLevel()
	var change int64
	switch step.kind {
	case stepNone, stepBoundary:
	case stepOverdue:
		account.overdueUntil = step.level
	case stepExpiringPromo:
		index := len(account.expiringPromos)
		for index > 0 && account.expiringPromos[index-1].expiresAt > step.level {
			index--
		}
		account.expiringPromos = slices.Insert(account.expiringPromos, index, expiringPromo{step.lotNumber, step.level, step.amount})
		change = step.amount
	case stepDeposit, stepTopUp:
		change = step.amount - account.returnEarnings(step)
	case stepAdjustment, stepLowering:
		r.restoreTakenDeposits(step)
		outcome.taken = account.correctDeposits(step)
		change = -outcome.taken
	case stepExpiry:
		if index := slices.IndexFunc(account.expiringPromos, func(promo expiringPromo) bool { return promo.lotNumber == step.lotNumber }); index >= 0 {
			outcome.taken = min(step.amount, account.expiringPromos[index].remaining)
			// The promo is among the first, so this moves few others.
			copy(account.expiringPromos[1:], account.expiringPromos[:index])
			account.expiringPromos = account.expiringPromos[1:]
			*deposits -= outcome.taken
			// The tokens of a chain that detachFirstSteps has moved behind the promo cannot use what the expiry has taken.
			account.usePromo(max(0, step.taken-outcome.taken), 0)
			outcome.taken = max(outcome.taken, step.taken)
		}
	case stepCharge:
		outcome.taken = step.amount
		account.takeCredit(step.class, step.amount)
	case stepWithhold:
		outcome.taken = r.withholdRefund(step)
		change = -outcome.taken
	case stepReleasedCharge:
		outcome.taken = step.amount
		account.takeCredit(step.class, step.amount-step.withheld-r.withheld[step.lotNumber])
	case stepChargeback:
		history := r.ensureHistory(step.class)
		history.recordUse(*deposits, step.day)
		var storedDeposits int64
		if r.canAbsorb {
			storedDeposits = history.replayStoredRecords()
		}
		outcome.taken, outcome.shortfall = history.omitDeposit(step)
		outcome.isFinal = r.canAbsorb && history.findRecord(step.fingerprint) < history.storedCount && history.replayStoredRecords() == storedDeposits
		history.limitChargeback(step, &outcome, *deposits-history.deposits)
		unusedPart := min(outcome.taken, *deposits-history.deposits)
		*deposits -= unusedPart
		account.takeCredit(step.class, outcome.taken-unusedPart)
		return outcome
	}
	if step.isRecorded && r.keepsHistories {
		r.ensureHistory(step.class).recordStep(step, *deposits, change, r.openTokens)
	}
	*deposits += change
	account.repayDebt()
	return outcome
}

// returnEarnings adds and returns the part of step that is no deposit, which only the refund of a restore has.
func (a *replayedAccount) returnEarnings(step *timelineStep) int64 {
	if step.kind != stepDeposit || len(step.countedTokens) == 0 || step.class == payword.Allowance {
		return 0
	}
	amount := max(0, step.level-*a.earnings.Of(step.class))
	if step.class == payword.Cash {
		amount += a.debt
	}
	amount = min(amount, step.amount)
	*a.earnings.Of(step.class) += amount
	return amount
}

// restoreTakenDeposits repairs the replay after detachFirstSteps has moved a chain. Its tokens may now seem to have
// used deposits that the correction of step has already taken, so earnings pay for those tokens instead.
func (r *timelineReplay) restoreTakenDeposits(step *timelineStep) {
	deposits, earnings := r.account.deposits.Of(step.class), r.account.earnings.Of(step.class)
	amount := min(step.taken-*deposits, *earnings)
	if amount <= 0 {
		return
	}
	if step.isRecorded && r.keepsHistories {
		history := r.ensureHistory(step.class)
		history.recordUse(*deposits, step.day)
		history.removeLatestUse(amount)
	}
	*deposits, *earnings = *deposits+amount, *earnings-amount
}

// correctDeposits returns what step takes, and removes it from the expiring promo.
func (a *replayedAccount) correctDeposits(step *timelineStep) int64 {
	deposits := *a.deposits.Of(step.class)
	if step.class != payword.Promo {
		return min(step.amount, deposits)
	}
	if step.precedesVersion4 {
		// It has already reduced the expiring promo.
		return max(0, min(step.amount, deposits-a.sumExpiringPromo(math.MaxInt64)))
	}
	// A reversal that took promo with an earlier expiry than its deposit's would leave that deposit in its place. So the
	// promo that expires before step.level comes last, after that without an expiry.
	rest := a.debitExpiringPromo(step.amount, step.level)
	if step.level > 0 {
		undated := deposits - (step.amount - rest) - a.sumExpiringPromo(math.MaxInt64)
		a.debitExpiringPromo(rest-min(rest, max(0, undated)), 0)
	}
	return min(step.amount, deposits)
}

// debitExpiringPromo takes amount from the promo that expires at the Unix time start or later, and returns the rest.
// It does not change a.deposits.
func (a *replayedAccount) debitExpiringPromo(amount, start int64) int64 {
	for index := 0; index < len(a.expiringPromos) && amount > 0; index++ {
		if a.expiringPromos[index].expiresAt >= start {
			amount = debitCounter(&a.expiringPromos[index].remaining, amount)
		}
	}
	return amount
}
