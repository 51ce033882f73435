package gateway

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

// beginOutput returns the next frame of v. The caller appends one message and
// passes the result to commitOutput. An idle viewer holds no buffer.
func (h *hub) beginOutput(v *viewer) []byte {
	if v.awaitsTicket {
		h.flushTickets()
	}
	if v.output != nil {
		return v.output
	}
	lastIndex := len(h.freeBuffers) - 1
	if lastIndex < 0 {
		return make([]byte, 0, outputBufferSize)
	}
	buffer := h.freeBuffers[lastIndex]
	h.freeBuffers = h.freeBuffers[:lastIndex]
	return buffer
}

// commitOutput completes beginOutput. If the new message does not fit the frame,
// it sends the earlier ones first, which may close v.
func (h *hub) commitOutput(v *viewer, output []byte) {
	if previousSize := len(v.output); len(output) > protocol.MaxFrameSize {
		h.sendFrame(v, output[:previousSize])
		output = append(output[:0], output[previousSize:]...)
	}
	if v.closed {
		return
	}
	v.output = output
	if !v.dirty {
		v.dirty = true
		h.dirtyViewers = append(h.dirtyViewers, v)
	}
}

func (h *hub) sendMessage(v *viewer, requestID uint32, message protocol.Message) {
	h.commitOutput(v, protocol.AppendMessage(h.beginOutput(v), requestID, message))
}

func (h *hub) sendRefusal(v *viewer, requestID uint32, refusal *protocol.Error) {
	h.metrics.CountRefusal(refusal.Reason)
	h.sendMessage(v, requestID, refusal)
}

func (h *hub) releaseOutput(v *viewer) {
	if cap(v.output) == outputBufferSize && len(h.freeBuffers) < maxFreeBuffers {
		h.freeBuffers = append(h.freeBuffers, v.output[:0])
	}
	v.output, v.held = nil, false
}

// sendFrame closes v if its link refuses frame.
func (h *hub) sendFrame(v *viewer, frame []byte) {
	v.lastSentAt = h.now
	h.metrics.SentFrames.Inc()
	if !v.link.sendFrame(frame) {
		h.removeViewer(v, causeWriteFailed)
	}
}

// writeOutput sends the output of v, if it has any.
func (h *hub) writeOutput(v *viewer) {
	if v.output != nil {
		h.sendFrame(v, v.output)
		h.releaseOutput(v)
		if v.isTimed && !v.awaitsReplies() {
			h.requestTimer.finishRequest(v)
		}
	}
}

// writeCompleteOutput spares v the wait for a tick, unless it awaits further replies.
func (h *hub) writeCompleteOutput(v *viewer) {
	if !v.awaitsReplies() {
		h.writeOutput(v)
	}
}

// beginRequest counts a request that a broker or tracker will answer, and lets the output
// of v wait for the reply. Output that is already waiting keeps its deadline, so no
// message waits longer than holdTime.
func (h *hub) beginRequest(v *viewer) {
	if v.pendingCount == 0 && !v.isTimed {
		h.requestTimer.startRequest(v)
	}
	if v.pendingCount++; !v.held {
		v.holdUntil = h.now + h.holdTime
	}
}

func (h *hub) mustHoldOutput(v *viewer) bool {
	return h.now < v.holdUntil && (v.awaitsReplies() || v.unansweredOfferCount > 0)
}

// flushOutput sends one frame to each viewer with output, except those that
// briefly wait for further replies.
func (h *hub) flushOutput() {
	h.flushDueTickets()
	held, due := h.dirtyViewers[:0], h.dueViewers[:0]
	for _, v := range h.dirtyViewers {
		if v.output != nil && h.mustHoldOutput(v) {
			v.held = true
			held = append(held, v)
		} else if v.dirty = false; v.output != nil {
			due = append(due, v)
		}
	}
	clear(h.dirtyViewers[len(held):])
	h.dirtyViewers = held
	h.writeOutputs(due)
}

// writeOutputs sends the output of viewers, and keeps the slice as dueViewers. The
// cache misses of each viewer overlap with the write of the one before.
func (h *hub) writeOutputs(viewers []*viewer) {
	for index, v := range viewers {
		if index+1 < len(viewers) {
			viewers[index+1].link.prefetchWrite()
			prefetch.Slice(viewers[index+1].output)
		}
		h.writeOutput(v)
	}
	clear(viewers)
	h.dueViewers = viewers
}
