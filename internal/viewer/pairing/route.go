package pairing

import (
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// localRequestInterval is the time between the requests for introductions of a viewer that lacks only local uploaders.
	localRequestInterval = 10 * time.Second
	// The time between its searches doubles up to maxLocalSearchInterval while they name no local uploader.
	maxLocalSearchInterval = 4 * client.ExchangeInterval
	// unlikelyTrackerWeight moves a candidate of the tracker behind the others.
	unlikelyTrackerWeight = 0.5
	// openClaimWeight is for a route that exists only if a neighbour's claim to be open is true.
	openClaimWeight = 0.125
)

// scoreCandidate is Host.ScoreCandidate with the weight of the candidate's route.
func (p *Planner) scoreCandidate(candidate *Candidate, isStandby bool) float64 {
	own := p.demand.Reachability
	connectivity := protocol.PredictConnectivityAt(candidate.Reachability, own, candidate.Proximity)
	isUnlikely := connectivity == protocol.ConnectivityUnlikely
	switch {
	case connectivity == protocol.ConnectivityNone, isUnlikely && candidate.SpareKbps < UsefulSpareKbps:
		return 0
	case isUnlikely && isStandby && !p.demand.IsStarved:
		return 0
	case candidate.Ticket != nil:
		return p.host.ScoreCandidate(candidate, isStandby) * weighIntroduced(candidate, own)
	case isUnlikely:
		// The tracker's order includes the route, but the viewer may have learned its NAT since.
		return p.host.ScoreCandidate(candidate, isStandby) * unlikelyTrackerWeight
	}
	return p.host.ScoreCandidate(candidate, isStandby)
}

// weighIntroduced returns the weight of an introduced candidate, whose reachability no tracker has confirmed.
func weighIntroduced(candidate *Candidate, own protocol.Reachability) float64 {
	weight := protocol.WeighRoute(candidate.Reachability, own, candidate.Proximity)
	if candidate.Reachability.NAT == protocol.NATOpen && protocol.TestsFilter(own, candidate.Reachability) {
		return weight * openClaimWeight
	}
	return weight
}

// localSearch is the state of the search for uploaders in the viewer's own network.
type localSearch struct {
	// requestedAt is the time of the last request for introductions, and searchedAt that of the last search.
	requestedAt, searchedAt time.Time
	// interval is the least time from searchedAt to the next search.
	interval time.Duration
}

// addLocalPairs moves a viewer towards its own network, also if its slots are filled. Each local
// uploader takes a further slot, and the host then drops the slots that it no longer needs.
func (p *Planner) addLocalPairs(now time.Time) {
	slotCount, pairCount := 0, 0
	var funded *Pair
	for _, pair := range p.pairs {
		if !pair.Proximity.IsSameNetwork() || pair.isMismatched || pair.isOverdue(now) {
			continue
		}
		if pairCount++; pair.hasSlot {
			slotCount++
		} else if pair.isFunded && pair.SpareKbps >= UsefulSpareKbps && p.rankStandby(pair) > 0 {
			funded = pair
		}
	}
	if funded != nil && slotCount < p.demand.SlotCount {
		funded.hasSlot = true
		p.host.Activate(funded)
	}
	if pairCount < p.demand.SlotCount && !p.offerToLocal(now) {
		p.findLocalCandidates(now)
	}
}

// offerToLocal prefers an introduced uploader, which costs no frame.
func (p *Planner) offerToLocal(now time.Time) bool {
	if p.offerToNearIntroduced(true, protocol.ProximityNetwork, now) {
		return true
	}
	// A joiner's first uploaders are about to introduce others.
	if p.countPairs(now).unfundedDirect > 0 || p.isAwaitingIntroductions(now) {
		return false
	}
	candidate, found := p.tracker.candidates.takeBest(p, false, protocol.ProximityNetwork)
	if found {
		p.local.interval = 0
		p.startPair(&Pair{Candidate: candidate, hasSlot: true}, now)
	}
	return found
}

// findLocalCandidates asks the neighbours, and the tracker in the periodic frame. Neighbours know only a part of the swarm.
func (p *Planner) findLocalCandidates(now time.Time) {
	local := &p.local
	if now.Sub(local.requestedAt) >= localRequestInterval {
		local.requestedAt = now
		// A request without a local result must not make the viewer give up on its neighbours.
		unusedRequestCount := p.introductions.unusedRequestCount
		p.requestIntroductions(now)
		p.introductions.unusedRequestCount = unusedRequestCount
	}
	if now.Sub(p.tracker.candidates.receivedAt) >= candidateLifetime && now.Sub(local.searchedAt) >= local.interval {
		local.searchedAt, local.interval = now, min(max(2*local.interval, client.ExchangeInterval), maxLocalSearchInterval)
		p.service.FindPeersLater(trackerCandidateCount)
	}
}
