package internet

import (
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/protocol"
)

// A browser learns its NAT after discoveryDelay, so its first search goes without. It takes UDP for
// blocked after blockedDiscoveryDelay.
const discoveryDelay, blockedDiscoveryDelay = 300 * time.Millisecond, 4 * time.Second

// DiscoveringHost is a Host that learns of its NAT what a browser can.
type DiscoveringHost struct {
	*Host
	start     sync.Once
	startedAt time.Time
}

// Reachability implements peer.ReachabilityReporter. The first call starts the discovery.
func (h *DiscoveringHost) Reachability() protocol.Reachability {
	h.start.Do(func() { h.startedAt = time.Now() })
	discovered, delay := h.Profile.DiscoverReachability(), discoveryDelay
	if discovered.NAT == protocol.NATBlocked {
		delay = blockedDiscoveryDelay
	}
	if time.Since(h.startedAt) < delay {
		return protocol.Reachability{}
	}
	return discovered
}

// DiscoverReachability returns what two STUN ports tell a browser. They show the mapping of its NAT, but not the filter.
func (p Profile) DiscoverReachability() protocol.Reachability {
	switch p.NAT {
	case workload.NATUDPBlocked:
		return protocol.Reachability{NAT: protocol.NATBlocked}
	case workload.NATSymmetric:
		return protocol.Reachability{NAT: protocol.NATSymmetric, HasIPv4: true, HasIPv6: p.HasIPv6}
	default:
		return protocol.Reachability{NAT: protocol.NATEndpointIndependent, HasIPv4: true, HasIPv6: p.HasIPv6}
	}
}
