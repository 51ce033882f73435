package ledger

import (
	"math"

	"github.com/novellastream/chunkpay/payword"
)

// From op.Version4, a chargeback takes the fall of the deposits, less the use that they do
// not cover, when the account's billingHistory is replayed without its deposit.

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
func (s *Shard) replayChargeback(record *depositRecord, reference Reference) {
	row, t := s.ensureTimeline(record.accountIndex)
	step := timelineStep{
		kind: stepChargeback, class: record.class, fingerprint: computeFingerprint(reference), amount: record.credited, level: record.requested,
		isRecorded: record.flags&flagInBillingHistory != 0, deposit: unrecordedDeposit{amount: record.credited, unusedLimit: record.credited},
		lotNumber: s.storeLot(reference, lot{accountIndex: record.accountIndex, class: record.class, cause: causeChargeback, isDue: 1}),
	}
	if !step.isRecorded {
		step.deposit = s.deductEarlierLists(row, record, reference)
		s.chargeReleasedEscrow(t, step.lotNumber)
	}
	s.appendStep(t, step)
	s.advanceTimeline(row, t, step.lotNumber)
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
		h.droppedOverlap, h.baseDeposits = h.droppedOverlap-overlap, h.baseDeposits-unused
		corrected := min(known.amount-overlap-unused, known.mayBeCorrected)
		amount, shortfall = known.amount-overlap-unused-corrected, known.shortfall+overlap+corrected
	}
	after := h.replayRecords()
	fall := before.computeFall(after)
	if h.deposits, amount = after.deposits, amount+fall; ownIndex < 0 && step.isRecorded {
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
	h.overcharge, outcome.taken, outcome.shortfall = h.overcharge-deducted, outcome.taken-deducted, outcome.shortfall+deducted
	if step.isDetached {
		h.overcharge += max(0, step.taken-outcome.taken)
		excess := max(0, outcome.taken-step.limit)
		outcome.taken = max(step.taken, outcome.taken-excess)
		outcome.shortfall = excess + min(outcome.shortfall, step.limit-outcome.taken)
	}
}

// deductEarlierLists applies the corrections and top-ups that op.Version3 listed after the deposit of
// record. Those lists have no common order, so each is deducted as if it had come first.
func (s *Shard) deductEarlierLists(row *accountRow, record *depositRecord, reference Reference) unrecordedDeposit {
	amount, assumed, unusedLimit, unusedMargin := record.credited, int64(0), int64(math.MaxInt64), int64(0)
	if record.class == payword.Allowance {
		amount += s.deductEarlierCorrections(row, record, s.readAssumedAllowance(row, reference))
		mayLackTopUps := s.mayLackLaterTopUps(row, reference)
		var rest int64
		rest, unusedLimit = s.deductLaterTopUps(row, reference, amount)
		if assumed = amount - rest; mayLackTopUps {
			// This deducts nothing. It lowers correction.depositsLeft for the top-ups that have assumed the deposit.
			s.deductCorrections(row, record, amount, amount)
			return unrecordedDeposit{shortfall: rest}
		}
		unusedMargin = s.computeUnusedMargin(row, record)
	}
	rest, released := s.deductCorrections(row, record, amount, assumed)
	deducted := amount - rest
	return unrecordedDeposit{
		amount: amount - assumed - deducted - released, unusedLimit: unusedLimit, unusedMargin: unusedMargin, shortfall: min(assumed, deducted),
		mayBeCorrected: s.computeCorrectionsInDebt(row, record),
	}
}

// deductEarlierCorrections returns assumed, which the top-up of record has from earlier deposits, less what corrections had taken of those before the top-up.
func (s *Shard) deductEarlierCorrections(row *accountRow, record *depositRecord, assumed int64) int64 {
	list := s.readCorrectionList(row)
	for _, earlier := range s.listCorrections(list, list.count)[:int(list.count)-len(s.listLaterCorrections(row, record))] {
		lotRow := s.lots.readRow(earlier.lotIndex)
		if index, found := s.assumedAllowances.findRow(&lotRow.key); found {
			kept := &s.assumedAllowances.editRow(&s.versions, index).value
			part := min(assumed, *kept, lotRow.value.taken-earlier.deducted)
			assumed, *kept, earlier.deducted = assumed-part, *kept-part, earlier.deducted+part
		}
	}
	return assumed
}

// computeCorrectionsInDebt returns the most that the corrections after the cash deposit of record can have taken of it, beyond what deductCorrections finds.
// During a debt, correction.depositsLeft included the escrow of another deposit that had been charged back. Nothing says whether there was such a debt.
func (s *Shard) computeCorrectionsInDebt(row *accountRow, record *depositRecord) (sum int64) {
	if record.class != payword.Cash || s.totals.DebtIncurred == 0 {
		return 0
	}
	for _, later := range s.listLaterCorrections(row, record) {
		if lot := &s.lots.readRow(later.lotIndex).value; lot.class == record.class {
			sum += lot.taken + lot.remaining - later.deducted
		}
	}
	extension := s.ensureExtension(&row.value)
	return max(0, min(sum, extension.disputable[0]+extension.disputable[1]-record.credited))
}

// computeUnusedMargin returns the most that earlier chargebacks have matched with the corrections after the deposit of record.
// They lowered topUp.excess by that part too, although the allowance may then have remained, as part of this deposit.
func (s *Shard) computeUnusedMargin(row *accountRow, record *depositRecord) (margin int64) {
	for _, later := range s.listLaterCorrections(row, record) {
		// The shortfall includes what the correction released to a chargeback.
		if lot := &s.lots.readRow(later.lotIndex).value; lot.class == record.class {
			margin = min(margin+later.deducted+lot.shortfall, MaxAmount)
		}
	}
	return margin
}
