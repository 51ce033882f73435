package hub

import (
	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// outputBufferSize holds a signalling message with a commitment and receipts.
	outputBufferSize = 4 << 10
	// maxFreeBuffers limits the memory that a past burst keeps.
	maxFreeBuffers = 256
)

// outbox collects the messages to each viewer into frames.
type outbox struct {
	hub *Hub
	// dirtyViewers holds every viewer with output, and may hold others.
	dirtyViewers []*viewer
	// dueViewers is reused between calls of writeOutputs.
	dueViewers  []*viewer
	freeBuffers [][]byte
	// opened is reused between calls of sendLedgerReply.
	opened protocol.Opened
}

// beginOutput returns the next frame of v. The caller appends one message and
// passes the result to commitOutput. An idle viewer holds no buffer.
func (o *outbox) beginOutput(v *viewer) []byte {
	if v.awaitsTicket {
		o.hub.tickets.flushTickets()
	}
	if v.output != nil {
		return v.output
	}
	lastIndex := len(o.freeBuffers) - 1
	if lastIndex < 0 {
		return make([]byte, 0, outputBufferSize)
	}
	buffer := o.freeBuffers[lastIndex]
	o.freeBuffers = o.freeBuffers[:lastIndex]
	return buffer
}

// commitOutput completes beginOutput. If the new message does not fit the frame,
// it sends the earlier ones first, which may close v.
func (o *outbox) commitOutput(v *viewer, output []byte) {
	previousSize := len(v.output)
	if !v.acceptsExtensions {
		output = protocol.RemoveExtension(output, previousSize)
	}
	if len(output) > protocol.MaxFrameSize {
		o.sendFrame(v, output[:previousSize])
		output = append(output[:0], output[previousSize:]...)
	}
	if v.closed {
		return
	}
	v.output = output
	if !v.dirty {
		v.dirty = true
		o.dirtyViewers = append(o.dirtyViewers, v)
	}
}

func (o *outbox) sendMessage(v *viewer, requestID uint32, message protocol.Message) {
	o.commitOutput(v, protocol.AppendMessage(o.beginOutput(v), requestID, message))
}

func (o *outbox) sendRefusal(v *viewer, requestID uint32, refusal *protocol.Error) {
	o.hub.Metrics.CountRefusal(refusal.Reason)
	o.sendMessage(v, requestID, refusal)
}

func (o *outbox) releaseOutput(v *viewer) {
	if cap(v.output) == outputBufferSize && len(o.freeBuffers) < maxFreeBuffers {
		o.freeBuffers = append(o.freeBuffers, v.output[:0])
	}
	v.output, v.held = nil, false
}

// sendFrame closes v if its link refuses frame.
func (o *outbox) sendFrame(v *viewer, frame []byte) {
	v.lastSentAt = o.hub.now
	o.hub.Metrics.SentFrames.Inc()
	if v.unproven != nil {
		frame = o.hub.sealedLogins.sealFrame(v, frame)
	}
	if !v.link.sendFrame(frame) {
		o.hub.removeViewer(v, CauseWriteFailed)
	}
}

// writeOutput sends the output of v, if it has any.
func (o *outbox) writeOutput(v *viewer) {
	o.attachPollTime(v)
	if v.output != nil {
		o.sendFrame(v, v.output)
		o.releaseOutput(v)
		if v.isTimed && !v.awaitsReplies() {
			o.hub.requestTimer.finishRequest(v)
		}
	}
}

// writeCompleteOutput sends the output of v without waiting for a tick, unless v awaits further
// replies.
func (o *outbox) writeCompleteOutput(v *viewer) {
	if !v.awaitsReplies() {
		o.writeOrPostponeOutput(v)
	}
}

// writeOrPostponeOutput is writeOutput, unless a long queue postpones the output.
func (o *outbox) writeOrPostponeOutput(v *viewer) {
	if v.output != nil && !o.hub.backpressure.postponeOutput(v) {
		o.writeOutput(v)
	}
}

// beginRequest counts a request that a broker or tracker will answer, and lets the output
// of v wait for the reply. Output that is already waiting keeps its deadline, so no
// message waits longer than HoldTime.
func (o *outbox) beginRequest(v *viewer) {
	if v.pendingCount == 0 && !v.isTimed {
		o.hub.requestTimer.startRequest(v)
	}
	if v.pendingCount++; !v.held {
		v.holdUntil = o.hub.now + o.hub.HoldTime
	}
}

func (o *outbox) mustHoldOutput(v *viewer) bool {
	return o.hub.now < v.holdUntil && (v.awaitsReplies() || v.unansweredOfferCount > 0)
}

// flushOutput sends one frame to each viewer with output, except those that
// briefly wait for further replies.
func (o *outbox) flushOutput() {
	o.hub.tickets.flushDueTickets()
	o.hub.backpressure.releaseDueOutput()
	held, due := o.dirtyViewers[:0], o.dueViewers[:0]
	for _, v := range o.dirtyViewers {
		if v.output != nil && o.mustHoldOutput(v) {
			v.held = true
			held = append(held, v)
		} else if v.dirty = false; v.output != nil {
			due = append(due, v)
		}
	}
	clear(o.dirtyViewers[len(held):])
	o.dirtyViewers = held
	o.writeOutputs(due)
}

// writeOutputs sends the output of viewers, and keeps the slice as dueViewers. The
// cache misses of each viewer overlap with the write of the one before.
func (o *outbox) writeOutputs(viewers []*viewer) {
	for index, v := range viewers {
		if index+1 < len(viewers) {
			viewers[index+1].link.PrefetchWrite()
			prefetch.Slice(viewers[index+1].output)
		}
		o.writeOrPostponeOutput(v)
	}
	clear(viewers)
	o.dueViewers = viewers
}

// FlushOutput sends the output that is due.
func (h *Hub) FlushOutput() { h.outbox.flushOutput() }

// HasOutput reports whether output may be waiting for FlushOutput.
func (h *Hub) HasOutput() bool { return len(h.outbox.dirtyViewers) > 0 }

// CountQueuedBytes returns the size of the output that the sockets have not accepted.
func (h *Hub) CountQueuedBytes() (size int) {
	for _, v := range h.viewers.slots {
		if v != nil {
			size += v.link.CountQueuedBytes()
		}
	}
	return size
}
