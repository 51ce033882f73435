package history

import (
	"github.com/novellastream/chunkpay/internal/base/paged"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// ClosedSegment is a segment that is not in a file yet.
type ClosedSegment struct {
	Segment
	// Erasures lists those up to the end of the segment.
	Erasures []Erasure
	// accounts and chains have an element for each active account.
	accounts   []closedAccount
	chains     paged.Array[ChainTotals]
	items      itemLog
	deliveries []op.Delivery
	playback   []op.Playback
}

type closedAccount struct {
	id           payword.AccountID
	closingTotal int64
}

// captureSegmentLocked reads the closing totals at once. Keeping a snapshot for BuildRecords instead would make Apply
// copy most of the shard. The result takes over the totals and the items, so the caller must start a new segment.
func (r *Recorder) captureSegmentLocked() *ClosedSegment {
	r.totals.flush()
	accounts := make([]closedAccount, r.totals.indexes.Len())
	r.Ledger.ReadBalancesAt(&r.totals.indexes, func(row uint32, id payword.AccountID, balance protocol.Balance) {
		accounts[row] = closedAccount{id, SumBalance(balance)}
	})
	return &ClosedSegment{
		Segment: r.catalog.Open, Erasures: r.catalog.Erasures, accounts: accounts, chains: r.totals.chains, items: r.items,
		deliveries: r.deliveries.Rows, playback: r.playback.Rows,
	}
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
	records := make([]Record, len(s.accounts), len(s.accounts)+2)
	rows := make(map[payword.AccountID]int, len(records))
	for row, account := range s.accounts {
		records[row], rows[account.id] = Record{Account: account.id, ClosingTotal: account.closingTotal, Chains: *s.chains.At(uint32(row))}, row
	}
	for account, item := range s.items.listItems(selectAll) {
		record := &records[rows[account]]
		record.Items = append(record.Items, item)
	}
	editRecord := func(account payword.AccountID) *Record {
		if row, found := rows[account]; found {
			return &records[row]
		}
		records = append(records, Record{Account: account})
		return &records[len(records)-1]
	}
	if len(s.deliveries) > 0 {
		editRecord(deliveryAccount).Deliveries = s.deliveries
	}
	if len(s.playback) > 0 {
		editRecord(playbackAccount).Playback = s.playback
	}
	return records
}

// ReplaceClosedSegments replaces the list of closed segments with another division of the same
// entries. It is no log entry: a restore calls it before it writes the snapshots of all replicas.
func (r *Recorder) ReplaceClosedSegments(segments []Segment) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.catalog.Closed = segments
}
