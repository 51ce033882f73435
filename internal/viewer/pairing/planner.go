package pairing

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// firstPairCount is the number of offers that a viewer without neighbours has at the
	// gateway at once. Its other slots wait for those neighbours.
	firstPairCount = 3
	// overdueDelay is the time after which another offer replaces one that has not connected.
	overdueDelay = 2 * time.Second
	// maxConnectingCount limits the unconnected pairs, overdue ones included.
	maxConnectingCount = 16
	// maxFailedRelays is the number of consecutive failures that ends the use of one relay,
	// and maxUnusedPairs the number after which the next uploader comes from the tracker.
	maxFailedRelays = 3
	maxUnusedPairs  = 3
)

// Planner holds the pairs in which one viewer downloads. It is not safe for
// concurrent use.
type Planner struct {
	host    Host
	service Service
	demand  Demand
	// pairs is in order of the offers.
	pairs []*Pair
	// unusedPairCount is the number of relayed pairs that have held a slot without delivering
	// since one last delivered.
	unusedPairCount int

	introductions introductions
	tracker       trackerSearch
	// Before searchNotBefore, a search only joins a frame that leaves anyway.
	searchNotBefore time.Time
	// track has been played since trackStartedAt, which is zero before RecordTrack.
	track          uint16
	trackStartedAt time.Time
	funds          funds
	churn          churnEstimate
	local          localSearch
}

// NewPlanner returns a Planner with no pairs.
func NewPlanner(host Host, service Service) *Planner {
	return &Planner{host: host, service: service}
}

// Pairs returns the current pairs, which the caller does not modify.
func (p *Planner) Pairs() []*Pair { return p.pairs }

// HasPairWith reports whether there is a pair with account, in any state.
func (p *Planner) HasPairWith(account payword.AccountID) bool {
	return slices.ContainsFunc(p.pairs, func(pair *Pair) bool { return pair.Handle.Account == account })
}

// IsSearching reports whether candidates for an empty slot are about to arrive.
func (p *Planner) IsSearching(now time.Time) bool {
	return p.tracker.isPending(now) || p.countPairs(now).slots < p.demand.SlotCount && p.isAwaitingIntroductions(now)
}

// CountSlots returns the number of pairs that hold a slot, or are likely to soon.
func (p *Planner) CountSlots(now time.Time) int { return p.countPairs(now).slots }

// pairCounts leaves out mismatched pairs, and overdue pairs except for the offers in connecting.
type pairCounts struct {
	slots, fundedSlots, connectingSlots, standby int
	connected, connecting                        int
	// unfundedDirect counts the pairs from the tracker that cannot relay yet.
	unfundedDirect int
}

func (p *Planner) countPairs(now time.Time) (counts pairCounts) {
	for _, pair := range p.pairs {
		if pair.isMismatched || pair.isKept && pair.isOverdue(now) {
			continue
		}
		if pair.isConnected {
			counts.connected++
		} else if counts.connecting++; pair.isOverdue(now) {
			continue
		}
		switch {
		case !pair.hasSlot:
			counts.standby++
		case pair.isFunded && pair.isConnected:
			counts.slots, counts.fundedSlots = counts.slots+1, counts.fundedSlots+1
		case pair.isConnected:
			counts.slots++
		default:
			counts.slots, counts.connectingSlots = counts.slots+1, counts.connectingSlots+1
		}
		if !pair.isFunded && !pair.IsRelayed() {
			counts.unfundedDirect++
		}
	}
	return counts
}

