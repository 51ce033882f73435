package depositcsv

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"math"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// Totals describe all rows of a file.
type Totals struct {
	// Batch depends only on the values and the order of the rows, so a file keeps it however it is saved.
	Batch    op.BatchID `json:"batch,omitzero"`
	RowCount int        `json:"row_count"`
	// Total is the sum of the column amount, and Amounts divides it by class.
	Total   int64               `json:"total"`
	Amounts ledger.ClassAmounts `json:"amounts"`
	// LargestAmount first appears on LargestLine.
	LargestAmount int64 `json:"largest_amount"`
	LargestLine   int   `json:"largest_line"`
}

type totalsBuilder struct {
	totals Totals
	digest hash.Hash
	buffer []byte
}

func newTotalsBuilder() *totalsBuilder { return &totalsBuilder{digest: sha256.New()} }

func (b *totalsBuilder) addRow(row *Row) error {
	totals := &b.totals
	if row.Amount > math.MaxInt64-totals.Total {
		return fmt.Errorf("line %d: the sum of the amounts exceeds %d; they must be in micro-credits", row.Line, int64(math.MaxInt64))
	}
	totals.RowCount++
	totals.Total += row.Amount
	*totals.Amounts.Of(row.Class) += row.Amount
	if row.Amount > totals.LargestAmount {
		totals.LargestAmount, totals.LargestLine = row.Amount, row.Line
	}
	// An interrupted import finds its batch by this encoding, also after an upgrade, so it must not change.
	c, expiresAt := codec.NewEncoder(b.buffer[:0]), row.ExpiresAt.Unix()
	c.String("account", &row.Account, math.MaxInt32)
	c.String("reference", &row.Reference, math.MaxInt32)
	c.Fields(17).Int64(&row.Amount).Int64(&expiresAt).Uint8((*uint8)(&row.Class)).End()
	c.Bool(&row.Disputable)
	b.buffer = c.Buffer()
	b.digest.Write(b.buffer)
	return nil
}

func (b *totalsBuilder) buildTotals() Totals {
	b.totals.Batch = max(1, op.BatchID(binary.BigEndian.Uint64(b.digest.Sum(nil))))
	return b.totals
}
