package ledger

import (
	"iter"
	"maps"
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// A balance mixes what billing deposited with what the viewer earned, and billing may take back only the former. From
// op.Version2, the ledger therefore tracks what remains of an account's deposits. A correction is an operation that
// takes deposits back, and a lot is the amount that one correction or one expiry has yet to take.
//
// An account spends deposits before earnings, in this order: expiring promo by its date, other deposits, and deposits
// that a correction is waiting for. Escrow belongs to the payees until it is refunded, and it is the beginning of that
// order. So a lot can be taken only as far as it lies beyond the escrow.
//
// From op.Version4, the funds list only the lots that are not due yet, and a timeline has the others. See
// journal/decisions/deposits-and-earnings.md.

// funds separates an account's deposits from its earnings, and is keyed by account ID. Most accounts need no such row,
// so an account gets it only when it first holds both earnings and deposits of cash or promo, or promo in escrow, or a
// lot. All allowance is deposits, so allowance needs no counter.
type funds struct {
	// Invariant: each is at most the class's available credit plus its escrow.
	promoDeposits, cashDeposits int64
	promoEscrow                 int64
	accountIndex                uint32
	// firstLot is the index plus 1 of the first lot with a remainder, or 0.
	firstLot uint32
}

// lot is a part of an account's deposits that is to be taken back. It is keyed by
// the Reference of its operation.
type lot struct {
	// Invariant: the remainders of a class sum to at most its deposits.
	remaining, taken, shortfall int64
	// expiresAt is in Unix seconds, or 0 for the lot of a correction.
	expiresAt    int64
	accountIndex uint32
	// next continues the list of funds.firstLot.
	next          uint32
	operatorIndex uint32
	class         payword.Class
	cause         lotCause
	// isDue is 1 once the lot may be taken.
	isDue uint8
	// isTotalStated is 1 once an op.RaiseChargeback has stated the amount of the chargeback.
	isTotalStated uint8
}

type lotCause uint8

// The numbers are part of the snapshot format.
const (
	causeAdjustment lotCause = 1
	causeExpiry     lotCause = 2
	causeLowering   lotCause = 3
	causeChargeback lotCause = 4
)

func (f *funds) getEscrow(account *account, class payword.Class) int64 {
	escrow := ClassAmounts{Allowance: account.allowanceEscrow, Promo: f.promoEscrow, Cash: account.escrow - account.allowanceEscrow - f.promoEscrow}
	return *escrow.Of(class)
}

// getHoldings returns the available credit of class plus its escrow.
func (f *funds) getHoldings(account *account, class payword.Class) int64 {
	return *account.available.Of(class) + f.getEscrow(account, class)
}

func (f *funds) getDeposits(account *account, class payword.Class) int64 {
	deposits := ClassAmounts{Allowance: f.getHoldings(account, payword.Allowance), Promo: f.promoDeposits, Cash: f.cashDeposits}
	return *deposits.Of(class)
}

// addDeposits changes the deposits of class by amount, but not below 0.
func (f *funds) addDeposits(class payword.Class, amount int64) {
	switch class {
	case payword.Promo:
		f.promoDeposits = max(0, f.promoDeposits+amount)
	case payword.Cash:
		f.cashDeposits = max(0, f.cashDeposits+amount)
	case payword.Allowance:
	}
}

// editFunds returns the funds of an account that has flagHasFunds.
func (b billing) editFunds(row *accountRow) *funds {
	index, _ := b.funds.findRow(&row.key)
	return &b.funds.editRow(&b.versions, index).value
}

// ensureFunds must be called before the operation changes the account's balance.
func (b billing) ensureFunds(accountIndex uint32) *funds {
	row := b.accounts.editRow(&b.versions, accountIndex)
	if row.value.flags&flagHasFunds == 0 {
		b.createFunds(accountIndex, 0)
	}
	return b.editFunds(row)
}

// createFunds has no record of which credit was deposited, so it counts as deposits whatever exceeds all that the
// account has ever earned. That is exact, unless the account held both under op.Version1, and is then a lower bound.
func (b billing) createFunds(accountIndex uint32, promoEscrow int64) {
	row := b.accounts.editRow(&b.versions, accountIndex)
	row.value.flags |= flagHasFunds
	created := &b.funds.editRow(&b.versions, b.funds.insertRow(&b.versions, &row.key)).value
	*created = funds{accountIndex: accountIndex, promoEscrow: promoEscrow}
	for _, class := range Classes {
		created.addDeposits(class, created.getHoldings(&row.value, class)-row.value.earned)
	}
}

// createEscrowFunds runs at the upgrade to op.Version2. An account's row does not say how much of its escrow is promo,
// so this sums the open chains, and gives funds to each account that has such a chain.
func (b billing) createEscrowFunds() {
	promoEscrow := map[uint32]int64{}
	for index := range b.counterparts {
		for _, issued := range b.counterparts[index].issued {
			for _, record := range issued.chains.listOpen(issued.sealed, issued.next) {
				if record.class == payword.Promo {
					promoEscrow[record.payerIndex] += record.value()
				}
			}
		}
	}
	for _, accountIndex := range slices.Sorted(maps.Keys(promoEscrow)) {
		b.createFunds(accountIndex, promoEscrow[accountIndex])
	}
}

// addDeposit credits the deposit of step, which is a stepDeposit, a stepTopUp or a stepExpiringPromo.
func (b billing) addDeposit(accountIndex uint32, step timelineStep) {
	row, class := b.accounts.editRow(&b.versions, accountIndex), step.class
	step.isRecorded = b.needsBillingHistory(&row.value, class)
	if b.needsTimeline(row, &step) {
		_, t := b.ensureTimeline(accountIndex)
		b.appendStep(t, step)
		b.addCredit(row, class, step.amount)
		b.advanceTimeline(row, t, 0)
		return
	}
	if step.isRecorded {
		deposits := row.value.available.Allowance + row.value.allowanceEscrow
		if class == payword.Cash {
			deposits = b.ensureFunds(accountIndex).cashDeposits
		}
		history := b.loadBillingHistory(row, class, deposits)
		step.day = b.computeDay()
		history.recordStep(&step, deposits, step.amount, nil)
		b.storeBillingHistory(row, class, history)
	}
	if b.version >= op.Version2 && class != payword.Allowance && (row.value.earned > 0 || row.value.flags&flagHasFunds != 0) {
		b.ensureFunds(accountIndex).addDeposits(class, step.amount)
	}
	b.addCredit(row, class, step.amount)
	if b.version < op.Version4 {
		b.collectLots(row, class, 0)
	}
}

// needsTimeline reports whether the deposit of step belongs in a timeline. Chains that were opened before a deposit
// cannot have used it, and a later correction or chargeback may depend on that order. So the deposit needs a timeline
// if the account has open chains of its class, or has a timeline already.
func (b billing) needsTimeline(row *accountRow, step *timelineStep) bool {
	account := &row.value
	if account.flags&flagHasTimeline != 0 {
		return true
	}
	// A top-up counts the escrow towards its level, so those tokens follow it.
	if b.version < op.Version4 || account.escrow == 0 || step.kind == stepTopUp || step.kind == stepDeposit && account.earned == 0 && !step.isRecorded {
		return false
	}
	funds := new(funds)
	if account.flags&flagHasFunds != 0 {
		funds = b.editFunds(row)
	}
	return funds.getEscrow(account, step.class) > 0
}

// prepareFirstEarning must precede an account's first earnings. Afterwards its balance would no longer show which part
// was deposited, so this creates the funds while all that the account holds is deposits.
func (b billing) prepareFirstEarning(row *accountRow) {
	account := &row.value
	if b.version >= op.Version2 && account.available.Promo+account.available.Cash+account.escrow > account.allowanceEscrow {
		accountIndex, _ := b.accounts.findRow(&row.key)
		b.ensureFunds(accountIndex)
	}
}

// tracksClass reports whether a change of the account's credit in class concerns its funds.
func (a *account) tracksClass(class payword.Class) bool {
	return a.flags&flagHasLots != 0 || a.flags&flagHasFunds != 0 && class != payword.Allowance
}

// debitAvailable takes amount from the available credit of class, deposits first.
// It spares those that a correction is waiting for, which are in escrow.
func (b billing) debitAvailable(row *accountRow, class payword.Class, amount int64) {
	*row.value.available.Of(class) -= amount
	if row.value.flags&flagHasTimeline != 0 {
		*b.editTimeline(row).getLastSegment().used.Of(class) += amount
	} else if row.value.tracksClass(class) {
		funds := b.editFunds(row)
		funds.addDeposits(class, -min(amount, max(0, funds.getDeposits(&row.value, class)-b.sumDueLots(funds, class))))
	}
}

// recordSettlement updates the funds for a chain of which tokens worth consumed were redeemed.
func (b billing) recordSettlement(row *accountRow, record *escrowRecord, consumed int64) {
	funds := b.editFunds(row)
	if record.class == payword.Promo {
		funds.promoEscrow -= record.value()
	}
	if row.value.flags&flagHasTimeline != 0 {
		return
	}
	funds.addDeposits(record.class, -consumed)
	if record.class == payword.Promo {
		b.reduceExpiringLots(funds, consumed, true)
	}
}

// listLots yields the account's lots of class for writing, in order, with their numbers.
func (b billing) listLots(funds *funds, class payword.Class) iter.Seq2[uint32, *keyedRow[lot]] {
	return func(yield func(uint32, *keyedRow[lot]) bool) {
		for number := funds.firstLot; number != 0; {
			row := b.lots.editRow(&b.versions, number-1)
			if row.value.class == class && !yield(number, row) {
				return
			}
			number = row.value.next
		}
	}
}

func (b billing) sumDueLots(funds *funds, class payword.Class) (sum int64) {
	for _, row := range b.listLots(funds, class) {
		sum += int64(row.value.isDue) * row.value.remaining
	}
	return sum
}

// reduceExpiringLots removes up to amount from the expiring lots, earliest first.
func (b billing) reduceExpiringLots(funds *funds, amount int64, includesDue bool) {
	for _, row := range b.listLots(funds, payword.Promo) {
		if lot := &row.value; lot.cause == causeExpiry && (includesDue || lot.isDue == 0) {
			part := min(amount, lot.remaining)
			lot.remaining -= part
			amount -= part
		}
	}
}

// insertLot stores added under reference, and returns its number.
func (b billing) insertLot(reference Reference, added lot) uint32 {
	funds := b.ensureFunds(added.accountIndex)
	link := &funds.firstLot
	if precedingNumber := b.findPrecedingLot(funds, added.expiresAt); precedingNumber != 0 {
		link = &b.lots.editRow(&b.versions, precedingNumber-1).value.next
	}
	added.next = *link
	*link = b.storeLot(reference, added)
	b.accounts.editRow(&b.versions, added.accountIndex).value.flags |= flagHasLots
	return *link
}

// storeLot is insertLot for a lot that its account's funds do not list.
func (b billing) storeLot(reference Reference, added lot) uint32 {
	added.operatorIndex = b.internOperator()
	index := b.lots.insertRow(&b.versions, (*[16]byte)(&reference))
	b.lots.editRow(&b.versions, index).value = added
	return index + 1
}

func (b billing) internOperator() uint32 {
	index := slices.Index(b.operators, b.operator)
	if index < 0 {
		index, b.operators = len(b.operators), append(b.operators, b.operator)
	}
	return uint32(index)
}

// collectLots follows a change of the credit in class. A lot may have been waiting for escrow, and that escrow may now
// be refunded or used. So this restores the invariants of the funds, takes what it can of the lots that are due, and
// reports as shortfall what it never can. The lot with newNumber, unless that is 0, belongs to the current operation.
func (b billing) collectLots(row *accountRow, class payword.Class, newNumber uint32) {
	account := &row.value
	if !account.tracksClass(class) {
		return
	}
	funds := b.editFunds(row)
	funds.addDeposits(class, min(0, funds.getHoldings(account, class)-funds.getDeposits(account, class)))
	// expiringSum and dueSum are the remainders of the preceding expiring lots and corrections.
	var expiringSum, dueSum int64
	for number, lotRow := range b.listLots(funds, class) {
		lot := &lotRow.value
		deposits, start := funds.getDeposits(account, class), max(expiringSum, funds.getEscrow(account, class))
		var amount, shortfall int64
		if lot.cause == causeExpiry {
			amount = int64(lot.isDue) * max(0, expiringSum+lot.remaining-start)
			expiringSum += lot.remaining - amount
		} else {
			unclaimed := deposits - expiringSum - dueSum
			if class == payword.Cash && b.version >= op.Version3 {
				// A debtor's deposits are in escrow, and a chargeback has already charged them.
				unclaimed = max(0, unclaimed-b.readDebt(account))
			}
			shortfall = max(0, lot.remaining-unclaimed)
			amount = max(0, min(lot.remaining-shortfall, deposits-start))
			dueSum += lot.remaining - shortfall - amount
		}
		*account.available.Of(class) -= amount
		funds.addDeposits(class, -amount)
		b.recordLotDebit(row, lotRow, amount, shortfall, number == newNumber)
	}
	b.unlinkEmptyLots(account, funds)
}

// recordLotDebit records that amount was taken from a lot, and that shortfall never will be.
// A chargeback takes its shortfall from other credit instead.
func (b billing) recordLotDebit(account *accountRow, row *keyedRow[lot], amount, shortfall int64, isNew bool) {
	lot := &row.value
	lot.remaining = lot.remaining - amount - shortfall
	lot.taken += amount
	event := Event{Account: account.key, Class: lot.class, Amount: amount, Reference: row.key, Operator: b.operators[lot.operatorIndex]}
	switch lot.cause {
	case causeAdjustment:
		event.Kind = EventAdjusted
		event.Amount = -amount
		*b.totals.AdjustedDown.Of(lot.class) += amount
	case causeExpiry:
		event.Kind = EventPromoExpired
		b.totals.PromoExpired += amount
	case causeLowering:
		event.Kind = EventAllowanceLowered
		b.totals.AllowanceLowered += amount
	case causeChargeback:
		event.Kind = EventChargedBack
		*b.totals.ChargedBack.Of(lot.class) += amount
	}
	if isNew {
		event.Note = b.text
	}
	if amount != 0 || isNew {
		b.emitAccountEvent(event)
	}
	switch {
	case shortfall == 0:
	case lot.cause == causeChargeback:
		lot.taken += shortfall
		b.takeCredit(account, shortfall, event)
	default:
		lot.shortfall += shortfall
		b.totals.Shortfall += shortfall
		event.Kind = EventShortfall
		event.Amount = shortfall
		b.emitAccountEvent(event)
	}
}

func (b billing) unlinkEmptyLots(account *account, funds *funds) {
	b.unlinkLots(account, funds, func(lot *lot) bool { return lot.remaining == 0 })
}

func (b billing) unlinkLots(account *account, funds *funds, includes func(*lot) bool) {
	for link := &funds.firstLot; *link != 0; {
		if next := &b.lots.editRow(&b.versions, *link-1).value; includes(next) {
			*link, next.next = next.next, 0
		} else {
			link = &next.next
		}
	}
	if funds.firstLot == 0 {
		account.flags &^= flagHasLots
		b.storeAnchors(funds.accountIndex, nil)
	}
}
