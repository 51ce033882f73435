package client

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

var requestBackoff = backoff{initial: 100 * time.Millisecond, limit: 4 * time.Second}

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
	// id identifies the attempt in flight, or is 0.
	id uint32
	// attemptAt is when the attempt in flight left, or else when the next may.
	attemptAt time.Time
}

// isInFlight reports whether an attempt has left on the current connection and has no reply.
func (r *request) isInFlight() bool { return r.id != 0 }

type requestState struct {
	requests      []*request
	lastRequestID uint32
}

// Call sends any request of the viewer protocol and decodes its reply. It repeats
// the request unchanged after a retryable refusal or a lost connection. The error
// is an *Error; if ctx ends first, it has CodeUnknown and also wraps ctx.Err().
func (c *Client) Call(ctx context.Context, request, reply Message) error {
	_, err := c.call(ctx, request, reply, false)
	return err
}

// CallOnce is like Call, but makes one attempt.
func (c *Client) CallOnce(ctx context.Context, request, reply Message) error {
	_, err := c.call(ctx, request, reply, true)
	return err
}

// GetBalance returns a balance that includes every acknowledged write.
func (c *Client) GetBalance(ctx context.Context) (Balance, error) {
	var balance Balance
	timing, err := c.call(ctx, &protocol.GetBalance{}, &balance, false)
	if err != nil {
		return Balance{}, err
	}
	c.spender.recordBalance(BalanceEvent{Timing: timing, Balance: balance, Read: true})
	return balance, nil
}

func (c *Client) recordBalance(event BalanceEvent) {
	c.balance, c.hasBalance = event.Balance, true
	queueCallback(c, c.config.Observer.Balance, event)
}

// call waits for the outcome of message. It acquires mutex.
func (c *Client) call(ctx context.Context, message, reply Message, once bool) (Timing, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var refusal *Error
	now, done := time.Now(), false
	pending := c.startRequest(now, message, reply, func(_ Timing, result *Error) { refusal, done = result, true })
	defer c.removeRequest(pending)
	if size := len(pending.encoded); size > protocol.MaxFrameSize {
		return Timing{}, protocol.Errorf(protocol.CodeTooLarge, "request has %d bytes, maximum %d", size, protocol.MaxFrameSize)
	}
	pending.once = once
	c.schedule(now)
	if err := c.waitUntil(ctx, func() bool { return done }); err != nil {
		return pending.Timing, fmt.Errorf("%w: %w", protocol.NewError(CodeUnknown), err)
	}
	if refusal != nil {
		return pending.Timing, refusal
	}
	return pending.Timing, nil
}

// startRequest queues message, which became due at dueAt, for the next frame.
func (c *Client) startRequest(dueAt time.Time, message, reply Message, complete func(Timing, *Error)) *request {
	pending := &request{
		Timing: Timing{DueAt: dueAt}, attemptAt: dueAt,
		encoded: protocol.AppendMessage(nil, 0, message), reply: reply, complete: complete,
	}
	c.requests = append(c.requests, pending)
	return pending
}

func (c *Client) removeRequest(pending *request) { c.requests = removeElement(c.requests, pending) }

func removeElement[Element comparable](list []Element, element Element) []Element {
	if index := slices.Index(list, element); index >= 0 {
		return slices.Delete(list, index, index+1)
	}
	return list
}

func (c *Client) allocateRequestID() uint32 {
	c.lastRequestID = max(c.lastRequestID+1, 1)
	return c.lastRequestID
}

func (c *Client) findRequest(id uint32) *request {
	for _, pending := range c.requests {
		if id != 0 && pending.id == id {
			return pending
		}
	}
	return nil
}

// findRequestDeadline returns the time of the next attempt, or zero.
func (c *Client) findRequestDeadline() (deadline time.Time) {
	for _, pending := range c.requests {
		if pending.id == 0 {
			deadline = findEarliest(deadline, pending.attemptAt)
		}
	}
	return deadline
}

// findOldestAttempt returns when the oldest attempt in flight was sent, or zero.
func (c *Client) findOldestAttempt() (sentAt time.Time) {
	for _, pending := range c.requests {
		if pending.id != 0 {
			sentAt = findEarliest(sentAt, pending.attemptAt)
		}
	}
	return sentAt
}

func (c *Client) appendRequests(frame []byte, now time.Time) []byte {
	for _, pending := range c.requests {
		if pending.id != 0 || pending.attemptAt.After(now) || len(frame)+len(pending.encoded) > protocol.MaxFrameSize {
			continue
		}
		if pending.AttemptCount++; pending.AttemptCount == 1 {
			pending.SentAt = now
		}
		pending.id, pending.attemptAt = c.allocateRequestID(), now
		binary.LittleEndian.PutUint32(pending.encoded[1:], pending.id)
		frame = append(frame, pending.encoded...)
	}
	return frame
}

// handleReply completes pending or arranges its next attempt, and returns the
// gateway's refusal, if the reply is one.
func (c *Client) handleReply(pending *request, message protocol.RawMessage, now time.Time) *Error {
	c.recordReplyTime(now.Sub(pending.attemptAt), now)
	refusal := message.Decode(pending.reply)
	if refusal != nil && message.Type() != protocol.TypeError {
		c.completeRequest(pending, now, protocol.Errorf(CodeUnknown, "the reply cannot be decoded: %s", refusal.Message))
		return nil
	}
	if refusal != nil && refusal.Reason == protocol.CodeLoginExpired && c.link.loggedIn {
		c.refreshLogin()
	}
	if refusal == nil || !refusal.Reason.Retryable() && c.link.loggedIn || pending.once {
		c.completeRequest(pending, now, refusal)
		return refusal
	}
	if refusal.Reason == protocol.CodeOverloaded {
		c.pausePairing(refusal.RetryAfter(), now)
	}
	pending.id = 0
	pending.attemptAt = now.Add(requestBackoff.drawDelay(pending.AttemptCount, refusal.RetryAfter()))
	return refusal
}

func (c *Client) completeRequest(pending *request, now time.Time, refusal *Error) {
	c.removeRequest(pending)
	pending.DoneAt = now
	pending.complete(pending.Timing, refusal)
}

// requeueRequests handles the attempts that were in flight on a lost connection.
func (c *Client) requeueRequests(now time.Time) {
	for _, pending := range slices.Clone(c.requests) {
		if pending.id != 0 && pending.once {
			c.completeRequest(pending, now, protocol.Errorf(CodeUnknown, "the connection ended before the reply: %v", c.connectionErr))
		}
		pending.id = 0
	}
}
