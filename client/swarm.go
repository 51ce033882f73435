package client

import (
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// withdrawalDelay lets a viewer that leaves its swarm in order to close say so in its last frame.
	withdrawalDelay = time.Second
	// positionTolerance is the error of the tracker's extrapolated position, in
	// chunks, above which a change is significant.
	positionTolerance = 64
)

// swarm is the exchange with the tracker and, through the gateway, with other viewers.
type swarm struct {
	env *environment
	// announce is the latest announcement, and published the one that the tracker has.
	announce, published timedAnnounce
	// hasOfferedUpload is true if the tracker has had spare capacity since the last retirement of the handles.
	hasOfferedUpload bool
	announceChanged  bool
	// announceDeadline is zero if the change only accompanies other messages.
	announceDeadline time.Time
	findingPeers     bool
	// heldReply is nil, except while the candidates of a Join wait for their pairing time. Other searches share it.
	heldReply *protocol.Peers
	// deferredCandidateCount is the argument of FindPeersLater, or 0.
	deferredCandidateCount int
	// deferredRequests start other requests that wait for a frame.
	deferredRequests []func(now time.Time)
	report           Report
	// reportDeadline is zero unless the report forces a frame.
	reportDeadline time.Time
	outcomes       []protocol.Outcome
	// earlierReports holds the encoded reports on the published title, once another has been announced.
	earlierReports []byte
	tickets        ticketRenewer
	// nextTickets is nil unless PrepareTitle has named a title that has not been announced since.
	nextTickets *ticketRenewer
	// signals and releases hold encoded messages. Only releases outlive a connection.
	signals, releases [][]byte
	// signalDeadline is zero if signals is empty.
	signalDeadline time.Time
}

// timedAnnounce is an announcement with the time at which its Position was exact.
type timedAnnounce struct {
	Announce
	at time.Time
}

func (a *timedAnnounce) extrapolatePosition(now time.Time) uint32 {
	return a.Position + uint32(now.Sub(a.at).Minutes()*float64(a.ChunksPerMinute))
}

// Announce sets what the tracker knows of the viewer; the client fills in Nonce.
// A new title is sent at once, and an empty one, which leaves the swarm, within 1 s. A title
// whose ticket PrepareTitle has fetched, a seek, a new rendition,
// or upload capacity that appears or ends, joins the periodic frame. Other changes
// wait for the next frame, so frequent calls cost nothing.
func (c *Client) Announce(announce Announce) error {
	if err := checkTitle(announce.Title); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.swarm.setAnnounce(announce, now)
	if c.scheduleAt(c.swarm.announceDeadline, now); len(c.callbacks) > 0 {
		c.schedule(now)
	}
	return nil
}

func (s *swarm) setAnnounce(announce Announce, now time.Time) {
	published := &s.published
	if announce.Title != "" && announce.Title != s.announce.Title {
		s.changeTitle(&announce, now)
	}
	s.announce, s.announceChanged = timedAnnounce{announce, now}, true
	positionError := int64(announce.Position) - int64(published.extrapolatePosition(now))
	switch {
	case announce.Title == "" && published.Title != "":
		s.announceDeadline = findEarliest(s.announceDeadline, now.Add(withdrawalDelay))
	case announce.Title != published.Title && !s.canDeferTitle(&announce, now):
		s.announceDeadline = now
	case announce.Title != published.Title,
		announce.Rendition != published.Rendition || announce.Entitlement != published.Entitlement,
		(announce.SpareKbps == 0) != (published.SpareKbps == 0),
		max(positionError, -positionError) > positionTolerance:
		s.announceDeadline = findEarliest(s.announceDeadline, s.env.times.PeriodicAt())
	}
}

// FlushAnnounce sends a waiting announcement now, at the cost of a frame.
func (c *Client) FlushAnnounce() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); c.swarm.announceChanged {
		c.swarm.announceDeadline = now
		c.schedule(now)
	}
}

