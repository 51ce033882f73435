package peerwire

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// A subflow is a further connection of a pair, which carries only the bytes of pieces. The downloader's one
// message on it is a byte with its number, from 1 to MaxSubflows, by which Piece.Subflow then names it.

// MaxSubflows is the limit on a pair's subflows.
const MaxSubflows = 3

// The types of the messages that add a subflow.
const (
	TypePathLimited   protocol.Type = 52
	TypeSubflowOffer  protocol.Type = 53
	TypeSubflowAnswer protocol.Type = 54
)

// PathLimited tells the downloader that the pair's path carries less than the uplink could send. It allows one SubflowOffer.
type PathLimited struct{}

// Type implements protocol.Message.
func (*PathLimited) Type() protocol.Type { return TypePathLimited }

// Transcode implements protocol.Message.
func (*PathLimited) Transcode(*codec.Codec) {}

// SubflowOffer is the downloader's offer of a subflow, over the pair's transport.
type SubflowOffer struct{ Payload []byte }

// Type implements protocol.Message.
func (*SubflowOffer) Type() protocol.Type { return TypeSubflowOffer }

// Transcode implements protocol.Message.
func (m *SubflowOffer) Transcode(c *codec.Codec) {
	c.Bytes("transport payload", &m.Payload, protocol.MaxSignalSize)
}

// SubflowAnswer answers a SubflowOffer.
type SubflowAnswer struct{ Payload []byte }

// Type implements protocol.Message.
func (*SubflowAnswer) Type() protocol.Type { return TypeSubflowAnswer }

// Transcode implements protocol.Message.
func (m *SubflowAnswer) Transcode(c *codec.Codec) {
	c.Bytes("transport payload", &m.Payload, protocol.MaxSignalSize)
}
