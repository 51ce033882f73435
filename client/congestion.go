package client

import (
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// A gateway cannot refuse the load of a saturated network in front of it, so each
// client sheds its own. It pauses new pairs first, since the origin can replace
// them, and avoids new connections, each of which costs as much as dozens
// of requests. journal/decisions/congestion.md has the measurements behind the values.
const (
	// congestedReplyDelay is the excess over a link's fastest reply that indicates congestion.
	congestedReplyDelay = 250 * time.Millisecond
	// uncongestedReplyTime ends the pause of a backlog.
	uncongestedReplyTime = time.Second
	// maxProbeDelay spreads the probes of clients whose late replies arrive together.
	maxProbeDelay = 3 * time.Second
	// pairingPauseFactor converts that excess to a pause, of at most maxPairingPause.
	pairingPauseFactor = 16
	maxPairingPause    = 30 * time.Second
	// Behind a long queue, the pause is random, and up to queuedPairingPauseFactor times the reply
	// time. The queue must drain, and the viewers that have waited must log in, before all pair again.
	queuedPairingPauseFactor = 32
	maxQueuedPairingPause    = 4 * time.Minute
	// Dials that have timed out for minAdmissionWait indicate that many viewers wait for admission.
	// The first pairs cost more packets than the login, so they pause for up to admissionPauseFactor times that wait.
	minAdmissionWait     = 30 * time.Second
	admissionPauseFactor = 2
)

// pairingGate pauses new pairs while the service is overloaded.
type pairingGate struct {
	// notBefore delays FindPeers and standby chains, and refuses offers.
	notBefore time.Time
	// hasCommitment is set by the first commitment. Until then only pauseAfterAdmission has an effect.
	hasCommitment bool
}

// pause suspends new pairs because overload has delayed a request by delay.
func (g *pairingGate) pause(delay time.Duration, now time.Time) {
	g.extendPause(min(delay*pairingPauseFactor, maxPairingPause), now)
}

func (g *pairingGate) extendPause(duration time.Duration, now time.Time) {
	if until := now.Add(duration); g.hasCommitment && until.After(g.notBefore) {
		g.notBefore = until
	}
}

// pauseAfterAdmission leaves the network to the logins of the viewers that still wait.
func (g *pairingGate) pauseAfterAdmission(pacer *dialPacer, now time.Time) {
	if wait := now.Sub(pacer.failingSince); pacer.hasSlowFailure() && wait >= minAdmissionWait {
		g.notBefore = g.postpone(now.Add(drawJitteredDelay(min(wait*admissionPauseFactor, maxQueuedPairingPause), 0)))
	}
}

// postpone returns dueAt, or the end of the pause if that is later.
func (g *pairingGate) postpone(dueAt time.Time) time.Time {
	if g.notBefore.After(dueAt) {
		return g.notBefore
	}
	return dueAt
}

// recordReplyTime notes that the gateway answered a request after replyTime.
func (n *connection) recordReplyTime(replyTime time.Duration, now time.Time) {
	link := n.link
	link.minReplyTime = min(link.minReplyTime, replyTime)
	n.paceBacklog(replyTime, now)
	if replyTime >= requestFailoverDelay && link.outage.lastRequest == nil {
		// The host is alive, so until the next timely reply, a silence is probably congestion too.
		n.replacer.notBefore = findLatest(n.replacer.notBefore, now.Add(drawJitteredDelay(replacementBackoff.limit, 0)))
	}
	// A link that has recovered from a late reply has proved as much as an old one.
	isStable := now.Sub(link.openedAt) >= stableConnectionAge || !link.probeAt.IsZero() && replyTime < uncongestedReplyTime
	switch isTimely := !n.detectCongestion(replyTime, now) && link.outage.lastRequest == nil; {
	case isTimely && isStable:
		n.resetBackoff()
	case isTimely && replyTime < uncongestedReplyTime && n.replacer.notBefore.After(link.openedAt.Add(stableConnectionAge)):
		// An idle client gets no further reply by which the link could prove itself.
		n.replacer.notBefore = link.openedAt.Add(stableConnectionAge)
	}
}

// paceBacklog skips the period that a very late reply has made the client miss, since catching
// up would prolong the congestion. Unless TCP has measured a long queue, one small request shows
// whether that has already ended, which also allows speculative dials again.
func (n *connection) paceBacklog(replyTime time.Duration, now time.Time) {
	if replyTime < uncongestedReplyTime {
		n.env.backlogNotBefore = time.Time{}
	} else if replyTime >= requestFailoverDelay && !n.env.isBacklogPaused(now) && !n.env.closing {
		if n.link.hasQueueDelay() {
			n.env.pairing.extendPause(drawJitteredDelay(min(replyTime*queuedPairingPauseFactor, maxQueuedPairingPause), 0), now)
		}
		if n.env.backlogNotBefore = now.Add(2 * replyTime); 2*replyTime > ExchangeInterval {
			// A gateway releases such replies together, so equal pauses would end in one burst.
			n.env.backlogNotBefore = now.Add(drawJitteredDelay(ExchangeInterval, 0))
		}
		n.link.needsProbe, n.link.probeAt = !n.link.hasQueueDelay(), now.Add(drawJitteredDelay(maxProbeDelay, 0))
	}
}

// repeatProbe follows the end of an outage on link. If that began with a recent late refusal, its retry has
// taken the place of the probe, and a reply during an outage does not allow speculative dials again.
func (n *connection) repeatProbe(link *link, now time.Time) {
	if now.Sub(link.probeAt) < maxProbeDelay && !n.env.isBacklogPaused(now) && !n.env.closing {
		n.env.requests.startRequest(now.Add(drawJitteredDelay(maxProbeDelay, 0)), &protocol.GetBalance{}, new(Balance), func(Timing, *Error) {}).once = true
	}
}

// queueDelayReader is implemented by a Conn that can read the statistics of its TCP.
type queueDelayReader interface {
	// readQueueDelay returns the excess of the smoothed round trip over the shortest, or 0.
	readQueueDelay() time.Duration
}

// hasQueueDelay reports whether TCP has just measured a round trip that would fail a probe. It
// times the copy of a segment that has arrived, so an outage that has ended leaves no such sample.
func (l *link) hasQueueDelay() bool {
	const smoothingDivisor = 8 // RFC 6298
	reader, ok := l.conn.(queueDelayReader)
	return ok && reader.readQueueDelay() >= uncongestedReplyTime/smoothingDivisor
}

func (e *environment) isBacklogPaused(now time.Time) bool {
	return now.Before(e.backlogNotBefore) && !e.closing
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
