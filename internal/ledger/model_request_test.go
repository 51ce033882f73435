package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// applyRequest sends request as a broker does: with its lookup, and in the form for the shard's version.
func (s *simulation) applyRequest(request op.Request) Result {
	routingKey := *request.Operation.RoutingKey()
	shard := s.shards[s.findShard(routingKey)]
	reversal, isReversal := s.batches.reversals[request.Operation]
	if isReversal {
		request.Operation = reversal
	}
	if key, hasKey := op.FindReferenceKey(request.Operation); hasKey {
		row := s.spilledRows[key]
		if s.spilledRows[key] = row; len(shard.spills) > 0 {
			request.SpillLookup = &op.SpillLookup{Key: key, SpillCount: uint32(len(shard.spills)), Checksum: shard.spills[len(shard.spills)-1].Checksum, Row: row}
		}
	}
	result := s.applyBatch(shard.id, func(b *Batch) {
		if shard.version < op.Version2 {
			b.Append(request.Operation)
		} else {
			b.AppendRequest(&request)
		}
	})
	expectEqual(s.t, request.Operation.Definition().Name+" is available", result.Code != protocol.CodeUnavailable, s.isSupported(routingKey, request.Operation))
	if isReversal {
		result.Amount = -result.Amount
	}
	return result
}

func (s *simulation) applyRead(shard uint16, read op.Operation) Result {
	result := s.shards[shard].Read(read)
	expectEqual(s.t, "code of a read", result.Code, protocol.CodeOK)
	s.acknowledged[read.Definition()] = true
	return result
}

// sendWrite applies a new operation that takes effect once, and keeps it for retries and repeats.
func (s *simulation) sendWrite(operation op.Operation) Result {
	request := op.Request{Operation: operation}
	if s.isSupported(*operation.RoutingKey(), &op.SetWriteID{}) {
		s.writeCount++
		request.WriteID = op.WriteID{Group: [16]byte{0, 1, byte(s.writeCount / op.WritesPerGroup)}, Index: uint8(s.writeCount)}
	}
	result := s.applyRequest(request)
	if expectEqual(s.t, "Duplicate of a new write", result.Duplicate, false); result.Code == protocol.CodeOK {
		s.writes = append(s.writes, request)
	}
	return result
}

// stepRetryWrite sends another attempt of an earlier call.
func (s *simulation) stepRetryWrite() {
	if len(s.writes) > 0 {
		request := drawElement(s.random, s.writes)
		s.expectNoEffect(request, request.WriteID == op.WriteID{})
	}
}

// stepRepeatWrite sends an earlier write in a call of another operator.
func (s *simulation) stepRepeatWrite() {
	if len(s.writes) > 0 {
		request := drawElement(s.random, s.writes)
		request.Operator, request.WriteID.Group[1] = "other", 2*request.WriteID.Group[1]
		s.expectNoEffect(request, true)
	}
}

func (s *simulation) expectNoEffect(request op.Request, isDuplicate bool) {
	account, name := *request.Operation.RoutingKey(), request.Operation.Definition().Name
	shard := s.shards[s.findShard(account)]
	state, result := shard.Account(account), s.applyRequest(request)
	expectEqual(s.t, "code of a repeated "+name, result.Code, protocol.CodeOK)
	expectEqual(s.t, "Duplicate of a repeated "+name, result.Duplicate, isDuplicate)
	expectEqual(s.t, "account after a repeated "+name, shard.Account(account), state)
}

