package client

import (
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// A viewer that holds the ticket for its next title can move its pairs there without the service. The
// tracker then learns of the new title from the next frame that leaves anyway.

// PrepareTitle keeps a ticket for title, which the viewer is likely to announce next, and costs no frame
// before the periodic one. A later call replaces title, and an empty one ends the preparation.
func (c *Client) PrepareTitle(title string) error {
	if err := checkTitle(title); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s, now := &c.swarm, time.Now()
	switch {
	case title == "" || c.config.PeerKey == (protocol.PeerKey{}):
		s.nextTickets = nil
	case s.nextTickets == nil || s.nextTickets.titleName != title:
		s.nextTickets = &ticketRenewer{env: s.env, needsGenerator: true, isForNextTitle: true, isNeeded: true, renewAt: now}
		s.nextTickets.setTitle(title)
		c.schedule(now)
	}
	return nil
}

// RequestGenerators makes each later ticket for a new title include its Generator.
func (c *Client) RequestGenerators() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.swarm.tickets.needsGenerator = true
}

// ListGeneratorTickets returns the unexpired tickets that have a Generator: at most that of the
// announced title, and that of the prepared one.
func (c *Client) ListGeneratorTickets() (tickets []*Ticket) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, r := range []*ticketRenewer{&c.swarm.tickets, c.swarm.nextTickets} {
		if r != nil && r.current.Covers(r.title, false, time.Now()) && r.current.Generator != (protocol.TitleGenerator{}) {
			tickets = append(tickets, r.current)
		}
	}
	return tickets
}

// changeTitle precedes the first announcement of a title. It installs the prepared ticket if that covers announce.
func (s *swarm) changeTitle(announce *Announce, now time.Time) {
	// The gateway attributes a report to the title that is announced when it arrives.
	if s.published.Title != "" && (s.announce.Title == s.published.Title || s.announce.Title == "") {
		s.earlierReports = s.appendReport(s.earlierReports)
	}
	next := s.nextTickets
	if next == nil || next.titleName != announce.Title {
		return
	}
	s.nextTickets, s.tickets.needsGenerator = nil, true
	if next.current.Covers(next.title, announce.Premium, now) {
		s.tickets.setTitle(announce.Title)
		s.tickets.isPremium = announce.Premium
		s.tickets.install(next.current)
	}
}

// canDeferTitle reports whether the viewer can pair in the title of announce before the tracker knows of it.
func (s *swarm) canDeferTitle(announce *Announce, now time.Time) bool {
	r := &s.tickets
	return s.published.Title != "" && r.titleName == announce.Title && r.current.Covers(r.title, announce.Premium, now)
}

// isNextTicketDue reports whether a frame at now takes the request for the ticket of the prepared title.
func (s *swarm) isNextTicketDue(now time.Time) bool {
	return s.nextTickets != nil && s.announce.Title != "" && s.nextTickets.isRenewalDue(now)
}

// startNextTicketRenewal adds the request for that ticket to a frame that is being sent, if it is due.
func (s *swarm) startNextTicketRenewal(now time.Time) {
	next := s.nextTickets
	if next != nil && next.isPremium != s.published.Premium {
		next.isPremium, next.isNeeded = s.published.Premium, true
		if !next.current.Covers(next.title, next.isPremium, now) {
			next.renewAt = now
		}
	}
	if s.isNextTicketDue(now) {
		next.startDueRenewal(now)
	}
}

// renewTickets follows a new connection or login. The reply names the connection's address, and
// the login may allow a title that was refused.
func (s *swarm) renewTickets(now time.Time) {
	s.tickets.recordConnection(now)
	if s.nextTickets != nil {
		s.nextTickets.isNeeded = true
		s.nextTickets.recordConnection(now)
	}
}
