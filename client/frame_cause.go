package client

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// FrameCause names the work that forced a frame. The frame also carries other work that was waiting.
type FrameCause string

// The causes of a frame. If several are due, the first one in this list applies.
const (
	// FrameCauseLogin is the first frame of the first connection, and FrameCauseReconnect that of a later one.
	FrameCauseLogin     FrameCause = "login"
	FrameCauseReconnect FrameCause = "reconnect"
	// FrameCauseExit is a frame of a client that closes, suspends or leaves its swarm.
	FrameCauseExit FrameCause = "exit"
	// FrameCauseRetry repeats a request or a redemption that was refused or had no reply.
	FrameCauseRetry FrameCause = "retry"
	// FrameCauseJoin announces a new title.
	FrameCauseJoin FrameCause = "join"
	// FrameCausePeriodic carries the work that has waited for ExchangeInterval.
	FrameCausePeriodic FrameCause = "periodic"
	// FrameCauseAnswer accepts or declines another viewer's offer.
	FrameCauseAnswer FrameCause = "answer"
	// FrameCausePairing is a search, an offer or the request for a chain.
	FrameCausePairing FrameCause = "pairing"
	// FrameCauseRedemption is a redemption that cannot wait for the periodic frame.
	FrameCauseRedemption FrameCause = "redemption"
	// FrameCauseAnnouncement updates the tracker within a title.
	FrameCauseAnnouncement FrameCause = "announcement"
	// FrameCauseOther covers the rest, such as balance reads, purchases and pongs.
	FrameCauseOther FrameCause = "other"
)

func (e *environment) observeFrame(cause FrameCause) {
	if observe := e.config.Observer.Frame; observe != nil {
		observe(cause)
	}
}

func (e *environment) findLoginCause() FrameCause {
	if e.stats.Connections == 0 {
		return FrameCauseLogin
	}
	return FrameCauseReconnect
}

func (c *Client) findFrameCause(now time.Time) FrameCause {
	link, redeemAt := c.connection.link, c.redeemer.findDeadline()
	isNewTitle := c.swarm.announce.Title != c.swarm.published.Title
	hasSignal := isDue(c.swarm.signalDeadline, now)
	switch {
	case link.helloDue && !link.loggedIn:
		return c.findLoginCause()
	case c.closing, isNewTitle && c.swarm.announce.Title == "":
		return FrameCauseExit
	case c.requests.hasDueRequest(now, (*request).isRepeated), c.redeemer.hasDueRetry(now):
		return FrameCauseRetry
	case isNewTitle:
		return FrameCauseJoin
	case isDue(c.findExchangeDeadline(redeemAt), now):
		return FrameCausePeriodic
	case hasSignal && !slices.ContainsFunc(c.swarm.signals, isOffer):
		return FrameCauseAnswer
	case hasSignal, isDue(c.opener.findDeadline(), now), c.requests.hasDueRequest(now, (*request).isSearch):
		return FrameCausePairing
	case isDue(redeemAt, now):
		return FrameCauseRedemption
	case isDue(c.swarm.announceDeadline, now):
		return FrameCauseAnnouncement
	default:
		return FrameCauseOther
	}
}

func (q *requestQueue) hasDueRequest(now time.Time, matches func(*request) bool) bool {
	return slices.ContainsFunc(q.requests, func(pending *request) bool {
		return !pending.isInFlight() && isDue(pending.attemptAt, now) && matches(pending)
	})
}

func (r *request) isRepeated() bool { return r.AttemptCount > 0 }

func (r *request) isSearch() bool {
	return protocol.RawMessage(r.encoded).Type() == protocol.TypeFindPeers
}

func (r *redeemer) hasDueRetry(now time.Time) bool {
	return slices.ContainsFunc(r.claims, func(pending *claim) bool { return pending.isSubmittable() && isDue(pending.retryAt, now) })
}

func isOffer(encoded []byte) bool {
	var signal Signal
	return protocol.RawMessage(encoded).Decode(&signal) == nil && signal.Kind == SignalOffer
}
