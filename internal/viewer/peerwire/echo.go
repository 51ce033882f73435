package peerwire

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// TypeEcho is the message type of Echo.
const TypeEcho protocol.Type = 30

// Echo is the downloader's immediate answer to a message whose request ID is not 0.
type Echo struct{ RequestID uint32 }

// Type implements protocol.Message.
func (*Echo) Type() protocol.Type { return TypeEcho }

// Transcode implements protocol.Message.
func (m *Echo) Transcode(c *codec.Codec) { c.Uint32(&m.RequestID) }

// RequestID returns the request ID of the last message.
func (r *Reader) RequestID() uint32 { return protocol.RawMessage(r.buffer[:]).RequestID() }
