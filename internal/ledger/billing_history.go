package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// A chargeback must leave an account as if the deposit had never been made. Its amount is not enough for that, since a
// later top-up may have credited less because of the deposit, and a later correction may have taken it already.
//
// From op.Version4, an account with a disputable deposit therefore keeps the recent billing operations of its cash and
// of its allowance, with the use of deposits between them. A chargeback replays them without its deposit. Use is the
// fall of the deposits from one operation to the next, so payments never touch this state. The history ends where the
// account's timeline begins. See journal/bugs/K58-chargeback-amounts.md.

const (
	// A history keeps its last minBillingRecordCount records, and those of the last
	// Policy.DisputeWindow up to maxBillingRecordCount.
	minBillingRecordCount = 6
	maxBillingRecordCount = 1024

	dayDuration = 24 * time.Hour
)

// billingHistory is keyed by buildHistoryKey.
type billingHistory struct {
	// baseDeposits preceded the first record.
	baseDeposits int64
	// A record that was dropped can no longer be replayed. droppedOverlap is the most that such records can have taken
	// of earlier deposits, or paid for again, and a chargeback of an earlier deposit leaves that much.
	droppedOverlap int64
	// Moving the chains before a chargeback can lower its replay below what it has already taken. overcharge is that
	// difference, and later chargebacks charge that much less use.
	overcharge int64
	// use followed the last record, and left deposits. Invariant: a replay ends with deposits.
	use, deposits int64
	// firstNumber and lastNumber are indexes of billingRecords plus 1, or 0.
	firstNumber, lastNumber uint32
	recordCount             uint32
	_                       uint32
}

type billingKind uint8

// The numbers are part of the snapshot format.
const (
	// billingAddition adds an amount, which is negative for a correction.
	billingAddition billingKind = iota
	// billingTopUp raises the deposits to a level, and billingLowering lowers them to it.
	billingTopUp
	billingLowering
	// billingDetachedCorrection is a correction that precedes the tokens of chains which were open at its time.
	// It leaves the deposits that those chains may use.
	billingDetachedCorrection
	// billingRefund returns tokens that a later level has replaced. As far as they were unpaid use, it cancels that instead.
	billingRefund
)