// Update fills the slots and the reserve. The host calls it after each event that it
// reports, when demand changes, and twice a second. While it reports that nothing is
// missing, every 15 s is enough.
func (p *Planner) Update(demand Demand, now time.Time) (isComplete bool) {
	p.demand = demand
	p.introductions.candidates.dropExpired(now)
	p.tracker.candidates.dropExpired(now)
	for _, pair := range p.pairs {
		// Another offer takes the slot of an overdue pair, which may still become a standby pair.
		pair.hasSlot = pair.hasSlot && !pair.isOverdue(now)
	}
	if demand.SlotCount == 0 {
		return true
	}
	canOpen, canReserve := p.funds.check(p.service, now)
	counts := p.countPairs(now)
	for counts.slots < demand.SlotCount && p.fillSlot(counts, canOpen, now) {
		counts = p.countPairs(now)
	}
	for counts.connectingSlots > 0 && p.replaceConnectingSlot() {
		counts = p.countPairs(now)
	}
	reserveSize := 0
	if canReserve && counts.connected > 0 {
		reserveSize = p.churn.computeReserveSize(demand.SlotCount, now)
	}
	for counts.standby < reserveSize && counts.connecting < maxConnectingCount && p.offerForStandby(now) {
		counts = p.countPairs(now)
	}
	if demand.HasNetwork && reserveSize > 0 && counts.connecting < maxConnectingCount {
		p.addLocalPairs(now)
	}
	if canOpen {
		p.requestFunds(counts)
	}
	return canOpen && counts.connecting == 0 && counts.slots >= demand.SlotCount && counts.standby >= reserveSize
}

// fillSlot reports whether it has given an empty slot to a pair. One that is not required waits
// for a funded standby pair, unless no neighbour could introduce any.
func (p *Planner) fillSlot(counts pairCounts, canOpen bool, now time.Time) bool {
	isRequired := counts.slots < p.demand.RequiredSlotCount || !slices.ContainsFunc(p.pairs, (*Pair).canRelay)
	return p.promoteStandby(isRequired) || isRequired && canOpen && p.offerForSlot(counts, now)
}

// promoteStandby gives an empty slot to the standby pair that is closest to serving.
func (p *Planner) promoteStandby(isRequired bool) bool {
	var best *Pair
	bestRank := 0
	for _, pair := range p.pairs {
		if rank := p.rankStandby(pair); rank > bestRank && (pair.isFunded || isRequired && pair.SpareKbps >= UsefulSpareKbps) {
			best, bestRank = pair, rank
		}
	}
	if best == nil {
		return false
	}
	if best.hasSlot = true; best.isConnected {
		p.host.Activate(best)
	}
	return true
}

// replaceConnectingSlot gives the slot of the oldest unconnected pair, which may never connect,
// to a standby pair that has.
func (p *Planner) replaceConnectingSlot() bool {
	pair := p.pairs[slices.IndexFunc(p.pairs, func(pair *Pair) bool { return pair.hasSlot && !pair.isConnected })]
	pair.hasSlot = !p.promoteStandby(true)
	return !pair.hasSlot
}

// rankStandby returns 0 for a pair that cannot take a slot.
func (p *Planner) rankStandby(pair *Pair) int {
	switch {
	case pair.isMismatched, pair.hasSlot || pair.SpareKbps == 0 || !pair.isConnected || pair.IsRelayed() && p.unusedPairCount >= maxUnusedPairs:
		return 0
	case pair.isFunded:
		return 1 + protocol.ProximityCount + int(pair.Proximity)
	}
	return 1 + int(pair.Proximity)
}

// offerForSlot starts a pair for an empty slot, or else a search for candidates.
func (p *Planner) offerForSlot(counts pairCounts, now time.Time) bool {
	if counts.connecting >= maxConnectingCount {
		return false
	}
	// Neighbours that introduce only each other must not keep the viewer from the rest.
	prefersTracker := p.demand.IsStarved || p.unusedPairCount >= maxUnusedPairs
	if !prefersTracker {
		if p.offerToIntroduced(false, now) {
			return true
		}
		if p.requestIntroductions(now) || p.isAwaitingStandby(now) || counts.unfundedDirect >= firstPairCount {
			return false
		}
	}
	if candidate, found := p.tracker.candidates.takeBest(p, false, protocol.ProximityDistant); found {
		p.unusedPairCount = min(p.unusedPairCount, maxUnusedPairs-1)
		p.startPair(&Pair{Candidate: candidate, hasSlot: true}, now)
		return true
	}
	if p.search(now); !prefersTracker || p.tracker.isPending(now) {
		return false
	}
	p.unusedPairCount = min(p.unusedPairCount, maxUnusedPairs-1)
	if p.offerToIntroduced(false, now) {
		return true
	}
	p.requestIntroductions(now)
	return false
}

