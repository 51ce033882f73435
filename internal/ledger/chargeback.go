package ledger

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// At op.Version3, a chargeback leaves an account as if it had preceded the
// corrections that followed its deposit, so that no credit is taken back twice.
// Later versions add nothing to these lists, and read them for earlier deposits.
// See journal/decisions/chargebacks-and-corrections.md.

// correctionList is keyed by account ID. An account gets it with its first
// correction of cash or allowance after a disputable deposit.
type correctionList struct {
	// lastNumber is the index plus 1 of the latest correction.
	lastNumber uint32
	count      uint32
}

// correction is a negative op.Adjust or an op.LowerAllowance.
type correction struct {
	// depositsLeft is what an adjustment left of the deposits, less later chargebacks. Only a
	// chargeback of more than that overlaps it. It is 0 for a lowering, whose target is a level.
	depositsLeft int64
	// deducted is the part of lot.taken that chargebacks have deducted from their amounts.
	deducted int64
	lotIndex uint32
	// previousNumber continues the list of correctionList.lastNumber, or is 0.
	previousNumber uint32
}

func init() { registerHandler((*Shard).chargeBackDeposit) }

func (s *Shard) chargeBackDeposit(chargeback *op.ChargeBack, result *Result) protocol.Code {
	record, code := s.findDisputableDeposit(chargeback.Account, chargeback.Reference)
	if code != protocol.CodeOK {
		return code
	}
	if record.flags&flagChargedBack == 0 {
		s.startChargeback(&record, chargeback.Reference)
	} else {
		result.Duplicate = !s.isWriteRecorded()
	}
	result.Amount, result.Balance = record.credited, s.readBalance(&s.accounts.readRow(record.accountIndex).value)
	s.reportLot(chargeback.Reference, result)
	return protocol.CodeOK
}

func (s *Shard) findDisputableDeposit(account payword.AccountID, reference Reference) (depositRecord, protocol.Code) {
	record, found, code := s.deposits.findRow(s, op.ReferenceKey{Table: op.TableDeposits, Reference: reference})
	switch {
	case !found:
		return record, cmp.Or(code, protocol.CodeNotFound)
	case s.accounts.readRow(record.accountIndex).key != account:
		return record, protocol.CodeNotFound
	case record.flags&flagDisputable == 0:
		return record, protocol.CodeForbidden
	}
	return record, protocol.CodeOK
}

// startChargeback marks the deposit of record as charged back, and takes what is certain of it.
func (s *Shard) startChargeback(record *depositRecord, reference Reference) {
	record.flags |= flagChargedBack
	s.deposits.setRow(&s.versions, reference, *record)
	s.recordWrite()
	if s.version >= op.Version4 {
		s.replayChargeback(record, reference)
	} else {
		s.reverseDeposit(s.accounts.editRow(&s.versions, record.accountIndex), record, reference)
	}
}

// reverseDeposit takes what the deposit of record credited. If it takes another amount at once, a lot under reference has the outcome.
func (s *Shard) reverseDeposit(row *accountRow, record *depositRecord, reference Reference) {
	amount, pending := record.credited, int64(0)
	if s.version >= op.Version3 {
		if record.class == payword.Allowance {
			amount += s.readAssumedAllowance(row, reference)
		}
		if amount, _ = s.deductCorrections(row, record, amount, 0); record.class == payword.Allowance {
			amount, _ = s.deductLaterTopUps(row, reference, amount)
			// Taking cash for an allowance in escrow would turn earnings into allowance at the refund.
			pending = max(0, min(amount, s.computeRetainedAllowance(row))-row.value.available.Allowance)
			amount -= pending
		}
	}
	s.takeCredit(row, amount, Event{Class: record.class, Reference: reference, Operator: s.operator, Note: s.text})
	if amount == record.credited && pending == 0 {
		return
	}
	number := s.insertLot(reference, lot{remaining: pending, taken: amount, accountIndex: record.accountIndex, class: record.class, cause: causeChargeback, isDue: 1})
	if amount > 0 {
		number = 0 // The operation has its event.
	}
	s.collectLots(row, record.class, number)
}

// takeCredit takes amount from cause.Class, then from cash and allowance, and records the rest as
// debt. It leaves escrow alone, so payees lose nothing. Its events have the other fields of cause.
func (s *Shard) takeCredit(row *accountRow, amount int64, cause Event) {
	cause.Account = row.key
	for _, class := range [...]payword.Class{cause.Class, payword.Cash, payword.Allowance} {
		cause.Amount = min(amount, *row.value.available.Of(class))
		amount -= cause.Amount
		s.debitAvailable(row, class, cause.Amount)
		s.recordChargedBack(class, cause)
	}
	if cause.Amount = amount; amount > 0 {
		s.incurDebt(row, cause)
	}
}

// recordChargedBack records that the caller has taken event.Amount from class.
func (s *Shard) recordChargedBack(class payword.Class, event Event) {
	*s.totals.ChargedBack.Of(class) += event.Amount
	if event.Kind, event.Class = EventChargedBack, class; event.Amount != 0 {
		s.emitAccountEvent(event)
	}
}

