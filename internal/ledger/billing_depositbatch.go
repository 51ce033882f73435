package ledger

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"unsafe"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// To reverse an import, the ledger must know which deposits it was the first to send, at any later time and without
// memory for each of them. So a shard keeps only the totals of each batch. Its rows are references, which leave memory
// with the other references, as spills of their own. See journal/decisions/issued-credit.md.

// BatchTotals describe the deposits that a batch was the first to send.
type BatchTotals struct {
	RowCount int64        `json:"row_count"`
	Credited ClassAmounts `json:"credited"`
	// ReversedRowCount and Reversed are the part of RowCount and Credited that a reversal has processed.
	ReversedRowCount int64        `json:"reversed_row_count"`
	Reversed         ClassAmounts `json:"reversed"`
}

// Add adds each counter of other to t.
func (t *BatchTotals) Add(other BatchTotals) {
	t.RowCount += other.RowCount
	t.Credited.Add(other.Credited)
	t.ReversedRowCount += other.ReversedRowCount
	t.Reversed.Add(other.Reversed)
}

// depositBatch is the part of a batch in one shard. It is keyed by buildBatchKey, and never deleted.
type depositBatch struct {
	totals BatchTotals
	// startedAtMillis is the time of the first row, and closedAtMillis that of the op.CloseBatch. Each may be 0.
	startedAtMillis, closedAtMillis int64
	// The spills from firstSpillIndex and before endSpillIndex include all rows that have left memory.
	firstSpillIndex, endSpillIndex uint32
	// operatorIndex is that of the first row.
	operatorIndex uint32
	_             uint32
}

// batchRow is keyed by the Reference of a deposit, and has the index of its depositBatch.
type batchRow = keyedRow[uint32]

func buildBatchKey(id op.BatchID) *[16]byte {
	var key [16]byte
	binary.LittleEndian.PutUint64(key[:], uint64(id))
	return &key
}

func init() {
	registerBillingHandler(billing.depositInBatch)
	registerBillingHandler(billing.closeBatch)
	registerBillingHandler(billing.reverseBatchRow)
}

func (b billing) depositInBatch(deposit *op.DepositInBatch, result *Result) (code protocol.Code) {
	key := buildBatchKey(deposit.Batch)
	batchIndex, exists := b.batches.findRow(key)
	if exists && b.batches.readRow(batchIndex).value.closedAtMillis != 0 && !b.isWriteRecorded() {
		return protocol.CodeReversed
	}
	recordCount, depositedBefore := b.deposits.current.rowCount, b.totals.Deposited
	if !deposit.Expires {
		code = b.depositCredit(&deposit.Deposit, result)
	} else {
		code = b.depositExpiring(&op.DepositExpiring{
			Account: deposit.Account, Reference: deposit.Reference, Amount: deposit.Amount, ExpiresAt: deposit.ExpiresAt,
		}, result)
	}
	// A repeat stores no record, and stays in the batch that first sent it, if any.
	if b.deposits.current.rowCount == recordCount {
		return code
	}
	if !exists {
		batchIndex = b.batches.insertRow(&b.versions, key)
	}
	batch := &b.batches.editRow(&b.versions, batchIndex).value
	if batch.totals.RowCount == 0 {
		batch.startedAtMillis, batch.operatorIndex = b.entry.wallMillis, b.internOperator()
	}
	batch.totals.RowCount++
	batch.totals.Credited.Add(b.totals.Deposited)
	batch.totals.Credited.subtract(depositedBefore)
	*b.batchRows.editRow(&b.versions, b.batchRows.appendRow(&b.versions)) = batchRow{deposit.Reference, batchIndex}
	return code
}

func (b billing) closeBatch(closing *op.CloseBatch, result *Result) protocol.Code {
	batch := b.batches.ensureValue(&b.versions, buildBatchKey(closing.Batch))
	result.Duplicate = batch.closedAtMillis != 0
	if !result.Duplicate {
		batch.closedAtMillis = max(1, b.entry.wallMillis)
	}
	return protocol.CodeOK
}

// deriveReversalReference returns the reference of the adjustment that reverses a deposit. The hashed text is not valid
// UTF-8, so billing can use no reference with the same digest.
func deriveReversalReference(deposit Reference) Reference {
	return op.HashReference("\xffreversal " + string(deposit[:]))
}

