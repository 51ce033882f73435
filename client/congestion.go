package client

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/protocol"
)

// A gateway cannot refuse the load of a saturated network in front of it, so each
// client sheds its own. It pauses new pairs first, since the origin can replace
// them, and avoids new connections, each of which costs as much as dozens
// of requests. journal/congestion.md has the measurements behind the values.
const (
	// congestedReplyDelay is the excess over a link's fastest reply that indicates congestion.
	congestedReplyDelay = 250 * time.Millisecond
	// pairingPauseFactor converts that excess to a pause, of at most maxPairingPause.
	pairingPauseFactor = 16
	maxPairingPause    = 30 * time.Second
	// replyTimeout ends a connection that leaves a request unanswered. A gateway
	// answers within 2 s, but TCP needs this long to deliver through heavy loss.
	replyTimeout = 30 * time.Second
	// maxDialTimeout limits the doubling of connectTimeout after timeouts.
	maxDialTimeout = 32 * time.Second
)

// timeoutBackoff is the delay before the dial that follows a timeout.
var timeoutBackoff = backoff{initial: 4 * time.Second, limit: time.Minute}

// pairingGate pauses new pairs while the service is overloaded.
type pairingGate struct {
	// notBefore delays FindPeers and standby chains, and refuses offers.
	notBefore time.Time
	// hasCommitment is set by the first commitment. Until then nothing is paused.
	hasCommitment bool
}

// pause suspends new pairs because overload has delayed a request by delay.
func (g *pairingGate) pause(delay time.Duration, now time.Time) {
	if until := now.Add(min(delay*pairingPauseFactor, maxPairingPause)); g.hasCommitment && until.After(g.notBefore) {
		g.notBefore = until
	}
}

// postpone returns dueAt, or the end of the pause if that is later.
func (g *pairingGate) postpone(dueAt time.Time) time.Time {
	if g.notBefore.After(dueAt) {
		return g.notBefore
	}
	return dueAt
}

// dialPacer raises the delay before a dial, and the dial's timeout, after each timeout.
// A dial that fails at once costs the network little, and does not count.
type dialPacer struct {
	// timeoutCount is the number of dials and links that have timed out since the
	// last timely reply on a stable link.
	timeoutCount int
	// timedOut is set from a timeout until the next dial.
	timedOut bool
	// hasTriedReplacement allows one startDueReplacement until such a reply.
	hasTriedReplacement bool
}

func (p *dialPacer) recordTimeout() {
	p.timeoutCount++
	p.timedOut = true
}

// runAttempt calls dial, after a back-off if the previous one timed out.
func (p *dialPacer) runAttempt(ctx context.Context, dial func(context.Context) error) error {
	if p.timedOut {
		p.timedOut = false
		if err := sleep.For(ctx, timeoutBackoff.drawDelay(p.timeoutCount, 0)); err != nil {
			return err
		}
	}
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, min(connectTimeout<<min(p.timeoutCount, 16), maxDialTimeout))
	defer cancel()
	err := dial(ctx)
	// An overloaded gateway closes a waiting connection before the dial's timeout.
	if err != nil && time.Since(start) >= connectTimeout/2 {
		p.recordTimeout()
	}
	return err
}

// recordReplyTime notes that the gateway answered a request after replyTime.
func (n *connection) recordReplyTime(replyTime time.Duration, now time.Time) {
	link := n.link
	link.minReplyTime = min(link.minReplyTime, replyTime)
	if !n.detectCongestion(replyTime, now) && now.Sub(link.openedAt) >= stableConnectionAge {
		n.dialPacer = dialPacer{}
	}
}

// detectCongestion reports whether a wait for a reply is too long for the link, and
// then pauses new pairs.
func (n *connection) detectCongestion(wait time.Duration, now time.Time) bool {
	delay := wait - n.link.minReplyTime
	if delay <= congestedReplyDelay {
		return false
	}
	n.env.pairing.pause(delay, now)
	return true
}

// checkPairing returns a refusal while new pairs would add to congestion.
func (n *connection) checkPairing(now time.Time) *Error {
	if sentAt := n.env.requests.findOldestAttempt(); !sentAt.IsZero() {
		n.detectCongestion(now.Sub(sentAt), now)
	}
	pause := n.env.pairing.notBefore.Sub(now)
	if pause <= 0 {
		return nil
	}
	return &Error{
		Reason: protocol.CodeOverloaded, RetryAfterMillis: uint32(pause.Milliseconds() + 1),
		Message: "new pairs are paused because the service is overloaded",
	}
}
