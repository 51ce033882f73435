package simulation

import (
	"time"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

// maxLateDelay is long enough for a message to outlive its sender's process.
const maxLateDelay = 5 * time.Second

type link struct{ from, to core.NodeID }

// network loses, repeats, delays and reorders whole frames.
type network struct {
	*simulation
	lossRate, repeatRate, lateRate float64
	// blocked holds the links that lose everything, each in one direction.
	blocked map[link]bool
}

func newNetwork(s *simulation) network {
	return network{
		simulation: s, blocked: map[link]bool{},
		lossRate: choose(s, 0, 0, 0.01, 0.1), repeatRate: choose(s, 0, 0.01, 0.1), lateRate: choose(s, 0, 0.005, 0.05),
	}
}

// transmit runs deliver zero or more times, on whichever process of node to is
// running when a copy arrives.
func (n *network) transmit(from, to core.NodeID, deliver func(*process)) {
	if n.blocked[link{from, to}] || n.faultsActive && n.drawBool(n.lossRate) {
		return
	}
	for again := true; again; again = n.faultsActive && n.drawBool(n.repeatRate) {
		delay := n.drawLatency(2 * time.Millisecond)
		if n.faultsActive && n.drawBool(n.lateRate) {
			delay = n.drawDuration(0, maxLateDelay)
		}
		n.schedule(delay, func() {
			if receiver := n.servers[to-1].process; receiver != nil {
				receiver.step(func() { deliver(receiver) })
			}
		})
	}
}

// isolate blocks the links from node, those to node, or both.
func (n *network) isolate(node core.NodeID, outbound, inbound bool) {
	for _, other := range n.servers {
		if other.id != node {
			n.blocked[link{node, other.id}] = n.blocked[link{node, other.id}] || outbound
			n.blocked[link{other.id, node}] = n.blocked[link{other.id, node}] || inbound
		}
	}
}
