package ledger

import (
	"math"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func init() {
	registerBillingHandler(billing.adjustDeposits)
	registerBillingHandler(billing.lowerAllowance)
	registerBillingHandler(billing.payInvoice)
}

func (b billing) adjustDeposits(adjust *op.Adjust, result *Result) protocol.Code {
	if adjust.Amount == 0 || adjust.Amount < -MaxAmount || !adjust.Class.Valid() {
		return protocol.CodeInvalidArgument
	}
	record := depositRecord{requested: adjust.Amount, class: adjust.Class}
	if adjust.Amount < 0 {
		code := b.reclaimDeposits(adjust, record, causeAdjustment, result, func(int64) int64 { return -adjust.Amount })
		result.Amount = -result.Amount
		return code
	}
	if code, isRepeat := b.checkRepeat(adjust, &record, result); isRepeat {
		return code
	}
	if b.wouldOverflow(adjust.Amount) {
		return protocol.CodeOverflow
	}
	// A mistyped name must not receive a correction.
	accountIndex, exists := b.accounts.findRow((*[16]byte)(&adjust.Account))
	if !exists {
		return protocol.CodeNotFound
	}
	if code := b.checkIssuance(adjust.Amount, adjust.Amount); code != protocol.CodeOK {
		return code
	}
	b.recordIssuance(adjust.Amount, adjust.Amount)
	record.credited = adjust.Amount
	result.Amount = adjust.Amount
	b.storeRecord(adjust, accountIndex, record)
	*b.totals.AdjustedUp.Of(adjust.Class) += adjust.Amount
	b.emitOperation(Event{Kind: EventAdjusted, Class: adjust.Class, Amount: adjust.Amount}, adjust)
	b.addDeposit(accountIndex, timelineStep{kind: stepDeposit, class: adjust.Class, amount: adjust.Amount})
	return protocol.CodeOK
}

func (b billing) lowerAllowance(lowering *op.LowerAllowance, result *Result) protocol.Code {
	if lowering.Level < 0 {
		return protocol.CodeInvalidArgument
	}
	record := depositRecord{requested: lowering.Level, class: payword.Allowance}
	return b.reclaimDeposits(lowering, record, causeLowering, result, func(allowance int64) int64 { return max(0, allowance-lowering.Level) })
}

// reclaimDeposits takes back deposits of record.class, once. computeAmount receives
// the deposits that no other lot is about to take.
func (b billing) reclaimDeposits(operation op.Referenced, record depositRecord, cause lotCause, result *Result, computeAmount func(deposits int64) int64) protocol.Code {
	reference := operation.GetReference()
	if code, isRepeat := b.checkRepeat(operation, &record, result); code != protocol.CodeOK {
		return code
	} else if !isRepeat {
		accountIndex, exists := b.accounts.findRow((*[16]byte)(operation.RoutingKey()))
		if !exists {
			return protocol.CodeNotFound
		}
		// The shortfall of an adjustment is the only sum that deposits do not bound.
		if b.version >= op.Version3 && b.exceedsCounter(b.totals.Shortfall, -record.requested) {
			return protocol.CodeOverflow
		}
		b.storeRecord(operation, accountIndex, record)
		added := lot{accountIndex: accountIndex, class: record.class, cause: cause, isDue: 1}
		if b.version >= op.Version4 {
			// The requested amount is the level of a lowering. That of an adjustment is negative, and it has no level.
			b.appendCorrection(reference, added, max(0, record.requested), computeAmount)
		} else {
			b.insertCorrection(reference, added, computeAmount)
		}
	}
	b.reportLot(reference, result)
	return protocol.CodeOK
}

// appendCorrection adds a correction to the timeline of its account. level becomes that of its timelineStep.
func (b billing) appendCorrection(reference Reference, added lot, level int64, computeAmount func(deposits int64) int64) {
	row, t := b.ensureTimeline(added.accountIndex)
	step := timelineStep{kind: stepAdjustment, class: added.class, level: level, isRecorded: b.needsBillingHistory(&row.value, added.class)}
	if added.cause == causeLowering {
		step.kind, step.level, step.found = stepLowering, min(level, math.MaxInt64/2), b.computeRetainedAllowance(row)
	}
	added.remaining = computeAmount(step.found)
	step.amount, step.lotNumber = added.remaining, b.storeLot(reference, added)
	b.appendStep(t, step)
	b.advanceTimeline(row, t, step.lotNumber)
}

// insertCorrection is appendCorrection before op.Version4.
func (b billing) insertCorrection(reference Reference, added lot, computeAmount func(deposits int64) int64) {
	funds, row := b.ensureFunds(added.accountIndex), b.accounts.editRow(&b.versions, added.accountIndex)
	added.remaining = computeAmount(funds.getDeposits(&row.value, added.class) - b.sumDueLots(funds, added.class))
	if added.class == payword.Promo {
		b.reduceExpiringLots(funds, added.remaining, false)
	}
	number := b.insertLot(reference, added)
	b.collectLots(row, added.class, number)
	if b.version == op.Version3 {
		chargebacks{b}.recordCorrection(number - 1)
	}
}

// reportLot sets the Amount and the Record of result from the lot under reference, if there is one.
func (b billing) reportLot(reference Reference, result *Result) {
	if index, found := b.lots.findRow((*[16]byte)(&reference)); found {
		lot := &b.lots.readRow(index).value
		result.Amount, result.Record = lot.taken, codec.Append(nil, &op.Reclaim{Pending: lot.remaining, Shortfall: lot.shortfall})
	}
}

func (b billing) payInvoice(invoice *op.PayInvoice, result *Result) protocol.Code {
	if invoice.Amount <= 0 {
		return protocol.CodeInvalidArgument
	}
	record := depositRecord{requested: invoice.Amount, class: payword.Cash}
	if code, isRepeat := b.checkRepeat(invoice, &record, result); isRepeat {
		return code
	}
	if _, exists := b.accounts.findRow((*[16]byte)(&invoice.Account)); !exists && b.version >= op.Version3 {
		return protocol.CodeNotFound
	}
	accountIndex, row := b.ensureAccount(&invoice.Account)
	account := &row.value
	if account.flags&flagFrozen != 0 {
		return protocol.CodeFrozen
	}
	if account.available.Cash > 0 {
		earnings := b.computeUnusedEarnings(accountIndex, row)
		record.credited = min(invoice.Amount, account.available.Cash, earnings)
	}
	if account.flags&flagHasTimeline != 0 {
		b.editTimeline(row).getLastSegment().earned.Cash -= record.credited
	}
	// An invoice that receives nothing is recorded too, or a delayed copy could take later earnings.
	b.storeRecord(invoice, accountIndex, record)
	account.available.Cash -= record.credited
	b.totals.InvoicesPaid += record.credited
	b.emitBilling(Event{Kind: EventInvoicePaid, Class: payword.Cash, Amount: record.credited}, invoice)
	result.Amount = record.credited
	return protocol.CodeOK
}

// computeUnusedEarnings returns the earned cash that an invoice may take, as far as cash is available.
func (b billing) computeUnusedEarnings(accountIndex uint32, row *accountRow) int64 {
	funds := b.ensureFunds(accountIndex)
	if row.value.flags&flagHasTimeline == 0 {
		return funds.getHoldings(&row.value, payword.Cash) - funds.cashDeposits
	}
	t := b.timelines[row.key]
	return max(0, min(row.value.available.Cash-t.reserved.Cash, b.replayTimeline(row, t, Classes[:]).account.earnings.Cash-t.margin))
}
