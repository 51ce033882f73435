package webrtc

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

const (
	// An incomplete discovery is repeated after minRetryDelay, and then ever later.
	minRetryDelay = 10 * time.Second
	maxRetryDelay = 5 * time.Minute
	// blockedFailureCount is the number of consecutive failed attempts that confirm NATBlocked.
	blockedFailureCount = 3
	// addressChangeInterval is the least time between discoveries that a new public address causes.
	// Some carriers give each socket another one.
	addressChangeInterval = time.Minute
	// serverRetryInterval is how long descriptions do not wait beyond gatherTimeout for
	// servers that failed to answer in maxGatherTime.
	serverRetryInterval = 5 * time.Minute
)

// discovery is what the STUN servers have shown of the device's network.
type discovery struct {
	reachability protocol.Reachability
	// needsRelay is set if the device has a TURN server, and few viewers could reach it without one.
	needsRelay bool
	// queriedURLs were asked. Of those, answeredURLs has the first that answered in each address family.
	queriedURLs, answeredURLs []string
	publicAddresses           []netip.Addr
	// samples holds the candidates of each connection that a browser has used.
	samples [][]candidate
}

// addAnswer records that the server at url has seen address. The caller goes through the URLs in order.
func (d *discovery) addAnswer(url string, address netip.Addr) {
	hasFamily := &d.reachability.HasIPv6
	if address.Is4() {
		hasFamily = &d.reachability.HasIPv4
	}
	if !*hasFamily && !slices.Contains(d.answeredURLs, url) {
		d.answeredURLs = append(d.answeredURLs, url)
	}
	*hasFamily = true
	d.publicAddresses = append(d.publicAddresses, address)
}

func (d *discovery) hasFailed() bool { return d.queriedURLs != nil && d.answeredURLs == nil }

// isIncomplete reports whether a later discovery may learn more. After a change of network, IPv6
// often works some seconds before IPv4, and a viewer that claimed to lack IPv4 would get few peers.
func (d *discovery) isIncomplete() bool {
	return d.queriedURLs != nil && !d.reachability.HasIPv4 || len(d.queriedURLs) >= 2 && d.reachability.NAT == protocol.NATUnknown
}

// Network holds what is known of the device's network: its NAT's kind, its address families, and the servers that
// answer. Transports that share one learn these once. The zero value knows nothing, and it is safe for concurrent use.
type Network struct {
	mutex sync.Mutex
	// result stays in use until the next discovery has ended.
	result discovery
	// changedAt is the last time at which the network may have changed, and discoveryStartedAt that of the last discovery.
	changedAt, discoveryStartedAt time.Time
	isDiscovering                 bool
	// retryDelay is 0 unless the last discovery was incomplete.
	retryDelay time.Duration
	// serversFailedAt is when maxGatherTime last passed without the expected candidate.
	serversFailedAt time.Time
	predictor       portPredictor
	// failureCount is the number of attempts that have failed to connect since one last succeeded, the latest at failedAt.
	failureCount int
	failedAt     time.Time
}

// recordChange notes that the network may have changed at changedAt.
func (n *Network) recordChange(changedAt time.Time) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if changedAt.After(n.changedAt) {
		n.changedAt, n.retryDelay, n.failureCount = changedAt, 0, 0
		n.serversFailedAt, n.predictor = time.Time{}, portPredictor{}
	}
}

// pollReachability returns the last result. With mustDiscover, the caller runs a discovery and calls finishDiscovery.
func (n *Network) pollReachability(now time.Time) (reachability protocol.Reachability, mustDiscover bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isRetryDue := n.retryDelay > 0 && now.Sub(n.discoveryStartedAt) >= n.retryDelay
	if mustDiscover = !n.isDiscovering && (n.discoveryStartedAt.Before(n.changedAt) || isRetryDue); mustDiscover {
		n.isDiscovering, n.discoveryStartedAt = true, now
	}
	// STUN servers that are down look like a firewall, but viewers on one network connect without them.
	// A blocked viewer gets no peers, so it claims that kind only while its attempts fail too.
	isFailing := n.failureCount >= blockedFailureCount && now.Sub(n.failedAt) < maxRetryDelay
	if n.result.needsRelay || n.result.reachability.NAT == protocol.NATBlocked && !isFailing {
		return protocol.Reachability{}, mustDiscover
	}
	return n.result.reachability, mustDiscover
}

