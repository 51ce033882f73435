package client

import (
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/protocol"
)

// recordDelay may pause new pairs. A viewer without a funded pair never waits.
func (e *environment) recordDelay(delayed timing.Delayed, now time.Time) {
	if e.hasFundedPair() {
		e.applyEvent(delayed, now)
	}
}

// recordReplyTime notes that the gateway has answered a request after replyTime.
func (n *connection) recordReplyTime(replyTime time.Duration, now time.Time) {
	n.link.minReplyTime = min(n.link.minReplyTime, replyTime)
	n.env.recordDelay(timing.Delayed{Excess: replyTime - n.link.minReplyTime}, now)
}

// checkPairing returns a refusal while new pairs would add to congestion.
func (n *connection) checkPairing(now time.Time) *Error {
	if sentAt := n.env.requests.findOldestAttempt(); !sentAt.IsZero() {
		n.env.recordDelay(timing.Delayed{Excess: now.Sub(sentAt) - n.link.minReplyTime}, now)
	}
	pause := n.env.times.FindPairTime(now).Sub(now)
	if pause == 0 {
		return nil
	}
	return &Error{
		Reason: protocol.CodeOverloaded, RetryAfterMillis: uint32(pause.Milliseconds() + 1),
		Message: "new pairs are paused because the service is overloaded",
	}
}
