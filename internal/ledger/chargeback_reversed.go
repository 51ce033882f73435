package ledger

// The replay of a chargeback cannot tell which deposit a correction was meant for. If the account has other deposits, it
// would take a deposit again that the reversal of its batch has taken. The reversal's shortfall is no proof of use
// either, since a correction may have taken that part. So such a chargeback takes nothing by itself. It reports what
// the reversal has not taken as shortfall, and billing states the total.

// findReversal returns the lot of the adjustment that has reversed the deposit with reference.
func (b billing) findReversal(reference Reference) (reversal lot, found bool) {
	key := deriveReversalReference(reference)
	index, found := b.lots.findRow((*[16]byte)(&key))
	if !found {
		return reversal, false
	}
	return b.lots.readRow(index).value, true
}

// computeMaxTotal returns the most that the chargeback of the deposit of record may take.
func (c chargebacks) computeMaxTotal(record *depositRecord, reference Reference) int64 {
	reversal, _ := c.findReversal(reference)
	return record.requested - reversal.taken - reversal.remaining
}

// chargeReversedDeposit is replayChargeback for a deposit that has reversal.
func (c chargebacks) chargeReversedDeposit(record *depositRecord, reference Reference, reversal lot) {
	row := c.accounts.editRow(&c.versions, record.accountIndex)
	lotNumber := c.storeLot(reference, lot{accountIndex: record.accountIndex, class: record.class, cause: causeChargeback, isDue: 1})
	event := c.buildLotEvent(row, lotNumber, 0, c.text)
	event.Kind = EventChargedBack
	c.emitAccountEvent(event)
	if doubtful := record.requested - reversal.taken; doubtful > 0 {
		c.recordShortfall(row, lotNumber, doubtful, c.text)
	}
}
