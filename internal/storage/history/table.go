package history

import (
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
	rows activeAccounts
	// rowNumbers maps the index of an account to its row plus 1, or to 0. It ends at the last active account.
	rowNumbers []uint32
	// newer and older are the last two batches, which are not in the rows yet. The row numbers of
	// newer and the rows of older are being prefetched while the ledger produces the next batch.
	newer, older []ledger.Activity
	prefetchList prefetch.List
}

func newTotalsTable(active activeAccounts) totalsTable {
	t := totalsTable{rows: active}
	for row, accountIndex := range active.indexes {
		t.setRowNumber(accountIndex, uint32(row+1))
	}
	return t
}

func (t *totalsTable) getRowNumber(accountIndex uint32) uint32 {
	if int(accountIndex) < len(t.rowNumbers) {
		return t.rowNumbers[accountIndex]
	}
	return 0
}

func (t *totalsTable) setRowNumber(accountIndex, number uint32) {
	if missingCount := int(accountIndex) + 1 - len(t.rowNumbers); missingCount > 0 {
		t.rowNumbers = append(t.rowNumbers, make([]uint32, missingCount)...)
	}
	t.rowNumbers[accountIndex] = number
}

func (t *totalsTable) addActivities(activities []ledger.Activity) {
	for index := range t.older {
		activity := &t.older[index]
		number := t.getRowNumber(activity.AccountIndex)
		if number == 0 {
			number = t.appendRow(activity.AccountIndex)
		}
		t.rows.chains[number-1].add(ChainTotals{Paid: activity.Paid, Refunded: activity.Refunded, Earned: activity.Earned, Fees: activity.Fees})
	}
	t.older, t.newer = t.newer, append(t.older[:0], activities...)
	for index := range t.older {
		if number := t.getRowNumber(t.older[index].AccountIndex); number != 0 {
			prefetch.Add(&t.prefetchList, &t.rows.chains[number-1].Paid)
		}
	}
	for index := range activities {
		if accountIndex := activities[index].AccountIndex; int(accountIndex) < len(t.rowNumbers) {
			prefetch.Add(&t.prefetchList, &t.rowNumbers[accountIndex])
		}
	}
	t.prefetchList.Flush()
}

func (t *totalsTable) appendRow(accountIndex uint32) (number uint32) {
	t.rows = activeAccounts{append(t.rows.indexes, accountIndex), append(t.rows.chains, ChainTotals{})}
	number = uint32(len(t.rows.chains))
	t.setRowNumber(accountIndex, number)
	return number
}

// flush adds the pending batches to the rows, and returns the rows.
func (t *totalsTable) flush() activeAccounts {
	t.addActivities(nil)
	t.addActivities(nil)
	return t.rows
}

func (t *totalsTable) getTotals(accountIndex uint32) ChainTotals {
	t.flush()
	if number := t.getRowNumber(accountIndex); number != 0 {
		return t.rows.chains[number-1]
	}
	return ChainTotals{}
}
