package gateway

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

func newNoTrackerError() *protocol.Error {
	return &protocol.Error{Reason: protocol.CodeUnavailable, RetryAfterMillis: 250, Message: "the gateway cannot reach the title's tracker"}
}

// AddTracker implements router.TrackerHandler. It takes the mutex.
func (h *hub) AddTracker(tracker router.Tracker) {
	h.update(func() {
		h.trackers.AddLink(tracker, h.viewers.route)
		h.startResync(tracker.BrokerID())
	})
}

// RemoveTracker implements router.TrackerHandler. It takes the mutex.
func (h *hub) RemoveTracker(tracker router.Tracker) {
	h.update(func() {
		link := h.trackers.RemoveLink(tracker)
		h.startResync(tracker.BrokerID())
		for link.HasRequests() {
			switch v, request := h.completeRequest(link); {
			case v == nil:
			case findSeedSearch(request) != nil:
				h.sendRefusal(v, request.RequestID, newNoTrackerError())
			default:
				h.sendSearch(v, request)
			}
		}
	})
}

// syncMember brings the tracker of v's title up to date.
func (h *hub) syncMember(v *viewer) {
	if m := &v.membership; h.trackers.AssignTracker(m, v.peer) {
		m.Unlisted = h.mustUnlist(v)
		h.trackers.SendMembership(m, v.peer, v.account.ID, h.now)
	}
}

// leaveSwarm has no effect outside a swarm.
func (h *hub) leaveSwarm(v *viewer) {
	h.trackers.LeaveTracker(&v.membership, v.peer)
	v.membership = trackerclient.Membership{}
}

// forwardTrackerRequest passes message, the valid encoding of request, to tracker, which may be nil.
func (h *hub) forwardTrackerRequest(v *viewer, tracker *trackerclient.Link, request trackerclient.Request, message protocol.RawMessage) *protocol.Error {
	if tracker == nil {
		return newNoTrackerError()
	}
	if refusal := v.checkPendingCount(); refusal != nil {
		return refusal
	}
	h.trackers.SendRequest(tracker, request, message)
	h.beginRequest(v)
	return nil
}

// completeRequest removes the oldest request of link. The viewer is nil if it has left.
func (h *hub) completeRequest(link *trackerclient.Link) (v *viewer, request trackerclient.Request) {
	request = link.TakeOldestRequest()
	if v = h.viewers.findViewer(request.Peer); v != nil {
		v.pendingCount--
	}
	return v, request
}

// ReceiveItems implements router.TrackerHandler. It takes the mutex.
func (h *hub) ReceiveItems(tracker router.Tracker, items []byte) (err error) {
	h.update(func() {
		link := h.trackers.FindLink(tracker)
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

func (h *hub) handleItem(link *trackerclient.Link, peer protocol.PeerID, message protocol.RawMessage) error {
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
	case !link.IsOldestRequest(peer, message.RequestID()):
		// The request was refused or repeated while the tracker was unavailable.
	default:
		switch v, request := h.completeRequest(link); {
		case v == nil || h.continueSeedSearch(v, findSeedSearch(request), message) || h.postponeFirstSearch(v, link, request, message):
		case findJoin(request) != nil:
			h.handleJoinCandidates(findJoin(request), message)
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
	for _, link := range h.trackers.Links {
		h.trackers.RegisterRoute(link, h.viewers.route)
	}
}

// awaitsFirstSearch reports whether an Open will follow a tracker's reply. It takes the mutex.
func (h *hub) awaitsFirstSearch() bool {
	h.lock()
	defer h.unlock()
	return h.trackers.HasUrgentRequest()
}
