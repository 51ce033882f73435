package peerwire

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// TypeHeartbeat is the message type of Heartbeat.
const TypeHeartbeat protocol.Type = 65

// Heartbeat shows that the path of a pair still works. Both ends send it periodically, and it has no reply.
type Heartbeat struct{}

// Type implements protocol.Message.
func (*Heartbeat) Type() protocol.Type { return TypeHeartbeat }

// Transcode implements protocol.Message.
func (*Heartbeat) Transcode(*codec.Codec) {}
