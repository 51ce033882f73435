package peerwire

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// The types of the messages that measure delay. Either end of a pair may send both, on the
// stream or as datagrams.
const (
	TypeProbe protocol.Type = 50
	TypeEcho  protocol.Type = 51
)

// Probe asks for an immediate Echo on the same channel.
type Probe struct {
	// ID is random, so the probe cannot be answered before it has arrived.
	ID uint32
}

// Type implements protocol.Message.
func (*Probe) Type() protocol.Type { return TypeProbe }

// Transcode implements protocol.Message.
func (m *Probe) Transcode(c *codec.Codec) { c.Uint32(&m.ID) }

// Echo answers a Probe.
type Echo struct {
	ID uint32
	// ReceivedMicros is the arrival time of the probe on a monotonic clock with any origin, modulo 2^32.
	ReceivedMicros uint32
}

// Type implements protocol.Message.
func (*Echo) Type() protocol.Type { return TypeEcho }

// Transcode implements protocol.Message.
func (m *Echo) Transcode(c *codec.Codec) {
	c.Uint32(&m.ID)
	c.Uint32(&m.ReceivedMicros)
}

// DecodeDatagram returns the Probe or the Echo that fills datagram.
func DecodeDatagram(datagram []byte) (protocol.Message, error) {
	raw, rest, err := protocol.SplitMessage(datagram)
	if err != nil || len(rest) > 0 || raw.Type() != TypeProbe && raw.Type() != TypeEcho {
		return nil, fmt.Errorf("%w: a datagram of %d bytes is not one Probe or Echo", ErrViolation, len(datagram))
	}
	message := messageConstructors[raw.Type()]()
	if err := raw.Decode(message); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrViolation, err)
	}
	return message, nil
}
