package history

import (
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/sys/prefetch"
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
	activeAccounts
	// rowNumbers maps the index of an account to its row plus 1, or to 0. It ends at the last active account.
	rowNumbers []uint32
}

func newTotalsTable(active activeAccounts) totalsTable {
	t := totalsTable{activeAccounts: active}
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
	var list prefetch.List
	for index := range activities {
		if accountIndex := activities[index].AccountIndex; int(accountIndex) < len(t.rowNumbers) {
			prefetch.Add(&list, &t.rowNumbers[accountIndex])
		}
	}
	list.Flush()
	for index := range activities {
		if number := t.getRowNumber(activities[index].AccountIndex); number != 0 {
			prefetch.Add(&list, &t.chains[number-1].Paid)
		}
	}
	list.Flush()
	for index := range activities {
		activity := &activities[index]
		number := t.getRowNumber(activity.AccountIndex)
		if number == 0 {
			t.indexes, t.chains = append(t.indexes, activity.AccountIndex), append(t.chains, ChainTotals{})
			number = uint32(len(t.chains))
			t.setRowNumber(activity.AccountIndex, number)
		}
		t.chains[number-1].add(ChainTotals{Paid: activity.Paid, Refunded: activity.Refunded, Earned: activity.Earned, Fees: activity.Fees})
	}
}

func (t *totalsTable) getTotals(accountIndex uint32) ChainTotals {
	if number := t.getRowNumber(accountIndex); number != 0 {
		return t.chains[number-1]
	}
	return ChainTotals{}
}
