package pairing

import "time"

const (
	// MismatchTimeout is how long a host keeps a mismatched pair. A player that has dropped one
	// rendition usually returns within it.
	MismatchTimeout = 3 * time.Minute
	// A player that leaves a track within climbTime is still finding its rendition, and may soon leave the
	// next one too. Each search would open chains, so it waits until a track has lasted for settleTime.
	climbTime, settleTime = 10 * time.Second, 2 * time.Second
)

// A pair is mismatched while its uploader has nothing that the viewer needs, for a reason that may pass:
// the two play different renditions, or the viewer has all of the title. Keeping the connection and its
// chain costs the service nothing, whereas a later replacement costs an offer and a chain.

// MarkMismatched frees the slot of pair. Until MarkMatched, the pair is no part of the reserve and relays no offer.
// isChurn is true if the uploader has caused the mismatch, which the reserve must then cover as it does an exit.
func (p *Planner) MarkMismatched(pair *Pair, isChurn bool, now time.Time) {
	if pair.hasSlot && isChurn {
		p.churn.recordEnd(now)
	}
	pair.hasSlot, pair.isMismatched = false, true
}

// MarkMatched makes a mismatched pair a standby pair.
func (p *Planner) MarkMatched(pair *Pair) { pair.isMismatched = false }

// IsMismatched reports whether MarkMismatched has been called since MarkMatched.
func (p *Pair) IsMismatched() bool { return p.isMismatched }

// RecordTrack reports the track that the viewer plays, at least whenever that changes.
func (p *Planner) RecordTrack(track uint16, now time.Time) {
	if !p.trackStartedAt.IsZero() && track == p.track {
		return
	}
	if now.Sub(p.trackStartedAt) < climbTime {
		p.delaySearch(settleTime, now)
	}
	p.track, p.trackStartedAt = track, now
}

// ForgetCandidates follows a change of track, and keeps the pairs. A slot that no neighbour can
// fill then searches at once, as that of a joiner does.
func (p *Planner) ForgetCandidates() {
	p.introductions, p.tracker, p.unusedPairCount = introductions{}, trackerSearch{}, 0
	for _, pair := range p.pairs {
		pair.hasPendingRequest = false
	}
}
