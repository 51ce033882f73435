package ledger

import (
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// From op.Version4, a chain that is opened while a lot waits for escrow is funded by other credit. It
// carries a tag, so that its tokens do not use the lot up, and its escrow does not delay the lot.

// maxEscrowTag is the highest value of the upper bits of escrowRecord.payeeBucket.
const maxEscrowTag = 0xff >> escrowTagShift

// laterEscrow is keyed by account ID. Allowance uses cash in a second row, which is keyed by buildHistoryKey.
type laterEscrow struct{ promo, cash laterFunds }

// laterFunds is what an account has done in one class while a lot waited.
type laterFunds struct {
	// escrow is the value of the chains with the current tag, which epoch selects.
	escrow int64
	epoch  uint64
	// taggedAt is the time of the first of them, in Unix seconds.
	taggedAt int64
	// use was charged to deposits since the last correction. Other credit pays for it
	// instead, as far as earlier chains turn out to have used those deposits.
	use int64
}

func (e *laterEscrow) selectClass(class payword.Class) *laterFunds {
	if class == payword.Promo {
		return &e.promo
	}
	return &e.cash
}

func (f *laterFunds) computeTag() uint8 { return uint8(f.epoch%maxEscrowTag) + 1 }

func buildLaterKey(row *accountRow, class payword.Class) *[16]byte {
	if class == payword.Allowance {
		return buildHistoryKey(row, class)
	}
	return &row.key
}

// findLaterFunds returns those of class for writing, or nil.
func (s *Shard) findLaterFunds(row *accountRow, class payword.Class) *laterFunds {
	if index, found := s.laterEscrows.findRow(buildLaterKey(row, class)); found {
		return s.laterEscrows.editRow(&s.versions, index).value.selectClass(class)
	}
	return nil
}

func (s *Shard) hasWaitingLot(row *accountRow, class payword.Class) bool {
	for _, lotRow := range s.listLots(s.editFunds(row), class) {
		if lot := &lotRow.value; lot.remaining > 0 && (lot.isDue == 1 || s.isOverdue(lot)) {
			return true
		}
	}
	return false
}

// tagLaterChain tags the new chain of record, whose payer has flagHasLots, if a lot of its class waits or is overdue.
func (s *Shard) tagLaterChain(row *accountRow, record *escrowRecord) {
	if s.version >= op.Version4 && s.hasWaitingLot(row, record.class) {
		later := s.laterEscrows.ensureValue(&s.versions, buildLaterKey(row, record.class)).selectClass(record.class)
		if later.escrow == 0 {
			later.taggedAt = s.entry.wallMillis / 1000
		}
		later.escrow, record.payeeBucket = later.escrow+record.value(), record.payeeBucket|later.computeTag()<<escrowTagShift
	}
}

// recordLaterUse records that amount of the deposits of class was used while a lot of it waited.
func (s *Shard) recordLaterUse(row *accountRow, class payword.Class, amount int64) {
	if s.version < op.Version4 || class == payword.Allowance {
		return
	}
	s.laterEscrows.ensureValue(&s.versions, &row.key).selectClass(class).use += amount
	if history := s.findBillingHistory(row, class); history != nil {
		s.measureDeposits(row, class, history)
	}
}

// chargeSettledChain lowers the deposits by the consumed part of the chain of record. It reports whether the chain has the current tag,
// and otherwise returns what the chain has left of the deposits that may have funded it.
func (s *Shard) chargeSettledChain(row *accountRow, funds *funds, record *escrowRecord, consumed int64) (refund int64, isLater bool) {
	class, later := record.class, s.findLaterFunds(row, record.class)
	if later != nil && record.payeeBucket>>escrowTagShift == later.computeTag() {
		later.escrow = max(0, later.escrow-record.value()) // A tag recurs after maxEscrowTag epochs.
		s.useUnclaimedDeposits(row, class, consumed)
		return 0, true
	}
	if later != nil && later.use > 0 {
		awaited := s.sumAwaitedAmounts(funds, class)
		unclaimed := max(0, funds.getDeposits(&row.value, class)-awaited-s.readChargedBack(row, class))
		if moved := min(later.use, consumed-unclaimed); awaited > 0 && moved > 0 {
			later.use, consumed = later.use-moved, consumed-moved
		}
	}
	funds.addDeposits(class, -consumed)
	return record.value() - consumed, false
}

// sumAwaitedAmounts returns the remainders of the corrections and chargebacks of class.
func (s *Shard) sumAwaitedAmounts(funds *funds, class payword.Class) (sum int64) {
	for _, lotRow := range s.listLots(funds, class) {
		if lotRow.value.cause != causeExpiry {
			sum += lotRow.value.remaining
		}
	}
	return sum
}

// prepareDueLot runs before a further lot of class becomes due as of dueAt, in Unix seconds, for which all use and the chains before then are earlier.
// The chains keep their tags unless that lot mayWait for them.
func (s *Shard) prepareDueLot(row *accountRow, class payword.Class, dueAt int64, mayWait bool) {
	if later := s.findLaterFunds(row, class); later != nil {
		if later.use = 0; mayWait && later.escrow > 0 && later.taggedAt < dueAt {
			later.escrow, later.epoch = 0, later.epoch+1
		}
	}
}

// readEarlierEscrow returns the escrow of class without its tagged chains.
func (s *Shard) readEarlierEscrow(row *accountRow, funds *funds, class payword.Class) int64 {
	escrow := funds.getEscrow(&row.value, class)
	if later := s.findLaterFunds(row, class); later != nil {
		escrow -= later.escrow
	}
	return escrow
}
