package ledger

import (
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// billingHooks is all that the path of a payment knows of billing. Billing can take credit back, so it has to follow
// each change of an account's available credit. For an account without debt, corrections or expiring promo, the
// hooks only add to that credit or subtract from it.
type billingHooks interface {
	// computeUsable returns the available credit that a new chain of the account may hold.
	computeUsable(accountIndex uint32, row *accountRow) ClassAmounts
	// admitChain precedes the debit for a new chain, and reports whether the account may open it.
	admitChain(row *accountRow, chain payword.ChainID, record escrowRecord) bool
	// creditRefund makes refund available, after the chain of record has left the escrow.
	creditRefund(row *accountRow, chain payword.ChainID, record escrowRecord, refund int64)
	// creditEarnings makes amount available. One call of collectEarnings must follow the last call of an operation.
	creditEarnings(row *accountRow, class payword.Class, amount int64)
	// collectEarnings takes what the account owes of its new earnings.
	collectEarnings(row *accountRow)
	// readReserved returns the available credit that the account cannot spend.
	readReserved(row *accountRow) ClassAmounts
	// debitAvailable takes amount for a spend.
	debitAvailable(row *accountRow, class payword.Class, amount int64)
}

func (s *Shard) getBillingHooks() billingHooks { return billing{s} }

func (b billing) computeUsable(accountIndex uint32, row *accountRow) ClassAmounts {
	if row.value.flags&(flagHasLots|flagHasTimeline) == 0 || b.version < op.Version4 {
		return row.value.available
	}
	var overdue int64
	if row.value.flags&flagHasLots != 0 {
		overdue = b.excludeOverduePromo(accountIndex, row)
	}
	usable, reserved := row.value.available, b.readReserved(row)
	usable.Allowance -= reserved.Allowance
	usable.Promo -= overdue
	usable.Cash -= reserved.Cash
	return usable
}

func (b billing) admitChain(row *accountRow, chain payword.ChainID, record escrowRecord) bool {
	hasTimeline := row.value.flags&flagHasTimeline != 0
	if hasTimeline && record.class == payword.Cash && !b.timelines[row.key].hasBoundaryCapacity() {
		return false
	}
	if record.class == payword.Promo && b.version >= op.Version2 {
		b.ensureFunds(record.payerIndex).promoEscrow += record.value()
	}
	if hasTimeline {
		b.recordOpenedChain(row, chain, &record)
	}
	return true
}

func (b billing) creditRefund(row *accountRow, chain payword.ChainID, record escrowRecord, refund int64) {
	consumed := record.value() - refund
	if row.value.tracksClass(record.class) {
		b.recordSettlement(row, &record, consumed)
	}
	b.addCredit(row, record.class, refund)
	if row.value.flags&flagHasTimeline != 0 {
		b.recordSettledChain(row, chain, &record, consumed)
	} else {
		b.collectLots(row, record.class, 0)
	}
}

func (b billing) creditEarnings(row *accountRow, class payword.Class, amount int64) {
	if row.value.earned == 0 {
		b.prepareFirstEarning(row)
	}
	row.value.earned += amount
	b.addCredit(row, class, amount)
	if row.value.flags&flagHasTimeline == 0 {
		return
	}
	t := b.editTimeline(row)
	if t.hasCharge && class == payword.Cash {
		b.separateLaterEarnings(t)
	}
	*t.getLastSegment().earned.Of(class) += amount
}

func (b billing) collectEarnings(row *accountRow) {
	if row.value.flags&flagHasTimeline != 0 && b.timelines[row.key].hasCharge {
		b.advanceTimeline(row, b.editTimeline(row), 0)
	}
}

func (b billing) readReserved(row *accountRow) ClassAmounts {
	if row.value.flags&flagHasTimeline == 0 {
		return ClassAmounts{}
	}
	return b.timelines[row.key].reserved
}
