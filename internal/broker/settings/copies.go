package settings

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// A leader that cannot reach ShardID cannot tell an outage, through which it must serve, from a partition
// that hides a change. So it uses only the copy in its own shard, and a change of what shards use is
// acknowledged only once every shard has committed it.
//
// A copy is replaced in three steps: read the copy, read ShardID linearizably, and compare-and-swap the copy.
// The new copy is thus at least as recent as the one that it replaces, however long a writer is delayed.
// No step compares revisions, so a copy that a restore has left ahead of ShardID is replaced too.

const (
	// copyFormat is the first byte of a copy. The stamp of the record of ShardID follows it in 8 bytes, and then that record.
	copyFormat     = 2
	copyHeaderSize = 9
	// maxRecordSize lets the copy of a record fit a request.
	maxRecordSize = op.MaxPayloadSize - copyHeaderSize
)

func encodeCopy(stamp uint64, record []byte) []byte {
	return append(binary.LittleEndian.AppendUint64([]byte{copyFormat}, stamp), record...)
}

// decodeCopy is the inverse of encodeCopy.
func decodeCopy(encoded []byte) (stamp uint64, record []byte, isCopy bool) {
	if len(encoded) < copyHeaderSize || encoded[0] != copyFormat {
		return 0, nil, false
	}
	return binary.LittleEndian.Uint64(encoded[1:]), encoded[copyHeaderSize:], true
}

// localRecord is the decoded metadata record of a local shard.
type localRecord struct {
	// stamp is that of the shard itself.
	stamp   uint64
	isEmpty bool
	// settings is nil if the record is empty or cannot be decoded.
	settings *Active
}

func (s *Store) loadLocalRecord(shard *shardstate.Shard) *localRecord {
	stamp, record := shard.Ledger.GetMetadata()
	if cached := s.localRecords[shard.ID].Load(); cached != nil && cached.stamp == stamp {
		return cached
	}
	local := &localRecord{stamp: stamp, isEmpty: len(record) == 0}
	if sourceStamp, sourceRecord, isCopy := decodeCopy(record); isCopy {
		stamp, record = sourceStamp, sourceRecord
	}
	if !local.isEmpty {
		local.settings, _ = s.decodeRecord(stamp, record) // refreshSettings reports the same error.
	}
	s.localRecords[shard.ID].Store(local)
	return local
}

// getShardSettings returns the settings for the entries of shard, or nil if they are unknown.
func (s *Store) getShardSettings(shard *shardstate.Shard) *Active {
	if local := s.loadLocalRecord(shard); !local.isEmpty {
		return local.settings
	}
	// The cluster is new or has just been upgraded, so no acknowledged change has relied on this shard's copy.
	return s.source.Load()
}

// storedCopy is the metadata record of a shard other than ShardID.
type storedCopy struct {
	shard  uint16
	stamp  uint64
	record []byte
}

// listServedCopies returns those of the shards that the broker leads.
func (s *Store) listServedCopies() (copies []storedCopy) {
	for _, shard := range s.Shards {
		if shard.ID != ShardID && shard.IsServing() {
			stamp, record := shard.Ledger.GetMetadata()
			copies = append(copies, storedCopy{shard.ID, stamp, record})
		}
	}
	return copies
}

// readCopies returns those of all shards, linearizably.
func (s *Store) readCopies(ctx context.Context) ([]storedCopy, *protocol.Error) {
	var copies []storedCopy
	for shard := uint16(ShardID + 1); shard < s.Cluster.ShardCount; shard++ {
		copies = append(copies, storedCopy{shard: shard})
	}
	return copies, callForEachCopy(copies, func(stored *storedCopy) *protocol.Error {
		outcome, failure := s.callShard(ctx, stored.shard, &op.GetMetadata{})
		stored.stamp, stored.record = outcome.Number, outcome.Record
		return failure
	})
}

// replaceCopies stores record, whose source was read after copies, in each of their shards that lacks it.
// It fails with protocol.CodeConflict if one of those has changed meanwhile.
func (s *Store) replaceCopies(ctx context.Context, copies []storedCopy, record []byte) *protocol.Error {
	return callForEachCopy(listDifferentCopies(copies, record), func(stored *storedCopy) *protocol.Error {
		_, failure := s.callShard(ctx, stored.shard, &op.SetMetadata{ExpectedVersion: uint64(uint32(stored.stamp)), Record: record})
		return failure
	})
}

func listDifferentCopies(copies []storedCopy, record []byte) []storedCopy {
	return slices.DeleteFunc(slices.Clone(copies), func(stored storedCopy) bool { return bytes.Equal(stored.record, record) })
}

// callForEachCopy makes the calls concurrently, and returns the failure of the first shard that has one.
func callForEachCopy(copies []storedCopy, call func(*storedCopy) *protocol.Error) *protocol.Error {
	failures := make([]*protocol.Error, len(copies))
	var calls sync.WaitGroup
	for index := range copies {
		calls.Go(func() {
			if failure := call(&copies[index]); failure != nil {
				failures[index] = protocol.Errorf(failure.Reason, "shard %d: %v", copies[index].shard, failure)
			}
		})
	}
	calls.Wait()
	return cmp.Or(failures...)
}

// copyToAllShards returns settings that were current during the call, and that every shard has committed or superseded.
func (s *Store) copyToAllShards(ctx context.Context) (*Active, *protocol.Error) {
	for {
		copies, failure := s.readCopies(ctx)
		if failure != nil {
			return nil, failure
		}
		source, failure := s.Read(ctx)
		if failure != nil {
			return nil, failure
		}
		failure = s.replaceCopies(ctx, copies, encodeCopy(source.Stamp, source.record))
		if failure == nil || failure.Reason != protocol.CodeConflict {
			return source, failure
		}
	}
}

// isInAllShards reports whether the copy of every shard is that of source.
func (s *Store) isInAllShards(ctx context.Context, source *Active) bool {
	copies, failure := s.readCopies(ctx)
	return failure == nil && len(listDifferentCopies(copies, encodeCopy(source.Stamp, source.record))) == 0
}
