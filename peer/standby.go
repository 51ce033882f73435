package peer

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
)

// A standby pair is connected, and soon funded, but holds no upload slot. The downloader's
// Interest asks for one, and the uploader refuses with Goodbye if none is free.

const (
	// standbySinksPerSlot limits an uploader's standby pairs.
	standbySinksPerSlot = 2
	// reservationTimeout is how long a connected downloader may leave unused the slot that
	// its connection reserved.
	reservationTimeout = 2 * time.Second
	// fundingTimeout is how long a standby pair may have no commitment.
	fundingTimeout = client.ExchangeInterval + 20*time.Second
	// statusTimeout ends a standby pair that has sent no Status.
	statusTimeout = 4 * maxAnnounceInterval
	// unusableTimeout is how long a standby uploader may lack spare capacity or the next chunk.
	unusableTimeout = 20 * time.Second
)

func (u *uploader) getMaxStandbySinksLocked() int { return standbySinksPerSlot * u.getMaxSinksLocked() }

// grantSlotLocked makes a standby sink active, or else ends it.
func (s *sink) grantSlotLocked(now time.Time) {
	p := s.peer
	if s.state != pairStandby {
		return
	}
	if !s.hasValidTicketLocked(now) || !s.takeSlotLocked() {
		s.stopLocked(now)
		return
	}
	s.state, s.stateSince, s.paidAt = pairActive, now, now.Add(-s.unpaidSlotTime)
	p.announcer.announceLocked(now)
}

// maintainStandbySinksLocked frees the slots that were unused for reservationTimeout, and applies the
// limits on standby pairs.
func (u *uploader) maintainStandbySinksLocked(now time.Time) {
	u.sinks = slices.DeleteFunc(u.sinks, func(s *sink) bool {
		isUnused := s.state == pairStandby && now.Sub(s.stateSince) > reservationTimeout
		if isUnused {
			u.standbySinks = append(u.standbySinks, s)
		}
		return isUnused
	})
	maxCount := u.getMaxStandbySinksLocked()
	localRoom, externalRoom := maxCount, maxCount-u.countStandbySinksLocked(true)
	for _, s := range u.standbySinks {
		s.checkTimeoutLocked(now)
		isSurplus := maxCount == 0
		if s.state == pairStandby && s.proximity.IsSameNetwork() {
			localRoom--
			isSurplus = localRoom < 0
		} else if s.state == pairStandby {
			externalRoom--
			isSurplus = externalRoom < 0
		}
		isUnfunded := !s.isFunded && now.Sub(s.stateSince) > fundingTimeout
		if isSurplus || u.env.exclusions.isBanned(s.account, now) || isUnfunded || s.isStatusOverdue(now) || !s.hasValidTicketLocked(now) {
			s.stopLocked(now)
		}
	}
}

func (r *pair) isStatusOverdue(now time.Time) bool {
	return now.Sub(r.stateSince) > statusTimeout && now.Sub(r.statusAt) > statusTimeout
}

// maintainStandbyLocked tells the planner whether the source could serve now, and ends it
// once it has been unable to for a while.
func (s *source) maintainStandbyLocked(now time.Time) {
	p := s.peer
	s.checkRequestsLocked(now) // A chunk may have been in transit when the slot was released.
	if s.updateMatchLocked(now); !s.statusAt.IsZero() {
		status := s.status.Extrapolate(now.Sub(s.statusAt))
		candidate := p.convertStatusLocked(&status, s.proximity, now)
		s.plan.SpareKbps, s.plan.Proximity = candidate.SpareKbps, s.proximity
		isTooBusy := candidate.SpareKbps < usefulSpareKbps && !p.downloader.hasEmptySlotLocked(now)
		if s.plan.IsMismatched() || isTooBusy || !p.election.mayHoldNextLocked(candidate) {
			s.plan.SpareKbps = 0
		}
	}
	if s.plan.SpareKbps > 0 && p.downloader.canOfferLocked(now) {
		s.usefulAt = now
	}
	if s.isStatusOverdue(now) {
		s.stopLocked(now)
	} else if now.Sub(s.usefulAt) > s.getStandbyTimeout() {
		s.stopIdleLocked(now)
	}
}
