package webrtc

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

// discoveryTimeout exceeds the longest wait for candidates.
const discoveryTimeout = 2 * firstCandidateTimeout

// ErrSTUNUnreachable reports that no STUN server answers. Without a relay, only viewers on the same network then connect.
var ErrSTUNUnreachable = errors.New("no STUN server answered: the network blocks UDP, or the servers are down")

var (
	_ peer.ReachabilityReporter = (*Transport)(nil)
	_ peer.ServiceUser          = (*Transport)(nil)
)

// UseService implements peer.ServiceUser.
func (t *Transport) UseService(iceServers []ICEServer, connectedAt time.Time) {
	if t.config.Scope == ScopeLoopback {
		iceServers = nil
	}
	servers := splitServers(iceServers)
	if urls := servers.stunURLs; len(urls) >= 2 && swapsPorts {
		urls[0], urls[1] = urls[1], urls[0]
	}
	t.serviceServers.Store(&servers)
	t.config.Network.recordChange(connectedAt)
}

// swapsPorts spreads the devices over the two ports of the service, since a connection asks only the first.
var swapsPorts = rand.N(2) == 0

// Reachability implements peer.ReachabilityReporter. It starts a discovery after each new connection to a
// gateway, since a change of network ends that connection, and when a STUN server names another address.
func (t *Transport) Reachability() protocol.Reachability {
	if t.config.RelayOnly || t.serviceServers.Load() == nil {
		return protocol.Reachability{}
	}
	reachability, mustDiscover := t.config.Network.pollReachability(time.Now())
	if mustDiscover {
		go t.runDiscovery()
	}
	return reachability
}

func (t *Transport) runDiscovery() {
	ctx, cancel := context.WithTimeout(context.Background(), discoveryTimeout)
	defer cancel()
	servers, _ := t.loadServers(ctx) // The service's servers remain, and each connection returns the error.
	result := discovery{queriedURLs: servers.listDiscoveryURLs()}
	if result.queriedURLs != nil && t.platform.discoverNetwork(ctx, &result) != nil {
		result = discovery{} // WebRTC itself has failed, which says nothing of the network.
	}
	// Through a relay any viewer reaches this one, so its kind must not limit its matches.
	isHardToReach := result.reachability.NAT == protocol.NATSymmetric || !result.reachability.HasIPv4
	result.needsRelay = isHardToReach && servers.listTURNServers() != nil
	if t.config.Network.finishDiscovery(result, time.Now()) {
		t.reportProblem(fmt.Errorf("%w (%s)", ErrSTUNUnreachable, strings.Join(result.queriedURLs, ", ")))
	}
}
