package ledger

import (
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// For an old deposit, the state does not always show whether it was used or corrected. A
// chargeback then takes the certain part, and reports the rest as shortfall. Billing has the
// missing records, so from op.Version5 it can state the total. The difference is a plain charge,
// and the replay of the chargeback is unchanged. See journal/decisions/billing-states-the-total.md.

func init() { registerChargebackHandler(chargebacks.raiseChargeback) }

func (c chargebacks) raiseChargeback(raise *op.RaiseChargeback, result *Result) protocol.Code {
	record, code := c.findDisputableDeposit(raise.Account, raise.Reference)
	switch {
	case code != protocol.CodeOK:
		return code
	case raise.Total < 0 || raise.Total > c.computeMaxTotal(&record, raise.Reference):
		return protocol.CodeInvalidArgument
	case c.exceedsCounter(c.totals.DebtIncurred, raise.Total):
		// A top-up that credited nothing has a level that no limit on deposits has counted.
		return protocol.CodeOverflow
	}
	if record.flags&flagChargedBack == 0 {
		c.startChargeback(&record, raise.Reference)
	}
	lotNumber := c.ensureChargebackLot(&record, raise.Reference)
	lot := c.lots.readRow(lotNumber - 1).value
	// Open chains may still yield all that is pending, so only the rest cannot exceed the total.
	missing := raise.Total - lot.taken - lot.remaining
	if missing <= 0 && lot.isTotalStated != 0 {
		result.Duplicate = !c.isWriteRecorded()
	} else {
		c.recordWrite()
		c.recordStatedTotal(lotNumber)
	}
	if missing > 0 {
		row, t := c.ensureTimeline(record.accountIndex)
		c.appendStep(t, timelineStep{kind: stepCharge, class: record.class, amount: missing, lotNumber: lotNumber})
		c.advanceTimeline(row, t, lotNumber)
	}
	result.Balance = c.readBalance(&c.accounts.readRow(record.accountIndex).value)
	c.reportLot(raise.Reference, result)
	return protocol.CodeOK
}

// ensureChargebackLot returns the number of the lot of a chargeback. Before op.Version4, a
// chargeback that took all that its deposit had credited stored none.
func (c chargebacks) ensureChargebackLot(record *depositRecord, reference Reference) uint32 {
	if index, found := c.lots.findRow((*[16]byte)(&reference)); found {
		return index + 1
	}
	return c.storeLot(reference, lot{
		taken: record.credited, accountIndex: record.accountIndex, class: record.class, cause: causeChargeback, isDue: 1,
	})
}

// recordStatedTotal attributes the later events of a chargeback to the current operator, and
// withdraws its shortfall, since nothing is in doubt any longer.
func (c chargebacks) recordStatedTotal(lotNumber uint32) {
	lot := &c.lots.editRow(&c.versions, lotNumber-1).value
	lot.isTotalStated = 1
	lot.operatorIndex = c.internOperator()
	if lot.shortfall > 0 {
		c.recordShortfall(c.accounts.editRow(&c.versions, lot.accountIndex), lotNumber, -lot.shortfall, c.text)
	}
}

// sumPendingRaises returns the part of a chargeback's pending amount that stated totals have added, and its replay has not.
func (c chargebacks) sumPendingRaises(t *timeline, lotNumber uint32) (sum int64) {
	if c.lots.readRow(lotNumber-1).value.isTotalStated == 0 {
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
func (c chargebacks) updatePendingChargebacks() {
	for _, key := range c.listTimelineKeys() {
		if c.timelines[key].hasCharge {
			accountIndex, _ := c.accounts.findRow(&key)
			row, t := c.ensureTimeline(accountIndex)
			c.advanceTimeline(row, t, 0)
		}
	}
}
