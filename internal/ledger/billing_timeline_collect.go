package ledger

import (
	"math"
	"slices"

	"github.com/novellastream/chunkpay/payword"
)

// collection takes what an account owes while chains are still open. Credit that was taken cannot be given back, so it
// takes only what is owed whatever those chains refund.
type collection struct {
	billing
	row *accountRow
	t   *timeline
	// used and refunded are the replays in which all open chains are redeemed in full, or not at all.
	used, refunded *timelineReplay
	// newLotNumber is that of the current operation, or 0.
	newLotNumber uint32
	// surplus is the available credit that a chargeback or the debt may take.
	surplus ClassAmounts
	// ranges is indexed like the steps.
	ranges []amountRange
}

// amountRange bounds the final amount of a step.
type amountRange struct{ least, most int64 }

// chargeableClasses are the classes that repay debt, in that order.
var chargeableClasses = [...]payword.Class{payword.Cash, payword.Allowance}

// collectSteps updates the account, its lots, t.reserved and t.hasCharge.
func (b billing) collectSteps(row *accountRow, t *timeline, newLotNumber uint32) {
	c := collection{billing: b, row: row, t: t, newLotNumber: newLotNumber, refunded: b.replayTimeline(row, t, nil)}
	c.used = c.refunded
	if row.value.escrow > 0 {
		c.used = b.replayTimeline(row, t, Classes[:])
	}
	c.computeRanges()
	isFinal := true
	for index := range t.steps {
		isFinal = isFinal && t.steps[index].escrow == (ClassAmounts{})
		if t.steps[index].isCorrection() {
			c.collectCorrection(index, isFinal)
		}
	}
	if t.hasCharge {
		c.collectCharges()
	}
}

// computeRanges finds the least and the most that each step can take, and sets c.ranges and t.margin. If the amounts
// of the chargebacks are fixed, more tokens never leave more deposits or earnings, so the two replays bound each
// correction. A chargeback's amount can depend on the tokens, though, and the bounds then widen by as much as it can
// differ from the replays.
func (c *collection) computeRanges() {
	c.ranges = make([]amountRange, len(c.t.steps))
	c.t.margin = 0
	var escrow, upperMargin int64
	// canAbsorb is indexed by class, and set after a step whose effect a chargeback can change.
	var canAbsorb [payword.Cash + 1]bool
	followsChargeback := false
	for index := range c.t.steps {
		step, used, refunded := &c.t.steps[index], c.used.outcomes[index], c.refunded.outcomes[index]
		escrow += step.escrow.Allowance + step.escrow.Cash
		least, most := min(used.taken, refunded.taken), max(used.taken, refunded.taken)
		switch fall := refunded.netBefore - used.netBefore; {
		case step.isCorrection() && step.class != payword.Promo:
			least = min(least, used.depositsBefore-c.t.margin)
			most = max(most, min(refunded.depositsBefore+upperMargin, step.amount))
		case step.kind != stepChargeback || !canAbsorb[step.class] || used.isFinal && refunded.isFinal:
		case followsChargeback:
			// The tokens also decide which later deposit has paid for the earlier chargeback.
			least, most = min(least, most-escrow), max(most, min(least+escrow, step.level))
		default:
			// The amount is not monotonic in the tokens. It is the difference of two net balances, though, each of which falls with them, and by at most their value.
			least = min(least, max(used.taken-(escrow-fall), refunded.taken-fall))
			most = max(most, min(refunded.taken+(escrow-fall), used.taken+fall, step.level))
		}
		least = max(0, least)
		c.ranges[index], canAbsorb[step.class] = amountRange{least, most}, canAbsorb[step.class] || step.isCorrection() || step.isLevel()
		if step.kind == stepChargeback {
			c.t.margin = c.t.margin + most - used.taken
			upperMargin = upperMargin + refunded.taken - least
			followsChargeback = escrow > 0
		}
	}
}

