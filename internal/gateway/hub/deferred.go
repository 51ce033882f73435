package hub

import (
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// A frame that a viewer has not asked for costs two packets, since the viewer acknowledges it. So a message
// that nobody waits for is deferred until the next frame. The heartbeat sends one within a minute.

// maxDeferredOutputSize is the size of the deferred messages that are worth a frame of their own.
const maxDeferredOutputSize = 2 << 10

// deferMessage adds message to the next frame that leaves for v.
func (o *outbox) deferMessage(v *viewer, requestID uint32, message protocol.Message) {
	v.deferredOutput = protocol.AppendMessage(v.deferredOutput, requestID, message)
	if len(v.deferredOutput) > maxDeferredOutputSize {
		o.commitDeferredOutput(v)
	}
}

// commitDeferredOutput moves the deferred messages of v to its output.
func (o *outbox) commitDeferredOutput(v *viewer) {
	deferred := v.deferredOutput
	v.deferredOutput, v.cancelledOutputSize = nil, 0
	for message := range splitMessages(deferred) {
		o.commitOutput(v, append(o.beginOutput(v), message...))
	}
}

// discardDeferredOutput follows the end of the connection of v. It counts the releases that nobody will act on.
func (o *outbox) discardDeferredOutput(v *viewer) {
	for message := range splitMessages(v.deferredOutput[v.cancelledOutputSize:]) {
		if message.Type() == protocol.TypeSignal {
			o.hub.Metrics.LostReleases.Inc()
		}
	}
	v.deferredOutput, v.cancelledOutputSize = nil, 0
}

// splitMessages iterates over the messages of output, which the hub has encoded.
func splitMessages(output []byte) func(yield func(protocol.RawMessage) bool) {
	return func(yield func(protocol.RawMessage) bool) {
		for len(output) > 0 {
			message, rest, _ := protocol.SplitMessage(output)
			if !yield(message) {
				return
			}
			output = rest
		}
	}
}

// cancelDeferredReleases follows a protocol.RetireHandles of payee. A page that closes cannot act on the
// releases in its last reply, and their payers' own cancellations may have come before the retirement.
// Each release is cancelled once, or a payee could use up its payer's budget by repeating the retirement.
func (r *releaser) cancelDeferredReleases(payee *viewer) {
	uncancelled := payee.deferredOutput[payee.cancelledOutputSize:]
	payee.cancelledOutputSize = uint16(len(payee.deferredOutput))
	for message := range splitMessages(uncancelled) {
		var signal protocol.Signal
		var commitment payword.Commitment
		if message.Type() == protocol.TypeSignal && message.Decode(&signal) == nil && codec.Decode(signal.Payload, &commitment) == nil {
			r.scheduleCancellation(&commitment)
		}
	}
}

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
	h.outbox.deferMessage(v, message.RequestID(), reply)
	return nil
}
