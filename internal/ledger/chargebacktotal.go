package ledger

import (
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// For an old deposit, the state does not always show whether it was used or corrected. A
// chargeback then takes the certain part, and reports the rest as shortfall. Billing has the
// missing records, so from op.Version5 it can state the total. The difference is a plain charge,
// and the replay of the chargeback is unchanged. See journal/decisions/billing-states-the-total.md.

func init() { registerHandler((*Shard).raiseChargeback) }

func (s *Shard) raiseChargeback(raise *op.RaiseChargeback, result *Result) protocol.Code {
	record, code := s.findDisputableDeposit(raise.Account, raise.Reference)
	switch {
	case code != protocol.CodeOK:
		return code
	case raise.Total < 0 || raise.Total > record.requested:
		return protocol.CodeInvalidArgument
	case s.exceedsCounter(s.totals.DebtIncurred, raise.Total):
		// A top-up that credited nothing has a level that no limit on deposits has counted.
		return protocol.CodeOverflow
	}
	if record.flags&flagChargedBack == 0 {
		s.startChargeback(&record, raise.Reference)
	}
	lotNumber := s.ensureChargebackLot(&record, raise.Reference)
	lot := s.lots.readRow(lotNumber - 1).value
	// Open chains may still yield all that is pending, so only the rest cannot exceed the total.
	missing := raise.Total - lot.taken - lot.remaining
	if missing <= 0 && lot.isTotalStated != 0 {
		result.Duplicate = !s.isWriteRecorded()
	} else {
		s.recordWrite()
		s.recordStatedTotal(lotNumber)
	}
	if missing > 0 {
		row, t := s.ensureTimeline(record.accountIndex)
		s.appendStep(t, timelineStep{kind: stepCharge, class: record.class, amount: missing, lotNumber: lotNumber})
		s.advanceTimeline(row, t, lotNumber)
	}
	result.Balance = s.readBalance(&s.accounts.readRow(record.accountIndex).value)
	s.reportLot(raise.Reference, result)
	return protocol.CodeOK
}

// ensureChargebackLot returns the number of the lot of a chargeback. Before op.Version4, a
// chargeback that took all that its deposit had credited stored none.
func (s *Shard) ensureChargebackLot(record *depositRecord, reference Reference) uint32 {
	if index, found := s.lots.findRow((*[16]byte)(&reference)); found {
		return index + 1
	}
	return s.storeLot(reference, lot{
		taken: record.credited, accountIndex: record.accountIndex, class: record.class, cause: causeChargeback, isDue: 1,
	})
}

// recordStatedTotal attributes the later events of a chargeback to the current operator, and
// withdraws its shortfall, since nothing is in doubt any longer.
func (s *Shard) recordStatedTotal(lotNumber uint32) {
	lot := &s.lots.editRow(&s.versions, lotNumber-1).value
	lot.isTotalStated = 1
	lot.operatorIndex = s.internOperator()
	if lot.shortfall > 0 {
		s.recordShortfall(s.accounts.editRow(&s.versions, lot.accountIndex), lotNumber, -lot.shortfall, s.text)
	}
}

// sumPendingRaises returns the part of a chargeback's pending amount that stated totals have added, and its replay has not.
func (s *Shard) sumPendingRaises(t *timeline, lotNumber uint32) (sum int64) {
	if s.lots.readRow(lotNumber-1).value.isTotalStated == 0 {
		return 0
	}
	for index := range t.steps {
		if step := &t.steps[index]; step.kind == stepCharge && step.lotNumber == lotNumber {
			sum += step.amount - step.taken
		}
	}
	return sum
}

// updatePendingChargebacks runs at the upgrade. Version 4 left a pending amount as it was before the removal of
// final steps, which can be more than the chargeback may still take.
func (s *Shard) updatePendingChargebacks() {
	for _, key := range s.listTimelineKeys() {
		if s.timelines[key].hasCharge {
			accountIndex, _ := s.accounts.findRow(&key)
			row, t := s.ensureTimeline(accountIndex)
			s.advanceTimeline(row, t, 0)
		}
	}
}