func (b billing) reverseBatchRow(reversal *op.ReverseDeposit, result *Result) protocol.Code {
	batchIndex, exists := b.batches.findRow(buildBatchKey(reversal.Batch))
	if !exists || b.batches.readRow(batchIndex).value.closedAtMillis == 0 {
		return protocol.CodeConflict
	}
	record, found, code := b.deposits.findRow(b.Shard, op.ReferenceKey{Table: op.TableDeposits, Reference: reversal.Reference})
	switch {
	case code != protocol.CodeOK:
		return code
	case !found:
		return protocol.CodeNotFound
	}
	reference := deriveReversalReference(reversal.Reference)
	_, isAdjusted := b.lots.findRow((*[16]byte)(&reference))
	result.Duplicate = isAdjusted || record.flags&flagReversed != 0
	if !result.Duplicate {
		isAdjusted = record.credited > 0 && !b.isTakenBack(reversal.Reference, &record)
		if isAdjusted && b.exceedsCounter(b.totals.Shortfall, record.credited) {
			return protocol.CodeOverflow
		}
		record.flags |= flagReversed
		b.deposits.setRow(&b.versions, reversal.Reference, record)
		totals := &b.batches.editRow(&b.versions, batchIndex).value.totals
		totals.ReversedRowCount++
		*totals.Reversed.Of(record.class) += record.credited
		if isAdjusted {
			b.text = codec.Append(nil, &op.Note{Reason: "reversal of batch " + reversal.Batch.String()})
			added := lot{accountIndex: record.accountIndex, class: record.class, cause: causeAdjustment, isDue: 1}
			b.appendCorrection(reference, added, b.findPromoExpiry(reversal.Reference, &record), func(int64) int64 { return record.credited })
		}
	}
	if isAdjusted {
		b.reportLot(reference, result)
	} else {
		result.Number = uint64(record.credited)
	}
	return protocol.CodeOK
}

// findPromoExpiry returns the Unix time at which the deposit of record expires, math.MaxInt64 for promo without an
// expiry, and 0 for another class.
func (b billing) findPromoExpiry(reference Reference, record *depositRecord) int64 {
	if record.class != payword.Promo {
		return 0
	}
	if lotIndex, hasLot := b.lots.findRow((*[16]byte)(&reference)); hasLot {
		return b.lots.readRow(lotIndex).value.expiresAt
	}
	return math.MaxInt64
}

// isTakenBack reports whether a chargeback or an expiry has ended the deposit of record. An adjustment would then take
// other deposits in its place.
func (b billing) isTakenBack(reference Reference, record *depositRecord) bool {
	lotIndex, hasLot := b.lots.findRow((*[16]byte)(&reference))
	return record.flags&flagChargedBack != 0 || hasLot && b.lots.readRow(lotIndex).value.isDue != 0
}

// spillBatchRows follows the spills of the other references.
func (b billing) spillBatchRows() {
	firstIndex := uint32(len(b.spills))
	writeSpills(b.Shard, op.TableBatchRows, &b.batchRows)
	for index := range b.batchRows.rowCount {
		batch := &b.batches.editRow(&b.versions, b.batchRows.readRow(index).value).value
		if batch.endSpillIndex == 0 {
			batch.firstSpillIndex = firstIndex
		}
		batch.endSpillIndex = uint32(len(b.spills))
	}
	b.batchRows = table[batchRow]{}
}

// BatchSummary describes a batch in one shard, or in all.
type BatchSummary struct {
	ID op.BatchID `json:"id"`
	// StartedAtMillis and Operator are those of the first row. ReversedAtMillis is the start of the reversal, or 0.
	StartedAtMillis  int64  `json:"started_at_ms"`
	ReversedAtMillis int64  `json:"reversed_at_ms,omitempty"`
	Operator         string `json:"operator"`
	BatchTotals
}

