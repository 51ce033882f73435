package ledger

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

func init() { registerHandler((*Shard).reportDeliveries) }

// EventDeliveries is no movement. Its Note is an encoded op.ReportDeliveries, which
// only the shard's history keeps.
const EventDeliveries EventKind = "deliveries"

func (s *Shard) reportDeliveries(report *op.ReportDeliveries, _ *Result) protocol.Code {
	s.emitEvent(s.observer, Event{Kind: EventDeliveries, Note: codec.Append(nil, report)})
	return protocol.CodeOK
}
