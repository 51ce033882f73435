package client

import (
	"math/rand/v2"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// ticketRenewalMargin is the remaining lifetime at which a ticket is renewed with the
// next frame. It covers two periodic frames.
const ticketRenewalMargin = 2 * ExchangeInterval

// Ticket is a viewer's ticket, with what it needs to check those of others. It is immutable.
type Ticket struct {
	protocol.TicketIssued
	receivedAt time.Time
}

// ServiceTime returns the gateways' time when the device's clock shows now. It does not
// depend on how that clock is set.
func (t *Ticket) ServiceTime(now time.Time) time.Time {
	// The monotonic clock stops while a device sleeps, and the wall clock can be set back.
	return time.Unix(t.IssuedAt, 0).Add(max(now.Sub(t.receivedAt), now.Sub(t.receivedAt.Round(0))))
}

// Covers reports whether the ticket is unexpired, and allows the announced title.
func (t *Ticket) Covers(title protocol.TitleDigest, isPremium bool, now time.Time) bool {
	return t != nil && t.Ticket.Title == title && (t.Ticket.Premium || !isPremium) && t.ServiceTime(now).Unix() < t.Ticket.ExpiresAt
}

// ticketKeeper keeps a ticket for the announced title, unless Config.PeerKey is zero.
type ticketKeeper struct {
	env *environment

	current *Ticket
	// title and isPremium describe the last announcement that was sent.
	title     protocol.TitleDigest
	isPremium bool
	isNeeded  bool
	// renewAt is when the next frame takes a request, and dueAt when one forces a frame.
	renewAt, dueAt time.Time
	isRequested    bool
	refusalCount   int
}

// RenewTicket asks for a new ticket, and so for the gateways' current keys, once the
// present one is a minute old.
func (c *Client) RenewTicket() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if k := &c.swarm.tickets; k.current != nil && k.refusalCount == 0 {
		k.dueAt = findEarliest(k.dueAt, k.current.receivedAt.Add(time.Minute))
		k.renewAt = findEarliest(k.renewAt, k.dueAt)
		c.schedule(time.Now())
	}
}

// recordAnnounce notes the announcement that is being sent.
func (k *ticketKeeper) recordAnnounce(announce *Announce, isNewTitle bool, now time.Time) {
	if k.isNeeded = announce.Title != "" && k.env.config.PeerKey != (protocol.PeerKey{}); !k.isNeeded {
		return
	}
	if isNewTitle {
		k.title, k.refusalCount = protocol.DigestTitle(announce.Title), 0
	}
	if k.isPremium = announce.Premium; k.refusalCount == 0 && !k.current.Covers(k.title, k.isPremium, now) {
		k.renewAt, k.dueAt = now, now
	}
}

// recordConnection renews the ticket, since its reply names the connection's address.
func (k *ticketKeeper) recordConnection(now time.Time) { k.renewAt, k.refusalCount = now, 0 }

func (k *ticketKeeper) isRenewalDue(now time.Time) bool {
	return k.isNeeded && !k.isRequested && isDue(k.renewAt, now)
}

// findDeadline returns when the lack of a ticket forces a frame, or zero.
func (k *ticketKeeper) findDeadline() time.Time {
	if !k.isNeeded || k.isRequested {
		return time.Time{}
	}
	return k.dueAt
}

// startDueRenewal adds a request to a frame that is being sent.
func (k *ticketKeeper) startDueRenewal(now time.Time) {
	if !k.isRenewalDue(now) {
		return
	}
	k.isRequested = true
	issued := new(Ticket)
	k.env.requests.startRequest(now, &protocol.IssueTicket{Key: k.env.config.PeerKey, Batched: true}, &issued.TicketIssued, func(timing Timing, refusal *Error) {
		k.isRequested, issued.receivedAt = false, timing.DoneAt
		if refusal != nil {
			k.refusalCount++
			k.renewAt = timing.DoneAt.Add(refusalBackoff.drawDelay(k.refusalCount, 0))
			k.dueAt = k.renewAt.Add(ExchangeInterval)
			return
		}
		k.install(issued)
	})
}

func (k *ticketKeeper) install(issued *Ticket) {
	now := issued.receivedAt
	lifetime := max(time.Duration(issued.Ticket.ExpiresAt-issued.IssuedAt)*time.Second, time.Second)
	delay := max(lifetime-ticketRenewalMargin, lifetime/2)
	if k.current == nil {
		delay = rand.N(delay) // Viewers that join together would otherwise renew together.
	}
	k.current, k.refusalCount, k.renewAt, k.dueAt = issued, 0, now.Add(delay), now.Add(lifetime)
	if !issued.Covers(k.title, k.isPremium, now) {
		// The announcement changed while the request was in flight, or was refused.
		k.renewAt, k.dueAt = now, now.Add(time.Second)
	}
	queueCallback(k.env, k.env.config.Handlers.Ticket, issued)
}