// announceAgain repeats the current announcement no later than deadline.
func (s *swarm) announceAgain(deadline time.Time) {
	if s.announce.Title != "" {
		s.announceChanged, s.announceDeadline = true, findEarliest(s.announceDeadline, deadline)
	}
}

// FindPeers asks for up to count (at most 24) uploaders that suit the last
// Announce, and passes them to Handlers.Peers. Calls made while a request is
// pending share its reply.
func (c *Client) FindPeers(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.swarm.findPeers(count, now)
	c.schedule(now)
}

// FindPeersLater is FindPeers, but waits for a frame that leaves anyway, at most 55 s.
func (c *Client) FindPeersLater(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.swarm.deferredCandidateCount == 0 {
		c.swarm.deferredCandidateCount = max(count, 0)
		c.schedule(time.Now())
	}
}

func (s *swarm) findPeers(count int, now time.Time) {
	if count <= 0 || s.findingPeers || s.heldReply != nil {
		return
	}
	s.findingPeers = true
	reply := new(protocol.Peers)
	s.env.requests.startRequest(s.env.times.FindPairTime(now), &protocol.FindPeers{Count: uint8(min(count, protocol.MaxPeersPerReply))}, reply, func(_ Timing, refusal *Error) {
		s.findingPeers = false
		if refusal != nil {
			reply.Candidates = nil
		}
		queueCallback(s.env, s.env.config.Handlers.Peers, reply.Candidates)
	})
}

// recordConnection prepares the first frame of a connection.
func (s *swarm) recordConnection(now time.Time) {
	s.signals, s.signalDeadline = nil, time.Time{}
	s.announceAgain(now)
	s.renewTickets(now)
}

// findDeadline returns when a message of the swarm forces a frame, or zero.
func (s *swarm) findDeadline(now time.Time) time.Time {
	return findEarliest(s.findSignalDeadline(now), s.announceDeadline, s.reportDeadline, s.tickets.findDeadline())
}

// startDeferredRequests adds the requests that wait for a frame to one that is being sent.
func (s *swarm) startDeferredRequests(now time.Time) {
	s.tickets.startDueRenewal(now)
	s.startNextTicketRenewal(now)
	if s.published.Title != "" {
		s.findPeers(s.deferredCandidateCount, now)
	}
	for _, start := range s.deferredRequests {
		start(now)
	}
	s.deferredCandidateCount, s.deferredRequests = 0, nil
}

// hasDeferredWork reports whether a message of the swarm waits for the periodic frame.
func (s *swarm) hasDeferredWork() bool {
	periodicAt := s.env.times.PeriodicAt()
	return s.deferredCandidateCount+len(s.deferredRequests)+len(s.releases) > 0 ||
		s.tickets.isRenewalDue(periodicAt) || s.isNextTicketDue(periodicAt)
}

// appendMessages appends the messages that have no reply. The announcement
// precedes the others, because offers and FindPeers depend on it.
func (s *swarm) appendMessages(frame []byte, nonce payword.Nonce, now time.Time) []byte {
	frame, s.earlierReports = append(frame, s.earlierReports...), nil
	if s.published.Title != "" && s.announce.Title == "" {
		frame = s.appendReport(frame) // The gateway attributes it to the title that is announced when it arrives.
	}
	if s.announceChanged {
		s.tickets.recordAnnounce(&s.announce.Announce, s.announce.Title != s.published.Title, now)
		s.published = timedAnnounce{s.announce.Announce, now}
		s.published.Position = s.announce.extrapolatePosition(now)
		s.published.Nonce, s.hasOfferedUpload = nonce, s.hasOfferedUpload || s.published.SpareKbps > 0
		s.announceChanged, s.announceDeadline = false, time.Time{}
		frame = protocol.AppendMessage(frame, 0, &s.published.Announce)
	}
	if frame = s.appendSignals(s.appendReport(frame), &s.signals); len(s.signals) == 0 {
		s.signalDeadline = time.Time{}
	}
	return s.appendSignals(frame, &s.releases)
}
