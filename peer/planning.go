package peer

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/pairing"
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
	// localSourceWeight is the weight of a source in the Peer's own network.
	localSourceWeight = 8
)

// updatePairsLocked passes the current demand to the planner, and drops a source that
// the Peer has not needed for a while.
func (d *downloader) updatePairsLocked(now time.Time) {
	if d.planner == nil {
		return
	}
	if d.env.window.started {
		d.planner.RecordTrack(d.env.window.cursor.Track, now)
	}
	if handover := d.handover; handover != nil && d.canOfferLocked(now) {
		d.handover = nil
		d.planner.Adopt(handover, d.env.policy.MinSources, now)
	}
	var demand pairing.Demand
	if slotCount := d.planner.CountSlots(now); d.canOfferLocked(now) {
		demand = pairing.Demand{SlotCount: d.env.policy.MinSources, RequiredSlotCount: 1, IsStarved: d.isStarved(now)}
		demand.Reachability, demand.HasNetwork = d.env.getReachabilityLocked(now), d.env.credentials.getLocality().Labels.Network != 0
		if d.isBufferLowLocked(now) {
			demand.RequiredSlotCount = d.env.policy.MinSources
		}
		switch {
		case slotCount > d.env.policy.MaxSources:
			d.dropSlowestSourceLocked(now)
		case demand.IsStarved && (slotCount < d.env.policy.MaxSources || d.origin.isInUse(now) && d.findSlowestSourceLocked(now) != nil):
			// At MaxSources, the new source replaces the slowest.
			demand.SlotCount = max(demand.SlotCount, slotCount+1)
			demand.RequiredSlotCount = demand.SlotCount
		case !demand.IsStarved && slotCount > d.env.policy.MinSources && now.Sub(d.bufferLowAt) > surplusTimeout:
			d.bufferLowAt = now
			d.dropSlowestSourceLocked(now)
		}
	}
	d.planner.Update(demand, now)
}

// canOfferLocked reports whether a new source could be used.
func (d *downloader) canOfferLocked(now time.Time) bool {
	_, incomplete := d.cache.findFirstMissingLocked()
	return incomplete && d.canDownloadLocked() && d.env.window.isPlaying(now)
}

// canDownloadLocked reports whether the settings allow buying another chunk.
func (d *downloader) canDownloadLocked() bool {
	limit := d.env.settings.SpendingLimit
	return d.env.canShareLocked() && !d.env.handedOver &&
		(limit == 0 || uint64(d.env.usage.readStats().CreditPaid)+uint64(d.env.client.Parameters().Price) <= limit)
}

// isSearchingLocked reports whether candidates for an empty slot are about to arrive.
func (d *downloader) isSearchingLocked(now time.Time) bool {
	return d.planner != nil && d.planner.IsSearching(now)
}

// restartPairingLocked makes the next announcement and search immediate. It ends all sources, which
// were matched by position, unless the cursor has moved to another track.
func (p *Peer) restartPairingLocked() {
	p.announcer.announcedAt, p.election.seeding = time.Time{}, false
	switch now := time.Now(); {
	case p.downloader.hasSwitchedTrackLocked():
		p.announcer.announceLocked(now)
		if !p.hasTicketLocked(now) {
			p.client.FlushAnnounce() // A premium track needs another ticket.
		}
		p.downloader.switchTrackLocked(now)
	case p.downloader.planner != nil:
		p.downloader.planner.Restart()
	}
}

// getWeight returns the factor by which s may be slower than a source in another network, and still be preferred to it.
func (s *source) getWeight() float64 {
	if s.proximity.IsSameNetwork() {
		return localSourceWeight
	}
	return 1
}

// findSlowestSourceLocked returns the established source that has delivered least for its weight, or nil.
func (d *downloader) findSlowestSourceLocked(now time.Time) *source {
	established := slices.DeleteFunc(slices.Clone(d.sources), func(s *source) bool {
		return s.state != pairActive || now.Sub(s.stateSince) < d.env.policy.IdleTimeout
	})
	if len(established) == 0 {
		return nil
	}
	return slices.MinFunc(established, func(a, b *source) int { return cmp.Compare(a.recentBytes*a.getWeight(), b.recentBytes*b.getWeight()) })
}

func (d *downloader) dropSlowestSourceLocked(now time.Time) {
	if slowest := d.findSlowestSourceLocked(now); slowest != nil {
		slowest.stopLocked(now)
	}
}

// acceptsSaturatedLocked reports whether an uploader without spare capacity is worth an offer. Such
// pairs use capacity as soon as it becomes free, long before the tracker hears of it. Most are formed
// as standby pairs, which cost the service no frame.
func (d *downloader) acceptsSaturatedLocked(candidate *pairing.Candidate, isStandby bool, now time.Time) bool {
	if isStandby {
		return d.hasEmptySlotLocked(now) && d.isBufferLowLocked(now)
	}
	return candidate.Ticket == nil && d.hasEmptySlotLocked(now) && d.planner.CountSlots(now) < saturatedSlotCount
}

func (d *downloader) hasEmptySlotLocked(now time.Time) bool {
	return d.planner.CountSlots(now) < d.env.policy.MinSources
}

// pairingHost is a Peer as its planner sees it. Its methods require the mutex.
type pairingHost struct{ *Peer }

// ScoreCandidate keeps the tracker's order, and spreads the offers to introduced
// uploaders in proportion to their spare capacity.
func (h pairingHost) ScoreCandidate(candidate *pairing.Candidate, isStandby bool) float64 {
	now, account := time.Now(), candidate.Handle.Account
	switch {
	case !h.hasTicketLocked(now) || account == h.credentials.ticket.Ticket.Account || h.exclusions.contains(account, now),
		!h.election.mayHoldNextLocked(candidate.Candidate) || h.findTransport(candidate.Transports) == nil,
		candidate.SpareKbps < usefulSpareKbps && !h.downloader.acceptsSaturatedLocked(candidate, isStandby, now),
		slices.ContainsFunc(h.downloader.sources, func(s *source) bool { return s.account == account }),
		!h.downloader.canFundCandidateLocked(candidate, isStandby, now):
		return 0
	case candidate.Ticket == nil:
		return 1
	}
	return float64(min(candidate.SpareKbps, maxScoredKbps)) / rand.ExpFloat64()
}

func (h pairingHost) Connect(plan *pairing.Pair) {
	now := time.Now()
	if plan.HasSlot() {
		h.downloader.progressAt = now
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
	need := h.cache.describeNeedLocked()
	need.Track = h.window.cursor.Track
	plan.Link.(*source).sendLocked(&need)
}

func (h pairingHost) Notify(plan *pairing.Pair) func() { return plan.Link.(*source).handlePayerEvent }
