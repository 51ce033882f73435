package history

import (
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
)

// ClosedSegment is a segment that is not in a file yet.
type ClosedSegment struct {
	Segment
	// Erasures lists those up to the end of the segment.
	Erasures []Erasure
	segmentContent
	// closingTotals has an element for each row of totals.
	closingTotals []closingTotal
}

type closingTotal struct {
	account payword.AccountID
	total   int64
}

// readClosingTotalsLocked takes a few milliseconds for a day. Keeping the snapshot
// instead would make Apply copy most of the shard.
func (r *Recorder) readClosingTotalsLocked() []closingTotal {
	snapshot := r.Ledger.Snapshot()
	defer snapshot.Release()
	totals := make([]closingTotal, len(r.totals.indexes))
	for row, accountIndex := range r.totals.indexes {
		account, balance := snapshot.ReadBalanceAt(accountIndex)
		totals[row] = closingTotal{account, SumBalance(balance)}
	}
	return totals
}

// HasReferences reports whether an item has a reference, and so may have a note.
func (s *ClosedSegment) HasReferences() bool {
	for _, item := range s.items.listItems(selectAll) {
		if item.Reference != (ledger.Reference{}) {
			return true
		}
	}
	return false
}

// BuildRecords returns the content of the segment's file, on any goroutine.
func (s *ClosedSegment) BuildRecords() []Record {
	records := make([]Record, len(s.closingTotals), len(s.closingTotals)+1)
	rows := make(map[payword.AccountID]int, len(records))
	for row, closing := range s.closingTotals {
		records[row], rows[closing.account] = Record{Account: closing.account, ClosingTotal: closing.total, Chains: s.totals.chains[row]}, row
	}
	for account, item := range s.items.listItems(selectAll) {
		record := &records[rows[account]]
		record.Items = append(record.Items, item)
	}
	if row, found := rows[deliveryAccount]; found {
		records[row].Deliveries = s.deliveries.Rows
	} else if len(s.deliveries.Rows) > 0 {
		records = append(records, Record{Account: deliveryAccount, Deliveries: s.deliveries.Rows})
	}
	return records
}