// stepDecideWrite decides one of a few writes of shard 0 again. The first decision holds, except in a new scope.
func (s *simulation) stepDecideWrite() {
	if s.shards[0].version < op.Version4 {
		return
	}
	code := []protocol.Code{protocol.CodeOK, protocol.CodeNotFound, protocol.CodeConflict}[s.random.IntN(3)]
	request := op.Request{Operation: &op.DecideWrite{Code: code}, WriteID: op.WriteID{Group: [16]byte{0, 3}, Index: uint8(s.random.IntN(20))}}
	expected, isDecided := s.decisions[request.WriteID]
	stored := s.shards[0].Read(&op.GetWriteOutcome{ID: request.WriteID})
	expectEqual(s.t, "stored code", stored.Code, expected)
	expectEqual(s.t, "write is stored as applied", stored.Duplicate, isDecided && expected == protocol.CodeOK)
	s.acknowledged[new(op.GetWriteOutcome).Definition()] = true
	if s.random.IntN(2) == 0 {
		expected, request.WriteScope = code, op.WriteScope{Group: [16]byte{0, 4}, EntryCount: s.applyRead(0, &op.GetEntryCount{}).Number}
		request.WriteScope.EarlierEntryCount = request.WriteScope.EntryCount
	} else if !isDecided {
		expected, s.decisions[request.WriteID] = code, code
	}
	expectEqual(s.t, "decided code", s.applyBatch(0, func(b *Batch) { b.AppendRequest(&request) }).Code, expected)
}

func (s *simulation) stepCheckUnusedReference() {
	if len(s.writes) == 0 {
		return
	}
	used, isReferenced := drawElement(s.random, s.writes).Operation.(op.Referenced)
	if isReferenced && s.isSupported(*used.RoutingKey(), &op.CheckUnusedReference{}) {
		for index, reference := range []Reference{used.GetReference(), s.makeReference()} {
			check := &op.CheckUnusedReference{Account: *used.RoutingKey(), Reference: reference}
			expectEqual(s.t, "code of a check", s.applyRequest(op.Request{Operation: check}).Code, []protocol.Code{protocol.CodeConflict, protocol.CodeOK}[index])
		}
	}
}

func (s *simulation) stepClaimReference() {
	claim := &op.ClaimReference{Account: makeAccountID(s.random.IntN(2)), Reference: op.HashReference(fmt.Sprint("claim ", s.random.IntN(20)))}
	s.claims[claim.Reference] = cmp.Or(s.claims[claim.Reference], claim.Account)
	expectEqual(s.t, "claim conflicts", s.applyRequest(op.Request{Operation: claim}).Code == protocol.CodeConflict, s.claims[claim.Reference] != claim.Account)
}

// stepSpill fills the tables of shard 0 with references that nothing else uses, until it has evicted a spill.
func (s *simulation) stepSpill() {
	if shard := s.shards[0]; shard.version < op.Version2 || shard.evictedSpillCount > 0 || s.random.IntN(4) > 0 {
		return
	}
	s.applyBatch(0, func(b *Batch) {
		var claim op.ClaimReference
		for range SpillRowCount {
			binary.LittleEndian.PutUint64(claim.Reference[8:], s.random.Uint64())
			b.Append(&claim)
		}
	})
}

func (s *simulation) stepSetMetadata() {
	shard, record := s.drawShard(), fmt.Sprint(s.random.Uint64())
	model := &s.modelShards[shard]
	version := len(model.metadata) - s.random.IntN(4)/3
	code := s.applyBatch(shard, func(b *Batch) { b.Append(&op.SetMetadata{ExpectedVersion: uint64(version), Record: []byte(record)}) }).Code
	if expectEqual(s.t, "metadata is accepted", code == protocol.CodeOK, version == len(model.metadata)); code == protocol.CodeOK {
		model.metadata = append(model.metadata, record)
	}
}

func (s *simulation) stepGetMetadata() {
	shard := s.drawShard()
	versions := append([]string{""}, s.modelShards[shard].metadata...)
	expectEqual(s.t, "metadata", string(s.applyRead(shard, &op.GetMetadata{}).Record), versions[len(versions)-1])
}

func (s *simulation) stepReportDeliveries() {
	s.applyReport(&op.ReportDeliveries{Deliveries: []op.Delivery{{Title: "title", PeerKiB: s.random.Uint64(), OriginKiB: s.random.Uint64()}}})
}

func (s *simulation) stepReportPlayback() {
	s.applyReport(&op.ReportPlayback{Rows: []op.Playback{{PlaybackSums: op.PlaybackSums{PlayMillis: s.random.Int64()}}}})
}

func (s *simulation) applyReport(report op.Operation) {
	s.applyBatch(s.drawShard(), func(b *Batch) { b.Append(report) })
	expectEqual(s.t, "report has an event", string(s.lastReport) == string(codec.Append(nil, report)), s.results[0].Code == protocol.CodeOK)
}
