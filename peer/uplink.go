package peer

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

const (
	// pieceDuration is the link time of one piece, and pacingTolerance the scheduling
	// delay that the link makes up for. Together they bound the burst that an upload
	// adds to the viewer's own traffic.
	pieceDuration   = 8 * time.Millisecond
	pacingTolerance = 10 * time.Millisecond
	minPieceSize    = 1 << 10
	// A fixed rate has longer pieces and a larger tolerance, which cost fewer wake-ups.
	fixedPieceDuration   = 100 * time.Millisecond
	fixedPacingTolerance = 60 * time.Millisecond
	// usageTimeConstant is the averaging time of the link's usage.
	usageTimeConstant = 2 * time.Second
	// The link is saturated if it was busy for saturatedFraction of the last busyTimeConstant.
	busyTimeConstant  = 400 * time.Millisecond
	saturatedFraction = 0.6
)

// Uplink is the upload link of one device. It paces uploads at the rate that the
// link has to spare, up to Settings.UploadBitsPerSecond, and backs off when queueing
// delay rises. The Peers that share an Uplink share that rate, and should have the
// same cap. The zero value is ready for use, and is safe for concurrent use.
type Uplink struct {
	// FixedRate sends at the cap whatever the delay, which saves the probes and nine
	// in ten writes. It is off because it can fill a home's upload queue; set it, before
	// first use, for a link that carries nothing else. See journal/decisions/upload-rate.md.
	FixedRate bool
	// Counter counts the uploads of all Peers on the link.
	Counter UploadCounter

	mutex      sync.Mutex
	estimator  uplinkDelayEstimator
	controller rateController
	// freeAt is the end of the link time of the last piece.
	freeAt                            time.Time
	usedBits, recentBits, busySeconds decayingSum
}

// decayingSum is a sum whose terms decay exponentially.
type decayingSum struct {
	value     float64
	updatedAt time.Time
}

// add adds amount, and returns the recent rate of additions per second.
func (s *decayingSum) add(amount float64, timeConstant time.Duration, now time.Time) float64 {
	if now.After(s.updatedAt) {
		s.value *= math.Exp(-float64(now.Sub(s.updatedAt)) / float64(timeConstant))
		s.updatedAt = now
	}
	s.value += amount
	return s.value / timeConstant.Seconds()
}

func computeLinkTime(size int, bitsPerSecond int64) time.Duration {
	return time.Duration(int64(size) * 8 * int64(time.Second) / bitsPerSecond)
}

// dividePieces returns the size of equal pieces of totalSize bytes that each take at most duration.
func dividePieces(totalSize int, bitsPerSecond int64, duration time.Duration) int {
	maxSize := int(min(max(bitsPerSecond/8/int64(time.Second/duration), minPieceSize), manifest.ChunkSize))
	return totalSize / ((totalSize + maxSize - 1) / maxSize)
}

func (u *Uplink) getRateLocked(limit int64) int64 {
	if u.FixedRate {
		return limit
	}
	return min(limit, int64(u.controller.getRate()))
}

// getState returns the rate, which is at most limit, and its recent usage, in bit/s.
func (u *Uplink) getState(limit int64, now time.Time) (rate, usage int64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.controller.recordIdleTime(now.Sub(u.freeAt))
	return u.getRateLocked(limit), int64(u.usedBits.add(0, usageTimeConstant, now))
}

// MeasureRate returns the rate that the link can sustain under a cap of limit, and the part of it that is unused, in bit/s.
func (u *Uplink) MeasureRate(limit int64) (rate, spareRate int64) {
	now := time.Now()
	rate, usage := u.getState(limit, now)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !u.FixedRate {
		rate = min(int64(u.controller.estimateCapacity(now)), limit)
	}
	return rate, max(rate-usage, 0)
}

// reservePiece gives link time to the next piece of remainingSize bytes, which have
// been ready since readyAt. It returns the piece's size and the end of its link time.
func (u *Uplink) reservePiece(remainingSize int, limit int64, readyAt, now time.Time) (size int, endAt time.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	filter := &u.controller.filter
	lateness := max(filter.timerLateness.getValue(now), filter.findSteadyLateness(now)/2)
	rate, duration, tolerance := u.getRateLocked(limit), pieceDuration, pacingTolerance+lateness
	if u.FixedRate {
		duration, tolerance = fixedPieceDuration, fixedPacingTolerance
	}
	size = dividePieces(remainingSize, rate, duration)
	linkTime := computeLinkTime(size, rate)
	u.freeAt = slices.MaxFunc([]time.Time{u.freeAt, readyAt, now.Add(-tolerance)}, time.Time.Compare).Add(linkTime)
	u.usedBits.add(float64(8*size), usageTimeConstant, now)
	u.recentBits.add(float64(8*size), busyTimeConstant, now)
	u.busySeconds.add(linkTime.Seconds(), busyTimeConstant, now)
	return size, u.freeAt
}

// recordSample adjusts the rate to the echo of one path.
func (u *Uplink) recordSample(sample pathSample, limit int64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.recordDelayLocked(u.estimator.addSample(sample), sample.roundTrip, limit, sample.takenAt)
}

// recordProbe reports a round of probes, and cuts the rate if the earlier ones are unanswered.
func (u *Uplink) recordProbe(limit int64, now time.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if delay := u.estimator.addProbe(now); delay > 0 {
		u.recordDelayLocked(delay, maxBaseline, limit, now)
	}
}

// hasMetQueue reports whether the rate has ever been cut.
func (u *Uplink) hasMetQueue() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return !u.controller.queuedSince.IsZero()
}

// isYielding reports whether the rate has been cut for a queue that has not ended.
func (u *Uplink) isYielding() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.controller.isYielding()
}

// recordDelayLocked adjusts the rate to one measurement of the queueing delay.
func (u *Uplink) recordDelayLocked(queueDelay, roundTrip time.Duration, limit int64, now time.Time) {
	isSaturated := u.busySeconds.add(0, busyTimeConstant, now) >= saturatedFraction
	u.controller.addSample(delaySample{
		queueDelay: queueDelay, roundTrip: roundTrip, throughput: u.recentBits.add(0, busyTimeConstant, now),
		isSaturated: isSaturated, hasOnePath: len(u.estimator.samples) == 1,
	}, float64(limit), now)
}

// recordLateness reports how late the timer of a piece has fired. The pacing tolerance grows by as much.
func (u *Uplink) recordLateness(lateness time.Duration, now time.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.controller.filter.recordLateness(lateness, now)
}
