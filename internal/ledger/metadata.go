package ledger

import (
	"bytes"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

func init() {
	registerHandler((*Shard).setMetadata)
	registerHandler((*Shard).getMetadata)
}

func (s *Shard) setMetadata(change *op.SetMetadata, result *Result) protocol.Code {
	result.Number = s.metadataVersion
	if len(change.Record) > MaxMetadataSize {
		return protocol.CodeTooLarge
	}
	if change.ExpectedVersion != s.metadataVersion {
		return protocol.CodeConflict
	}
	s.metadata = bytes.Clone(change.Record)
	s.metadataVersion++
	result.Number = s.metadataVersion
	return protocol.CodeOK
}

// getMetadata returns a stamp that orders records: the shard's generation above
// 32 bits of version. The version alone can fall when a new generation starts.
func (s *Shard) getMetadata(read *op.GetMetadata, result *Result) protocol.Code {
	result.Number = s.computeMetadataStamp()
	if result.Number != read.KnownStamp {
		result.Record = s.metadata
	}
	return protocol.CodeOK
}

func (s *Shard) computeMetadataStamp() uint64 { return uint64(s.generation)<<32 | s.metadataVersion }

// GetMetadata returns the result of an op.GetMetadata without an allocation. Callers do not modify record.
func (s *Shard) GetMetadata() (stamp uint64, record []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.computeMetadataStamp(), s.metadata
}
