package client

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// request is a message that the client repeats unchanged, on any connection,
// until it is acknowledged or permanently refused.
type request struct {
	Timing
	encoded []byte
	reply   Message
	// complete receives nil once reply is decoded, or the refusal. It runs with
	// mutex held.
	complete func(timing Timing, refusal *Error)
	// once completes the request after its first attempt, whatever the outcome.
	once bool
	// hasCaller is set if a call blocks until the outcome.
	hasCaller bool
	// isRefused is set while the request waits for the retry that all refused requests without a caller share.
	isRefused bool
	// id identifies the attempt in flight, or is 0.
	id uint32
	// attemptAt is when the attempt in flight left, or else when the next may.
	attemptAt time.Time
}

// isInFlight reports whether an attempt has left on the current connection and has no reply.
func (r *request) isInFlight() bool { return r.id != 0 }

// requestQueue holds the requests that have no outcome yet.
type requestQueue struct {
	requests      []*request
	lastRequestID uint32
}

// startRequest queues message, which became due at dueAt, for the next frame.
func (q *requestQueue) startRequest(dueAt time.Time, message, reply Message, complete func(Timing, *Error)) *request {
	pending := &request{
		Timing: Timing{DueAt: dueAt}, attemptAt: dueAt,
		encoded: encodeMessage(message), reply: reply, complete: complete,
	}
	q.requests = append(q.requests, pending)
	return pending
}

// scratchPool holds buffers that no function retains after it returns.
var scratchPool = sync.Pool{New: func() any { return new([]byte) }}

// encodeMessage returns message with request ID 0, and allocates only its final size.
func encodeMessage(message Message) []byte {
	scratch := scratchPool.Get().(*[]byte)
	defer scratchPool.Put(scratch)
	*scratch = protocol.AppendMessage((*scratch)[:0], 0, message)
	return slices.Clone(*scratch)
}

func (q *requestQueue) removeRequest(pending *request) {
	q.requests = removeElement(q.requests, pending)
}

func removeElement[Element comparable](list []Element, element Element) []Element {
	if index := slices.Index(list, element); index >= 0 {
		return slices.Delete(list, index, index+1)
	}
	return list
}

func (q *requestQueue) allocateRequestID() uint32 {
	q.lastRequestID = max(q.lastRequestID+1, 1)
	return q.lastRequestID
}

func (q *requestQueue) findRequest(id uint32) *request {
	for _, pending := range q.requests {
		if id != 0 && pending.id == id {
			return pending
		}
	}
	return nil
}

// findRequestDeadline returns when a request forces a frame, or zero.
func (e *environment) findRequestDeadline() (deadline time.Time) {
	for _, pending := range e.requests.requests {
		switch {
		case pending.isInFlight():
		case pending.isRefused:
			deadline = findEarliest(deadline, e.findRetryTime(pending.attemptAt))
		default:
			deadline = findEarliest(deadline, pending.attemptAt)
		}
	}
	return deadline
}

// findOldestAttempt returns when the oldest attempt in flight was sent, or zero.
func (q *requestQueue) findOldestAttempt() (sentAt time.Time) {
	for _, pending := range q.requests {
		if pending.id != 0 {
			sentAt = findEarliest(sentAt, pending.attemptAt)
		}
	}
	return sentAt
}

func (q *requestQueue) appendRequests(frame []byte, now time.Time) []byte {
	for _, pending := range q.requests {
		if pending.id != 0 || pending.attemptAt.After(now) || len(frame)+len(pending.encoded) > protocol.MaxFrameSize {
			continue
		}
		if pending.AttemptCount++; pending.AttemptCount == 1 {
			pending.SentAt = now
		}
		pending.id, pending.attemptAt, pending.isRefused = q.allocateRequestID(), now, false
		binary.LittleEndian.PutUint32(pending.encoded[1:], pending.id)
		frame = append(frame, pending.encoded...)
	}
	return frame
}

func (q *requestQueue) completeRequest(pending *request, now time.Time, refusal *Error) {
	q.removeRequest(pending)
	pending.DoneAt = now
	pending.complete(pending.Timing, refusal)
}

// requeueRequests handles the attempts that were in flight on a connection that cause ended.
func (q *requestQueue) requeueRequests(cause error, now time.Time) {
	for _, pending := range slices.Clone(q.requests) {
		if pending.id != 0 && pending.once {
			q.completeRequest(pending, now, protocol.Errorf(CodeUnknown, "the connection ended before the reply: %v", cause))
		}
		pending.id = 0
	}
}

// advanceRetries ends the back-off of every request.
func (q *requestQueue) advanceRetries(now time.Time) {
	for _, pending := range q.requests {
		pending.attemptAt, pending.isRefused = findEarliest(pending.attemptAt, now), false
	}
}