// collectCorrection takes the least that the correction at index can come to, and leaves the rest pending. isFinal
// means that no open chain precedes it. No refund can then arrive for it, so the rest is shortfall.
func (c *collection) collectCorrection(index int, isFinal bool) {
	step := &c.t.steps[index]
	lotRow, available := c.lots.editRow(&c.versions, step.lotNumber-1), c.row.value.available.Of(step.class)
	step.amount = max(step.taken, c.ranges[index].most)
	amount := max(0, min(c.ranges[index].least-step.taken, *available))
	*available -= amount
	step.taken += amount
	pending := step.amount - step.taken
	if isFinal {
		pending = 0
	}
	if step.kind == stepExpiry {
		// The used part of expiring promo is no shortfall.
		lotRow.value.remaining = amount + pending
	}
	c.recordLotDebit(c.row, lotRow, amount, lotRow.value.remaining-amount-pending, step.lotNumber == c.newLotNumber)
}

func (c *collection) collectCharges() {
	t, account, isOwed := c.t, &c.row.value, c.used.account.debt > 0
	for _, class := range chargeableClasses {
		// A class keeps the most of what is available now if its own chains refund nothing, and those of the other class all.
		best := c.used
		if escrow := c.editFunds(c.row).getEscrow(account, class); escrow == 0 {
			best = c.refunded
		} else if escrow < account.escrow {
			best = c.replayTimeline(c.row, t, []payword.Class{class})
		}
		awaited, uncertain := c.computeClaims(class, best)
		available := *account.available.Of(class)
		excess := max(0, available-best.account.getHoldings(class))
		*c.surplus.Of(class), *t.reserved.Of(class) = max(0, excess-awaited-uncertain), min(awaited, excess+t.margin, available)
		*c.surplus.Of(class) -= c.repayDebt(class, min(*c.surplus.Of(class), c.readDebt(account)-c.refunded.account.debt))
		isOwed = isOwed || excess > 0
	}
	c.collectChargebacks()
	// Credit waits beside a debt only for a correction, or if the other class may have to repay it.
	funds := c.editFunds(c.row)
	for index, class := range chargeableClasses {
		if funds.getHoldings(account, chargeableClasses[1-index]) == 0 {
			c.repayDebt(class, min(*account.available.Of(class)-*t.reserved.Of(class), c.readDebt(account)))
		}
	}
	isOwed = isOwed || len(t.pendingCharges) > 0 || slices.ContainsFunc(t.steps, func(step timelineStep) bool { return step.isCharge() })
	t.hasCharge = c.readDebt(account) > 0 || account.escrow > 0 && isOwed
	if !t.hasCharge {
		t.followsCharge = false
		t.reserved = ClassAmounts{}
	}
}

// repayDebt repays amount from class, if it is positive, and returns what it has repaid.
func (c *collection) repayDebt(class payword.Class, amount int64) int64 {
	if amount > 0 {
		*c.row.value.available.Of(class) -= amount
		c.recordRepayment(c.row, class, amount)
	}
	return max(0, amount)
}

// computeClaims returns the credit of class that a chargeback must not take yet, because it may turn out to belong
// elsewhere. awaited is pending for the corrections that follow a chargeback, for which refunds may not suffice.
// uncertain is what chargebacks take in the replay best, but may not take in the end.
func (c *collection) computeClaims(class payword.Class, best *timelineReplay) (awaited, uncertain int64) {
	followsCharge := c.t.followsCharge
	for index := range c.t.steps {
		if step := &c.t.steps[index]; step.isCharge() {
			uncertain = uncertain + max(0, best.outcomes[index].taken-c.ranges[index].least)
			followsCharge = true
		} else if followsCharge && step.isCorrection() && step.class == class {
			awaited += step.amount - step.taken
		}
	}
	return awaited, max(0, uncertain-best.account.debt)
}

// collectPendingCharges stops at the first pending charge that it cannot take in full, because nothing is then left for later ones.
func (c *collection) collectPendingCharges() {
	for ; len(c.t.pendingCharges) > 0; c.t.pendingCharges = c.t.pendingCharges[1:] {
		charge := &c.t.pendingCharges[0]
		taken := c.collectChargeback(charge.lotNumber, charge.amount)
		c.lots.editRow(&c.versions, charge.lotNumber-1).value.remaining -= taken
		charge.amount -= taken
		if charge.amount > 0 {
			return
		}
	}
}

