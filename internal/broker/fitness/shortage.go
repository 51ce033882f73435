package fitness

import (
	"math/bits"
	"slices"
	"time"
)

// A broker that gets less CPU time than it needs delays its shards and titles, while the others
// have time to spare. Its delay alone does not show that: if all brokers are busy, a handover only
// overloads the others. So a broker compares its delay with theirs, and undoes a handover that has
// merely moved the delay. See journal/decisions/short-of-cpu.md.

const (
	// A condition lasts if it has held in lastingSampleCount of the last recentSampleCount samples.
	// A pause of any length spoils only one sample.
	recentSampleCount, lastingSampleCount = 4, 3
	// slowRatio is how many times a broker's delay must exceed that of a peer.
	slowRatio = 3
	// The hold doubles from minHold with each handover, and is minHold again after maxHold without one.
	minHold, maxHold = 30 * time.Second, 16 * time.Minute
)

// peerDelay is the latest report of another broker.
type peerDelay struct {
	brokerID   uint16
	delay      time.Duration
	isYielding bool
}

// sampleHistory has one bit for each recent sample, which is set if a condition held.
type sampleHistory uint8

// record adds a sample, and reports whether the condition lasts.
func (h *sampleHistory) record(holds bool) (lasts bool) {
	*h = *h << 1 & (1<<recentSampleCount - 1)
	if holds {
		*h |= 1
	}
	return holds && bits.OnesCount8(uint8(*h)) >= lastingSampleCount
}

// shortageDetector decides whether a broker yields its shards and titles. It reads no clock.
type shortageDetector struct {
	// minDelay is the delay below which the broker never yields.
	minDelay time.Duration

	isYielding bool
	slow       sampleHistory
	// hold is how long the broker must be fast before it resumes, and holdEnd when that has passed.
	// After a handover that was undone, no other starts before holdEnd.
	hold    time.Duration
	holdEnd time.Time

	// yieldDelay is the delay at the last handover, and fastPeerIDs lists the peers that were fast then.
	yieldDelay  time.Duration
	fastPeerIDs []uint16
	// moved is the history of hasMovedDelay.
	moved sampleHistory
}

// review takes one sample of the broker's delay, and returns whether the broker yields.
func (d *shortageDetector) review(now time.Time, delay time.Duration, peers []peerDelay) bool {
	var fastPeerIDs []uint16
	for _, peer := range peers {
		if !peer.isYielding && slowRatio*peer.delay <= delay {
			fastPeerIDs = append(fastPeerIDs, peer.brokerID)
		}
	}
	isSlow := d.slow.record(delay >= d.minDelay && 2*len(fastPeerIDs) > len(peers))
	hasMoved := d.moved.record(d.isYielding && d.hasMovedDelay(delay, peers))
	isHoldOver := !now.Before(d.holdEnd)
	switch {
	case !d.isYielding && isSlow && isHoldOver:
		d.startHold(now)
		d.isYielding, d.yieldDelay, d.fastPeerIDs = true, delay, fastPeerIDs
	case d.isYielding && isSlow:
		d.holdEnd = now.Add(d.hold)
	case d.isYielding && (isHoldOver || hasMoved):
		d.isYielding = false
	}
	return d.isYielding
}

func (d *shortageDetector) startHold(now time.Time) {
	if now.Sub(d.holdEnd) > maxHold {
		d.hold = 0
	}
	d.hold = min(max(2*d.hold, minHold), maxHold)
	d.holdEnd = now.Add(d.hold)
}

// hasMovedDelay reports whether a peer that has taken over is now about as slow as this broker
// was, and slower than it is. The cause was then the load, and not the host.
func (d *shortageDetector) hasMovedDelay(delay time.Duration, peers []peerDelay) bool {
	return slices.ContainsFunc(peers, func(peer peerDelay) bool {
		return slices.Contains(d.fastPeerIDs, peer.brokerID) && peer.delay >= max(d.minDelay, d.yieldDelay*2/3, delay)
	})
}
