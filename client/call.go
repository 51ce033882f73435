package client

import (
	"context"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/protocol"
)

// Call sends any request of the viewer protocol and decodes its reply. It repeats
// the request unchanged after a retryable refusal or a lost connection. The error
// is an *Error; if ctx ends first, it has CodeUnknown and also wraps ctx.Err().
func (c *Client) Call(ctx context.Context, request, reply Message) error {
	_, err := c.connection.call(ctx, request, reply, false)
	return err
}

// CallOnce is like Call, but makes one attempt.
func (c *Client) CallOnce(ctx context.Context, request, reply Message) error {
	_, err := c.connection.call(ctx, request, reply, true)
	return err
}

// call waits for the outcome of message. It acquires mutex.
func (n *connection) call(ctx context.Context, message, reply Message, once bool) (Timing, error) {
	n.env.mutex.Lock()
	defer n.env.mutex.Unlock()
	var refusal *Error
	now, done := time.Now(), false
	pending := n.env.requests.startRequest(now, message, reply, func(_ Timing, result *Error) { refusal, done = result, true })
	defer n.env.requests.removeRequest(pending)
	if refusal := protocol.RawMessage(pending.encoded).CheckRequest(); refusal != nil {
		return Timing{}, refusal
	}
	if size := len(pending.encoded); size > protocol.MaxFrameSize {
		return Timing{}, protocol.Errorf(protocol.CodeTooLarge, "request has %d bytes, maximum %d", size, protocol.MaxFrameSize)
	}
	pending.once, pending.hasCaller = once, true
	if err := n.waitUrgently(ctx, func() bool { return done }); err != nil {
		return pending.Timing, fmt.Errorf("%w: %w", protocol.NewError(CodeUnknown), err)
	}
	if refusal != nil {
		return pending.Timing, refusal
	}
	return pending.Timing, nil
}

// handleReply completes pending or arranges its next attempt, and returns the
// gateway's refusal, if the reply is one.
func (n *connection) handleReply(pending *request, message protocol.RawMessage, now time.Time) *Error {
	unpacked, refusal := protocol.UnpackReply(pending.encoded, message)
	if refusal == nil {
		refusal = unpacked.Decode(pending.reply)
	}
	if refusal != nil && message.Type() != protocol.TypeError {
		n.env.requests.completeRequest(pending, now, protocol.Errorf(CodeUnknown, "the reply cannot be decoded: %s", refusal.Message))
		return nil
	}
	if refusal != nil && refusal.Reason == protocol.CodeLoginExpired && n.link.loggedIn {
		n.refreshLogin()
	}
	if refusal == nil && pending.provesRecovery() {
		n.env.applyEvent(timing.RetriesRestarted{}, now)
	}
	if refusal == nil || !refusal.Reason.Retryable() && n.link.loggedIn || pending.once {
		n.env.requests.completeRequest(pending, now, refusal)
		return refusal
	}
	n.planRetry(pending, refusal, now)
	return refusal
}

// provesRecovery reports whether the success of r ends a series of refusals. A gateway answers some requests,
// such as the renewal of a ticket, throughout an outage of the brokers. A new series would repeat its prompt retries.
func (r *request) provesRecovery() bool {
	return r.AttemptCount > 1 || protocol.RawMessage(r.encoded).Type() >= protocol.TypeStartSession
}

// planRetry gives a blocked call a back-off of its own, so that the refusals of other requests cannot delay a purchase.
func (n *connection) planRetry(pending *request, refusal *Error, now time.Time) {
	n.env.recordRefusal(refusal, pending.attemptAt, now)
	if refusal.Reason == protocol.CodeOverloaded {
		n.env.recordDelay(timing.Delayed{Excess: refusal.RetryAfter(), IsRefusal: true}, now)
	}
	pending.id = 0
	if !pending.hasCaller {
		pending.attemptAt, pending.isRefused = now.Add(refusal.RetryAfter()), true
		return
	}
	duration := now.Sub(findLatest(pending.SentAt, n.link.openedAt))
	ceiling := timing.RequestBackoff.FindOutageCeiling(pending.AttemptCount, duration, timing.Period)
	pending.attemptAt = now.Add(drawRetryDelay(ceiling, refusal.RetryAfter()))
}
