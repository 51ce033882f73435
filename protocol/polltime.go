package protocol

import (
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// Types of the messages with which a viewer times its frames, which a gateway handles itself.
const (
	TypeGetPollTime Type = iota + 20
	TypePollTime
)

// MaxPollInterval is the longest PollTime.Interval that a viewer follows.
const MaxPollInterval = time.Second

// GetPollTime asks when the frame that holds it should have left. The reply waits for the
// gateway's next frame, so the message belongs beside another request.
type GetPollTime struct{}

// Type implements Message.
func (*GetPollTime) Type() Type { return TypeGetPollTime }

// Transcode implements Message.
func (*GetPollTime) Transcode(*codec.Codec) {}

// PollTime answers GetPollTime. A gateway sends ledger requests to the brokers once in each interval.
// If a frame arrives just before that, the reply leaves within the 40 ms for which TCP delays an
// acknowledgement, and so saves that packet.
type PollTime struct {
	// DelayMicros is how much later the frame should have left.
	DelayMicros uint32
	// IntervalMicros is the time between two such moments, or 0 if the gateway has none.
	IntervalMicros uint32
}

// Delay returns DelayMicros as a duration.
func (m *PollTime) Delay() time.Duration { return time.Duration(m.DelayMicros) * time.Microsecond }

// Interval returns IntervalMicros as a duration.
func (m *PollTime) Interval() time.Duration {
	return time.Duration(m.IntervalMicros) * time.Microsecond
}

// Type implements Message.
func (*PollTime) Type() Type { return TypePollTime }

// Transcode implements Message.
func (m *PollTime) Transcode(c *codec.Codec) {
	c.Uint32(&m.DelayMicros)
	c.Uint32(&m.IntervalMicros)
}
