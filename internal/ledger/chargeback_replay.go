package ledger

import (
	"math"

	"github.com/novellastream/chunkpay/payword"
)

// A deposit that is charged back may be unused, spent, or already taken by a correction. From op.Version4, the ledger
// finds out by replaying the account's billingHistory without it. The chargeback takes the amount by which the
// deposits then end lower, plus the use that they no longer cover.

// unrecordedDeposit is what is known of a deposit that precedes the billingHistory.
type unrecordedDeposit struct {
	// amount is at least what the deposit added to the start of the history, or had paid for by
	// then. At most unusedLimit of it was unused, or up to unusedMargin more.
	amount, unusedLimit, unusedMargin int64
	// mayBeCorrected is the part of amount that a correction has taken, if the account was in debt then.
	mayBeCorrected int64
	// shortfall may belong to amount too.
	shortfall int64
}

// replayChargeback takes the deposit of record back. A lot under reference has the outcome.
func (c chargebacks) replayChargeback(record *depositRecord, reference Reference) {
	row, t := c.ensureTimeline(record.accountIndex)
	step := timelineStep{
		kind: stepChargeback, class: record.class, fingerprint: computeFingerprint(reference), amount: record.credited, level: record.requested,
		isRecorded: record.flags&flagInBillingHistory != 0, deposit: unrecordedDeposit{amount: record.credited, unusedLimit: record.credited},
		lotNumber: c.storeLot(reference, lot{accountIndex: record.accountIndex, class: record.class, cause: causeChargeback, isDue: 1}),
	}
	if !step.isRecorded {
		step.deposit = c.deductEarlierLists(row, record, reference)
		c.chargeReleasedEscrow(t, step.lotNumber)
	}
	c.appendStep(t, step)
	c.advanceTimeline(row, t, step.lotNumber)
}

// omitDeposit removes the deposit of the chargeback step, and returns what that takes.
// If the history does not reach back to the deposit, that is a lower bound, and shortfall may be missing.
func (h *loadedHistory) omitDeposit(step *timelineStep) (amount, shortfall int64) {
	before, hasEscrow := h.replayRecords(), h.hasRecord(billingDetachedCorrection)
	var beforeWithoutEscrow replayState
	if hasEscrow {
		beforeWithoutEscrow = h.replayWithoutEscrow()
	}
	ownIndex := h.findRecord(step.fingerprint)
	var unused, doubtful int64
	if ownIndex >= 0 {
		h.records[ownIndex].isChargedBack = 1
	} else {
		known := step.deposit
		overlap := min(known.amount, h.droppedOverlap)
		unused = min(known.amount-overlap, known.unusedLimit+known.unusedMargin, h.baseDeposits)
		doubtful = max(0, unused-known.unusedLimit)
		h.droppedOverlap -= overlap
		h.baseDeposits -= unused
		corrected := min(known.amount-overlap-unused, known.mayBeCorrected)
		amount = known.amount - overlap - unused - corrected
		shortfall = known.shortfall + overlap + corrected
	}
	after := h.replayRecords()
	fall := before.computeFall(after)
	h.deposits = after.deposits
	amount += fall
	if ownIndex < 0 && step.isRecorded {
		shortfall = step.amount - amount
	} else if step.class == payword.Cash {
		// No list has the later deposits of cash, so unused is an upper bound, and what the records absorb of it may have been used.
		shortfall += max(0, unused-fall)
	} else {
		shortfall += min(doubtful, max(0, unused-fall))
	}
	if hasEscrow && (ownIndex >= 0 || !step.isRecorded) {
		// Without the deposit, the chains of a billingDetachedCorrection may have had no deposits to keep.
		shortfall += max(0, beforeWithoutEscrow.computeFall(h.replayWithoutEscrow())-fall)
	}
	return amount, shortfall
}

// limitChargeback keeps outcome within the range that a step with isDetached has announced. unusedPart is the part that is not use.
func (h *loadedHistory) limitChargeback(step *timelineStep, outcome *stepOutcome, unusedPart int64) {
	deducted := min(h.overcharge, outcome.taken-unusedPart)
	h.overcharge -= deducted
	outcome.taken -= deducted
	outcome.shortfall += deducted
	if step.isDetached {
		h.overcharge += max(0, step.taken-outcome.taken)
		excess := max(0, outcome.taken-step.limit)
		outcome.taken = max(step.taken, outcome.taken-excess)
		outcome.shortfall = excess + min(outcome.shortfall, step.limit-outcome.taken)
	}
}

