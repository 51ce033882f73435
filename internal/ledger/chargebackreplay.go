package ledger

import (
	"maps"
	"math"
	"slices"

	"github.com/novellastream/chunkpay/payword"
)

// From op.Version4, a chargeback takes the fall of the deposits, less the use that they do
// not cover, when the account's billingHistory is replayed without its deposit.

// unrecordedDeposit is what is known of a deposit that precedes the billingHistory.
type unrecordedDeposit struct {
	// amount is at least what the deposit added to the start of the history, or had paid for by
	// then. At most unusedLimit of it was unused, or up to unusedMargin more.
	amount, unusedLimit, unusedMargin int64
	// released is in escrow, and a correction has given it up to the chargeback.
	released int64
	// shortfall may belong to amount too.
	shortfall int64
}

// replayChargeback takes the deposit of record back. A lot under reference has the outcome.
func (s *Shard) replayChargeback(row *accountRow, record *depositRecord, reference Reference) {
	class, history := record.class, s.updateBillingHistory(record.accountIndex, record.class)
	amount, shortfall := s.omitDeposit(row, history, record, reference)
	// Other credit, or a debt that other credit repays, would be exchanged for the escrow at its refund.
	funds := s.ensureFunds(record.accountIndex)
	claimable := s.measureDeposits(row, class, history)
	claimsEarnings := class == payword.Cash && !s.hasWaitingCorrection(funds, class)
	if claimsEarnings {
		claimable = funds.getHoldings(&row.value, class) - s.sumDueLots(funds, class) - history.chargedBack
	}
	inEscrow := max(0, min(amount, claimable)-*row.value.available.Of(class))
	added := lot{remaining: inEscrow, taken: amount - inEscrow, shortfall: shortfall, accountIndex: record.accountIndex, class: class, cause: causeChargeback, isDue: 1}
	event := Event{Class: class, Reference: reference, Operator: s.operator, Note: s.text}
	if s.takeCredit(row, added.taken, event); claimsEarnings {
		// A lot consists of deposits, so these earnings become some. An earlier correction would take them first.
		funds.addDeposits(class, max(0, inEscrow-s.measureDeposits(row, class, history)))
	}
	number := s.insertLot(reference, added)
	if added.taken > 0 {
		number = 0 // The operation has its event.
	}
	if s.collectLots(row, class, number); shortfall > 0 {
		s.totals.Shortfall += shortfall
		event.Kind, event.Account, event.Amount = EventShortfall, row.key, shortfall
		s.emitAccountEvent(event)
	}
}

func (s *Shard) hasWaitingCorrection(funds *funds, class payword.Class) bool {
	for _, lotRow := range s.listLots(funds, class) {
		if lotRow.value.cause != causeChargeback {
			return true
		}
	}
	return false
}

// omitDeposit removes the deposit of record from history, and returns what its chargeback takes.
// If history does not reach back to the deposit, that is a lower bound, and shortfall may be missing.
func (s *Shard) omitDeposit(row *accountRow, history *billingHistory, record *depositRecord, reference Reference) (amount, shortfall int64) {
	records, wasRecorded := s.listBillingRecords(history), record.flags&flagInBillingHistory != 0
	before, own := history.replayRecords(records), findBillingRecord(records, reference)
	var unused, doubtful int64
	// The caller inserts the next lot.
	if lotNumber := s.lots.rowCount + 1; own != nil {
		own.isChargedBack, own.fingerprint = 1, uint64(lotNumber)
	} else {
		history.chargebackLotNumber = lotNumber
		known := unrecordedDeposit{amount: record.credited, unusedLimit: record.credited}
		if !wasRecorded {
			known = s.deductEarlierLists(row, record, reference)
		}
		overlap := min(known.amount, history.droppedOverlap)
		unused = min(known.amount-overlap, known.unusedLimit+known.unusedMargin, history.baseDeposits)
		doubtful = max(0, unused-known.unusedLimit)
		history.droppedOverlap, history.baseDeposits = history.droppedOverlap-overlap, history.baseDeposits-unused
		amount, shortfall = known.amount-overlap-unused+known.released, known.shortfall+overlap
	}
	after := history.replayRecords(records)
	fall := before.computeFall(after)
	if history.deposits, amount = after.deposits, amount+fall; own == nil && wasRecorded {
		shortfall = record.credited - amount
	} else if record.class == payword.Cash {
		// No list has the later deposits of cash, so unused is an upper bound, and what the records absorb of it may have been used.
		shortfall += max(0, unused-fall)
	} else {
		shortfall += min(doubtful, max(0, unused-fall))
	}
	return amount, shortfall
}