// collectChargebacks takes the pending charges, and the least that each chargeback of the timeline can come to.
func (c *collection) collectChargebacks() {
	c.collectPendingCharges()
	pending, firstLotNumber := map[uint32]int64{}, uint32(math.MaxUint32)
	for index := range c.t.steps {
		if step := &c.t.steps[index]; step.isCharge() && step.lotNumber != 0 {
			step.taken += c.collectChargeback(step.lotNumber, c.ranges[index].least-step.taken)
			pending[step.lotNumber] += max(0, c.ranges[index].most-step.taken)
			c.reportChargeback(index)
			firstLotNumber = min(firstLotNumber, step.lotNumber)
		}
	}
	// The escrow that a correction has released to a chargeback can be a pending charge while the rest is a step.
	for _, charge := range c.t.pendingCharges {
		if charge.lotNumber < firstLotNumber {
			continue
		}
		if _, found := pending[charge.lotNumber]; found {
			pending[charge.lotNumber] += charge.amount
		}
	}
	for lotNumber, amount := range pending {
		c.lots.editRow(&c.versions, lotNumber-1).value.remaining = amount
	}
}

func (b billing) buildLotEvent(row *accountRow, lotNumber uint32, amount int64, note []byte) Event {
	lotRow := b.lots.readRow(lotNumber - 1)
	return Event{Account: row.key, Class: lotRow.value.class, Amount: amount, Reference: lotRow.key, Operator: b.operators[lotRow.value.operatorIndex], Note: note}
}

// selectNote returns the note for an event of the lot with lotNumber.
func (c *collection) selectNote(lotNumber uint32) []byte {
	if lotNumber != c.newLotNumber {
		return nil
	}
	return c.text
}

// recordShortfall reports amount as what the chargeback with lotNumber may have missed. A negative amount withdraws a report.
func (b billing) recordShortfall(row *accountRow, lotNumber uint32, amount int64, note []byte) {
	b.lots.editRow(&b.versions, lotNumber-1).value.shortfall += amount
	b.totals.Shortfall += amount
	event := b.buildLotEvent(row, lotNumber, amount, note)
	event.Kind = EventShortfall
	b.emitAccountEvent(event)
}

// collectChargeback takes up to amount for the lot with lotNumber, from the surplus and as certain debt. It returns what it took.
func (c *collection) collectChargeback(lotNumber uint32, amount int64) (taken int64) {
	lot := &c.lots.editRow(&c.versions, lotNumber-1).value
	for _, class := range [...]payword.Class{lot.class, payword.Cash, payword.Allowance} {
		if part := min(amount-taken, *c.surplus.Of(class)); part > 0 {
			*c.surplus.Of(class) -= part
			taken += part
			*c.row.value.available.Of(class) -= part
			c.recordChargedBack(class, c.buildLotEvent(c.row, lotNumber, part, c.selectNote(lotNumber)))
		}
	}
	if debt := min(amount-taken, c.refunded.account.debt-c.readDebt(&c.row.value)); debt > 0 {
		c.incurDebt(c.row, c.buildLotEvent(c.row, lotNumber, debt, c.selectNote(lotNumber)))
		taken += debt
	}
	lot.taken += taken
	return taken
}

// reportChargeback emits the first event of a chargeback that has taken nothing, and any rise of its shortfall.
func (c *collection) reportChargeback(index int) {
	step := &c.t.steps[index]
	if step.kind != stepChargeback {
		return
	}
	lot := &c.lots.readRow(step.lotNumber - 1).value
	if step.lotNumber == c.newLotNumber && lot.taken == 0 {
		event := c.buildLotEvent(c.row, step.lotNumber, 0, c.text)
		event.Kind = EventChargedBack
		c.emitAccountEvent(event)
	}
	shortfall := min(c.used.outcomes[index].shortfall, c.refunded.outcomes[index].shortfall) - lot.shortfall
	if shortfall > 0 && lot.isTotalStated == 0 {
		c.recordShortfall(c.row, step.lotNumber, shortfall, c.selectNote(step.lotNumber))
	}
}
