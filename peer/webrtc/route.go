package webrtc

import (
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/peer"
)

// routeCheckInterval bounds the time for which bytes are counted for an earlier route.
const routeCheckInterval = 2 * time.Second

var _ peer.RelayedConn = (*connection)(nil)

// route is what a connection knows of its selected pair of candidates.
type route struct {
	// hasRelayCandidate is set if either description has one. Only the attempt uses it.
	hasRelayCandidate bool
	isRelayed         atomic.Bool
}

// UsesTURN implements peer.RelayedConn.
func (r *route) UsesTURN() bool { return r.isRelayed.Load() }

func (r *route) recordCandidates(candidates []candidate) {
	r.hasRelayCandidate = r.hasRelayCandidate || countCandidates(candidates, typeRelay, anyFamily) > 0
}

// followRoute follows the opening of c. ICE may move to another pair of candidates at any time, and
// browsers have no common event for that, so a connection that could use a relay is polled.
func (c *connection) followRoute() {
	if !c.hasRelayCandidate {
		return
	}
	c.isRelayed.Store(c.isSelectedPairRelayed())
	go func() {
		for time.Sleep(routeCheckInterval); !isClosed(c.closed); time.Sleep(routeCheckInterval) {
			if isRelayed := c.isSelectedPairRelayed(); !isClosed(c.closed) {
				c.isRelayed.Store(isRelayed)
			}
		}
	}()
}
