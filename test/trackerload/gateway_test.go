package trackerload_test

import (
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	title          = "finale"
	candidateCount = 12
	offersPerJoin  = 3
)

type viewer struct {
	peer protocol.PeerID
	trackerclient.Membership
}

// gateway holds viewers without connections, and reaches the trackers through the gateways' own client.
type gateway struct {
	route wire.Route
	// handleReply and handleSignal are called with the mutex held.
	handleReply  func(request trackerclient.Request, reply protocol.RawMessage)
	handleSignal func(receiver protocol.PeerID, signal protocol.Signal)

	mutex     sync.Mutex
	startTime time.Time
	client    trackerclient.Client
	viewers   []viewer
	// removalCounts holds how often the tracker of each broker has become unavailable.
	removalCounts map[uint16]int
	isStopped     bool
	scratch       []byte
}

func newGateway(route wire.Route) *gateway {
	g := &gateway{route: route, startTime: time.Now(), removalCounts: make(map[uint16]int)}
	g.client = trackerclient.New(g)
	return g
}

func (g *gateway) update(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change()
}

func (g *gateway) stop() { g.update(func() { g.isStopped = true }) }

func (g *gateway) AddTracker(tracker router.Tracker) {
	g.update(func() { g.client.AddLink(tracker, g.route) })
}

// RemoveTracker repeats the unanswered searches, as the hub does.
func (g *gateway) RemoveTracker(tracker router.Tracker) {
	g.update(func() {
		g.removalCounts[tracker.BrokerID()]++
		for link := g.client.RemoveLink(tracker); link.HasRequests(); {
			g.sendSearch(link.TakeOldestRequest())
		}
	})
}

func (g *gateway) ReceiveItems(tracker router.Tracker, items []byte) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for link := g.client.FindLink(tracker); len(items) > 0; {
		peer, message, rest, err := wire.SplitItem(items)
		switch {
		case err != nil:
		case trackerclient.IsNotice(message):
			err = g.client.HandleNotice(link, message)
		case message.Type() == wire.TypeRelay:
			var relay wire.Relay
			relay, err = wire.DecodeRelay(message)
			g.handleSignal(peer, relay.Signal)
		case link.IsOldestRequest(peer, message.RequestID()):
			g.handleReply(link.TakeOldestRequest(), message)
		}
		if err != nil {
			return err
		}
		items = rest
	}
	return nil
}

func (g *gateway) ListMemberships(firstSlot, stride int) iter.Seq2[protocol.PeerID, *trackerclient.Membership] {
	return func(yield func(protocol.PeerID, *trackerclient.Membership) bool) {
		for slot := firstSlot; slot < len(g.viewers) && yield(g.viewers[slot].peer, &g.viewers[slot].Membership); {
			slot += stride
		}
	}
}

func (g *gateway) SyncMembership(peer protocol.PeerID) {
	if v := g.findViewer(peer); v != nil && g.client.AssignTracker(&v.Membership, peer) {
		g.client.SendMembership(&v.Membership, peer, deriveAccount(peer), time.Since(g.startTime))
	}
}

func (g *gateway) Schedule(delay time.Duration, action func()) {
	if !g.isStopped {
		time.AfterFunc(delay, func() { g.update(action) })
	}
}

// findViewer returns nil if the viewer has left.
func (g *gateway) findViewer(peer protocol.PeerID) *viewer {
	if v := &g.viewers[wire.FindSlot(peer)]; v.peer == peer {
		return v
	}
	return nil
}

// setViewer replaces the viewer in slot, or adds one after the last. The tracker does not know it yet.
func (g *gateway) setViewer(slot int, membership trackerclient.Membership, random *rand.Rand) *viewer {
	if slot == len(g.viewers) {
		g.viewers = append(g.viewers, viewer{})
	}
	v := &g.viewers[slot]
	g.client.LeaveTracker(&v.Membership, v.peer)
	*v = viewer{wire.BuildPeerID(g.route, uint32(slot), random.Uint64()), membership}
	v.AnnouncedAt = time.Since(g.startTime)
	return v
}

// sendSearch answers request with a refusal if its viewer has left, or has no tracker.
func (g *gateway) sendSearch(request trackerclient.Request) {
	g.SyncMembership(request.Peer)
	if v := g.findViewer(request.Peer); v != nil && v.Tracker != nil {
		g.scratch = protocol.AppendMessage(g.scratch[:0], 0, &protocol.FindPeers{Count: candidateCount})
		g.client.SendRequest(v.Tracker, request, g.scratch)
	} else {
		g.handleReply(request, protocol.AppendMessage(nil, 0, protocol.NewError(protocol.CodeUnavailable)))
	}
}

// sendOutcomes has no effect for a viewer without a tracker.
func (g *gateway) sendOutcomes(v *viewer, outcomes []protocol.Outcome) {
	if v.Tracker != nil {
		g.scratch = protocol.AppendMessage(g.scratch[:0], 0, &protocol.Outcomes{Outcomes: outcomes})
		g.client.SendMessage(v.Tracker, v.peer, g.scratch, false)
	}
}

func deriveAccount(peer protocol.PeerID) payword.AccountID {
	var input [8]byte
	binary.LittleEndian.PutUint64(input[:], uint64(peer))
	return xxh3.Hash128(input[:]).Bytes()
}
