package peer

import (
	"fmt"
	"math"
	"time"

	"github.com/novellastream/chunkpay/payword"
)

const (
	// saturatedKbps is announced by an uploader with a free slot but no spare capacity.
	saturatedKbps = 1
	// newSinkKbps is the load expected of a sink until the usage average includes it.
	newSinkKbps = 2000
	// A link that has never met a queue has at least the slots of unmeasuredSlotRate, in bit/s. It may be far faster
	// than its rate so far, and a joiner that it declines may have no other uploader.
	unmeasuredSlotRate = 10_000_000
)

// uploader owns the sinks, and shares the upload slots and the link among them.
type uploader struct {
	env   *environment
	cache *chunkCache

	// sinks hold an upload slot, or have reserved one. standbySinks do not, and include the offers that are connecting.
	sinks, standbySinks []*sink
	slotState
	uploadQueue
}

// computeSpareKbpsLocked returns the value of Announce.SpareKbps.
func (u *uploader) computeSpareKbpsLocked(now time.Time) uint32 {
	if u.countSlotsLocked() >= u.getMaxSinksLocked() {
		return 0
	}
	rate, spareRate := u.link.MeasureRate(u.env.settings.UploadBitsPerSecond)
	capacityKbps, spareKbps := float64(rate)/1000, float64(spareRate)/1000
	for _, s := range u.sinks {
		if s.state != pairDraining && now.Sub(s.stateSince) < usageTimeConstant {
			spareKbps -= newSinkKbps
		}
	}
	// The usage of a saturated link varies by one chunk around its capacity.
	if spareKbps < capacityKbps/8 {
		return saturatedKbps
	}
	return uint32(min(max(spareKbps, saturatedKbps), math.MaxUint32))
}

// maintainSinksLocked applies the timeouts of each sink, and the upload settings.
func (u *uploader) maintainSinksLocked(now time.Time) {
	u.maintainStandbySinksLocked(now)
	u.updatePreemptionsLocked(now)
	maxSinks := u.getMaxSinksLocked()
	if maxSinks > 0 {
		maxSinks += len(u.preemptions)
	}
	idleTimeout := maxSinkIdleTime
	if len(u.sinks) >= maxSinks {
		idleTimeout = sinkIdleTimeout
	}
	for index, s := range u.sinks {
		s.checkTimeoutLocked(now)
		s.recordUploadLocked(now)
		switch {
		case index >= maxSinks || u.env.exclusions.isBanned(s.account, now) || !s.isAuthorizedLocked(now),
			checkPolicies(u.env.credentials.getLocality(), &s.ticket.Locality) != nil:
			s.stopLocked(now)
		case s.state != pairActive:
		case s.isOwedTokens() && now.Sub(s.owedSince) > paymentTimeout:
			s.cancel(fmt.Errorf("%d tokens are unpaid after %v", payword.CountTokens(s.sentBytes)-s.tokenCount, paymentTimeout))
		case now.Sub(s.paidAt) > idleTimeout:
			s.stopLocked(now)
		case s.haveChanged:
			s.sendHaveLocked()
		}
	}
	u.dispatchUploadLocked(now)
}

// getUploadRateLocked returns the rate of the device's link, in bit/s.
func (u *uploader) getUploadRateLocked() int64 {
	rate, _ := u.link.getState(u.env.settings.UploadBitsPerSecond, time.Time{})
	return rate
}

// getSpareUploadLocked returns the part of the link's rate that no Peer is using.
func (u *uploader) getSpareUploadLocked() int64 {
	_, spareRate := u.link.MeasureRate(u.env.settings.UploadBitsPerSecond)
	return spareRate
}

// getMaxSinksLocked returns the number of upload slots, which is 0 while uploads are off.
func (u *uploader) getMaxSinksLocked() int {
	if !u.env.canShareLocked() || u.env.settings.UploadBitsPerSecond == 0 || !u.env.credentials.getLocality().Policy.AllowsUpload() {
		return 0
	}
	if u.link.Counter.CheckLimit(u.env.settings.MonthlyUploadLimit, u.env.logger) {
		return 0
	}
	countSlots := func(rate int64) int { return int(min(minSinkSlots+rate/sinkSlotBitsPerSecond, maxSinkSlots)) }
	// A lower rate admits fewer downloaders, but only a lower cap drops any.
	rate, _ := u.link.MeasureRate(u.env.settings.UploadBitsPerSecond)
	if !u.link.hasMetQueue() {
		rate = max(rate, min(unmeasuredSlotRate, u.env.settings.UploadBitsPerSecond))
	}
	return max(countSlots(rate), min(u.countSlotsLocked(), countSlots(u.env.settings.UploadBitsPerSecond)))
}
