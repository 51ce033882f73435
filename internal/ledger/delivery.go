package ledger

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

func init() {
	registerHandler((*Shard).reportDeliveries)
	registerHandler((*Shard).reportPlayback)
}

// EventDeliveries is no movement. Its Note is an encoded op.ReportDeliveries, which
// only the shard's history keeps.
const EventDeliveries EventKind = "deliveries"

func (s *Shard) reportDeliveries(report *op.ReportDeliveries, _ *Result) protocol.Code {
	s.emitEvent(s.observer, Event{Kind: EventDeliveries, Note: codec.Append(nil, report)})
	return protocol.CodeOK
}

// EventPlayback is like EventDeliveries, for an op.ReportPlayback.
const EventPlayback EventKind = "playback"

func (s *Shard) reportPlayback(report *op.ReportPlayback, _ *Result) protocol.Code {
	s.emitEvent(s.observer, Event{Kind: EventPlayback, Note: codec.Append(nil, report)})
	return protocol.CodeOK
}
