package admin

import (
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// Paths of the control over issued credit.
const (
	PathIssuance = "/v1/issuance"
	PathBatches  = "/v1/batches"
)

// MaxListedBatches is the number of the latest batches that a BatchList has.
const MaxListedBatches = 100

// Issuance is the credit that deposits and positive adjustments have issued on the current UTC day.
type Issuance struct {
	op.IssuanceLimits
	// DayStart is midnight UTC.
	DayStart time.Time `json:"day_start"`
	Issued   int64     `json:"issued"`
	// RefusedCount is the number of items that a limit has refused.
	RefusedCount int64 `json:"refused_count"`
}

// BatchList has the latest batches, newest first.
type BatchList struct {
	Batches []ledger.BatchSummary `json:"batches"`
}

// BatchQuery selects the batches with IDs in one shard or, without IDs, its latest MaxListedBatches.
type BatchQuery struct {
	Shard uint16
	IDs   []op.BatchID
}

// BatchPageQuery selects a ledger.BatchPage.
type BatchPageQuery struct {
	Shard  uint16
	ID     op.BatchID
	Offset uint32
}

// ReversalRequest selects the part of a batch that one call reverses.
type ReversalRequest struct {
	// Cursor is empty for the first part, and otherwise the last Reversal.NextCursor.
	Cursor string `json:"cursor,omitempty"`
}

// Reversal has the current outcome of some rows of a batch, whichever call has reversed them.
// Amount, Pending, Shortfall and Skipped sum to what those rows have credited.
type Reversal struct {
	RowCount int64 `json:"row_count"`
	// Amount has been taken.
	Amount    int64 `json:"amount"`
	Pending   int64 `json:"pending"`
	Shortfall int64 `json:"shortfall"`
	// Skipped is the credit of the deposits that were charged back or had expired.
	Skipped int64 `json:"skipped"`
	// NextCursor is empty after the last part.
	NextCursor string `json:"next_cursor,omitempty"`
}

// Add adds each sum of other to r.
func (r *Reversal) Add(other *Reversal) {
	r.RowCount += other.RowCount
	r.Amount += other.Amount
	r.Pending += other.Pending
	r.Shortfall += other.Shortfall
	r.Skipped += other.Skipped
}
