package shardstate

import (
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// RenewWriterID starts a new run of entries. The log may have been truncated or rolled back since this
// process last appended to it, and one ID must never write two branches.
func (s *Shard) RenewWriterID() { s.writerID.Store(uint64(op.DrawWriterID())) }

// AppendWriter adds this broker's writer ID to batch, unless the last applied entry has it already.
// version is that of the shard after the operations that batch has so far.
func (s *Shard) AppendWriter(batch *ledger.Batch, version uint16) {
	writer := op.WriterID(s.writerID.Load())
	if version >= op.Version5 && writer != s.Ledger.LastWriter() {
		batch.Append(&op.SetWriter{Writer: writer})
	}
}
