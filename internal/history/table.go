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
	// slots is an index with linear probing. Each holds a row index plus 1, or 0.
	slots []uint32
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
	var homes [batchSize]int
	for index := range t.pending {
		homes[index] = t.findHome(&t.pending[index].account)
		prefetch.Add(&t.prefetchList, &t.slots[homes[index]])
	}
	t.prefetchList.Flush()
	for _, home := range homes[:len(t.pending)] {
		if slot := t.slots[home]; slot != 0 {
			prefetch.Add(&t.prefetchList, &t.rows[slot-1])
		}
	}
	t.prefetchList.Flush()
	for index := range t.pending {
		addition := &t.pending[index]
		if slot := t.findSlot(&addition.account, homes[index]); *slot != 0 {
			t.rows[*slot-1].add(&addition.ChainTotals)
		} else {
			t.rows = append(t.rows, *addition)
			*slot = uint32(len(t.rows))
		}
	}
	t.pending = t.pending[:0]
}

func (t *totalsTable) findHome(account *payword.AccountID) int {
	return int(maphash.Bytes(hashSeed, account[:]) & uint64(len(t.slots)-1))
}

// findSlot returns the slot of account, or the empty slot that it would take.
func (t *totalsTable) findSlot(account *payword.AccountID, home int) *uint32 {
	for index := home; ; index = (index + 1) & (len(t.slots) - 1) {
		if slot := &t.slots[index]; *slot == 0 || t.rows[*slot-1].account == *account {
			return slot
		}
	}
}

func (t *totalsTable) growIndex() {
	slotCount := minSlotCount
	for slotCount <= 2*(len(t.rows)+len(t.pending)) {
		slotCount *= 2
	}
	t.slots = make([]uint32, slotCount)
	for row := range t.rows {
		index := t.findHome(&t.rows[row].account)
		for t.slots[index] != 0 {
			index = (index + 1) & (slotCount - 1)
		}
		t.slots[index] = uint32(row + 1)
	}
}

// findRow returns the index in rows of account. The table must be flushed.
func (t *totalsTable) findRow(account payword.AccountID) (index int, found bool) {
	slot := *t.findSlot(&account, t.findHome(&account))
	return int(slot) - 1, slot != 0
}

func (t *totalsTable) copyRows() []accountTotals {
	t.flush()
	return slices.Clone(t.rows)
}
