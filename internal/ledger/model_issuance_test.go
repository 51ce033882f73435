package ledger

import (
	"bytes"
	"slices"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// batchModel follows the batches of deposits, and their reversals.
type batchModel struct {
	// open receives new deposits, and each of closed has rows that await their reversal.
	open   *modelBatch
	closed []*modelBatch
	// reversals has the operation that stands for each adjustment by which the model accounts for a reversed row.
	reversals map[op.Operation]*op.ReverseDeposit
	// adjustments has those adjustments by the reference of their deposit, except for skipped rows.
	adjustments map[Reference]*op.Adjust
	// spillFiles has the files of each shard, by index.
	spillFiles map[uint16][][]byte
}

type modelBatch struct {
	id   op.BatchID
	rows []modelBatchRow
	// reversedCount is the number of first rows that are reversed.
	reversedCount int
}

type modelBatchRow struct {
	deposit  *op.DepositInBatch
	credited int64
}

func newBatchModel() batchModel {
	return batchModel{
		open: &modelBatch{id: 1}, reversals: map[op.Operation]*op.ReverseDeposit{}, spillFiles: map[uint16][][]byte{},
		adjustments: map[Reference]*op.Adjust{},
	}
}

func (m *batchModel) addSpill(shard uint16, event *Event) {
	m.spillFiles[shard] = append(m.spillFiles[shard][:event.Amount], bytes.Clone(event.Note))
}

// sendDeposit is sendWrite for operation, which has the fields of deposit. It may send it as a row of the open batch.
func (s *simulation) sendDeposit(operation op.Operation, deposit op.DepositInBatch) Result {
	if s.isSkipped(deposit.Definition()) || !s.isSupported(deposit.Account, &deposit) || s.random.IntN(2) == 0 {
		return s.sendWrite(operation)
	}
	deposit.Batch = s.batches.open.id
	result := s.sendWrite(&deposit)
	if result.Code == protocol.CodeOK {
		s.batches.open.rows = append(s.batches.open.rows, modelBatchRow{&deposit, result.Amount})
	}
	return result
}

// stepRepeatInBatch sends an earlier deposit in the open batch, of which it must not become a row.
func (s *simulation) stepRepeatInBatch() {
	if len(s.writes) == 0 {
		return
	}
	repeat := op.DepositInBatch{}
	switch earlier := drawElement(s.random, s.writes).Operation.(type) {
	case *op.Deposit:
		repeat.Deposit = *earlier
	case *op.DepositInBatch:
		repeat = *earlier
	default:
		return
	}
	if repeat.Batch = s.batches.open.id; s.isSupported(repeat.Account, &repeat) {
		s.expectNoEffect(op.Request{Operation: &repeat}, true)
	}
}

func (s *simulation) hasLatestVersion() bool {
	return !slices.ContainsFunc(s.shards, func(shard *Shard) bool { return shard.version < op.LatestVersion })
}

// stepCloseBatch starts the reversal of the open batch, and compares its rows and totals with the model.
func (s *simulation) stepCloseBatch() {
	batch := s.batches.open
	if !s.hasLatestVersion() || len(batch.rows) == 0 {
		return
	}
	for shard := range s.shardCount() {
		s.applyBatch(shard, func(b *Batch) { b.Append(&op.CloseBatch{Batch: batch.id}) })
	}
	s.batches.open, s.batches.closed = &modelBatch{id: batch.id + 1}, append(s.batches.closed, batch)
	s.writes = slices.DeleteFunc(s.writes, func(request op.Request) bool {
		deposit, isInBatch := request.Operation.(*op.DepositInBatch)
		return isInBatch && deposit.Batch == batch.id
	})
	late := *batch.rows[0].deposit
	late.Reference = s.makeReference()
	expectEqual(s.t, "code of a new row in a closed batch", s.applyRequest(op.Request{Operation: &late}).Code, protocol.CodeReversed)
	s.expectBatch(batch)
}

func (s *simulation) expectBatch(batch *modelBatch) {
	for id, shard := range s.shards {
		var expectedRows []Reference
		var expected BatchTotals
		for index, row := range batch.rows {
			if int(s.findShard(row.deposit.Account)) != id {
				continue
			}
			expectedRows = append(expectedRows, row.deposit.Reference)
			expected.RowCount++
			*expected.Credited.Of(row.deposit.Class) += row.credited
			if index < batch.reversedCount {
				expected.ReversedRowCount++
				*expected.Reversed.Of(row.deposit.Class) += row.credited
			}
		}
		snapshot := shard.Snapshot()
		expectEqual(s.t, "totals of a batch", snapshot.ListBatches([]op.BatchID{batch.id})[0].BatchTotals, expected)
		snapshot.Release()
		if rows := readBatchRows(s.fixture, shard, batch.id, s.batches.spillFiles[shard.id]); !slices.Equal(rows, expectedRows) {
			s.t.Fatalf("batch %v has the rows %x in shard %d, expected %x", batch.id, rows, id, expectedRows)
		}
	}
}

func readBatchRows(f *fixture, shard *Shard, id op.BatchID, spillFiles [][]byte) (rows []Reference) {
	for offset := uint32(0); ; {
		snapshot := shard.Snapshot()
		page, err := snapshot.ReadBatchPage(id, offset, func(spills []Spill, index int) ([]byte, error) {
			return spillFiles[index], VerifySpill(spills, index, spillFiles[index])
		})
		snapshot.Release()
		testutil.RequireNoError(f.t, err)
		rows = append(rows, page.References...)
		if offset = page.NextOffset; offset == 0 {
			return rows
		}
	}
}

// stepReverseDeposit reverses one row. The model treats it as a negative adjustment, so all checks of those apply.
func (s *simulation) stepReverseDeposit() {
	if len(s.batches.closed) == 0 {
		return
	}
	batch := drawElement(s.random, s.batches.closed)
	row := batch.rows[batch.reversedCount]
	deposit := row.deposit
	adjust := &op.Adjust{Account: deposit.Account, Amount: -row.credited, Class: deposit.Class}
	s.batches.reversals[adjust] = &op.ReverseDeposit{Batch: batch.id, Reference: deposit.Reference}
	isChargedBack := deposit.Disputable &&
		!slices.ContainsFunc(s.finance.chargebacks, func(unsent *op.ChargeBack) bool { return unsent.Reference == deposit.Reference })
	if deposit.Expires {
		s.expirePromo()
	}
	if row.credited == 0 || isChargedBack || deposit.Expires && deposit.ExpiresAt <= s.now.Unix() {
		before := s.getBalance(deposit.Account)
		result := s.applyRequest(op.Request{Operation: adjust})
		expectEqual(s.t, "code of a skipped row", result.Code, protocol.CodeOK)
		expectEqual(s.t, "skipped amount", int64(result.Number), row.credited)
		expectEqual(s.t, "balance after a skipped row", s.getBalance(deposit.Account), before)
	} else {
		result := s.applyRequest(op.Request{Operation: adjust})
		expectEqual(s.t, "code of a reversal", result.Code, protocol.CodeOK)
		expectEqual(s.t, "Duplicate of a reversal", result.Duplicate, false)
		s.finance.reclaims, s.finance.versions[adjust] = append(s.finance.reclaims, adjust), op.LatestVersion
		s.recordCashAdjustment(adjust, 0)
		s.batches.adjustments[deposit.Reference] = adjust
	}
	s.expectNoEffect(op.Request{Operation: adjust}, true)
	corrected := *deposit
	corrected.Batch = s.batches.open.id
	expectEqual(s.t, "code of a reversed row in another batch", s.applyRequest(op.Request{Operation: &corrected}).Code, protocol.CodeReversed)
	if batch.reversedCount++; batch.reversedCount == len(batch.rows) {
		s.batches.closed = slices.DeleteFunc(s.batches.closed, func(other *modelBatch) bool { return other == batch })
		s.expectBatch(batch)
	}
}

// checkReversedChargeback takes the final result of a chargeback that followed the reversal of its deposit. It returns the
// most by which the account's chargebacks can then fall short, since their replays count the deposit as paid.
func (s *simulation) checkReversedChargeback(chargeback *op.ChargeBack, result Result) int64 {
	requested := s.finance.requestedAmounts[chargeback.Reference]
	rest := requested + s.applyRequest(op.Request{Operation: s.batches.adjustments[chargeback.Reference]}).Amount
	if stated := s.finance.statedTotals[chargeback.Reference]; stated != nil {
		expectEqual(s.t, "amount of a chargeback with a total", result.Amount, stated.raised)
		expectEqual(s.t, "total fits what the reversal has left", result.Amount <= rest, true)
	} else {
		expectEqual(s.t, "amount of a chargeback after a reversal", result.Amount, 0)
		expectEqual(s.t, "shortfall covers what the reversal has left", decodeReclaim(result).Shortfall >= rest, true)
	}
	return requested
}

// stepLimitIssuance sets a daily limit near what the day has issued, sends one deposit, and lifts the limit.
func (s *simulation) stepLimitIssuance() {
	if !s.hasLatestVersion() {
		return
	}
	remainder, limit := s.drawAmount(), int64(0)
	for _, shard := range s.shards {
		limit += shard.Status().Issuance.Issued
	}
	s.setIssuanceLimits(op.IssuanceLimits{Daily: limit + remainder})
	deposit := &op.Deposit{Account: s.drawDevice().account, Reference: s.makeReference(), Amount: s.drawAmount(), Class: payword.Promo}
	expectEqual(s.t, "code under a new limit", s.applyRequest(op.Request{Operation: deposit}).Code == protocol.CodeOK, false)
	s.moveQuota(s.findShard(deposit.Account), deposit.Amount)
	result, expected := s.sendWrite(deposit), protocol.CodeOK
	if deposit.Amount > remainder {
		expected = protocol.CodeIssuanceLimit
	}
	expectEqual(s.t, "code of a limited deposit", result.Code, expected)
	s.accounts[deposit.Account].promo += result.Amount
	s.setIssuanceLimits(op.IssuanceLimits{})
}
