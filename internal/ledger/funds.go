package ledger

import (
	"iter"
	"maps"
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// From op.Version2, the ledger tracks what remains of an account's deposits, so
// that a correction never takes earnings. An account spends its deposits first,
// in this order: expiring lots by expiry, other deposits, and lots that a
// correction is waiting for. Its escrow is the beginning of that order, so a lot
// is taken as far as it lies beyond the escrow. See journal/decisions/deposits-and-earnings.md.
// From op.Version4, only lots that are not due are listed here, and a timeline has the others.

// funds is keyed by account ID. An account gets it when it first holds both earnings
// and deposits of cash or promo, or promo in escrow, or a lot. All allowance is
// deposits, so it needs no counter.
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
func (s *Shard) editFunds(row *accountRow) *funds {
	index, _ := s.funds.findRow(&row.key)
	return &s.funds.editRow(&s.versions, index).value
}

// ensureFunds must be called before the operation changes the account's balance.
func (s *Shard) ensureFunds(accountIndex uint32) *funds {
	row := s.accounts.editRow(&s.versions, accountIndex)
	if row.value.flags&flagHasFunds == 0 {
		s.createFunds(accountIndex, 0)
	}
	return s.editFunds(row)
}

// createFunds counts as deposits what exceeds all that the account ever earned. That
// is exact, or a lower bound if the account held both under op.Version1.
func (s *Shard) createFunds(accountIndex uint32, promoEscrow int64) {
	row := s.accounts.editRow(&s.versions, accountIndex)
	row.value.flags |= flagHasFunds
	created := &s.funds.editRow(&s.versions, s.funds.insertRow(&s.versions, &row.key)).value
	*created = funds{accountIndex: accountIndex, promoEscrow: promoEscrow}
	for _, class := range Classes {
		created.addDeposits(class, created.getHoldings(&row.value, class)-row.value.earned)
	}
}

// createEscrowFunds gives funds to each account that has promo in escrow at the upgrade.
func (s *Shard) createEscrowFunds() {
	promoEscrow := map[uint32]int64{}
	for index := range s.counterparts {
		for _, issued := range s.counterparts[index].issued {
			for _, record := range issued.chains.listOpen(issued.sealed, issued.next) {
				if record.class == payword.Promo {
					promoEscrow[record.payerIndex] += record.value()
				}
			}
		}
	}
	for _, accountIndex := range slices.Sorted(maps.Keys(promoEscrow)) {
		s.createFunds(accountIndex, promoEscrow[accountIndex])
	}
}

// addDeposit credits the deposit of step, which is a stepDeposit, a stepTopUp or a stepGift.
func (s *Shard) addDeposit(accountIndex uint32, step timelineStep) {
	row, class := s.accounts.editRow(&s.versions, accountIndex), step.class
	step.isRecorded = s.needsBillingHistory(&row.value, class)
	if s.needsTimeline(row, &step) {
		_, t := s.ensureTimeline(accountIndex)
		s.appendStep(t, step)
		s.addCredit(row, class, step.amount)
		s.advanceTimeline(row, t, 0)
		return
	}
	if step.isRecorded {
		deposits := row.value.available.Allowance + row.value.allowanceEscrow
		if class == payword.Cash {
			deposits = s.ensureFunds(accountIndex).cashDeposits
		}
		history := s.loadBillingHistory(row, class, deposits)
		step.day = s.computeDay()
		history.recordStep(&step, deposits, step.amount, nil)
		s.storeBillingHistory(row, class, history)
	}
	if s.version >= op.Version2 && class != payword.Allowance && (row.value.earned > 0 || row.value.flags&flagHasFunds != 0) {
		s.ensureFunds(accountIndex).addDeposits(class, step.amount)
	}
	if s.addCredit(row, class, step.amount); s.version < op.Version4 {
		s.collectLots(row, class, 0)
	}
}

// needsTimeline reports whether the account has a timeline, or it can matter that its open chains precede the deposit of step.
func (s *Shard) needsTimeline(row *accountRow, step *timelineStep) bool {
	account := &row.value
	if account.flags&flagHasTimeline != 0 {
		return true
	}
	// A top-up counts the escrow towards its level, so those tokens follow it.
	if s.version < op.Version4 || account.escrow == 0 || step.kind == stepTopUp || step.kind == stepDeposit && account.earned == 0 && !step.isRecorded {
		return false
	}
	funds := new(funds)
	if account.flags&flagHasFunds != 0 {
		funds = s.editFunds(row)
	}
	return funds.getEscrow(account, step.class) > 0
}

// prepareFirstEarning creates the funds of an account that has never earned, while
// all that it holds is still known to be deposits.
func (s *Shard) prepareFirstEarning(row *accountRow) {
	account := &row.value
	if s.version >= op.Version2 && account.available.Promo+account.available.Cash+account.escrow > account.allowanceEscrow {
		accountIndex, _ := s.accounts.findRow(&row.key)
		s.ensureFunds(accountIndex)
	}
}

// tracksClass reports whether a change of the account's credit in class concerns its funds.
func (a *account) tracksClass(class payword.Class) bool {
	return a.flags&flagHasLots != 0 || a.flags&flagHasFunds != 0 && class != payword.Allowance
}

// debitAvailable takes amount from the available credit of class, deposits first.
// It spares those that a correction is waiting for, which are in escrow.
func (s *Shard) debitAvailable(row *accountRow, class payword.Class, amount int64) {
	*row.value.available.Of(class) -= amount
	if row.value.flags&flagHasTimeline != 0 {
		*s.editTimeline(row).getLastSegment().used.Of(class) += amount
	} else if row.value.tracksClass(class) {
		funds := s.editFunds(row)
		funds.addDeposits(class, -min(amount, max(0, funds.getDeposits(&row.value, class)-s.sumDueLots(funds, class))))
	}
}

// recordSettlement updates the funds for a chain of which tokens worth consumed were redeemed.
func (s *Shard) recordSettlement(row *accountRow, record *escrowRecord, consumed int64) {
	funds := s.editFunds(row)
	if record.class == payword.Promo {
		funds.promoEscrow -= record.value()
	}
	if row.value.flags&flagHasTimeline != 0 {
		return
	}
	if funds.addDeposits(record.class, -consumed); record.class == payword.Promo {
		s.reduceExpiringLots(funds, consumed, true)
	}
}

// listLots yields the account's lots of class for writing, in order, with their numbers.
func (s *Shard) listLots(funds *funds, class payword.Class) iter.Seq2[uint32, *keyedRow[lot]] {
	return func(yield func(uint32, *keyedRow[lot]) bool) {
		for number := funds.firstLot; number != 0; {
			row := s.lots.editRow(&s.versions, number-1)
			if row.value.class == class && !yield(number, row) {
				return
			}
			number = row.value.next
		}
	}
}

func (s *Shard) sumDueLots(funds *funds, class payword.Class) (sum int64) {
	for _, row := range s.listLots(funds, class) {
		sum += int64(row.value.isDue) * row.value.remaining
	}
	return sum
}

// reduceExpiringLots removes up to amount from the expiring lots, earliest first.
func (s *Shard) reduceExpiringLots(funds *funds, amount int64, includesDue bool) {
	for _, row := range s.listLots(funds, payword.Promo) {
		if lot := &row.value; lot.cause == causeExpiry && (includesDue || lot.isDue == 0) {
			part := min(amount, lot.remaining)
			lot.remaining, amount = lot.remaining-part, amount-part
		}
	}
}

// insertLot stores added under reference, and returns its number.
func (s *Shard) insertLot(reference Reference, added lot) uint32 {
	funds := s.ensureFunds(added.accountIndex)
	link := &funds.firstLot
	if precedingNumber := s.findPrecedingLot(funds, added.expiresAt); precedingNumber != 0 {
		link = &s.lots.editRow(&s.versions, precedingNumber-1).value.next
	}
	added.next = *link
	*link = s.storeLot(reference, added)
	s.accounts.editRow(&s.versions, added.accountIndex).value.flags |= flagHasLots
	return *link
}

// storeLot is insertLot for a lot that its account's funds do not list.
func (s *Shard) storeLot(reference Reference, added lot) uint32 {
	added.operatorIndex = s.internOperator()
	index := s.lots.insertRow(&s.versions, (*[16]byte)(&reference))
	s.lots.editRow(&s.versions, index).value = added
	return index + 1
}

func (s *Shard) internOperator() uint32 {
	index := slices.Index(s.operators, s.operator)
	if index < 0 {
		index, s.operators = len(s.operators), append(s.operators, s.operator)
	}
	return uint32(index)
}

// collectLots restores the invariants of class after a change of the account, and
// takes what it can of the lots that are due. The lot with newNumber, unless that
// is 0, belongs to the current operation.
func (s *Shard) collectLots(row *accountRow, class payword.Class, newNumber uint32) {
	account := &row.value
	if !account.tracksClass(class) {
		return
	}
	funds := s.editFunds(row)
	funds.addDeposits(class, min(0, funds.getHoldings(account, class)-funds.getDeposits(account, class)))
	// expiringSum and dueSum are the remainders of the preceding expiring lots and corrections.
	var expiringSum, dueSum int64
	for number, lotRow := range s.listLots(funds, class) {
		lot := &lotRow.value
		deposits, start := funds.getDeposits(account, class), max(expiringSum, funds.getEscrow(account, class))
		var amount, shortfall int64
		if lot.cause == causeExpiry {
			amount = int64(lot.isDue) * max(0, expiringSum+lot.remaining-start)
			expiringSum += lot.remaining - amount
		} else {
			unclaimed := deposits - expiringSum - dueSum
			if class == payword.Cash && s.version >= op.Version3 {
				// A debtor's deposits are in escrow, and a chargeback has already charged them.
				unclaimed = max(0, unclaimed-s.readDebt(account))
			}
			shortfall = max(0, lot.remaining-unclaimed)
			amount = max(0, min(lot.remaining-shortfall, deposits-start))
			dueSum += lot.remaining - shortfall - amount
		}
		*account.available.Of(class) -= amount
		funds.addDeposits(class, -amount)
		s.recordLotDebit(row, lotRow, amount, shortfall, number == newNumber)
	}
	s.unlinkEmptyLots(account, funds)
}

// recordLotDebit records that amount was taken from a lot, and that shortfall never will be.
// A chargeback takes its shortfall from other credit instead.
func (s *Shard) recordLotDebit(account *accountRow, row *keyedRow[lot], amount, shortfall int64, isNew bool) {
	lot := &row.value
	lot.remaining, lot.taken = lot.remaining-amount-shortfall, lot.taken+amount
	event := Event{Account: account.key, Class: lot.class, Amount: amount, Reference: row.key, Operator: s.operators[lot.operatorIndex]}
	switch lot.cause {
	case causeAdjustment:
		event.Kind, event.Amount = EventAdjusted, -amount
		*s.totals.AdjustedDown.Of(lot.class) += amount
	case causeExpiry:
		event.Kind = EventPromoExpired
		s.totals.PromoExpired += amount
	case causeLowering:
		event.Kind = EventAllowanceLowered
		s.totals.AllowanceLowered += amount
	case causeChargeback:
		event.Kind = EventChargedBack
		*s.totals.ChargedBack.Of(lot.class) += amount
	}
	if isNew {
		event.Note = s.text
	}
	if amount != 0 || isNew {
		s.emitAccountEvent(event)
	}
	switch {
	case shortfall == 0:
	case lot.cause == causeChargeback:
		lot.taken += shortfall
		s.takeCredit(account, shortfall, event)
	default:
		lot.shortfall += shortfall
		s.totals.Shortfall += shortfall
		event.Kind, event.Amount = EventShortfall, shortfall
		s.emitAccountEvent(event)
	}
}

func (s *Shard) unlinkEmptyLots(account *account, funds *funds) {
	s.unlinkLots(account, funds, func(lot *lot) bool { return lot.remaining == 0 })
}

func (s *Shard) unlinkLots(account *account, funds *funds, includes func(*lot) bool) {
	for link := &funds.firstLot; *link != 0; {
		if next := &s.lots.editRow(&s.versions, *link-1).value; includes(next) {
			*link, next.next = next.next, 0
		} else {
			link = &next.next
		}
	}
	if funds.firstLot == 0 {
		account.flags &^= flagHasLots
		s.storeAnchors(funds.accountIndex, nil)
	}
}
