package internet

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// These are the times after which Chromium knows its NAT, so a joiner's first search goes without.
	dualStackDiscoveryDelay, ipv4DiscoveryDelay = 200 * time.Millisecond, 1100 * time.Millisecond
	// Silent STUN servers may be down, so package webrtc takes UDP for blocked only after
	// blockedFailureCount failed attempts, and for blockedLifetime after the last.
	blockedFailureCount = 3
	blockedLifetime     = 5 * time.Minute
)

// DiscoveringHost is a Host that learns of its NAT what a browser can. Two STUN ports show the
// mapping of a NAT, but not its filter.
type DiscoveringHost struct {
	*Host

	discoveryMutex      sync.Mutex
	startedAt, failedAt time.Time
	failureCount        int
}

// Reachability implements peer.ReachabilityReporter. The first call starts the discovery.
func (h *DiscoveringHost) Reachability() protocol.Reachability {
	h.discoveryMutex.Lock()
	defer h.discoveryMutex.Unlock()
	if h.startedAt.IsZero() {
		h.startedAt = time.Now()
	}
	discovered := protocol.Reachability{NAT: protocol.NATEndpointIndependent, HasIPv4: true, HasIPv6: h.Profile.HasIPv6}
	delay := ipv4DiscoveryDelay
	if h.Profile.HasIPv6 {
		delay = dualStackDiscoveryDelay
	}
	switch isBlocked := h.Profile.NAT == workload.NATUDPBlocked; {
	case isBlocked && h.failureCount >= blockedFailureCount && time.Since(h.failedAt) < blockedLifetime:
		return protocol.Reachability{NAT: protocol.NATBlocked}
	case isBlocked, time.Since(h.startedAt) < delay:
		return protocol.Reachability{}
	case h.Profile.NAT == workload.NATSymmetric:
		discovered.NAT = protocol.NATSymmetric
	}
	return discovered
}

func (h *DiscoveringHost) recordResult(conn peer.Conn, err error) (peer.Conn, error) {
	if errors.Is(err, errUnreachable) {
		h.discoveryMutex.Lock()
		defer h.discoveryMutex.Unlock()
		h.failureCount++
		h.failedAt = time.Now()
	}
	return conn, err
}

// Offer implements peer.Transport.
func (h *DiscoveringHost) Offer(ctx context.Context) ([]byte, func([]byte) (peer.Conn, error), error) {
	offer, connect, err := h.Host.Offer(ctx)
	return offer, func(answer []byte) (peer.Conn, error) { return h.recordResult(connect(answer)) }, err
}

// Answer implements peer.Transport.
func (h *DiscoveringHost) Answer(ctx context.Context, offer []byte) ([]byte, func() (peer.Conn, error), error) {
	answer, accept, err := h.Host.Answer(ctx, offer)
	return answer, func() (peer.Conn, error) { return h.recordResult(accept()) }, err
}
