package peer

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
)

// A standby pair is connected, and soon funded, but holds no upload slot. The downloader's
// first Interest asks for one, and the uploader refuses with Goodbye if none is free.

const (
	// standbySinksPerSlot limits an uploader's standby pairs.
	standbySinksPerSlot = 2
	// reservationTimeout is how long a connected downloader may leave unused the slot that
	// its offer reserved.
	reservationTimeout = 2 * time.Second
	// fundingTimeout is how long a standby pair may have no commitment.
	fundingTimeout = client.ExchangeInterval + 20*time.Second
	// silenceTimeout ends a standby pair that has sent no Status.
	silenceTimeout = 4 * maxAnnounceInterval
	// unusableTimeout is how long a standby uploader may lack spare capacity or the next chunk.
	unusableTimeout = 20 * time.Second
)

func (p *Peer) getMaxStandbySinksLocked() int { return standbySinksPerSlot * p.getMaxSinksLocked() }

// grantSlotLocked makes a standby sink active, or else ends it.
func (s *sink) grantSlotLocked(now time.Time) {
	p := s.peer
	if s.state != pairStandby {
		return
	}
	if index := slices.Index(p.standbySinks, s); index >= 0 {
		if len(p.sinks) >= p.getMaxSinksLocked() || !s.hasValidTicketLocked(now) {
			s.stopLocked(now)
			return
		}
		p.standbySinks, p.sinks = slices.Delete(p.standbySinks, index, index+1), append(p.sinks, s)
	}
	s.state, s.stateSince, s.paidAt = pairActive, now, now
	p.announceLocked(now)
}

// maintainStandbySinksLocked frees the slots that were reserved in vain, and applies the
// limits on standby pairs.
func (p *Peer) maintainStandbySinksLocked(now time.Time) {
	p.sinks = slices.DeleteFunc(p.sinks, func(s *sink) bool {
		isUnused := s.state == pairStandby && now.Sub(s.stateSince) > reservationTimeout
		if isUnused {
			p.standbySinks = append(p.standbySinks, s)
		}
		return isUnused
	})
	maxCount := p.getMaxStandbySinksLocked()
	for index, s := range p.standbySinks {
		s.checkTimeoutLocked(now)
		isUnfunded := !s.isFunded && now.Sub(s.stateSince) > fundingTimeout
		if index >= maxCount || p.exclusions.isBanned(s.account, now) || isUnfunded || s.isSilent(now) || !s.hasValidTicketLocked(now) {
			s.stopLocked(now)
		}
	}
}

func (r *pair) isSilent(now time.Time) bool {
	return now.Sub(r.stateSince) > silenceTimeout && now.Sub(r.statusAt) > silenceTimeout
}

// maintainStandbyLocked tells the planner whether the source could serve now, and ends it
// once it has been unable to for a while.
func (s *source) maintainStandbyLocked(now time.Time) {
	p := s.peer
	if !s.statusAt.IsZero() {
		status := s.status.Extrapolate(now.Sub(s.statusAt))
		s.plan.SpareKbps = status.SpareKbps
		isTooBusy := status.SpareKbps < usefulSpareKbps && !p.hasEmptySlotLocked(now)
		if status.Track != s.track || isTooBusy || !p.mayHoldNextLocked(convertStatus(&status, p.describeNeedLocked())) {
			s.plan.SpareKbps = 0
		}
	}
	if s.plan.SpareKbps > 0 && p.canOfferLocked(now) {
		s.usefulAt = now
	}
	if now.Sub(s.usefulAt) > unusableTimeout || s.isSilent(now) {
		s.stopLocked(now)
	}
}