// finishDiscovery stores result, and reports whether it is the first failure of a series.
func (n *Network) finishDiscovery(result discovery, now time.Time) (isNewFailure bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isDiscovering = false
	if n.discoveryStartedAt.Before(n.changedAt) {
		return false // The result may be that of the earlier network.
	}
	isNewFailure = result.hasFailed() && !n.result.hasFailed()
	n.result = result
	for _, candidates := range result.samples {
		n.predictor.recordCandidates(candidates, n.result.reachability.NAT == protocol.NATSymmetric, now)
	}
	if result.isIncomplete() {
		n.retryDelay = min(max(2*n.retryDelay, minRetryDelay), maxRetryDelay)
	} else {
		n.retryDelay = 0
	}
	return isNewFailure
}

// planConnection returns the plan that asks as few STUN servers as possible.
func (n *Network) planConnection(servers serverChoice, isRelayOnly bool, now time.Time) *connectionPlan {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	plan := &connectionPlan{isRelayOnly: isRelayOnly, isQuick: now.Sub(n.serversFailedAt) < serverRetryInterval}
	plan.turnServers = servers.listTURNServers()
	urls := servers.listDiscoveryURLs()
	if isRelayOnly || urls == nil {
		return plan
	}
	// A connection asks its TURN servers for a reflexive address anyway.
	if mappings := n.predictor.getMappings(now); plan.turnServers == nil && coversFamilies(mappings, n.result.reachability) {
		plan.mappings = mappings
		return plan
	}
	isForOtherServers := !slices.Equal(urls, n.result.queriedURLs)
	if isForOtherServers {
		n.suspectChangeLocked(now)
	}
	switch isCurrent := !isForOtherServers && !n.isDiscovering && !n.discoveryStartedAt.Before(n.changedAt); {
	case !isCurrent:
		// Nearly every network has IPv4. On one that lacks it, the first connections wait for gatherTimeout.
		plan.stunURLs, plan.expectsIPv4, plan.infersIPv6 = servers.listDefaultSTUNURLs(), true, true
	case n.result.hasFailed():
		plan.stunURLs = servers.listDefaultSTUNURLs()
	default:
		plan.stunURLs = n.result.answeredURLs
		plan.expectsIPv4, plan.expectsIPv6 = n.result.reachability.HasIPv4, n.result.reachability.HasIPv6
	}
	return plan
}

// suspectChangeLocked has the next poll start a discovery, unless the last one is recent.
func (n *Network) suspectChangeLocked(now time.Time) {
	isRecent := n.result.queriedURLs != nil && now.Sub(n.discoveryStartedAt) < addressChangeInterval
	if !n.isDiscovering && !n.discoveryStartedAt.IsZero() && !isRecent {
		n.changedAt = now
	}
}

// recordCandidates receives the candidates that a connection with plan has gathered.
func (n *Network) recordCandidates(plan *connectionPlan, candidates []candidate, now time.Time) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !plan.hasServerCandidate(candidates) && !plan.isQuick {
		n.serversFailedAt = now
	}
	if plan.stunURLs != nil {
		n.predictor.recordCandidates(candidates, n.result.reachability.NAT == protocol.NATSymmetric, now)
	}
	hasChanged := !plan.hasEveryFamily(candidates)
	if hasChanged && plan.mappings != nil {
		n.predictor = portPredictor{} // An interface has gone.
	}
	for _, entry := range candidates {
		isNewAddress := entry.typeIndex == typeReflexive && !slices.Contains(n.result.publicAddresses, entry.getIP())
		hasChanged = hasChanged || isNewAddress && plan.stunURLs != nil
	}
	if hasChanged {
		n.suspectChangeLocked(now)
	}
}

// recordFailure notes that a connection with plan has not opened, and returns the number of consecutive failures.
func (n *Network) recordFailure(plan *connectionPlan, now time.Time) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if plan.mappings != nil {
		n.predictor.recordFailure()
	}
	n.failureCount++
	n.failedAt = now
	return n.failureCount
}

// recordSuccess notes that a connection has opened.
func (n *Network) recordSuccess() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.failureCount = 0
}
