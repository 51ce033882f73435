package gateway

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// trackerLink is an available tracker.
type trackerLink struct {
	router.Tracker
	// removed is true once the tracker has become unavailable. If it returns, it has a new link.
	removed bool
	// requests holds the unanswered requests, oldest first.
	requests []trackerRequest
}

type trackerRequest struct {
	peer      protocol.PeerID
	requestID uint32
	// candidateCount is protocol.FindPeers.Count.
	candidateCount uint8
	// join is nil unless the request is the search of a Join.
	join *join
	// seed is nil unless the request is a FindSeedRange.
	seed *seedSearch
}

// membership is a viewer's announcement, which the gateway keeps to repeat it to a new tracker.
type membership struct {
	// tracker has the viewer as a member, or is nil.
	tracker *trackerLink
	// trackerEpoch is the hub's value when tracker was chosen.
	trackerEpoch uint32
	originKiB    uint32
	announcedAt  time.Duration
	// changed is true if tracker lacks the present state.
	changed bool
	// unlisted is true if tracker was told not to introduce the viewer.
	unlisted bool
	// announce has an empty title outside a swarm.
	announce protocol.Announce
}

func newNoTrackerError() *protocol.Error {
	return &protocol.Error{Reason: protocol.CodeUnavailable, RetryAfterMillis: 250, Message: "the gateway cannot reach the title's tracker"}
}

// computeTrackerScore must return the same value in every release.
func computeTrackerScore(key []byte, brokerID uint16) uint64 {
	return xxh3.HashSeed(key, uint64(brokerID))
}

// selectTracker returns the tracker of key by rendezvous hashing, or nil if none is
// available. Gateways that reach the same brokers agree, and the loss of a broker moves
// only its own keys.
func (h *hub) selectTracker(key []byte) (selected *trackerLink) {
	var bestScore uint64
	for _, candidate := range h.trackers {
		if score := computeTrackerScore(key, candidate.BrokerID()); selected == nil || score > bestScore {
			selected, bestScore = candidate, score
		}
	}
	return selected
}

func (h *hub) selectTitleTracker(title string) *trackerLink {
	h.scratch = append(h.scratch[:0], title...)
	return h.selectTracker(h.scratch)
}

// AddTracker implements router.TrackerHandler. It takes the mutex.
func (h *hub) AddTracker(tracker router.Tracker) {
	h.update(func() {
		h.trackers = append(h.trackers, &trackerLink{Tracker: tracker})
		h.register(tracker)
		h.startResync(tracker.BrokerID())
	})
}

func (h *hub) register(tracker router.Tracker) {
	tracker.Send(protocol.AppendMessage(wire.BeginItem(nil, 0), 0, &wire.Register{Route: h.viewers.route, Instance: h.instance}), true)
}

// RemoveTracker implements router.TrackerHandler. It takes the mutex.
func (h *hub) RemoveTracker(tracker router.Tracker) {
	h.update(func() {
		link := h.findTrackerLink(tracker)
		link.removed = true
		h.trackers = slices.DeleteFunc(h.trackers, func(other *trackerLink) bool { return other == link })
		h.startResync(tracker.BrokerID())
		for len(link.requests) > 0 {
			switch v, request := h.completeRequest(link); {
			case v == nil:
			case request.seed != nil:
				h.sendRefusal(v, request.requestID, newNoTrackerError())
			default:
				h.sendSearch(v, request)
			}
		}
	})
}

func (h *hub) findTrackerLink(tracker router.Tracker) *trackerLink {
	return h.trackers[slices.IndexFunc(h.trackers, func(link *trackerLink) bool { return link.Tracker == tracker })]
}

// syncMember brings the tracker of v's title up to date.
func (h *hub) syncMember(v *viewer) {
	m := &v.membership
	if m.announce.Title == "" {
		return
	}
	if m.tracker == nil || m.trackerEpoch != h.trackerEpoch {
		if selected := h.selectTitleTracker(m.announce.Title); selected != m.tracker {
			h.leaveTracker(v)
			m.tracker, m.changed = selected, true
		}
		m.trackerEpoch = h.trackerEpoch
	}
	if !m.changed || m.tracker == nil {
		return
	}
	state := wire.Member{Account: v.account.ID, Announce: m.announce, AgeMillis: uint32((h.now - m.announcedAt).Milliseconds()), OriginKiB: m.originKiB}
	if m.changed, m.originKiB, m.unlisted = false, 0, h.mustUnlist(v); m.unlisted {
		state.Announce.SpareKbps = 0
	}
	item := wire.BeginItem(h.scratch[:0], v.peer)
	encoder := codec.NewEncoder(protocol.BeginMessage(item, wire.TypeMember, 0))
	state.Transcode(&encoder)
	h.scratch = protocol.FinishMessage(encoder.Buffer(), len(item))
	m.tracker.Send(h.scratch, false)
}

