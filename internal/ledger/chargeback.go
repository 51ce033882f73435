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

// A correction may already have taken the credit of a deposit that is later charged back, and no credit may be taken
// twice. At op.Version3, each account therefore lists its corrections, and a chargeback leaves the account as if it
// had preceded those that followed its deposit. Later versions use a billingHistory instead, and read these lists only
// for earlier deposits. See journal/decisions/chargebacks-and-corrections.md.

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

func init() { registerChargebackHandler(chargebacks.chargeBackDeposit) }

func (c chargebacks) chargeBackDeposit(chargeback *op.ChargeBack, result *Result) protocol.Code {
	record, code := c.findDisputableDeposit(chargeback.Account, chargeback.Reference)
	if code != protocol.CodeOK {
		return code
	}
	if record.flags&flagChargedBack == 0 {
		c.startChargeback(&record, chargeback.Reference)
	} else {
		result.Duplicate = !c.isWriteRecorded()
	}
	result.Amount, result.Balance = record.credited, c.readBalance(&c.accounts.readRow(record.accountIndex).value)
	c.reportLot(chargeback.Reference, result)
	return protocol.CodeOK
}

func (c chargebacks) findDisputableDeposit(account payword.AccountID, reference Reference) (depositRecord, protocol.Code) {
	record, found, code := c.deposits.findRow(c.Shard, op.ReferenceKey{Table: op.TableDeposits, Reference: reference})
	switch {
	case !found:
		return record, cmp.Or(code, protocol.CodeNotFound)
	case c.accounts.readRow(record.accountIndex).key != account:
		return record, protocol.CodeNotFound
	case record.flags&flagDisputable == 0:
		return record, protocol.CodeForbidden
	}
	return record, protocol.CodeOK
}

// startChargeback marks the deposit of record as charged back, and takes what is certain of it.
func (c chargebacks) startChargeback(record *depositRecord, reference Reference) {
	record.flags |= flagChargedBack
	c.deposits.setRow(&c.versions, reference, *record)
	c.recordWrite()
	if reversal, isReversed := c.findReversal(reference); isReversed {
		c.chargeReversedDeposit(record, reference, reversal)
	} else if c.version >= op.Version4 {
		c.replayChargeback(record, reference)
	} else {
		c.reverseDeposit(c.accounts.editRow(&c.versions, record.accountIndex), record, reference)
	}
}

// reverseDeposit takes what the deposit of record credited. If it takes another amount at once, a lot under reference has the outcome.
func (c chargebacks) reverseDeposit(row *accountRow, record *depositRecord, reference Reference) {
	amount, pending := record.credited, int64(0)
	if c.version >= op.Version3 {
		if record.class == payword.Allowance {
			amount += c.readAssumedAllowance(row, reference)
		}
		amount, _ = c.deductCorrections(row, record, amount, 0)
		if record.class == payword.Allowance {
			amount, _ = c.deductLaterTopUps(row, reference, amount)
			// Taking cash for an allowance in escrow would turn earnings into allowance at the refund.
			pending = max(0, min(amount, c.computeRetainedAllowance(row))-row.value.available.Allowance)
			amount -= pending
		}
	}
	c.takeCredit(row, amount, Event{Class: record.class, Reference: reference, Operator: c.operator, Note: c.text})
	if amount == record.credited && pending == 0 {
		return
	}
	number := c.insertLot(reference, lot{remaining: pending, taken: amount, accountIndex: record.accountIndex, class: record.class, cause: causeChargeback, isDue: 1})
	if amount > 0 {
		number = 0 // The operation has its event.
	}
	c.collectLots(row, record.class, number)
}

// deductCorrections keeps a chargeback from taking what corrections have taken. amount is what the deposit of record
// added, and rest is amount less what later corrections took of it. Those may still await a part of it in escrow. The
// chargeback takes that part, so it is released and becomes their shortfall, except as far as top-ups have assumed the
// deposit.
func (c chargebacks) deductCorrections(row *accountRow, record *depositRecord, amount, assumed int64) (rest, released int64) {
	type release struct {
		lotRow *keyedRow[lot]
		amount int64
	}
	var releases []release
	unmatched := amount
	for _, later := range c.listLaterCorrections(row, record) {
		lotRow := c.lots.editRow(&c.versions, later.lotIndex)
		if lot := &lotRow.value; lot.class == record.class {
			overlap := min(lot.taken-later.deducted+lot.remaining, max(0, unmatched-later.depositsLeft))
			taken := min(overlap, lot.taken-later.deducted)
			// What a top-up has assumed stays with the correction, for the chargeback of that top-up, and so is still unmatched.
			deducted := min(taken, amount-assumed)
			if taken > deducted && c.version >= op.Version4 {
				// The correction may precede that top-up. See deductEarlierCorrections.
				kept := c.assumedAllowances.ensureValue(&c.versions, &lotRow.key)
				*kept = min(*kept+taken-deducted, lot.taken)
			}
			later.depositsLeft = max(0, later.depositsLeft-unmatched)
			later.deducted += deducted
			amount -= deducted
			unmatched = max(assumed, unmatched-overlap)
			releases = append(releases, release{lotRow, overlap - taken})
		}
	}
	for _, next := range releases {
		part := min(next.amount, max(0, amount-assumed-released))
		c.recordLotDebit(row, next.lotRow, 0, part, false)
		released += part
	}
	return amount, released
}

// listLaterCorrections returns the corrections since the deposit of record for writing, oldest first. Their
// number is known modulo 256, so after more than 255, op.Version3 omits the oldest. Later versions then include
// all that may be later, which is in the account's favour.
func (c chargebacks) listLaterCorrections(row *accountRow, record *depositRecord) []*correction {
	list := c.readCorrectionList(row)
	count := uint32(uint8(list.count) - record.correctionCount)
	if c.version >= op.Version4 {
		count += (list.count - count) &^ math.MaxUint8
	}
	return c.listCorrections(list, count)
}

// listCorrections returns the last count corrections of list for writing, oldest first.
func (c chargebacks) listCorrections(list correctionList, count uint32) []*correction {
	corrections := make([]*correction, count)
	number := list.lastNumber
	for index := range slices.Backward(corrections) {
		corrections[index] = c.corrections.editRow(&c.versions, number-1)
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
func (c chargebacks) recordCorrection(lotIndex uint32) {
	lot := &c.lots.readRow(lotIndex).value
	row := c.accounts.editRow(&c.versions, lot.accountIndex)
	if lot.class == payword.Promo || !c.hasDisputableDeposit(&row.value) {
		return
	}
	list := c.correctionLists.ensureValue(&c.versions, &row.key)
	added := correction{lotIndex: lotIndex, previousNumber: list.lastNumber}
	if lot.cause == causeAdjustment {
		funds := c.editFunds(row)
		added.depositsLeft = funds.getDeposits(&row.value, lot.class) - c.sumDueLots(funds, lot.class)
	}
	list.lastNumber = c.corrections.appendRow(&c.versions) + 1
	list.count++
	*c.corrections.editRow(&c.versions, list.lastNumber-1) = added
}

// recordEarlierCorrections runs at the upgrade. The order of corrections and deposits was
// not stored before it, so each of these corrections counts as later than every deposit.
func (c chargebacks) recordEarlierCorrections() {
	for index := range c.lots.rowCount {
		c.recordCorrection(index)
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
