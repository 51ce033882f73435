package peer

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
)

// The Peer decides how many uploaders it needs and which are usable. Package pairing
// decides how to find, signal and fund them.

const (
	// surplusTimeout is how long the buffer stays full before a source above
	// Policy.MinSources is dropped.
	surplusTimeout = 20 * time.Second
	// saturatedSlotCount is the number of slots for which a saturated uploader gets an offer through the gateway.
	saturatedSlotCount = 2
	// maxScoredKbps bounds the benefit of claiming more capacity than is real.
	maxScoredKbps = 50_000
)

// updatePairsLocked passes the current demand to the planner, and drops a source that
// the Peer has not needed for a while.
func (p *Peer) updatePairsLocked(now time.Time) {
	if p.planner == nil {
		return
	}
	var demand pairing.Demand
	if d, slotCount := &p.discovery, p.planner.CountSlots(now); p.canOfferLocked(now) {
		demand = pairing.Demand{SlotCount: p.policy.MinSources, RequiredSlotCount: 1, IsStarved: d.isStarved(now)}
		if p.isBufferLowLocked(now) {
			demand.RequiredSlotCount = p.policy.MinSources
		}
		switch {
		case slotCount > p.policy.MaxSources:
			p.dropSlowestSourceLocked(now)
		case demand.IsStarved && (slotCount < p.policy.MaxSources || p.origin.isInUse(now) && p.findSlowestSourceLocked(now) != nil):
			// At MaxSources, the new source replaces the slowest.
			demand.SlotCount = max(demand.SlotCount, slotCount+1)
			demand.RequiredSlotCount = demand.SlotCount
		case !demand.IsStarved && slotCount > p.policy.MinSources && now.Sub(d.bufferLowAt) > surplusTimeout:
			d.bufferLowAt = now
			p.dropSlowestSourceLocked(now)
		}
	}
	p.planner.Update(demand, now)
}

// canOfferLocked reports whether a new source could be used.
func (p *Peer) canOfferLocked(now time.Time) bool {
	_, incomplete := p.findFirstMissingLocked()
	return incomplete && p.canDownloadLocked() && p.window.isPlaying(now)
}

// canDownloadLocked reports whether the settings allow buying another chunk.
func (p *Peer) canDownloadLocked() bool {
	limit := p.settings.SpendingLimit
	return p.canShareLocked() && (limit == 0 || uint64(p.usage.readStats().CreditPaid)+uint64(p.client.Parameters().Price) <= limit)
}

// isSearchingLocked reports whether candidates for an empty slot are about to arrive.
func (p *Peer) isSearchingLocked(now time.Time) bool {
	return p.planner != nil && p.planner.IsSearching(now)
}

// restartPairingLocked ends all sources, which were matched by position, and makes the
// next announcement and search immediate.
func (p *Peer) restartPairingLocked() {
	p.discovery.announcedAt, p.discovery.seeding = time.Time{}, false
	if p.planner != nil {
		p.planner.Restart()
	}
}

// findSlowestSourceLocked returns the established source that has delivered least, or nil.
func (p *Peer) findSlowestSourceLocked(now time.Time) *source {
	established := slices.DeleteFunc(slices.Clone(p.sources), func(s *source) bool {
		return s.state != pairActive || now.Sub(s.stateSince) < p.policy.IdleTimeout
	})
	if len(established) == 0 {
		return nil
	}
	return slices.MinFunc(established, func(a, b *source) int { return cmp.Compare(a.recentBytes, b.recentBytes) })
}

func (p *Peer) dropSlowestSourceLocked(now time.Time) {
	if slowest := p.findSlowestSourceLocked(now); slowest != nil {
		slowest.stopLocked(now)
	}
}

// handleCandidates receives the tracker's reply.
func (p *Peer) handleCandidates(candidates []client.Candidate) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if p.canOfferLocked(now) {
		p.electSeederLocked(candidates, now)
	}
	p.planner.AddTrackerCandidates(candidates, p.hasCrowdLocked(candidates), now)
	p.updatePairsLocked(now)
	p.scheduleLocked(now)
}

// mayHoldNextLocked reports whether candidate is likely to hold the chunks that the Peer lacks.
func (p *Peer) mayHoldNextLocked(candidate client.Candidate) bool {
	// In a crowd, nobody can tell which neighbour will hold a chunk first.
	return candidate.HoldsNext || p.discovery.inCrowd && isNeighbour(client.Candidate{Position: p.window.cursor.Index}, candidate, p.window.length)
}

// describeNeedLocked returns what the Peer plays and lacks.
func (p *Peer) describeNeedLocked() peerwire.FindNeighbours {
	missing, _ := p.findFirstMissingLocked()
	return peerwire.FindNeighbours{Position: p.window.cursor.Index, NextChunk: missing.Index}
}

// acceptsSaturatedLocked reports whether an uploader without spare capacity is worth an offer. Such
// pairs use capacity as soon as it becomes free, long before the tracker hears of it. Most are formed
// as standby pairs, which cost the service no frame.
func (p *Peer) acceptsSaturatedLocked(candidate *pairing.Candidate, isStandby bool, now time.Time) bool {
	if isStandby {
		return p.hasEmptySlotLocked(now) && p.isBufferLowLocked(now)
	}
	return candidate.Ticket == nil && p.hasEmptySlotLocked(now) && p.planner.CountSlots(now) < saturatedSlotCount
}

func (p *Peer) hasEmptySlotLocked(now time.Time) bool {
	return p.planner.CountSlots(now) < p.policy.MinSources
}

// pairingHost is a Peer as its planner sees it. Its methods require the mutex.
type pairingHost struct{ *Peer }

// ScoreCandidate keeps the tracker's order, and spreads the offers to introduced
// uploaders in proportion to their spare capacity.
func (h pairingHost) ScoreCandidate(candidate *pairing.Candidate, isStandby bool) float64 {
	now, account := time.Now(), candidate.Handle.Account
	switch {
	case !h.hasTicketLocked(now) || account == h.ticket.Ticket.Account || h.exclusions.contains(account, now),
		!h.mayHoldNextLocked(candidate.Candidate) || h.findTransport(candidate.Transports) == nil,
		candidate.SpareKbps < usefulSpareKbps && !h.acceptsSaturatedLocked(candidate, isStandby, now),
		slices.ContainsFunc(h.sources, func(s *source) bool { return s.account == account }),
		!h.isWorthOfferLocked(candidate, isStandby, now):
		return 0
	case candidate.Ticket == nil:
		return 1
	}
	return float64(min(candidate.SpareKbps, maxScoredKbps)) / rand.ExpFloat64()
}

func (h pairingHost) Connect(plan *pairing.Pair) {
	now := time.Now()
	if plan.HasSlot() {
		h.discovery.progressAt = now
	}
	h.startSourceLocked(plan, now)
}

func (h pairingHost) Activate(plan *pairing.Pair) { plan.Link.(*source).activateLocked(time.Now()) }

func (h pairingHost) Disconnect(plan *pairing.Pair) {
	s := plan.Link.(*source)
	s.staysEligible = true
	s.stopLocked(time.Now())
}

func (h pairingHost) RequestIntroductions(plan *pairing.Pair) {
	need := h.describeNeedLocked()
	plan.Link.(*source).sendLocked(&need)
}

func (h pairingHost) Notify(plan *pairing.Pair) func() { return plan.Link.(*source).handlePayerEvent }
