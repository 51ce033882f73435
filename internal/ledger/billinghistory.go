package ledger

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// From op.Version4, an account with a disputable deposit keeps the recent billing operations of
// its cash and of its allowance, with the use of deposits between them. A chargeback replays
// them without its deposit. Use is the fall of the deposits from one operation to the next, so
// payments never touch this state. See journal/K58-chargeback-amounts.md.

const (
	// A history keeps its last minBillingRecordCount records, and those of the last
	// Policy.DisputeWindow up to maxBillingRecordCount.
	minBillingRecordCount = 6
	maxBillingRecordCount = 1024
)

// billingHistory is keyed by buildHistoryKey.
type billingHistory struct {
	// baseDeposits preceded the first record.
	baseDeposits int64
	// droppedOverlap is the most that dropped records can have taken of earlier deposits, or paid for again.
	droppedOverlap int64
	// use followed the last record, and left deposits. Invariant: a replay ends with deposits.
	use, deposits int64
	// chargedBack is the part of funds.cashDeposits that was in escrow at a chargeback before
	// op.Version4, which recorded debt for it. It is neither a deposit nor earnings.
	chargedBack int64
	// firstNumber and lastNumber are indexes of billingRecords plus 1, or 0.
	firstNumber, lastNumber uint32
	recordCount             uint32
	// chargebackLotNumber is the index plus 1 of the lot of the latest chargeback that has no record, or 0.
	chargebackLotNumber uint32
}

type billingKind uint8

// The numbers are part of the snapshot format.
const (
	// billingAddition adds an amount, which is negative for a correction.
	billingAddition billingKind = iota
	// billingTopUp raises the deposits to a level, and billingLowering lowers them to it.
	billingTopUp
	billingLowering
	// billingOwedEscrow precedes a debtor's top-up, which does not count the deposits up to its amount, because their refund repays debt.
	billingOwedEscrow
)

// billingRecord is one operation of a billingHistory.
type billingRecord struct {
	// use preceded the operation.
	use, amount int64
	// fingerprint is that of the reference or, if isChargedBack is 1, the index plus 1 of the chargeback's lot.
	fingerprint uint64
	// nextNumber continues the list of the history, or that of state.freeBillingRecordNumber.
	nextNumber uint32
	// day counts from the Unix epoch.
	day           uint16
	kind          billingKind
	isChargedBack uint8
}

func computeFingerprint(reference Reference) uint64 { return binary.LittleEndian.Uint64(reference[8:]) }

func buildHistoryKey(row *accountRow, class payword.Class) *[16]byte {
	key := row.key
	key[len(key)-1] ^= uint8(class)
	return &key
}

// replayState is what remains of the deposits, and the use that they did not cover.
type replayState struct {
	deposits, owed int64
	// owedEscrow is set by a billingOwedEscrow, for the next record.
	owedEscrow int64
}

func (r *replayState) applyUse(amount int64) {
	covered := min(amount, r.deposits)
	r.deposits, r.owed = r.deposits-covered, r.owed+amount-covered
}

func (r *replayState) applyOperation(record *billingRecord) {
	switch record.kind {
	case billingAddition:
		r.deposits = max(0, r.deposits+record.amount)
	case billingTopUp:
		r.deposits, r.owedEscrow = max(r.deposits, record.amount+r.owedEscrow), 0
	case billingOwedEscrow:
		r.owedEscrow = min(r.deposits, record.amount)
	case billingLowering:
		r.deposits = min(r.deposits, record.amount)
	}
}

// computeFall returns how much lower the deposits less the uncovered use are in later.
func (r replayState) computeFall(later replayState) int64 {
	return r.deposits - later.deposits + later.owed - r.owed
}

func (h *billingHistory) replayRecords(records []*billingRecord) replayState {
	return h.replayUpToChargeback(records, math.MaxUint64)
}

// replayUpToChargeback omits only the deposits whose chargebacks have a lot number of at most lastLotNumber.
func (h *billingHistory) replayUpToChargeback(records []*billingRecord, lastLotNumber uint64) replayState {
	replayed := replayState{deposits: h.baseDeposits}
	for _, record := range records {
		if replayed.applyUse(record.use); record.isChargedBack == 0 || record.fingerprint > lastLotNumber {
			replayed.applyOperation(record)
		} else {
			replayed.owedEscrow = 0
		}
	}
	replayed.applyUse(h.use)
	return replayed
}

