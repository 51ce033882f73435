package hub

import (
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// handleGetPollTime tells v when its frame should have left. See protocol.PollTime.
func (h *Hub) handleGetPollTime(v *viewer, message protocol.RawMessage) *protocol.Error {
	if refusal := message.Decode(new(protocol.GetPollTime)); refusal != nil {
		return refusal
	}
	var delay, interval time.Duration
	if h.FindArrivalDelay != nil {
		delay, interval = h.FindArrivalDelay(time.Now().Add(-v.link.ReadInputAge()))
	}
	reply := &protocol.PollTime{DelayMicros: uint32(delay.Microseconds()), IntervalMicros: uint32(interval.Microseconds())}
	v.pollTimeReply = protocol.AppendMessage(nil, message.RequestID(), reply)
	return nil
}

// attachPollTime adds the waiting protocol.PollTime of v to its output. In a frame of its own, it would cost more than it saves.
func (o *outbox) attachPollTime(v *viewer) {
	if reply := v.pollTimeReply; reply != nil && v.output != nil {
		v.pollTimeReply = nil
		o.commitOutput(v, append(o.beginOutput(v), reply...))
	}
}