// billingRecord is one operation of a billingHistory.
type billingRecord struct {
	// use preceded the operation.
	use, amount int64
	// fingerprint is that of a deposit's reference, the escrow of a billingDetachedCorrection, or 0.
	// For a billingRefund, it is the distance to the first record whose use has the tokens.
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
type replayState struct{ deposits, owed int64 }

func (r *replayState) applyUse(amount int64) { r.owed += debitCounter(&r.deposits, amount) }

func (r *replayState) applyOperation(record *billingRecord) {
	switch {
	case record.isChargedBack != 0:
	case record.kind == billingAddition || record.kind == billingRefund:
		r.deposits = max(0, r.deposits+record.amount)
	case record.kind == billingTopUp:
		r.deposits = max(r.deposits, record.amount)
	case record.kind == billingLowering:
		r.deposits = min(r.deposits, record.amount)
	case record.kind == billingDetachedCorrection:
		r.deposits = max(min(r.deposits, int64(record.fingerprint)), r.deposits+record.amount)
	}
}

// computeFall returns how much lower the deposits less the uncovered use are in later.
func (r replayState) computeFall(later replayState) int64 {
	return r.deposits - later.deposits + later.owed - r.owed
}

// loadedHistory is a copy of a billingHistory with its records, oldest first.
type loadedHistory struct {
	billingHistory
	records       []billingRecord
	disputeWindow time.Duration
	// storedCount is the number of records that have not been added since the load.
	storedCount int
}

func (b billing) needsBillingHistory(account *account, class payword.Class) bool {
	return b.version >= op.Version4 && class != payword.Promo && b.hasDisputableDeposit(account)
}

func (b billing) computeDay() uint16 { return uint16(b.entry.wallMillis / dayDuration.Milliseconds()) }

// loadBillingHistory returns the history of class, or a new one that starts with deposits.
func (b billing) loadBillingHistory(row *accountRow, class payword.Class, deposits int64) *loadedHistory {
	history := &loadedHistory{billingHistory: billingHistory{baseDeposits: deposits, deposits: deposits}, disputeWindow: b.policy.DisputeWindow}
	if index, found := b.billingHistories.findRow(buildHistoryKey(row, class)); found {
		history.billingHistory = b.billingHistories.readRow(index).value
	}
	history.records = make([]billingRecord, 0, history.recordCount+1)
	for number := history.firstNumber; number != 0; number = b.billingRecords.readRow(number - 1).nextNumber {
		history.records = append(history.records, *b.billingRecords.readRow(number - 1))
	}
	history.storedCount = len(history.records)
	return history
}

// storeBillingHistory replaces the history of class, and reuses the rows of its records.
func (b billing) storeBillingHistory(row *accountRow, class payword.Class, history *loadedHistory) {
	stored := b.billingHistories.ensureValue(&b.versions, buildHistoryKey(row, class))
	if stored.lastNumber != 0 {
		b.billingRecords.editRow(&b.versions, stored.lastNumber-1).nextNumber = b.freeBillingRecordNumber
		b.freeBillingRecordNumber = stored.firstNumber
	}
	*stored = history.billingHistory
	stored.firstNumber = 0
	stored.lastNumber = 0
	stored.recordCount = uint32(len(history.records))
	link := &stored.firstNumber
	for _, record := range history.records {
		stored.lastNumber = b.freeBillingRecordNumber
		if stored.lastNumber == 0 {
			stored.lastNumber = b.billingRecords.appendRow(&b.versions) + 1
		}
		slot := b.billingRecords.editRow(&b.versions, stored.lastNumber-1)
		record.nextNumber = 0
		b.freeBillingRecordNumber, *slot, *link = slot.nextNumber, record, stored.lastNumber
		link = &slot.nextNumber
	}
}

// hasRecord reports whether any record is of the given kind.
func (h *loadedHistory) hasRecord(kind billingKind) bool {
	for index := range h.records {
		if h.records[index].kind == kind {
			return true
		}
	}
	return false
}

func (h *loadedHistory) replayRecords() replayState {
	replayed, hasRefund := replayState{deposits: h.baseDeposits}, h.hasRecord(billingRefund)
	var uses refundableUses
	for index := range h.records {
		record := &h.records[index]
		if hasRefund {
			uses = append(uses, refundableUse{record.use, max(0, record.use-replayed.deposits)})
		}
		replayed.applyUse(record.use)
		replayed.applyOperation(record)
		if hasRefund {
			canceled := uses.cancelUnpaidUse(record)
			replayed.deposits -= canceled
			replayed.owed -= canceled
		}
	}
	replayed.applyUse(h.use)
	return replayed
}

// replayStoredRecords returns the deposits after the last record that was loaded.
func (h *loadedHistory) replayStoredRecords() int64 {
	stored := loadedHistory{billingHistory: billingHistory{baseDeposits: h.baseDeposits}, records: h.records[:h.storedCount]}
	return stored.replayRecords().deposits
}

// replayWithoutEscrow is replayRecords with corrections that leave nothing to open chains.
func (h *loadedHistory) replayWithoutEscrow() replayState {
	other := loadedHistory{billingHistory: h.billingHistory, records: slices.Clone(h.records)}
	for index := range other.records {
		if record := &other.records[index]; record.kind == billingDetachedCorrection {
			record.kind = billingAddition
		}
	}
	return other.replayRecords()
}

// findRecord returns the index of the deposit with fingerprint, or -1.
func (h *loadedHistory) findRecord(fingerprint uint64) int {
	return slices.IndexFunc(h.records, func(record billingRecord) bool { return record.fingerprint == fingerprint })
}

// recordUse brings the history up to the current deposits. Only a restore raises those without a record.
func (h *loadedHistory) recordUse(deposits int64, day uint16) {
	if use := h.deposits - deposits; use >= 0 {
		h.use += use
		h.deposits = deposits
	} else {
		h.appendRecord(billingRecord{kind: billingAddition, amount: -use, day: day})
	}
}

// recordStep adds the operation of step, which adds change to deposits.
func (h *loadedHistory) recordStep(step *timelineStep, deposits, change int64, openTokens tokenPositions) {
	h.recordUse(deposits, step.day)
	added, moved := billingRecord{kind: billingAddition, amount: change, fingerprint: step.fingerprint, day: step.day}, int64(0)
	if step.isLevel() {
		counted := step.found - deposits
		added.kind = billingTopUp
		if step.kind == stepLowering {
			added.kind = billingLowering
			counted = min(step.found, step.level) - (deposits + change)
		}
		// The level has counted escrow that turned out to be used. That use follows the operation, or else lowers its level.
		if counted > 0 {
			h.trimUncoveredAmounts()
			moved = h.removeTokens(counted, step.countedTokens.addTokens(openTokens))
			// The rest is what a chargeback has taken for tokens of cash, or has left before a lowering.
			moved += h.removeLatestUse(counted - moved)
		}
		added.amount = step.level - (counted - moved)
	} else if len(step.countedTokens) > 0 {
		// A refund undoes its use, which a chargeback would otherwise charge. The rest is an addition.
		h.trimUncoveredAmounts()
		added.amount -= h.removeTokens(change, step.countedTokens)
		if step.class == payword.Allowance && added.amount > 0 {
			added.kind, added.fingerprint = billingRefund, uint64(h.locateRefundedUse(len(step.countedTokens)-1, added.amount))
		} else {
			added.amount -= h.removeLatestUse(added.amount)
		}
	} else if escrow := min(step.limit, deposits+change); step.isDetached && escrow > 0 {
		added.kind = billingDetachedCorrection
		added.fingerprint = uint64(escrow)
	}
	h.appendRecord(added)
	h.use = moved
	h.deposits -= moved
}

// removeTokens removes up to amount of tokens from the use, latest first, and returns what it has removed.
func (h *loadedHistory) removeTokens(amount int64, tokens tokenPositions) (removed int64) {
	for position, limit := range tokens[:min(len(tokens), len(h.records)+1)] {
		removed += h.removeUse(len(h.records)-position, min(amount-removed, limit))
	}
	return removed
}

// removeLatestUse is removeTokens for any use since the last top-up.
func (h *loadedHistory) removeLatestUse(amount int64) (removed int64) {
	for index := len(h.records); index >= -1 && removed < amount; index-- {
		removed += h.removeUse(index, amount-removed)
		if index > 0 && h.records[index-1].kind == billingTopUp && h.records[index-1].isChargedBack == 0 {
			break
		}
	}
	return removed
}

// removeUse removes up to amount of the use before the record at index, or before the history for -1. It
// returns what it has removed, which is 0 unless all of it returns to the deposits.
func (h *loadedHistory) removeUse(index int, amount int64) int64 {
	counter, change := &h.baseDeposits, amount
	if index >= 0 {
		counter = &h.use
		if index < len(h.records) {
			counter = &h.records[index].use
		}
		amount = min(amount, *counter)
		change = -amount
	}
	*counter += change
	if amount > 0 && h.replayRecords().deposits != h.deposits+amount {
		*counter -= change
		return 0
	}
	h.deposits += amount
	return amount
}

// trimUncoveredAmounts prepares a change of past use, which is simple only if deposits covered all of it. It lowers
// each use and correction to what the deposits cover. That changes no later chargeback, because earlier ones have
// charged the rest, and fewer deposits would not cover it either.
func (h *loadedHistory) trimUncoveredAmounts() {
	replayed, uses := replayState{deposits: h.baseDeposits}, make(refundableUses, 0, len(h.records))
	for index := range h.records {
		record := &h.records[index]
		uses = append(uses, refundableUse{record.use, max(0, record.use-replayed.deposits)})
		record.use = min(record.use, replayed.deposits)
		record.amount -= uses.cancelUnpaidUse(record)
		replayed.applyUse(record.use)
		if record.kind == billingAddition {
			record.amount = max(record.amount, -replayed.deposits)
		}
		replayed.applyOperation(record)
	}
	h.use = min(h.use, replayed.deposits)
}

func (h *loadedHistory) appendRecord(added billingRecord) {
	for len(h.records) >= minBillingRecordCount {
		if age := time.Duration(int(added.day)-int(h.records[0].day)-1) * dayDuration; age < h.disputeWindow && len(h.records) < maxBillingRecordCount {
			break
		}
		h.dropFirstRecord()
	}
	replayed := replayState{deposits: h.deposits}
	replayed.applyOperation(&added)
	added.use, h.use, h.deposits = h.use, 0, replayed.deposits
	h.records = append(h.records, added)
}

func (h *loadedHistory) dropFirstRecord() {
	// A refund must not lose the unpaid use that it cancels.
	if h.hasRecord(billingRefund) {
		h.trimUncoveredAmounts()
	}
	record, replayed := &h.records[0], replayState{deposits: h.baseDeposits}
	replayed.applyUse(record.use)
	found := replayed.deposits
	replayed.applyOperation(record)
	overlap := max(0, found-replayed.deposits)
	if record.kind == billingTopUp && record.isChargedBack == 0 {
		overlap = min(found, record.amount)
	}
	h.baseDeposits = replayed.deposits
	h.droppedOverlap = min(h.droppedOverlap+overlap, MaxAmount)
	h.records = h.records[1:]
	h.storedCount = max(0, h.storedCount-1)
}

// checkBillingHistoryStructure verifies that each list of records ends, and has its stated length.
func (s *state) checkBillingHistoryStructure() error {
	var linkedCount uint32
	measureList := func(number uint32) (length, lastNumber uint32) {
		for ; number != 0 && number <= s.billingRecords.rowCount && linkedCount <= s.billingRecords.rowCount; number = s.billingRecords.readRow(number - 1).nextNumber {
			length++
			lastNumber = number
			linkedCount++
		}
		return length, max(lastNumber, number)
	}
	for index := range s.billingHistories.rowCount {
		history := &s.billingHistories.readRow(index).value
		length, lastNumber := measureList(history.firstNumber)
		if length != history.recordCount || lastNumber != history.lastNumber || lastNumber > s.billingRecords.rowCount {
			return fmt.Errorf("billing history %d has %d records, expected %d", index, length, history.recordCount)
		}
	}
	if _, lastNumber := measureList(s.freeBillingRecordNumber); linkedCount != s.billingRecords.rowCount || lastNumber > linkedCount {
		return fmt.Errorf("%d of %d billing records are linked", linkedCount, s.billingRecords.rowCount)
	}
	return nil
}