// AddShard adds the part of the batch in one shard, and keeps the earlier of each time.
func (s *BatchSummary) AddShard(part BatchSummary) {
	s.ID = part.ID
	if part.RowCount > 0 && (s.RowCount == 0 || part.StartedAtMillis < s.StartedAtMillis) {
		s.StartedAtMillis, s.Operator = part.StartedAtMillis, part.Operator
	}
	if part.ReversedAtMillis != 0 && (s.ReversedAtMillis == 0 || part.ReversedAtMillis < s.ReversedAtMillis) {
		s.ReversedAtMillis = part.ReversedAtMillis
	}
	s.Add(part.BatchTotals)
}

func (s *state) summarizeBatch(index uint32) BatchSummary {
	row := s.batches.readRow(index)
	summary := BatchSummary{
		ID: op.BatchID(binary.LittleEndian.Uint64(row.key[:])), BatchTotals: row.value.totals,
		StartedAtMillis: row.value.startedAtMillis, ReversedAtMillis: row.value.closedAtMillis,
	}
	if summary.RowCount > 0 {
		summary.Operator = s.operators[row.value.operatorIndex]
	}
	return summary
}

// ListLatestBatches returns the last count batches that have a row in the shard.
func (s *Snapshot) ListLatestBatches(count int) (summaries []BatchSummary) {
	for index := s.batches.rowCount; index > 0 && len(summaries) < count; index-- {
		if summary := s.summarizeBatch(index - 1); summary.RowCount > 0 {
			summaries = append(summaries, summary)
		}
	}
	return summaries
}

// ListBatches returns those of the batches with ids that the shard knows.
func (s *Snapshot) ListBatches(ids []op.BatchID) (summaries []BatchSummary) {
	for index := range s.batches.rowCount {
		if summary := s.summarizeBatch(index); slices.Contains(ids, summary.ID) {
			summaries = append(summaries, summary)
		}
	}
	return summaries
}

// BatchPage has some rows of a batch in one shard.
type BatchPage struct {
	References []Reference
	// NextOffset selects the shard's next page. It is 0 on the last one.
	NextOffset uint32
}

// ReadBatchPage returns the rows in one spill, or on the last page those in memory. The first offset is 0. If the batch
// is closed, the pages have each row once, even if each is read from a later snapshot. readSpill returns the verified
// file of spills[index], or nil if that is lost.
func (s *Snapshot) ReadBatchPage(
	id op.BatchID, offset uint32, readSpill func(spills []Spill, index int) ([]byte, error),
) (page BatchPage, err error) {
	batchIndex, key := uint32(0), buildBatchKey(id)
	for batchIndex < s.batches.rowCount && s.batches.readRow(batchIndex).key != *key {
		batchIndex++
	}
	if batchIndex == s.batches.rowCount {
		return page, nil
	}
	addRow := func(row batchRow) {
		if row.value == batchIndex {
			page.References = append(page.References, row.key)
		}
	}
	batch := &s.batches.readRow(batchIndex).value
	for index := max(offset, batch.firstSpillIndex); index < batch.endSpillIndex; index++ {
		file, err := readSpill(s.spills, int(index))
		if err != nil {
			return page, err
		}
		if len(file) > 0 && op.ReferenceTable(file[0]) == op.TableBatchRows {
			for row := range slices.Chunk(file[1:], int(unsafe.Sizeof(batchRow{}))) {
				addRow(decodeRow[batchRow](row))
			}
			page.NextOffset = index + 1
			return page, nil
		}
	}
	for index := range s.batchRows.rowCount {
		addRow(*s.batchRows.readRow(index))
	}
	return page, nil
}

// checkBatchStructure verifies the references of batches and their rows.
func (s *state) checkBatchStructure() error {
	for index := range s.batches.rowCount {
		batch := &s.batches.readRow(index).value
		if int(batch.endSpillIndex) > len(s.spills) || batch.totals.RowCount > 0 && int(batch.operatorIndex) >= len(s.operators) {
			return fmt.Errorf("batch %d refers to %d spills and operator %d", index, batch.endSpillIndex, batch.operatorIndex)
		}
	}
	for index := range s.batchRows.rowCount {
		if batchIndex := s.batchRows.readRow(index).value; batchIndex >= s.batches.rowCount {
			return fmt.Errorf("batch row %d refers to batch %d of %d", index, batchIndex, s.batches.rowCount)
		}
	}
	return nil
}