// incurDebt adds event.Amount, which is positive, to the debt.
func (s *Shard) incurDebt(row *accountRow, event Event) {
	s.ensureExtension(&row.value).debt += event.Amount
	row.value.flags |= flagInDebt
	s.totals.DebtIncurred += event.Amount
	event.Kind = EventDebtIncurred
	s.emitAccountEvent(event)
}

// deductCorrections returns amount, which the deposit of record added, less what later corrections have taken
// of it. What they still await of it in escrow is released as their shortfall, because the chargeback takes it,
// except as far as top-ups have assumed the deposit.
func (s *Shard) deductCorrections(row *accountRow, record *depositRecord, amount, assumed int64) (rest, released int64) {
	type release struct {
		lotRow *keyedRow[lot]
		amount int64
	}
	var releases []release
	unmatched := amount
	for _, later := range s.listLaterCorrections(row, record) {
		lotRow := s.lots.editRow(&s.versions, later.lotIndex)
		if lot := &lotRow.value; lot.class == record.class {
			overlap := min(lot.taken-later.deducted+lot.remaining, max(0, unmatched-later.depositsLeft))
			taken := min(overlap, lot.taken-later.deducted)
			// What a top-up has assumed stays with the correction, for the chargeback of that top-up, and so is still unmatched.
			deducted := min(taken, amount-assumed)
			if taken > deducted && s.version >= op.Version4 {
				// The correction may precede that top-up. See deductEarlierCorrections.
				kept := s.assumedAllowances.ensureValue(&s.versions, &lotRow.key)
				*kept = min(*kept+taken-deducted, lot.taken)
			}
			later.depositsLeft, later.deducted = max(0, later.depositsLeft-unmatched), later.deducted+deducted
			amount, unmatched = amount-deducted, max(assumed, unmatched-overlap)
			releases = append(releases, release{lotRow, overlap - taken})
		}
	}
	for _, next := range releases {
		part := min(next.amount, max(0, amount-assumed-released))
		s.recordLotDebit(row, next.lotRow, 0, part, false)
		released += part
	}
	return amount, released
}

// listLaterCorrections returns the corrections since the deposit of record for writing, oldest first. Their
// number is known modulo 256, so after more than 255, op.Version3 omits the oldest. Later versions then include
// all that may be later, which is in the account's favour.
func (s *Shard) listLaterCorrections(row *accountRow, record *depositRecord) []*correction {
	list := s.readCorrectionList(row)
	count := uint32(uint8(list.count) - record.correctionCount)
	if s.version >= op.Version4 {
		count += (list.count - count) &^ math.MaxUint8
	}
	return s.listCorrections(list, count)
}

// listCorrections returns the last count corrections of list for writing, oldest first.
func (s *Shard) listCorrections(list correctionList, count uint32) []*correction {
	corrections := make([]*correction, count)
	number := list.lastNumber
	for index := range slices.Backward(corrections) {
		corrections[index] = s.corrections.editRow(&s.versions, number-1)
		number = corrections[index].previousNumber
	}
	return corrections
}

func (s *state) readCorrectionList(row *accountRow) correctionList {
	if index, found := s.correctionLists.findRow(&row.key); found {
		return s.correctionLists.readRow(index).value
	}
	return correctionList{}
}

// recordCorrection lists the lot at lotIndex, if a chargeback can overlap it.
func (s *Shard) recordCorrection(lotIndex uint32) {
	lot := &s.lots.readRow(lotIndex).value
	row := s.accounts.editRow(&s.versions, lot.accountIndex)
	if lot.class == payword.Promo || !s.hasDisputableDeposit(&row.value) {
		return
	}
	list := s.correctionLists.ensureValue(&s.versions, &row.key)
	added := correction{lotIndex: lotIndex, previousNumber: list.lastNumber}
	if lot.cause == causeAdjustment {
		funds := s.editFunds(row)
		added.depositsLeft = funds.getDeposits(&row.value, lot.class) - s.sumDueLots(funds, lot.class)
	}
	list.lastNumber, list.count = s.corrections.appendRow(&s.versions)+1, list.count+1
	*s.corrections.editRow(&s.versions, list.lastNumber-1) = added
}

// recordEarlierCorrections runs at the upgrade. The order of corrections and deposits was
// not stored before it, so each of these corrections counts as later than every deposit.
func (s *Shard) recordEarlierCorrections() {
	for index := range s.lots.rowCount {
		s.recordCorrection(index)
	}
}

// checkCorrectionStructure verifies the references of corrections, and the length of each list.
func (s *state) checkCorrectionStructure() error {
	for index := range s.corrections.rowCount {
		if row := s.corrections.readRow(index); row.lotIndex >= s.lots.rowCount || row.previousNumber > index {
			return fmt.Errorf("correction %d refers to lot %d and correction number %d", index, row.lotIndex, row.previousNumber)
		}
	}
	for index := range s.correctionLists.rowCount {
		list := s.correctionLists.readRow(index).value
		var length uint32
		for number := list.lastNumber; number != 0 && number <= s.corrections.rowCount; number = s.corrections.readRow(number - 1).previousNumber {
			length++
		}
		if length != list.count {
			return fmt.Errorf("correction list %d has length %d, expected %d", index, length, list.count)
		}
	}
	return nil
}
