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
	// Generator is zero unless PrepareTitle or RequestGenerators has been called.
	Generator  protocol.TitleGenerator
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

// ticketRenewer keeps a ticket for the announced title or for the prepared one, unless Config.PeerKey is zero.
type ticketRenewer struct {
	env *environment

	current *Ticket
	// isForNextTitle marks the renewer of PrepareTitle, whose tickets no handler receives.
	isForNextTitle, needsGenerator bool
	// titleName, its digest title, and isPremium describe the ticket that is needed.
	titleName string
	title     protocol.TitleDigest
	isPremium bool
	isNeeded  bool
	// renewAt is when the next frame takes a request, and dueAt when one forces a frame.
	renewAt, dueAt time.Time
	isRequested    bool
	refusalCount   int
	// lastRefusal is valid if refusalCount is positive.
	lastRefusal *Error
}

// TicketRefusal returns the gateway's final answer to the last request for a ticket of the announced
// title if that was a refusal, and otherwise nil.
func (c *Client) TicketRefusal() *Error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r := &c.swarm.tickets; r.refusalCount > 0 {
		return r.lastRefusal
	}
	return nil
}

// RenewTicket asks for a new ticket, and so for the gateways' current keys, once the
// present one is a minute old.
func (c *Client) RenewTicket() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r := &c.swarm.tickets; r.current != nil && r.refusalCount == 0 {
		r.dueAt = findEarliest(r.dueAt, r.current.receivedAt.Add(time.Minute))
		r.renewAt = findEarliest(r.renewAt, r.dueAt)
		c.schedule(time.Now())
	}
}

// recordAnnounce notes the announcement that is being sent.
func (r *ticketRenewer) recordAnnounce(announce *Announce, isNewTitle bool, now time.Time) {
	if r.isNeeded = announce.Title != "" && r.env.config.PeerKey != (protocol.PeerKey{}); !r.isNeeded {
		return
	}
	if isNewTitle {
		r.setTitle(announce.Title)
	}
	if r.isPremium = announce.Premium; r.refusalCount == 0 && !r.current.Covers(r.title, r.isPremium, now) {
		r.renewAt, r.dueAt = now, now
	}
}

func (r *ticketRenewer) setTitle(title string) {
	r.titleName, r.title, r.refusalCount = title, protocol.DigestTitle(title), 0
}

// recordConnection renews the ticket, since its reply names the connection's address.
func (r *ticketRenewer) recordConnection(now time.Time) { r.renewAt, r.refusalCount = now, 0 }

func (r *ticketRenewer) isRenewalDue(now time.Time) bool {
	return r.isNeeded && !r.isRequested && isDue(r.renewAt, now)
}

// findDeadline returns when the lack of a ticket forces a frame, or zero.
func (r *ticketRenewer) findDeadline() time.Time {
	if !r.isNeeded || r.isRequested {
		return time.Time{}
	}
	return r.dueAt
}

// startDueRenewal adds a request to a frame that is being sent.
func (r *ticketRenewer) startDueRenewal(now time.Time) {
	if !r.isRenewalDue(now) {
		return
	}
	r.isRequested = true
	issued := new(protocol.TitleTicketIssued)
	var request, reply Message = &protocol.IssueTicket{Key: r.env.config.PeerKey}, &issued.TicketIssued
	if r.needsGenerator {
		request, reply = &protocol.IssueTitleTicket{Key: r.env.config.PeerKey, Title: r.titleName, Premium: r.isPremium}, issued
	}
	r.env.requests.startRequest(now, request, reply, func(timing Timing, refusal *Error) {
		r.isRequested = false
		if refusal != nil {
			// Only another login can change a final refusal of a title that the viewer has not even announced.
			r.isNeeded = r.isNeeded && (!r.isForNextTitle || refusal.Reason.Retryable())
			r.refusalCount, r.lastRefusal = r.refusalCount+1, refusal
			r.renewAt = timing.DoneAt.Add(drawRetryDelay(refusalBackoff.FindCeiling(r.refusalCount), 0))
			r.dueAt = r.renewAt.Add(ExchangeInterval)
			return
		}
		r.install(&Ticket{TicketIssued: issued.TicketIssued, Generator: issued.Generator, receivedAt: timing.DoneAt})
	})
}

func (r *ticketRenewer) install(issued *Ticket) {
	now := issued.receivedAt
	lifetime := max(time.Duration(issued.Ticket.ExpiresAt-issued.IssuedAt)*time.Second, time.Second)
	delay := max(lifetime-ticketRenewalMargin, lifetime/2)
	if r.current == nil && !r.isForNextTitle {
		delay = rand.N(delay) // Viewers that join together would otherwise renew together.
	}
	r.current, r.refusalCount, r.renewAt, r.dueAt = issued, 0, now.Add(delay), now.Add(lifetime)
	if r.isForNextTitle {
		return
	}
	if !issued.Covers(r.title, r.isPremium, now) {
		// The announcement changed while the request was in flight, or was refused.
		r.renewAt, r.dueAt = now, now.Add(time.Second)
	}
	queueCallback(r.env, r.env.config.Handlers.Ticket, issued)
}
