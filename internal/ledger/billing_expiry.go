package ledger

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/paged"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// maxExpiriesPerOperation bounds the time for which one op.ExpirePromo delays the shard.
const maxExpiriesPerOperation = 16384

func init() {
	registerBillingHandler(billing.depositExpiring)
	registerBillingHandler(billing.expirePromo)
}

func (b billing) depositExpiring(deposit *op.DepositExpiring, result *Result) protocol.Code {
	record := depositRecord{requested: deposit.Amount, class: payword.Promo}
	if code, isRepeat := b.checkRepeat(deposit, &record, result); isRepeat {
		if index, found := b.lots.findRow((*[16]byte)(&deposit.Reference)); found && b.lots.readRow(index).value.expiresAt != deposit.ExpiresAt {
			return protocol.CodeConflict
		}
		return code
	}
	switch {
	case deposit.Amount <= 0:
		return protocol.CodeInvalidArgument
	case deposit.ExpiresAt <= max(0, b.entry.wallMillis/1000):
		return protocol.CodeExpired
	case b.wouldOverflow(deposit.Amount):
		return protocol.CodeOverflow
	}
	if code := b.checkIssuance(deposit.Amount, deposit.Amount); code != protocol.CodeOK {
		return code
	}
	b.recordIssuance(deposit.Amount, deposit.Amount)
	accountIndex, _ := b.ensureAccount(&deposit.Account)
	record.credited = deposit.Amount
	result.Amount = deposit.Amount
	b.storeRecord(deposit, accountIndex, record)
	b.totals.Deposited.Promo += deposit.Amount
	b.emitOperation(Event{Kind: EventDeposited, Class: payword.Promo, Amount: deposit.Amount}, deposit)
	added := lot{remaining: deposit.Amount, expiresAt: deposit.ExpiresAt, accountIndex: accountIndex, class: payword.Promo, cause: causeExpiry}
	step := timelineStep{kind: stepExpiringPromo, class: payword.Promo, amount: deposit.Amount, level: deposit.ExpiresAt}
	if b.needsTimeline(b.accounts.editRow(&b.versions, accountIndex), &step) {
		b.ensureTimeline(accountIndex)
	}
	step.lotNumber = b.insertLot(deposit.Reference, added)
	heap.Push(&b.expiries, expiry{deposit.ExpiresAt, step.lotNumber - 1})
	b.addDeposit(accountIndex, step)
	return protocol.CodeOK
}

func (b billing) expirePromo(*op.ExpirePromo, *Result) protocol.Code {
	// Each timeline advances once for many expiries.
	var timelineIndexes []uint32
	for count := 0; count < maxExpiriesPerOperation && b.expiries.hasDue(b.entry.wallMillis/1000); count++ {
		index := heap.Pop(&b.expiries).(expiry).lotIndex
		lotRow := b.lots.editRow(&b.versions, index)
		expired, row := &lotRow.value, b.accounts.editRow(&b.versions, lotRow.value.accountIndex)
		expired.isDue = 1
		switch {
		case b.version < op.Version4:
			b.collectLots(row, payword.Promo, 0)
		case expired.remaining == 0:
		case row.value.flags&flagHasTimeline == 0 && b.editFunds(row).promoEscrow == 0:
			b.unlinkLot(row, index+1)
			row.value.available.Promo -= expired.remaining
			b.editFunds(row).addDeposits(payword.Promo, -expired.remaining)
			b.recordLotDebit(row, lotRow, expired.remaining, 0, false)
		default:
			_, t := b.ensureTimeline(expired.accountIndex)
			b.unlinkLot(row, index+1)
			b.appendStep(t, timelineStep{kind: stepExpiry, class: payword.Promo, lotNumber: index + 1, amount: expired.remaining})
			timelineIndexes = append(timelineIndexes, expired.accountIndex)
		}
	}
	slices.Sort(timelineIndexes)
	for _, accountIndex := range slices.Compact(timelineIndexes) {
		row, t := b.ensureTimeline(accountIndex)
		b.advanceTimeline(row, t, 0)
	}
	return protocol.CodeOK
}

