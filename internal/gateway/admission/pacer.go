package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// PacingPeriod is the least time between two changes of the handshake rate.
	PacingPeriod = 250 * time.Millisecond
	// MaxProbeDelay is the delay with which a later or unanswered probe counts.
	MaxProbeDelay = 500 * time.Millisecond
	// targetExcessDelay is what handshakes may add to the mean delay of the probes. A request
	// waits for the CPU several times, so its p99 grows about four times as much.
	targetExcessDelay = 40 * time.Millisecond
	// The normal delay follows the probes with these time constants, while handshakes are few.
	normalDelayRiseTime, normalDelayFallTime = time.Minute, 20 * time.Second
	initialNormalDelay, maxNormalDelay       = 100 * time.Millisecond, 300 * time.Millisecond
	// minDelaySampleSize is the number of probes that a change of the rate needs.
	minDelaySampleSize = 8
	// The host is short of CPU if its gateways wait for a CPU for this share of their run time.
	shortageWaitShare = 0.25
	// minHandshakeRate takes a few percent of one core.
	minHandshakeRate = 32
	// Each period changes the rate by rateGain for each targetExcessDelay of error, within these limits.
	rateGain, minRateFactor, maxRateFactor = 0.04, 0.8, 1.1
	// burstTime covers one sleep of the event loop.
	burstTime = 60 * time.Millisecond
	// pacingMemory is the time for which a rate stays after the last handshake that it has delayed.
	pacingMemory = 10 * time.Second
)

// CPUSample holds the measurements of one process since its last sample.
type CPUSample struct {
	// DelaySum is the sum of the round trips of ProbeCount probes.
	ProbeCount int
	DelaySum   time.Duration
	// The process's threads have run for RunTime, and waited for a CPU for WaitTime.
	RunTime, WaitTime time.Duration
}

// Pacer gives handshakes the CPU that connected viewers leave. It limits their rate only when
// the host is short of CPU and random viewers are delayed too, which no small set of viewers
// can feign. A flood can cause both, but then takes turns with the other sources.
//
// It holds no pointers and takes no lock, so the processes of a host can share it in memory. Its
// zero value sets no limit. Its times are those of one monotonic clock.
type Pacer struct {
	// startInterval is the time between two handshakes, or 0 without a limit.
	startInterval, nextStartAt, lastDelayedAt atomic.Int64
	// normalDelayOffset is the normal delay minus initialNormalDelay.
	normalDelayOffset atomic.Int64
	// The sums cover the time since reviewedAt.
	reviewedAt, startCount, probeCount, delaySum, runTime, waitTime atomic.Int64
}

// ReserveHandshake returns the time for which a handshake must wait.
func (p *Pacer) ReserveHandshake(now time.Duration) time.Duration {
	p.startCount.Add(1)
	for interval := p.startInterval.Load(); interval > 0; {
		previous := p.nextStartAt.Load()
		if startAt := max(previous, int64(now-burstTime)); p.nextStartAt.CompareAndSwap(previous, startAt+interval) {
			if startAt > int64(now) {
				p.lastDelayedAt.Store(int64(now))
			}
			return max(time.Duration(startAt)-now, 0)
		}
	}
	return 0
}

// GetRateLimit returns the handshakes that the host may start each second, or 0 without a limit.
func (p *Pacer) GetRateLimit() int {
	if interval := p.startInterval.Load(); interval > 0 {
		return int(int64(time.Second) / interval)
	}
	return 0
}

// NeedsProbes reports whether handshakes are frequent enough to delay a host's viewerCount viewers.
func (p *Pacer) NeedsProbes(viewerCount int, now time.Duration) bool {
	elapsed := max(now-time.Duration(p.reviewedAt.Load()), PacingPeriod)
	return p.GetRateLimit() > 0 || float64(p.startCount.Load())/elapsed.Seconds() > findMinHandshakeRate(viewerCount)
}

func findMinHandshakeRate(viewerCount int) float64 {
	return float64(max(viewerCount/viewersPerGuaranteedJoin, minHandshakeRate))
}

// AddSample adds sample to those of the host's other processes, and changes the rate if that is due.
func (p *Pacer) AddSample(sample CPUSample, viewerCount int, now time.Duration) {
	p.delaySum.Add(int64(sample.DelaySum))
	p.runTime.Add(int64(sample.RunTime))
	p.waitTime.Add(int64(sample.WaitTime))
	hasProbes := p.probeCount.Add(int64(sample.ProbeCount)) >= minDelaySampleSize
	reviewedAt := p.reviewedAt.Load()
	elapsed := now - time.Duration(reviewedAt)
	if elapsed < PacingPeriod || !p.reviewedAt.CompareAndSwap(reviewedAt, int64(now)) {
		return
	}
	rate, minRate := float64(p.startCount.Swap(0))/elapsed.Seconds(), findMinHandshakeRate(viewerCount)
	isShortOfCPU := float64(p.waitTime.Swap(0)) > shortageWaitShare*float64(p.runTime.Swap(0))
	if hasProbes {
		excessDelay := time.Duration(p.delaySum.Swap(0)/max(p.probeCount.Swap(0), 1)-p.normalDelayOffset.Load()) - initialNormalDelay
		if rate < 1.5*minRate {
			p.adjustNormalDelay(excessDelay, elapsed)
		}
		if !isShortOfCPU {
			excessDelay = -MaxProbeDelay
		}
		p.adjustRate(excessDelay, rate, minRate, now)
	}
	if now-time.Duration(p.lastDelayedAt.Load()) > pacingMemory {
		p.startInterval.Store(0)
	}
}

// adjustNormalDelay also runs at the lowest rate, so a delay with another cause is normal in the end.
func (p *Pacer) adjustNormalDelay(excessDelay, elapsed time.Duration) {
	timeConstant := normalDelayRiseTime
	if excessDelay < 0 {
		timeConstant = normalDelayFallTime
	}
	change := int64(float64(excessDelay) * min(float64(elapsed)/float64(timeConstant), 1))
	p.normalDelayOffset.Store(min(p.normalDelayOffset.Load()+change, int64(maxNormalDelay-initialNormalDelay)))
}

func (p *Pacer) adjustRate(excessDelay time.Duration, rate, minRate float64, now time.Duration) {
	factor := min(max(1+rateGain*(1-float64(excessDelay)/float64(targetExcessDelay)), minRateFactor), maxRateFactor)
	limit := float64(time.Second) / float64(p.startInterval.Load())
	switch isPacing := !math.IsInf(limit, 1); {
	case !isPacing && (excessDelay < 2*targetExcessDelay || rate <= minRate):
		return
	case !isPacing:
		limit = rate
		p.lastDelayedAt.Store(int64(now))
	case factor > 1 && limit > 1.25*rate:
		return // A limit that is not in use has not been tested.
	}
	p.startInterval.Store(int64(float64(time.Second) / max(limit*factor, minRate)))
}
