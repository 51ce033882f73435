package hub

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// AddTracker implements router.TrackerHandler. It takes the mutex.
func (h *Hub) AddTracker(tracker router.Tracker) {
	h.Update(func() { h.trackers.AddLink(tracker, h.viewers.route) })
}

// RemoveTracker implements router.TrackerHandler. It takes the mutex.
func (h *Hub) RemoveTracker(tracker router.Tracker) {
	h.Update(func() {
		link := h.trackers.RemoveLink(tracker)
		for link.HasRequests() {
			switch v, request := h.searches.completeRequest(link); {
			case v == nil:
			case findSeedSearch(request) != nil:
				h.outbox.sendRefusal(v, request.RequestID, newNoTrackerError())
			default:
				h.searches.sendSearch(v, request)
			}
		}
	})
}

// ReceiveItems implements router.TrackerHandler. It takes the mutex.
func (h *Hub) ReceiveItems(tracker router.Tracker, items []byte) (err error) {
	h.Update(func() {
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

func (h *Hub) handleItem(link *trackerclient.Link, peer protocol.PeerID, message protocol.RawMessage) error {
	switch {
	case message.Type() == wire.TypeRelay:
		relay, err := wire.DecodeRelay(message)
		if err != nil {
			return fmt.Errorf("signal from the tracker of broker %d: %w", link.BrokerID(), err)
		}
		h.signals.deliverSignal(link, peer, &relay)
	case trackerclient.IsNotice(message):
		return h.trackers.HandleNotice(link, message)
	case message.Type() == wire.TypeFrozenPage:
		if h.ReceiveFrozenPage != nil {
			return h.ReceiveFrozenPage(message)
		}
	case message.Type() == wire.TypeRouteConflict:
		if wire.FindRoute(peer) == h.viewers.route {
			h.changeRoute()
		}
	case !link.IsOldestRequest(peer, message.RequestID()):
		// The request was refused or repeated while the tracker was unavailable.
	default:
		switch v, request := h.searches.completeRequest(link); {
		case v == nil || h.searches.continueSeedSearch(v, findSeedSearch(request), message) || h.searches.postponeFirstSearch(v, request, message):
		case findJoin(request) != nil:
			h.joins.handleJoinCandidates(v, findJoin(request), message)
		default:
			h.searches.deliverTrackerReply(v, message)
			h.outbox.writeCompleteOutput(v)
		}
	}
	return nil
}

// changeRoute follows a collision with the route of another gateway. That shows when a
// gateway starts, so it has few viewers, which reconnect to get new peer IDs.
func (h *Hub) changeRoute() {
	h.disconnectViewers()
	h.viewers.route = drawRoute()
	for _, link := range h.trackers.Links {
		h.trackers.RegisterRoute(link, h.viewers.route)
	}
}

// AwaitsFirstSearch reports whether an Open will follow a tracker's reply. It takes the mutex.
func (h *Hub) AwaitsFirstSearch() bool {
	h.Lock()
	defer h.Unlock()
	return h.trackers.HasUrgentRequest()
}

// CountTrackers returns the number of available trackers.
func (h *Hub) CountTrackers() int { return len(h.trackers.Links) }