// unlinkLot removes the lot with number from its account's list, where the next to expire is first.
func (b billing) unlinkLot(row *accountRow, number uint32) {
	funds := b.editFunds(row)
	link := &funds.firstLot
	for *link != 0 && *link != number {
		link = &b.lots.editRow(&b.versions, *link-1).value.next
	}
	if *link == number {
		lot := &b.lots.editRow(&b.versions, number-1).value
		*link, lot.next = lot.next, 0
	}
	if funds.firstLot == 0 {
		row.value.flags &^= flagHasLots
		b.storeAnchors(funds.accountIndex, nil)
	}
}

// excludeOverduePromo keeps new chains from using promo that is past its date. Such promo can stay in the balance for
// a while, because the leader adds an op.ExpirePromo only with a tick, and only if most members agree on the time. It
// needs an account with flagHasLots, and returns the available part of that promo.
func (b billing) excludeOverduePromo(accountIndex uint32, row *accountRow) int64 {
	var overdueUntil int64
	for _, lotRow := range b.listLots(b.editFunds(row), payword.Promo) {
		if lotRow.value.expiresAt > b.entry.wallMillis/1000 {
			break
		}
		overdueUntil = lotRow.value.expiresAt
	}
	if overdueUntil == 0 && (row.value.flags&flagHasTimeline == 0 || b.timelines[row.key].readOverdueUntil() == 0) {
		return 0
	}
	_, t := b.ensureTimeline(accountIndex)
	if t.readOverdueUntil() != overdueUntil {
		b.appendStep(t, timelineStep{kind: stepOverdue, level: overdueUntil})
	}
	overdue := b.replayTimeline(row, t, Classes[:]).account.sumOverduePromo()
	b.advanceTimeline(row, t, 0)
	return min(overdue, row.value.available.Promo)
}

// readOverdueUntil returns the last value of replayedAccount.overdueUntil.
func (t *timeline) readOverdueUntil() int64 {
	for index := range slices.Backward(t.steps) {
		if t.steps[index].kind == stepOverdue {
			return t.steps[index].level
		}
	}
	return t.base.overdueUntil
}

// HasDuePromo reports whether an op.ExpirePromo at the time now would have an effect.
func (s *Shard) HasDuePromo(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.expiries.hasDue(now.Unix())
}

// HasOverduePromo reports whether account has promo that is past its date at the time now, but that no
// op.ExpirePromo has expired. The funding of its chains then depends on the time of the entry.
func (s *Shard) HasOverduePromo(account payword.AccountID, now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, found := s.funds.findRow((*[16]byte)(&account))
	if !found {
		return false
	}
	for number := s.funds.readRow(index).value.firstLot; number != 0; {
		lot := &s.lots.readRow(number - 1).value
		if lot.isDue == 0 && lot.remaining > 0 && lot.expiresAt <= now.Unix() {
			return true
		}
		number = lot.next
	}
	return false
}

type expiry struct {
	expiresAt int64
	lotIndex  uint32
}

// expiryQueue is a heap of the expiring lots that are not due. It is derived
// data: snapshots omit it, and its order is total.
type expiryQueue struct{ elements paged.Array[expiry] }

func (s *state) rebuildExpiryQueue() {
	for index := range s.lots.rowCount {
		if lot := &s.lots.readRow(index).value; lot.isDue == 0 {
			s.expiries.elements.Append(expiry{lot.expiresAt, index})
		}
	}
	heap.Init(&s.expiries)
}

func (q *expiryQueue) hasDue(now int64) bool { return q.Len() > 0 && q.elements.At(0).expiresAt <= now }

func (q *expiryQueue) Len() int { return int(q.elements.Len()) }

func (q *expiryQueue) Less(i, j int) bool {
	left, right := q.elements.At(uint32(i)), q.elements.At(uint32(j))
	return cmp.Or(cmp.Compare(left.expiresAt, right.expiresAt), cmp.Compare(left.lotIndex, right.lotIndex)) < 0
}

func (q *expiryQueue) Swap(i, j int) {
	left, right := q.elements.At(uint32(i)), q.elements.At(uint32(j))
	*left, *right = *right, *left
}

func (q *expiryQueue) Push(element any) { q.elements.Append(element.(expiry)) }

func (q *expiryQueue) Pop() any { return q.elements.RemoveLast() }
