package ledger

import (
	"math"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func init() {
	registerHandler((*Shard).adjustDeposits)
	registerHandler((*Shard).lowerAllowance)
	registerHandler((*Shard).payInvoice)
}

func (s *Shard) adjustDeposits(adjust *op.Adjust, result *Result) protocol.Code {
	if adjust.Amount == 0 || adjust.Amount < -MaxAmount || !adjust.Class.Valid() {
		return protocol.CodeInvalidArgument
	}
	record := depositRecord{requested: adjust.Amount, class: adjust.Class}
	if adjust.Amount < 0 {
		code := s.reclaimDeposits(adjust, record, causeAdjustment, result, func(int64) int64 { return -adjust.Amount })
		result.Amount = -result.Amount
		return code
	}
	if code, isRepeat := s.checkRepeat(adjust, &record, result); isRepeat {
		return code
	}
	if s.wouldOverflow(adjust.Amount) {
		return protocol.CodeOverflow
	}
	// A mistyped name must not receive a correction.
	accountIndex, exists := s.accounts.findRow((*[16]byte)(&adjust.Account))
	if !exists {
		return protocol.CodeNotFound
	}
	record.credited, result.Amount = adjust.Amount, adjust.Amount
	s.storeRecord(adjust, accountIndex, record)
	*s.totals.AdjustedUp.Of(adjust.Class) += adjust.Amount
	s.emitOperation(Event{Kind: EventAdjusted, Class: adjust.Class, Amount: adjust.Amount}, adjust)
	s.addDeposit(accountIndex, timelineStep{kind: stepDeposit, class: adjust.Class, amount: adjust.Amount})
	return protocol.CodeOK
}

func (s *Shard) lowerAllowance(lowering *op.LowerAllowance, result *Result) protocol.Code {
	if lowering.Level < 0 {
		return protocol.CodeInvalidArgument
	}
	record := depositRecord{requested: lowering.Level, class: payword.Allowance}
	return s.reclaimDeposits(lowering, record, causeLowering, result, func(allowance int64) int64 { return max(0, allowance-lowering.Level) })
}

// reclaimDeposits takes back deposits of record.class, once. computeAmount receives
// the deposits that no other lot is about to take.
func (s *Shard) reclaimDeposits(operation op.Referenced, record depositRecord, cause lotCause, result *Result, computeAmount func(deposits int64) int64) protocol.Code {
	reference := operation.GetReference()
	if code, isRepeat := s.checkRepeat(operation, &record, result); code != protocol.CodeOK {
		return code
	} else if !isRepeat {
		accountIndex, exists := s.accounts.findRow((*[16]byte)(operation.RoutingKey()))
		if !exists {
			return protocol.CodeNotFound
		}
		// The shortfall of an adjustment is the only sum that deposits do not bound.
		if s.version >= op.Version3 && s.exceedsCounter(s.totals.Shortfall, -record.requested) {
			return protocol.CodeOverflow
		}
		s.storeRecord(operation, accountIndex, record)
		added := lot{accountIndex: accountIndex, class: record.class, cause: cause, isDue: 1}
		if s.version >= op.Version4 {
			s.appendCorrection(reference, added, record.requested, computeAmount)
		} else {
			s.insertCorrection(reference, added, computeAmount)
		}
	}
	s.reportLot(reference, result)
	return protocol.CodeOK
}

// appendCorrection adds a correction to the timeline of its account. level is that of a lowering.
func (s *Shard) appendCorrection(reference Reference, added lot, level int64, computeAmount func(deposits int64) int64) {
	row, t := s.ensureTimeline(added.accountIndex)
	step := timelineStep{kind: stepAdjustment, class: added.class, isRecorded: s.needsBillingHistory(&row.value, added.class)}
	if added.cause == causeLowering {
		step.kind, step.level, step.found = stepLowering, min(level, math.MaxInt64/2), s.computeRetainedAllowance(row)
	}
	added.remaining = computeAmount(step.found)
	step.amount, step.lotNumber = added.remaining, s.storeLot(reference, added)
	s.appendStep(t, step)
	s.advanceTimeline(row, t, step.lotNumber)
}

// insertCorrection is appendCorrection before op.Version4.
func (s *Shard) insertCorrection(reference Reference, added lot, computeAmount func(deposits int64) int64) {
	funds, row := s.ensureFunds(added.accountIndex), s.accounts.editRow(&s.versions, added.accountIndex)
	added.remaining = computeAmount(funds.getDeposits(&row.value, added.class) - s.sumDueLots(funds, added.class))
	if added.class == payword.Promo {
		s.reduceExpiringLots(funds, added.remaining, false)
	}
	number := s.insertLot(reference, added)
	if s.collectLots(row, added.class, number); s.version == op.Version3 {
		s.recordCorrection(number - 1)
	}
}

// reportLot sets the Amount and the Record of result from the lot under reference, if there is one.
func (s *Shard) reportLot(reference Reference, result *Result) {
	if index, found := s.lots.findRow((*[16]byte)(&reference)); found {
		lot := &s.lots.readRow(index).value
		result.Amount, result.Record = lot.taken, codec.Append(nil, &op.Reclaim{Pending: lot.remaining, Shortfall: lot.shortfall})
	}
}

func (s *Shard) payInvoice(invoice *op.PayInvoice, result *Result) protocol.Code {
	if invoice.Amount <= 0 {
		return protocol.CodeInvalidArgument
	}
	record := depositRecord{requested: invoice.Amount, class: payword.Cash}
	if code, isRepeat := s.checkRepeat(invoice, &record, result); isRepeat {
		return code
	}
	if _, exists := s.accounts.findRow((*[16]byte)(&invoice.Account)); !exists && s.version >= op.Version3 {
		return protocol.CodeNotFound
	}
	accountIndex, row := s.ensureAccount(&invoice.Account)
	account := &row.value
	if account.flags&flagFrozen != 0 {
		return protocol.CodeFrozen
	}
	if account.available.Cash > 0 {
		earnings := s.computeUnusedEarnings(accountIndex, row)
		record.credited = min(invoice.Amount, account.available.Cash, earnings)
	}
	if account.flags&flagHasTimeline != 0 {
		s.editTimeline(row).getLastSegment().earned.Cash -= record.credited
	}
	// An invoice that receives nothing is recorded too, or a delayed copy could take later earnings.
	s.storeRecord(invoice, accountIndex, record)
	account.available.Cash -= record.credited
	s.totals.InvoicesPaid += record.credited
	s.emitBilling(Event{Kind: EventInvoicePaid, Class: payword.Cash, Amount: record.credited}, invoice)
	result.Amount = record.credited
	return protocol.CodeOK
}

// computeUnusedEarnings returns the earned cash that an invoice may take, as far as cash is available.
func (s *Shard) computeUnusedEarnings(accountIndex uint32, row *accountRow) int64 {
	funds := s.ensureFunds(accountIndex)
	if row.value.flags&flagHasTimeline == 0 {
		return funds.getHoldings(&row.value, payword.Cash) - funds.cashDeposits
	}
	t := s.timelines[row.key]
	return max(0, min(row.value.available.Cash-t.reserved.Cash, s.replayTimeline(row, t, Classes[:]).account.earnings.Cash-t.margin))
}