// convertToUse records that amount, which the correction of r awaited from escrow, had been used before it.
func (r *billingRecord) convertToUse(amount int64) {
	if r.use += amount; r.kind == billingAddition {
		r.amount += amount
	}
}

// listBillingRecords returns the records of history for writing, oldest first.
func (s *Shard) listBillingRecords(history *billingHistory) []*billingRecord {
	records := make([]*billingRecord, history.recordCount)
	number := history.firstNumber
	for index := range records {
		records[index] = s.billingRecords.editRow(&s.versions, number-1)
		number = records[index].nextNumber
	}
	return records
}

// findBillingRecord returns the record of the operation with reference, or nil.
func findBillingRecord(records []*billingRecord, reference Reference) *billingRecord {
	if index := slices.IndexFunc(records, func(record *billingRecord) bool {
		return record.isChargedBack == 0 && record.fingerprint == computeFingerprint(reference)
	}); index >= 0 {
		return records[index]
	}
	return nil
}

// findBillingHistory returns the history of class for writing, or nil.
func (s *Shard) findBillingHistory(row *accountRow, class payword.Class) *billingHistory {
	if index, found := s.billingHistories.findRow(buildHistoryKey(row, class)); found {
		return &s.billingHistories.editRow(&s.versions, index).value
	}
	return nil
}

// updateBillingHistory returns the history of class with the use up to now, or nil if the account
// needs none. It must be called before the operation changes the account's balance.
func (s *Shard) updateBillingHistory(accountIndex uint32, class payword.Class) *billingHistory {
	row := s.accounts.editRow(&s.versions, accountIndex)
	if s.version < op.Version4 || class == payword.Promo || !s.hasDisputableDeposit(&row.value) {
		return nil
	}
	if class == payword.Cash {
		s.ensureFunds(accountIndex)
	}
	history := s.findBillingHistory(row, class)
	if history == nil {
		chargedBack := s.readChargedBack(row, class)
		history = s.billingHistories.ensureValue(&s.versions, buildHistoryKey(row, class))
		history.chargedBack = chargedBack
		history.deposits = s.measureDeposits(row, class, history)
		history.baseDeposits = history.deposits
	}
	if use := history.deposits - s.measureDeposits(row, class, history); use >= 0 {
		history.use, history.deposits = history.use+use, history.deposits-use
	} else {
		s.appendBillingRecord(history, billingAddition, -use, Reference{})
	}
	return history
}

// measureDeposits returns the deposits of class, escrow included, that no correction or chargeback has claimed.
// It lowers history.chargedBack by what has been used of that.
func (s *Shard) measureDeposits(row *accountRow, class payword.Class, history *billingHistory) int64 {
	if class == payword.Allowance {
		return max(0, s.computeRetainedAllowance(row))
	}
	funds := s.editFunds(row)
	deposits := max(0, funds.cashDeposits-s.sumDueLots(funds, class))
	history.chargedBack = min(history.chargedBack, deposits)
	return deposits - history.chargedBack
}

// readChargedBack returns billingHistory.chargedBack. Without a history, all debt may be for deposits in escrow.
func (s *Shard) readChargedBack(row *accountRow, class payword.Class) int64 {
	if class != payword.Cash || s.version < op.Version3 {
		return 0
	}
	if history := s.findBillingHistory(row, class); history != nil {
		return history.chargedBack
	}
	return s.readDebt(&row.value)
}

// recordBillingOperation adds an operation to the history of class, if the account needs one.
func (s *Shard) recordBillingOperation(accountIndex uint32, class payword.Class, kind billingKind, amount int64, reference Reference) {
	history := s.updateBillingHistory(accountIndex, class)
	if history == nil {
		return
	}
	var owedEscrow int64
	if kind == billingTopUp {
		owedEscrow = min(history.deposits, s.readDebt(&s.accounts.readRow(accountIndex).value))
	}
	deposits := history.deposits
	if owedEscrow > 0 {
		s.appendBillingRecord(history, billingOwedEscrow, owedEscrow, Reference{})
	}
	if s.appendBillingRecord(history, kind, amount, reference); owedEscrow > 0 {
		history.deposits = max(deposits, amount+owedEscrow)
	}
}

