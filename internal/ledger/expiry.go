package ledger

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// maxExpiriesPerOperation bounds the time for which one op.ExpirePromo delays the shard.
const maxExpiriesPerOperation = 16384

func init() {
	registerHandler((*Shard).depositExpiring)
	registerHandler((*Shard).expirePromo)
}

func (s *Shard) depositExpiring(deposit *op.DepositExpiring, result *Result) protocol.Code {
	record := depositRecord{requested: deposit.Amount, class: payword.Promo}
	if code, isRepeat := s.checkRepeat(deposit, &record, result); isRepeat {
		if index, found := s.lots.findRow((*[16]byte)(&deposit.Reference)); found && s.lots.readRow(index).value.expiresAt != deposit.ExpiresAt {
			return protocol.CodeConflict
		}
		return code
	}
	switch {
	case deposit.Amount <= 0:
		return protocol.CodeInvalidArgument
	case deposit.ExpiresAt <= max(0, s.entry.wallMillis/1000):
		return protocol.CodeExpired
	case s.wouldOverflow(deposit.Amount):
		return protocol.CodeOverflow
	}
	accountIndex, _ := s.ensureAccount(&deposit.Account)
	record.credited, result.Amount = deposit.Amount, deposit.Amount
	s.storeRecord(deposit, accountIndex, record)
	s.totals.Deposited.Promo += deposit.Amount
	s.emitOperation(Event{Kind: EventDeposited, Class: payword.Promo, Amount: deposit.Amount}, deposit)
	added := lot{remaining: deposit.Amount, expiresAt: deposit.ExpiresAt, accountIndex: accountIndex, class: payword.Promo, cause: causeExpiry}
	step := timelineStep{kind: stepGift, class: payword.Promo, amount: deposit.Amount, level: deposit.ExpiresAt}
	if s.needsTimeline(s.accounts.editRow(&s.versions, accountIndex), &step) {
		s.ensureTimeline(accountIndex)
	}
	step.lotNumber = s.insertLot(deposit.Reference, added)
	heap.Push(&s.expiries, expiry{deposit.ExpiresAt, step.lotNumber - 1})
	s.addDeposit(accountIndex, step)
	return protocol.CodeOK
}

func (s *Shard) expirePromo(*op.ExpirePromo, *Result) protocol.Code {
	// Each timeline advances once for many expiries.
	var timelineIndexes []uint32
	for count := 0; count < maxExpiriesPerOperation && s.expiries.hasDue(s.entry.wallMillis/1000); count++ {
		index := heap.Pop(&s.expiries).(expiry).lotIndex
		lotRow := s.lots.editRow(&s.versions, index)
		expired, row := &lotRow.value, s.accounts.editRow(&s.versions, lotRow.value.accountIndex)
		switch expired.isDue = 1; {
		case s.version < op.Version4:
			s.collectLots(row, payword.Promo, 0)
		case expired.remaining == 0:
		case row.value.flags&flagHasTimeline == 0 && s.editFunds(row).promoEscrow == 0:
			s.unlinkLot(row, index+1)
			row.value.available.Promo -= expired.remaining
			s.editFunds(row).addDeposits(payword.Promo, -expired.remaining)
			s.recordLotDebit(row, lotRow, expired.remaining, 0, false)
		default:
			_, t := s.ensureTimeline(expired.accountIndex)
			s.unlinkLot(row, index+1)
			s.appendStep(t, timelineStep{kind: stepExpiry, class: payword.Promo, lotNumber: index + 1, amount: expired.remaining})
			timelineIndexes = append(timelineIndexes, expired.accountIndex)
		}
	}
	slices.Sort(timelineIndexes)
	for _, accountIndex := range slices.Compact(timelineIndexes) {
		row, t := s.ensureTimeline(accountIndex)
		s.advanceTimeline(row, t, 0)
	}
	return protocol.CodeOK
}

// unlinkLot removes the lot with number from its account's list, where the next to expire is first.
func (s *Shard) unlinkLot(row *accountRow, number uint32) {
	funds := s.editFunds(row)
	link := &funds.firstLot
	for *link != 0 && *link != number {
		link = &s.lots.editRow(&s.versions, *link-1).value.next
	}
	if *link == number {
		lot := &s.lots.editRow(&s.versions, number-1).value
		*link, lot.next = lot.next, 0
	}
	if funds.firstLot == 0 {
		row.value.flags &^= flagHasLots
		s.storeAnchors(funds.accountIndex, nil)
	}
}

// excludeOverduePromo makes the next chains of an account with flagHasLots spare the promo that an op.ExpirePromo
// would take now, and returns its available part. The leader adds that operation only with a tick, and only if most members agree on the time.
func (s *Shard) excludeOverduePromo(accountIndex uint32, row *accountRow) int64 {
	var overdueUntil int64
	for _, lotRow := range s.listLots(s.editFunds(row), payword.Promo) {
		if lotRow.value.expiresAt > s.entry.wallMillis/1000 {
			break
		}
		overdueUntil = lotRow.value.expiresAt
	}
	if overdueUntil == 0 && (row.value.flags&flagHasTimeline == 0 || s.timelines[row.key].readOverdueUntil() == 0) {
		return 0
	}
	_, t := s.ensureTimeline(accountIndex)
	if t.readOverdueUntil() != overdueUntil {
		s.appendStep(t, timelineStep{kind: stepOverdue, level: overdueUntil})
	}
	overdue := s.replayTimeline(row, t, Classes[:]).account.sumOverdueGifts()
	s.advanceTimeline(row, t, 0)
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
type expiryQueue []expiry

func (s *state) rebuildExpiryQueue() {
	for index := range s.lots.rowCount {
		if lot := &s.lots.readRow(index).value; lot.isDue == 0 {
			s.expiries = append(s.expiries, expiry{lot.expiresAt, index})
		}
	}
	heap.Init(&s.expiries)
}

func (q expiryQueue) hasDue(now int64) bool { return len(q) > 0 && q[0].expiresAt <= now }

func (q expiryQueue) Len() int { return len(q) }

func (q expiryQueue) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(q[i].expiresAt, q[j].expiresAt), cmp.Compare(q[i].lotIndex, q[j].lotIndex)) < 0
}

func (q expiryQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }

func (q *expiryQueue) Push(element any) { *q = append(*q, element.(expiry)) }

func (q *expiryQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