// isAwaitingStandby reports whether a standby pair is likely to connect soon.
func (p *Planner) isAwaitingStandby(now time.Time) bool {
	return slices.ContainsFunc(p.pairs, func(pair *Pair) bool { return !pair.hasSlot && !pair.isConnected && !pair.isOverdue(now) })
}

// offerForStandby starts a standby pair, or else a request for introductions. It never
// causes a search: a reserve is not worth a frame.
func (p *Planner) offerForStandby(now time.Time) bool {
	if p.offerToIntroduced(true, now) {
		return true
	}
	p.requestIntroductions(now)
	return false
}

func (p *Planner) offerToIntroduced(isStandby bool, now time.Time) bool {
	return p.offerToNearIntroduced(isStandby, protocol.ProximityDistant, now)
}

func (p *Planner) offerToNearIntroduced(isStandby bool, minProximity protocol.Proximity, now time.Time) bool {
	candidate, found := p.introductions.candidates.takeBest(p, isStandby, minProximity)
	if found {
		candidate.Relay.relayBudget--
		p.introductions.unusedRequestCount = 0
		p.startPair(&Pair{Candidate: candidate, hasSlot: !isStandby}, now)
	}
	return found
}

func (p *Planner) startPair(pair *Pair, now time.Time) {
	pair.offeredAt, pair.overdueAt = now, now.Add(overdueDelay)
	p.pairs = append(p.pairs, pair)
	p.host.Connect(pair)
}

// SendOffer sends the offer of a pair without a relay through the gateway, and funds the
// pair in the same frame unless the search has.
func (p *Planner) SendOffer(pair *Pair, payload []byte) (err error) {
	if pair.Payer, err = p.service.Offer(pair.Candidate.Candidate, payload, 0, p.host.Notify(pair)); err != nil {
		p.tracker.candidates = candidateList{} // Offers to the others would fail too.
	}
	return err
}

// MarkConnected reports that the uploader of pair has connected, and has named its
// current handle and its address at the gateway.
func (p *Planner) MarkConnected(pair *Pair, handle payword.Handle, peer client.PeerID) {
	if !slices.Contains(p.pairs, pair) {
		return
	}
	if pair.Relay != nil {
		pair.Relay.failedRelayCount = 0
	}
	pair.isConnected, pair.Relay, pair.Handle, pair.Peer = true, nil, handle, peer
	if pair.Payer == nil {
		pair.Payer = p.service.NewStandbyPayer(pair.Candidate.Candidate, p.host.Notify(pair))
	}
	if pair.hasSlot {
		p.host.Activate(pair)
	}
}

// MarkDelivered reports that the uploader of pair has delivered a verified chunk.
func (p *Planner) MarkDelivered(pair *Pair) {
	if !pair.hasDelivered && pair.IsRelayed() {
		p.unusedPairCount = 0
	}
	pair.hasDelivered = true
}

// Remove reports that pair has ended, or is about to. Repeated calls have no effect.
func (p *Planner) Remove(pair *Pair, now time.Time) {
	if !p.deletePair(pair) {
		return
	}
	if pair.Relay != nil {
		pair.Relay.failedRelayCount++
	}
	if pair.IsRelayed() && !pair.hasDelivered && pair.hasSlot {
		p.unusedPairCount++
	}
	if pair.hasSlot && pair.isConnected {
		p.churn.recordEnd(now)
	}
}

func (p *Planner) deletePair(pair *Pair) bool {
	index := slices.Index(p.pairs, pair)
	if index >= 0 {
		p.pairs, pair.relayBudget, pair.hasPendingRequest = slices.Delete(p.pairs, index, index+1), 0, false
	}
	return index >= 0
}

// Disconnect gives up pair, which says nothing of churn.
func (p *Planner) Disconnect(pair *Pair) {
	if p.deletePair(pair) {
		p.host.Disconnect(pair)
	}
}

// Restart follows a seek. It ends all pairs and forgets the candidates.
// The next Update searches.
func (p *Planner) Restart() {
	for _, pair := range slices.Clone(p.pairs) {
		p.Disconnect(pair)
	}
	p.ForgetCandidates()
}