// deductEarlierLists applies the corrections and top-ups that op.Version3 listed after the deposit of
// record. Those lists have no common order, so each is deducted as if it had come first.
func (c chargebacks) deductEarlierLists(row *accountRow, record *depositRecord, reference Reference) unrecordedDeposit {
	amount, assumed, unusedLimit, unusedMargin := record.credited, int64(0), int64(math.MaxInt64), int64(0)
	if record.class == payword.Allowance {
		amount += c.deductEarlierCorrections(row, record, c.readAssumedAllowance(row, reference))
		mayLackTopUps := c.mayLackLaterTopUps(row, reference)
		var rest int64
		rest, unusedLimit = c.deductLaterTopUps(row, reference, amount)
		assumed = amount - rest
		if mayLackTopUps {
			// This deducts nothing. It lowers correction.depositsLeft for the top-ups that have assumed the deposit.
			c.deductCorrections(row, record, amount, amount)
			return unrecordedDeposit{shortfall: rest}
		}
		unusedMargin = c.computeUnusedMargin(row, record)
	}
	rest, released := c.deductCorrections(row, record, amount, assumed)
	deducted := amount - rest
	return unrecordedDeposit{
		amount: amount - assumed - deducted - released, unusedLimit: unusedLimit, unusedMargin: unusedMargin, shortfall: min(assumed, deducted),
		mayBeCorrected: c.computeCorrectionsInDebt(row, record),
	}
}

// deductEarlierCorrections returns assumed, which the top-up of record has from earlier deposits, less what corrections had taken of those before the top-up.
func (c chargebacks) deductEarlierCorrections(row *accountRow, record *depositRecord, assumed int64) int64 {
	list := c.readCorrectionList(row)
	for _, earlier := range c.listCorrections(list, list.count)[:int(list.count)-len(c.listLaterCorrections(row, record))] {
		lotRow := c.lots.readRow(earlier.lotIndex)
		if index, found := c.assumedAllowances.findRow(&lotRow.key); found {
			kept := &c.assumedAllowances.editRow(&c.versions, index).value
			part := min(assumed, *kept, lotRow.value.taken-earlier.deducted)
			assumed, *kept, earlier.deducted = assumed-part, *kept-part, earlier.deducted+part
		}
	}
	return assumed
}

// computeCorrectionsInDebt allows for an error of op.Version3. During a debt, correction.depositsLeft included the
// escrow of another deposit that had been charged back, and nothing says whether there was such a debt. It returns the
// most that the corrections after the cash deposit of record can have taken of it, beyond what deductCorrections
// finds.
func (c chargebacks) computeCorrectionsInDebt(row *accountRow, record *depositRecord) (sum int64) {
	if record.class != payword.Cash || c.totals.DebtIncurred == 0 {
		return 0
	}
	for _, later := range c.listLaterCorrections(row, record) {
		if lot := &c.lots.readRow(later.lotIndex).value; lot.class == record.class {
			sum += lot.taken + lot.remaining - later.deducted
		}
	}
	extension := c.ensureExtension(&row.value)
	return max(0, min(sum, extension.disputable[0]+extension.disputable[1]-record.credited))
}

// computeUnusedMargin allows for an error of op.Version3. A chargeback lowered topUp.excess also by the part that it
// matched with corrections, although that allowance may have remained, as part of the deposit of record. It returns
// the most that earlier chargebacks have matched with the corrections after that deposit.
func (c chargebacks) computeUnusedMargin(row *accountRow, record *depositRecord) (margin int64) {
	for _, later := range c.listLaterCorrections(row, record) {
		// The shortfall includes what the correction released to a chargeback.
		if lot := &c.lots.readRow(later.lotIndex).value; lot.class == record.class {
			margin = min(margin+later.deducted+lot.shortfall, MaxAmount)
		}
	}
	return margin
}
