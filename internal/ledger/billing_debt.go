package ledger

import "github.com/novellastream/chunkpay/payword"

// A chargeback of credit that has been spent leaves a debt. The account can then neither open chains nor spend, and
// its next cash and allowance repay the debt.

// addCredit adds amount to the available balance of class. Cash and allowance
// repay debt first, which a timeline leaves to advanceTimeline.
func (b billing) addCredit(row *accountRow, class payword.Class, amount int64) {
	account := &row.value
	*account.available.Of(class) += amount
	if account.flags&(flagInDebt|flagHasTimeline) == flagInDebt && class != payword.Promo && amount > 0 {
		repaid := min(amount, b.readDebt(account))
		b.debitAvailable(row, class, repaid)
		b.recordRepayment(row, class, repaid)
	}
}

// recordRepayment lowers the debt by amount, which the caller has taken from class.
func (b billing) recordRepayment(row *accountRow, class payword.Class, amount int64) {
	extension := b.ensureExtension(&row.value)
	extension.debt -= amount
	if extension.debt == 0 {
		row.value.flags &^= flagInDebt
	}
	*b.totals.DebtRepaid.Of(class) += amount
	b.emitMovement(EventDebtRepaid, row, class, amount)
}

// takeCredit takes amount for a chargeback. The deposit may have been spent, so it takes from cause.Class, then from
// cash and allowance, and records the rest as debt. It leaves escrow alone, so payees lose nothing. Its events have
// the other fields of cause.
func (b billing) takeCredit(row *accountRow, amount int64, cause Event) {
	cause.Account = row.key
	for _, class := range [...]payword.Class{cause.Class, payword.Cash, payword.Allowance} {
		cause.Amount = min(amount, *row.value.available.Of(class))
		amount -= cause.Amount
		b.debitAvailable(row, class, cause.Amount)
		b.recordChargedBack(class, cause)
	}
	cause.Amount = amount
	if amount > 0 {
		b.incurDebt(row, cause)
	}
}

// recordChargedBack records that the caller has taken event.Amount from class.
func (b billing) recordChargedBack(class payword.Class, event Event) {
	*b.totals.ChargedBack.Of(class) += event.Amount
	event.Kind = EventChargedBack
	event.Class = class
	if event.Amount != 0 {
		b.emitAccountEvent(event)
	}
}

// incurDebt adds event.Amount, which is positive, to the debt.
func (b billing) incurDebt(row *accountRow, event Event) {
	b.ensureExtension(&row.value).debt += event.Amount
	row.value.flags |= flagInDebt
	b.totals.DebtIncurred += event.Amount
	event.Kind = EventDebtIncurred
	b.emitAccountEvent(event)
}
