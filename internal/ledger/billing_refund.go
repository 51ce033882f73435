package ledger

// A restore of release 0.5 refunded the tokens of lost redemptions, and stored states still hold those refunds.
// It could refund allowance that a top-up had already replaced. Removing that use from the billingHistory would
// lose the refund at the top-up, and adding the refund would let a chargeback charge the tokens. A billingRefund
// therefore cancels what a replay has left unpaid of them, and adds the rest.

// refundableUse is the use of a billingRecord that no billingRefund has returned, and the part that the deposits have not covered.
type refundableUse struct{ amount, unpaid int64 }

// refundableUses has an element for each record that a replay has reached.
type refundableUses []refundableUse

// cancelUnpaidUse returns the unpaid use that record, which is the last one reached, cancels.
func (u refundableUses) cancelUnpaidUse(record *billingRecord) (canceled int64) {
	if record.kind != billingRefund || record.fingerprint >= uint64(len(u)) {
		return 0
	}
	rest := record.amount
	for index := len(u) - 1 - int(record.fingerprint); index < len(u) && rest > 0; index++ {
		part := rest - debitCounter(&u[index].amount, rest)
		rest, canceled = rest-part, canceled+part-debitCounter(&u[index].unpaid, part)
	}
	return canceled
}

// locateRefundedUse returns the number of records since the first of amount tokens, which count as used before the last recordCount records.
// They are earlier as far as a level has not counted them.
func (h *loadedHistory) locateRefundedUse(recordCount int, amount int64) int {
	var uses refundableUses
	for index := range h.records {
		uses = append(uses, refundableUse{amount: h.records[index].use})
		uses.cancelUnpaidUse(&h.records[index])
	}
	uses = append(uses, refundableUse{amount: h.use})
	index := max(0, len(h.records)-recordCount)
	for ; index > 0; index-- {
		amount -= uses[index].amount
		if amount <= 0 {
			break
		}
	}
	return len(h.records) - index
}