// leaveSwarm has no effect outside a swarm.
func (h *hub) leaveSwarm(v *viewer) {
	h.leaveTracker(v)
	v.membership = membership{}
}

func (h *hub) leaveTracker(v *viewer) {
	if tracker := v.membership.tracker; tracker != nil && !tracker.removed {
		h.scratch = protocol.BeginMessage(wire.BeginItem(h.scratch[:0], v.peer), wire.TypeLeave, 0)
		tracker.Send(h.scratch, false)
	}
	v.membership.tracker = nil
}

// forwardTrackerRequest passes a valid request of v to tracker, which may be nil.
func (h *hub) forwardTrackerRequest(v *viewer, tracker *trackerLink, message protocol.RawMessage, urgent bool) *protocol.Error {
	if tracker == nil {
		return newNoTrackerError()
	}
	if refusal := v.checkPendingCount(); refusal != nil {
		return refusal
	}
	h.scratch = append(wire.BeginItem(h.scratch[:0], v.peer), message...)
	tracker.Send(h.scratch, urgent)
	tracker.requests = append(tracker.requests, trackerRequest{peer: v.peer, requestID: message.RequestID()})
	h.beginRequest(v)
	return nil
}

// completeRequest removes the oldest request of link. The viewer is nil if it has left.
func (h *hub) completeRequest(link *trackerLink) (v *viewer, request trackerRequest) {
	request = link.requests[0]
	link.requests = link.requests[1:]
	if v = h.viewers.findViewer(request.peer); v != nil {
		v.pendingCount--
	}
	return v, request
}

// ReceiveItems implements router.TrackerHandler. It takes the mutex.
func (h *hub) ReceiveItems(tracker router.Tracker, items []byte) (err error) {
	h.update(func() {
		link := h.findTrackerLink(tracker)
		for len(items) > 0 && err == nil {
			var peer protocol.PeerID
			var message protocol.RawMessage
			if peer, message, items, err = wire.SplitItem(items); err == nil {
				err = h.handleItem(link, peer, message)
			}
		}
	})
	return err
}

func (h *hub) handleItem(link *trackerLink, peer protocol.PeerID, message protocol.RawMessage) error {
	switch {
	case message.Type() == wire.TypeRelay:
		relay, err := wire.DecodeRelay(message)
		if err != nil {
			return fmt.Errorf("signal from the tracker of broker %d: %w", link.BrokerID(), err)
		}
		h.deliverSignal(link, peer, &relay)
	case message.Type() == wire.TypeFrozenPage:
		return h.handleFrozenPage(message)
	case message.Type() == wire.TypeRouteConflict:
		if wire.FindRoute(peer) == h.viewers.route {
			h.changeRoute()
		}
	case len(link.requests) == 0 || link.requests[0].peer != peer || link.requests[0].requestID != message.RequestID():
		// The request was refused or repeated while the tracker was unavailable.
	default:
		switch v, request := h.completeRequest(link); {
		case v == nil || h.continueSeedSearch(v, request.seed, message) || h.postponeFirstSearch(v, link, request, message):
		case request.join != nil:
			h.handleJoinCandidates(request.join, message)
		default:
			h.deliverTrackerReply(v, message)
			h.writeCompleteOutput(v)
		}
	}
	return nil
}

func (h *hub) deliverTrackerReply(v *viewer, message protocol.RawMessage) {
	if message.Type() == protocol.TypePeers && len(message.Body()) > 0 {
		h.metrics.Candidates.Add(float64(message.Body()[0]))
	} else if message.Type() == protocol.TypeSeedRange {
		message = filterSeedRange(v, message)
	}
	h.commitOutput(v, append(h.beginOutput(v), message...))
}

// changeRoute follows a collision with the route of another gateway. That shows when a
// gateway starts, so it has few viewers, which reconnect to get new peer IDs.
func (h *hub) changeRoute() {
	h.disconnectViewers()
	h.viewers.route = drawRoute()
	for _, link := range h.trackers {
		h.register(link)
	}
}

// awaitsFirstSearch reports whether an Open will follow a tracker's reply. It takes the mutex.
func (h *hub) awaitsFirstSearch() bool {
	h.lock()
	defer h.unlock()
	return slices.ContainsFunc(h.trackers, func(link *trackerLink) bool {
		return slices.ContainsFunc(link.requests, func(request trackerRequest) bool { return request.join != nil })
	})
}
