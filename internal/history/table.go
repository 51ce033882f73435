package history

import (
	"hash/maphash"
	"slices"

	"github.com/novellastream/chunkpay/internal/sys/prefetch"
	"github.com/novellastream/chunkpay/payword"
)

const (
	minSlotCount = 64
	// batchSize is the number of additions whose cache misses overlap.
	batchSize = 128
)

// hashSeed is random because a payer chooses the IDs of its payees.
var hashSeed = maphash.MakeSeed()

type accountTotals struct {
	account payword.AccountID
	ChainTotals
}

// totalsTable holds the chain totals of the accounts that are active in a
// segment. It is written for every redemption and settlement, so it batches its
// random accesses, which a Go map cannot.
type totalsTable struct {
	// rows is in order of first addition, which is the same on all replicas.
	rows []accountTotals
	// slots is an index with linear probing. A slot is 0, or has the
	// account's hash and the row index plus 1, so that a probe reads no other row.
	slots []uint64
	// pending holds the additions that are not in rows yet.
	pending      []accountTotals
	prefetchList prefetch.List
}

func (t *totalsTable) add(account payword.AccountID, totals ChainTotals) {
	if t.pending = append(t.pending, accountTotals{account, totals}); len(t.pending) == batchSize {
		t.flush()
	}
}

func (t *totalsTable) flush() {
	if 2*(len(t.rows)+len(t.pending)) >= len(t.slots) {
		t.growIndex()
	}
	var hashes [batchSize]uint32
	for index := range t.pending {
		hashes[index] = hashAccount(&t.pending[index].account)
		prefetch.Add(&t.prefetchList, &t.slots[t.findHome(hashes[index])])
	}
	t.prefetchList.Flush()
	for _, hash := range hashes[:len(t.pending)] {
		if slot := *t.findSlot(hash, nil); slot != 0 {
			prefetch.Add(&t.prefetchList, &t.rows[uint32(slot)-1])
		}
	}
	t.prefetchList.Flush()
	for index := range t.pending {
		addition := &t.pending[index]
		if slot := t.findSlot(hashes[index], &addition.account); *slot != 0 {
			t.rows[uint32(*slot)-1].add(&addition.ChainTotals)
		} else {
			t.rows = append(t.rows, *addition)
			*slot = uint64(hashes[index])<<32 | uint64(len(t.rows))
		}
	}
	t.pending = t.pending[:0]
}

func hashAccount(account *payword.AccountID) uint32 {
	return uint32(maphash.Bytes(hashSeed, account[:]))
}

func (t *totalsTable) findHome(hash uint32) int { return int(hash) & (len(t.slots) - 1) }

// findSlot returns the slot of account, or the empty slot that it would take.
// With a nil account, it compares only hash.
func (t *totalsTable) findSlot(hash uint32, account *payword.AccountID) *uint64 {
	for index := t.findHome(hash); ; index = (index + 1) & (len(t.slots) - 1) {
		slot := &t.slots[index]
		if *slot == 0 || uint32(*slot>>32) == hash && (account == nil || t.rows[uint32(*slot)-1].account == *account) {
			return slot
		}
	}
}

func (t *totalsTable) growIndex() {
	slotCount := minSlotCount
	for slotCount <= 2*(len(t.rows)+len(t.pending)) {
		slotCount *= 2
	}
	t.slots = make([]uint64, slotCount)
	for index := range t.rows {
		hash := hashAccount(&t.rows[index].account)
		*t.findSlot(hash, &t.rows[index].account) = uint64(hash)<<32 | uint64(index+1)
	}
}

// findRow returns the index in rows of account. The table must be flushed.
func (t *totalsTable) findRow(account payword.AccountID) (index int, found bool) {
	slot := *t.findSlot(hashAccount(&account), &account)
	return int(uint32(slot)) - 1, slot != 0
}

func (t *totalsTable) copyRows() []accountTotals {
	t.flush()
	return slices.Clone(t.rows)
}
