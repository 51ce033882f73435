// Package trackerclient is a gateway's end of the tracker protocol. It selects the tracker of a
// viewer, keeps memberships there, and matches replies to requests. It is not safe for concurrent use.
package trackerclient

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// Client holds the trackers that a gateway reaches.
type Client struct {
	// Links must not be modified by callers.
	Links []*Link
	// Preferred holds the Links of the lowest rank, which have all titles. Callers must not modify it.
	Preferred []*Link
	// previousPreferred was Preferred until linksChangedAt.
	previousPreferred []*Link
	linksChangedAt    time.Time
	splits            map[wire.SwarmKey]*split
	// epoch increases when Links or a plan changes.
	epoch    uint32
	audience Audience
	resync   resync
	// instance tells this process from another that has drawn the same route.
	instance uint64
	// scratch is reused between items.
	scratch []byte
}

// New returns a client without trackers.
func New(audience Audience) Client {
	return Client{audience: audience, instance: rand.Uint64(), splits: make(map[wire.SwarmKey]*split)}
}

// AddLink makes tracker available, and registers route with it.
func (c *Client) AddLink(tracker router.Tracker, route wire.Route) {
	c.RegisterRoute(tracker, route)
	c.setLinks(append(c.Links, &Link{Tracker: tracker}))
}

// RegisterRoute asks tracker for the signals to the peer IDs of route.
func (c *Client) RegisterRoute(tracker router.Tracker, route wire.Route) {
	tracker.Send(protocol.AppendMessage(wire.BeginItem(nil, 0), 0, &wire.Register{Route: route, Instance: c.instance}), true)
}

// RemoveLink makes tracker unavailable. The caller must answer the requests of the returned link.
func (c *Client) RemoveLink(tracker router.Tracker) *Link {
	link := c.FindLink(tracker)
	link.Removed = true
	c.setLinks(slices.DeleteFunc(c.Links, func(other *Link) bool { return other == link }))
	return link
}

func (c *Client) setLinks(links []*Link) {
	c.previousPreferred, c.linksChangedAt = c.Preferred, time.Now()
	c.Links, c.Preferred = links, nil
	for _, link := range links {
		if len(c.Preferred) == 0 || link.Rank() < c.Preferred[0].Rank() {
			c.Preferred = []*Link{link}
		} else if link.Rank() == c.Preferred[0].Rank() {
			c.Preferred = append(c.Preferred, link)
		}
	}
	c.handOverPlans()
	c.startResync()
}

// FindLink returns the link of tracker, which must be available.
func (c *Client) FindLink(tracker router.Tracker) *Link {
	return c.Links[slices.IndexFunc(c.Links, func(link *Link) bool { return link.Tracker == tracker })]
}

// computeScore must return the same value in every release.
func computeScore(key []byte, brokerID uint16) uint64 {
	return xxh3.HashSeed(key, uint64(brokerID))
}

// SelectTracker returns the tracker of key by rendezvous hashing over Preferred, or nil if none is
// available. Gateways that reach the same brokers agree, and the loss of a broker moves
// only its own keys.
func (c *Client) SelectTracker(key []byte) *Link { return selectAmong(c.Preferred, key) }

func selectAmong(links []*Link, key []byte) (selected *Link) {
	var bestScore uint64
	for _, candidate := range links {
		if score := computeScore(key, candidate.BrokerID()); selected == nil || score > bestScore {
			selected, bestScore = candidate, score
		}
	}
	return selected
}

// SelectTitleTracker is SelectTracker for a title.
func (c *Client) SelectTitleTracker(title string) *Link {
	return c.selectPartitionTracker(c.Preferred, title, 0)
}

// SendRelay passes a signal for receiver to tracker.
func (c *Client) SendRelay(tracker *Link, receiver protocol.PeerID, relay *wire.Relay) {
	c.scratch = wire.AppendRelay(wire.BeginItem(c.scratch[:0], receiver), relay)
	tracker.Send(c.scratch, false)
}

// SendMessage passes a message of peer to tracker, without an extension that tracker would refuse.
func (c *Client) SendMessage(tracker *Link, peer protocol.PeerID, message protocol.RawMessage, isUrgent bool) {
	item := wire.BeginItem(c.scratch[:0], peer)
	c.scratch = append(item, message...)
	if !tracker.AcceptsExtensions() {
		c.scratch = protocol.RemoveExtension(c.scratch, len(item))
	}
	tracker.Send(c.scratch, isUrgent)
}