func (s *Shard) appendBillingRecord(history *billingHistory, kind billingKind, amount int64, reference Reference) {
	const day = 24 * time.Hour
	added := billingRecord{use: history.use, amount: amount, fingerprint: computeFingerprint(reference), day: uint16(s.entry.wallMillis / day.Milliseconds()), kind: kind}
	for history.recordCount >= minBillingRecordCount {
		age := time.Duration(int(added.day)-int(s.billingRecords.readRow(history.firstNumber-1).day)-1) * day
		if age < s.policy.DisputeWindow && history.recordCount < maxBillingRecordCount {
			break
		}
		s.dropFirstBillingRecord(history)
	}
	number := s.freeBillingRecordNumber
	if number == 0 {
		number = s.billingRecords.appendRow(&s.versions) + 1
	}
	slot := s.billingRecords.editRow(&s.versions, number-1)
	s.freeBillingRecordNumber, *slot = slot.nextNumber, added
	if history.recordCount++; history.lastNumber == 0 {
		history.firstNumber = number
	} else {
		s.billingRecords.editRow(&s.versions, history.lastNumber-1).nextNumber = number
	}
	replayed := replayState{deposits: history.deposits}
	replayed.applyOperation(&added)
	history.lastNumber, history.use, history.deposits = number, 0, replayed.deposits
}

// dropFirstBillingRecord requires a history with more than one record.
func (s *Shard) dropFirstBillingRecord(history *billingHistory) {
	number := history.firstNumber
	record, replayed := s.billingRecords.editRow(&s.versions, number-1), replayState{deposits: history.baseDeposits}
	replayed.applyUse(record.use)
	found := replayed.deposits
	if record.isChargedBack == 0 {
		replayed.applyOperation(record)
	} else {
		history.chargebackLotNumber = uint32(record.fingerprint)
	}
	overlap := max(0, found-replayed.deposits)
	if record.kind == billingTopUp && record.isChargedBack == 0 {
		overlap = min(found, record.amount)
	}
	history.baseDeposits, history.droppedOverlap = replayed.deposits, min(history.droppedOverlap+overlap, MaxAmount)
	history.firstNumber, history.recordCount = record.nextNumber, history.recordCount-1
	if replayed.owedEscrow > 0 {
		s.billingRecords.editRow(&s.versions, record.nextNumber-1).amount += replayed.owedEscrow
	}
	*record, s.freeBillingRecordNumber = billingRecord{nextNumber: s.freeBillingRecordNumber}, number
}

// checkBillingHistoryStructure verifies that each list of records ends, and has its stated length.
func (s *state) checkBillingHistoryStructure() error {
	for index := range s.billingRecords.rowCount {
		if record := s.billingRecords.readRow(index); record.isChargedBack != 0 && record.fingerprint-1 >= uint64(s.lots.rowCount) {
			return fmt.Errorf("billing record %d refers to lot number %d of %d", index, record.fingerprint, s.lots.rowCount)
		}
	}
	var linkedCount uint32
	measureList := func(number uint32) (length, lastNumber uint32) {
		for ; number != 0 && number <= s.billingRecords.rowCount && linkedCount <= s.billingRecords.rowCount; number = s.billingRecords.readRow(number - 1).nextNumber {
			length, lastNumber, linkedCount = length+1, number, linkedCount+1
		}
		return length, max(lastNumber, number)
	}
	for index := range s.billingHistories.rowCount {
		history := &s.billingHistories.readRow(index).value
		length, lastNumber := measureList(history.firstNumber)
		if length != history.recordCount || lastNumber != history.lastNumber || lastNumber > s.billingRecords.rowCount || history.chargebackLotNumber > s.lots.rowCount {
			return fmt.Errorf("billing history %d has %d records, expected %d, and refers to lot number %d", index, length, history.recordCount, history.chargebackLotNumber)
		}
	}
	if _, lastNumber := measureList(s.freeBillingRecordNumber); linkedCount != s.billingRecords.rowCount || lastNumber > linkedCount {
		return fmt.Errorf("%d of %d billing records are linked", linkedCount, s.billingRecords.rowCount)
	}
	return nil
}
