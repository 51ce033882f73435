package peer

import (
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// This file has what a Peer knows of its own NAT, and of where its neighbours are.

const (
	// minFilteredCount is the number of consecutive failures with viewers behind a symmetric NAT
	// from which the Peer takes its NAT for port-restricted. One may be the other viewer's exit.
	minFilteredCount = 2
	// filterEvidenceLifetime bounds the effect of viewers that lie about their NAT.
	filterEvidenceLifetime = 10 * time.Minute
)

// filterEvidence holds the results of the Peer's pairs with viewers behind a symmetric NAT. A browser
// cannot measure the filter of its NAT, but such a pair connects only if the filter is open.
type filterEvidence struct {
	// reported is the transport's reachability when the evidence was collected.
	reported     protocol.Reachability
	hasConnected bool
	failureCount int
	updatedAt    time.Time
}

func (e *filterEvidence) isCurrent(reported protocol.Reachability, now time.Time) bool {
	return reported == e.reported && now.Sub(e.updatedAt) < filterEvidenceLifetime
}

func (e *filterEvidence) recordResult(reported protocol.Reachability, isConnected bool, now time.Time) {
	if !e.isCurrent(reported, now) {
		*e = filterEvidence{reported: reported}
	}
	e.updatedAt = now
	if isConnected {
		e.hasConnected, e.failureCount = true, 0
	} else {
		e.failureCount++
	}
}

// refine returns reported, with the filter that the evidence shows.
func (e *filterEvidence) refine(reported protocol.Reachability, now time.Time) protocol.Reachability {
	switch {
	case reported.NAT != protocol.NATEndpointIndependent || !e.isCurrent(reported, now):
	case e.failureCount >= minFilteredCount:
		reported.NAT = protocol.NATPortRestricted
	case e.hasConnected:
		reported.NAT = protocol.NATOpen
	}
	return reported
}

// readReachability returns what a Peer with the given transports announces before it has tried any pair. A NAT
// that blocks one transport may pass another, so the result is the zero value unless there is exactly one.
func readReachability(transports []Transport) protocol.Reachability {
	if len(transports) == 1 {
		if reporter, isReporter := transports[0].(ReachabilityReporter); isReporter {
			return reporter.Reachability()
		}
	}
	return protocol.Reachability{}
}

// Reachability returns what the Peer knows of its NAT and its address families.
func (p *Peer) Reachability() protocol.Reachability {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getReachabilityLocked(time.Now())
}

func (e *environment) getReachabilityLocked(now time.Time) protocol.Reachability {
	return e.filterEvidence.refine(readReachability(e.transports), now)
}

// recordConnection takes err, the result of an offer that was answered, as evidence of the Peer's own NAT.
func (r *pair) recordConnection(err error) {
	p := r.peer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	reported := readReachability(p.transports)
	// ICE needs longer to fail, so an earlier error has another cause, such as a seek.
	isWithdrawn := err != nil && time.Since(r.stateSince) < minConnectingTime
	if protocol.TestsFilter(r.reachability, reported) && r.proximity != protocol.ProximityAddress && !isWithdrawn {
		p.filterEvidence.recordResult(reported, err == nil, time.Now())
	}
}

// getLocality returns that of the Peer's ticket, or the zero value before it has one.
func (c *credentials) getLocality() *protocol.TicketLocality {
	if c.ticket == nil {
		return new(protocol.TicketLocality)
	}
	return &c.ticket.Ticket.Locality
}

// setTicketLocked records a verified ticket of the remote viewer.
func (r *pair) setTicketLocked(ticket *protocol.Ticket) {
	r.ticket, r.proximity = ticket, r.peer.credentials.getLocality().MeasureProximity(&ticket.Locality)
}

// checkPolicies returns an error unless the networks of two viewers allow their pair.
func checkPolicies(uploader, downloader *protocol.TicketLocality) error {
	if protocol.AllowsPair(uploader.Policy, downloader.Policy, uploader.MeasureProximity(downloader)) {
		return nil
	}
	return fmt.Errorf("the networks' policies, %v and %v, forbid the pair", uploader.Policy, downloader.Policy)
}
