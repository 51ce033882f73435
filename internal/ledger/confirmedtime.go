package ledger

import (
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

func init() { registerHandler((*Shard).confirmTime) }

func (s *Shard) confirmTime(*op.ConfirmTime, *Result) protocol.Code {
	s.confirmedGeneration = s.generation
	return protocol.CodeOK
}

// AwaitsConfirmedTime reports whether a restore has started the current generation, and no op.ConfirmTime has followed.
func (s *Shard) AwaitsConfirmedTime() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.version >= op.Version5 && s.confirmedGeneration != s.generation
}