// deductEarlierLists applies the corrections and top-ups that op.Version3 listed after the deposit of
// record. Those lists have no common order, so each is deducted as if it had come first.
func (s *Shard) deductEarlierLists(row *accountRow, record *depositRecord, reference Reference) unrecordedDeposit {
	amount, assumed, unusedLimit, unusedMargin := record.credited, int64(0), int64(math.MaxInt64), int64(0)
	if record.class == payword.Allowance {
		amount += s.readAssumedAllowance(row, reference)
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
		amount: amount - assumed - deducted - released, unusedLimit: unusedLimit, unusedMargin: unusedMargin, released: released, shortfall: min(assumed, deducted),
	}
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

// lateUse has the arguments of recordLateUse.
type lateUse struct {
	lotRow *keyedRow[lot]
	amount int64
}

// recordLateUse records that the chains which the correction of lotRow awaited have paid out amount
// of it. If a chargeback has since removed the deposit that paid, that chargeback takes the amount.
func (s *Shard) recordLateUse(row *accountRow, lotRow *keyedRow[lot], amount int64) {
	history := s.findBillingHistory(row, lotRow.value.class)
	if history == nil || findBillingRecord(s.listBillingRecords(history), lotRow.key) == nil {
		return
	}
	s.updateBillingHistory(lotRow.value.accountIndex, lotRow.value.class)
	records := s.listBillingRecords(history)
	shares := history.divideLateUse(records, convertRecord(records, lotRow.key, amount))
	if record := findBillingRecord(records, lotRow.key); record != nil {
		record.convertToUse(amount)
	}
	history.deposits = history.replayRecords(records).deposits
	for _, lotNumber := range slices.Sorted(maps.Keys(shares)) {
		chargeback := s.lots.editRow(&s.versions, lotNumber-1)
		chargeback.value.taken += shares[lotNumber]
		s.takeCredit(row, shares[lotNumber], Event{Class: chargeback.value.class, Reference: chargeback.key, Operator: s.operators[chargeback.value.operatorIndex]})
	}
}

// convertRecord returns a copy of records in which billingRecord.convertToUse has changed the one with reference, if any.
func convertRecord(records []*billingRecord, reference Reference, amount int64) []*billingRecord {
	converted := slices.Clone(records)
	if index := slices.Index(records, findBillingRecord(records, reference)); index >= 0 {
		converted[index] = new(*records[index])
		converted[index].convertToUse(amount)
	}
	return converted
}

// divideLateUse returns, by lot number, what each chargeback would have taken more if its history had been converted.
func (h *billingHistory) divideLateUse(records, converted []*billingRecord) map[uint32]int64 {
	var lotNumbers []uint32
	for _, record := range records {
		if record.isChargedBack != 0 {
			lotNumbers = append(lotNumbers, uint32(record.fingerprint))
		}
	}
	slices.Sort(lotNumbers)
	shares, total, divided := map[uint32]int64{}, h.replayRecords(records).computeFall(h.replayRecords(converted)), int64(0)
	addShare := func(lotNumber uint32, lastLotNumber uint64) {
		if fall := min(total, h.replayUpToChargeback(records, lastLotNumber).computeFall(h.replayUpToChargeback(converted, lastLotNumber))); fall > divided {
			shares[lotNumber], divided = fall-divided, fall
		}
	}
	if h.chargebackLotNumber != 0 {
		addShare(h.chargebackLotNumber, 0)
	}
	for index := 0; index < len(lotNumbers) && divided < total; index++ {
		addShare(lotNumbers[index], uint64(lotNumbers[index]))
	}
	return shares
}

// computeAwaitedUse returns the most that recordLateUse can still add to the lot at lotIndex.
func (s *Shard) computeAwaitedUse(lotIndex uint32) int64 {
	chargeback := &s.lots.readRow(lotIndex).value
	row := s.accounts.readRow(chargeback.accountIndex)
	stored := s.findBillingHistory(row, chargeback.class)
	if stored == nil || chargeback.cause != causeChargeback {
		return 0
	}
	history, records := *stored, s.listBillingRecords(stored)
	history.use += history.deposits
	converted := records
	for _, lotRow := range s.listLots(s.editFunds(row), chargeback.class) {
		if lotRow.value.cause != causeChargeback {
			converted = convertRecord(converted, lotRow.key, lotRow.value.remaining)
		}
	}
	return history.divideLateUse(records, converted)[lotIndex+1]
}
