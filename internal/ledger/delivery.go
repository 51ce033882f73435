package ledger

import (
	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

func init() { registerHandler((*Shard).reportDeliveries) }

// EventDeliveries is no movement. Its Note is an encoded op.ReportDeliveries, which
// only the shard's history keeps.
const EventDeliveries EventKind = "deliveries"

func (s *Shard) reportDeliveries(report *op.ReportDeliveries, _ *Result) protocol.Code {
	if s.observer != nil {
		s.emitEvent(Event{Kind: EventDeliveries, Note: codec.Append(nil, report)})
	}
	return protocol.CodeOK
}

// CountTokens returns the number of chunks that an EventEarned pays for.
func (e *Event) CountTokens() int64 { return (e.Amount + e.Fee) / int64(max(e.price, 1)) }
