package history

import (
	"github.com/novellastream/chunkpay/internal/base/paged"
	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/internal/ledger"
)

// activeAccounts lists the accounts that are active in a segment, in order of their
// first movement, which is the same on all replicas. The slices have equal lengths.
type activeAccounts struct {
	// indexes holds values of ledger.Activity.AccountIndex.
	indexes []uint32
	chains  []ChainTotals
}

// totalsTable sums the chain totals of the open segment. It is written for every
// redemption and settlement, so it neither hashes nor compares account IDs.
type totalsTable struct {
	// indexes and chains are the rows, as in activeAccounts.
	indexes paged.Array[uint32]
	chains  paged.Array[ChainTotals]
	// rowNumbers maps the index of an account to its row plus 1, or to 0. It grows with the accounts
	// and outlasts the segment, so that the first movement of the last account does not allocate all of it.
	rowNumbers paged.Array[uint32]
	// newer and older are the last two batches, which are not in the rows yet. The row numbers of
	// newer and the rows of older are being prefetched while the ledger produces the next batch.
	newer, older []ledger.Activity
	prefetchList prefetch.List
}

func newTotalsTable(active activeAccounts, accountCount uint32) (t totalsTable) {
	t.rowNumbers.Extend(accountCount)
	for row, accountIndex := range active.indexes {
		t.appendRow(accountIndex, active.chains[row])
	}
	return t
}

func (t *totalsTable) getRowNumber(accountIndex uint32) uint32 {
	if accountIndex < t.rowNumbers.Len() {
		return *t.rowNumbers.At(accountIndex)
	}
	return 0
}

func (t *totalsTable) addActivities(activities []ledger.Activity) {
	for index := range t.older {
		activity := &t.older[index]
		number := t.getRowNumber(activity.AccountIndex)
		if number == 0 {
			number = t.appendRow(activity.AccountIndex, ChainTotals{})
		}
		t.chains.At(number - 1).add(ChainTotals{Paid: activity.Paid, Refunded: activity.Refunded, Earned: activity.Earned, Fees: activity.Fees})
	}
	t.older, t.newer = t.newer, append(t.older[:0], activities...)
	for index := range t.older {
		if number := t.getRowNumber(t.older[index].AccountIndex); number != 0 {
			prefetch.Add(&t.prefetchList, &t.chains.At(number-1).Paid)
		}
	}
	for index := range activities {
		if accountIndex := activities[index].AccountIndex; accountIndex < t.rowNumbers.Len() {
			prefetch.Add(&t.prefetchList, t.rowNumbers.At(accountIndex))
		}
	}
	t.prefetchList.Flush()
}

func (t *totalsTable) appendRow(accountIndex uint32, chains ChainTotals) (number uint32) {
	t.indexes.Append(accountIndex)
	t.chains.Append(chains)
	t.rowNumbers.Extend(accountIndex + 1)
	*t.rowNumbers.At(accountIndex) = t.chains.Len()
	return t.chains.Len()
}

// flush adds the pending batches to the rows.
func (t *totalsTable) flush() {
	t.addActivities(nil)
	t.addActivities(nil)
}

// copyRows returns a copy of the rows, with the pending batches.
func (t *totalsTable) copyRows() activeAccounts {
	t.flush()
	return activeAccounts{t.indexes.CopyToSlice(), t.chains.CopyToSlice()}
}

// removeRows empties the table for the next segment.
func (t *totalsTable) removeRows() {
	for row := range t.indexes.Len() {
		*t.rowNumbers.At(*t.indexes.At(row)) = 0
	}
	*t = totalsTable{rowNumbers: t.rowNumbers}
}

func (t *totalsTable) getTotals(accountIndex uint32) ChainTotals {
	t.flush()
	if number := t.getRowNumber(accountIndex); number != 0 {
		return *t.chains.At(number - 1)
	}
	return ChainTotals{}
}
