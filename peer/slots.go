package peer

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// An offer may never connect, so it holds no upload slot until it has. A full uploader still admits a
// preferred downloader, which replaces another once it has paid for a chunk. No slot is kept empty.

const (
	// An uploader has up to connectingSinksPerSlot offers for each slot that are not connected yet.
	connectingSinksPerSlot = 3
	// minConnectingTime is the age from which such an offer yields to a new one. Most connect sooner.
	minConnectingTime = 3 * time.Second
	// maxPreemptions limits the downloaders that hold a slot beyond the limit.
	maxPreemptions = 2
)

var errReplaced = errors.New("a later offer replaced the offer, which had not connected")

// preference is the reason for which an uploader prefers a downloader.
type preference uint8

const (
	noPreference preference = iota
	// reachabilityPreference is for a downloader that can reach only open uploaders. That is its own
	// claim, so it applies to at most half of the slots.
	reachabilityPreference
	localPreference
)

// slotState is an uploader's record of the preferences among its sinks.
type slotState struct {
	// preemptions maps a sink that holds a slot beyond the limit to the sink whose slot it will take.
	preemptions map[*sink]*sink
	// reclaimableBits is the upload to sinks without a preference.
	reclaimableBits decayingSum
}

// compareLocality orders the requests of downloaders in the uploader's own network first. The others get the
// capacity that those leave. A claimed NAT does not count, since anyone can make that claim.
func compareLocality(a, b *sink) int {
	switch isLocal := a.preference == localPreference; {
	case isLocal == (b.preference == localPreference):
		return 0
	case isLocal:
		return -1
	}
	return 1
}

// countSlotsLocked returns the number of slots in use.
func (u *uploader) countSlotsLocked() int { return len(u.sinks) - len(u.preemptions) }

// findPreferenceLocked returns the preference that a further sink would have.
func (u *uploader) findPreferenceLocked(remote *neighbour) preference {
	if remote.proximity.IsSameNetwork() {
		return localPreference
	}
	reservedCount := 0
	for _, s := range u.sinks {
		if s.preference == reachabilityPreference {
			reservedCount++
		}
	}
	if remote.reachability.NeedsOpenUploader() && reservedCount < u.getMaxSinksLocked()/2 {
		return reachabilityPreference
	}
	return noPreference
}

// findReplaceableLocked returns the sink whose slot a preferred one may take, or nil.
func (u *uploader) findReplaceableLocked() (replaceable *sink) {
	if len(u.preemptions) >= maxPreemptions {
		return nil
	}
	replaced := slices.Collect(maps.Values(u.preemptions))
	for _, s := range u.sinks {
		isCandidate := s.preference == noPreference && s.state == pairActive && !slices.Contains(replaced, s)
		if isCandidate && (replaceable == nil || s.paidAt.Before(replaceable.paidAt)) {
			replaceable = s
		}
	}
	return replaceable
}

// findSlotLocked reports whether remote could have a slot. replaced is nil if that is a free one.
func (u *uploader) findSlotLocked(remote *neighbour) (replaced *sink, isFound bool) {
	maxCount := u.getMaxSinksLocked()
	if u.countSlotsLocked() < maxCount {
		return nil, true
	}
	if maxCount > 0 && u.findPreferenceLocked(remote) != noPreference {
		replaced = u.findReplaceableLocked()
	}
	return replaced, replaced != nil
}

// takeSlotLocked reports whether s holds a slot, after giving it one if possible.
func (s *sink) takeSlotLocked() bool {
	u := s.peer.uploader
	index := slices.Index(u.standbySinks, s)
	if index < 0 {
		return true
	}
	u.updatePreemptionsLocked(time.Now())
	replaced, isFound := u.findSlotLocked(&s.neighbour)
	if !isFound {
		return false
	}
	s.preference, s.tradedCountAtSlot = u.findPreferenceLocked(&s.neighbour), s.tradedCount
	u.standbySinks, u.sinks = slices.Delete(u.standbySinks, index, index+1), append(u.sinks, s)
	if replaced != nil {
		if u.preemptions == nil {
			u.preemptions = make(map[*sink]*sink)
		}
		u.preemptions[s] = replaced
	}
	return true
}

// updatePreemptionsLocked ends each sink whose replacement has paid, and forgets the preemptions that are over.
func (u *uploader) updatePreemptionsLocked(now time.Time) {
	for preferred, replaced := range u.preemptions {
		if !slices.Contains(u.sinks, preferred) || !slices.Contains(u.sinks, replaced) {
			delete(u.preemptions, preferred)
		} else if preferred.tradedCount > preferred.tradedCountAtSlot {
			replaced.stopLocked(now)
		}
	}
}

// checkOfferLimitsLocked returns the reason to decline an offer from remote, if there is one.
func (u *uploader) checkOfferLimitsLocked(remote *neighbour, isStandby bool, now time.Time) error {
	connecting := slices.DeleteFunc(slices.Clone(u.standbySinks), func(s *sink) bool { return s.state != pairConnecting || s.ctx.Err() != nil })
	maxStandbyCount := u.getMaxStandbySinksLocked()
	if _, hasSlot := u.findSlotLocked(remote); !isStandby && !hasSlot {
		return errors.New("no upload slot is free")
	}
	if isStandby && u.countStandbySinksLocked(remote.proximity.IsSameNetwork()) >= maxStandbyCount {
		return fmt.Errorf("the limit of %d standby pairs is reached", maxStandbyCount)
	}
	maxCount := connectingSinksPerSlot * u.getMaxSinksLocked()
	if len(connecting) < maxCount {
		return nil
	}
	if now.Sub(connecting[0].stateSince) < minConnectingTime {
		return fmt.Errorf("the limit of %d connecting offers is reached", maxCount)
	}
	connecting[0].cancel(errReplaced)
	return nil
}

// countStandbySinksLocked returns the number of connected standby sinks, or only of those in the uploader's
// own network. The others yield to them.
func (u *uploader) countStandbySinksLocked(isLocalOnly bool) (count int) {
	for _, s := range u.standbySinks {
		if s.state == pairStandby && (!isLocalOnly || s.proximity.IsSameNetwork()) {
			count++
		}
	}
	return count
}

// recordUploadLocked adds what s has sent since the last call to the reclaimable upload.
func (s *sink) recordUploadLocked(now time.Time) {
	if s.preference == noPreference {
		s.peer.uploader.reclaimableBits.add(float64(8*(s.sentBytes-s.recordedBytes)), usageTimeConstant, now)
	}
	s.recordedBytes = s.sentBytes
}

// computeReclaimableKbpsLocked returns the value of Announce.ReclaimableKbps.
func (u *uploader) computeReclaimableKbpsLocked(now time.Time) uint16 {
	isPreferable := u.env.credentials.getLocality().Labels.Network != 0 || u.env.getReachabilityLocked(now).NAT == protocol.NATOpen
	if !isPreferable || u.findReplaceableLocked() == nil {
		return 0
	}
	rate := u.reclaimableBits.add(0, usageTimeConstant, now)
	if u.countSlotsLocked() >= u.getMaxSinksLocked() {
		rate += float64(u.getSpareUploadLocked())
	}
	return uint16(min(rate/1000, math.MaxUint16))
}
