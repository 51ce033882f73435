package peer

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// filterLength is the number of samples of which the lowest counts, so that jitter does not.
	filterLength = 3
	// noiseTimeConstant is the time in which an observed scheduling delay decays to 1/e.
	noiseTimeConstant = 2 * time.Second
	// noiseFactor allows for a round trip's several waits for a CPU.
	noiseFactor = 3
	// noiseTimeFactor is the ratio of the time without a clear sample to the noise that can cause it.
	noiseTimeFactor = 7
	// maxNoise limits the scheduling delay that a pause suggests, so that the rate still yields to a full
	// buffer, whose delay cannot rise.
	maxNoise = 40 * time.Millisecond
	// timerResolution is the lateness that a browser's timer has on an idle device.
	timerResolution = 4 * time.Millisecond
)

// delayFilter separates queueing delay from the scheduling delay of either host. A queue delays
// every probe and drains gradually, whereas scheduling delay falls at once.
type delayFilter struct {
	delays [filterLength]time.Duration
	// shiftedAt is when the last element of delays was added.
	shiftedAt time.Time
	// clearAt is the time of the last sample within targetDelay.
	clearAt time.Time
	// largestDrop follows the decreases of the filtered delay, and timerLateness this host's pacing timer.
	largestDrop, timerLateness decayingPeak
	// lateTimers holds the latest expiries of that timer that were late, oldest first.
	lateTimers [filterLength]lateTimer
}

type lateTimer struct {
	lateness time.Duration
	firedAt  time.Time
}

func (f *delayFilter) recordLateness(lateness time.Duration, now time.Time) {
	if f.timerLateness.record(lateness, now); lateness > timerResolution {
		copy(f.lateTimers[:], f.lateTimers[1:])
		f.lateTimers[filterLength-1] = lateTimer{lateness, now}
	}
}

// findSteadyLateness returns the least lateness of the last late timers, if they are all recent.
// Unlike one pause, it shows what every probe waits on this host, so maxNoise does not limit it.
func (f *delayFilter) findSteadyLateness(now time.Time) time.Duration {
	if now.Sub(f.lateTimers[0].firedAt) > noiseTimeConstant {
		return 0
	}
	return slices.MinFunc(f.lateTimers[:], func(a, b lateTimer) int { return cmp.Compare(a.lateness, b.lateness) }).lateness
}

// addSample returns the filtered delay.
func (f *delayFilter) addSample(delay time.Duration, now time.Time) time.Duration {
	previous, last := slices.Min(f.delays[:]), &f.delays[filterLength-1]
	if delay <= targetDelay {
		f.clearAt = now
	}
	// Echoes that arrive together have waited for the end of one pause, so they are one sample.
	if now.Sub(f.shiftedAt) < probeInterval/2 {
		f.largestDrop.record(*last-delay, now)
		*last = min(*last, delay)
	} else {
		copy(f.delays[:], f.delays[1:])
		*last, f.shiftedAt = delay, now
	}
	filtered := slices.Min(f.delays[:])
	f.largestDrop.record(previous-filtered, now)
	return filtered
}

// mayBeSchedulingDelay reports whether waits for a CPU can explain the filtered delay. Unless this host is always
// late, some probes do not wait, so the explanation holds only for a while after one of them.
func (f *delayFilter) mayBeSchedulingDelay(delay time.Duration, now time.Time) bool {
	noise := noiseFactor * max(f.largestDrop.getValue(now), f.timerLateness.getValue(now))
	isRecentlyClear := now.Sub(f.clearAt) < filterLength*probeInterval+noiseTimeFactor*noise
	return isRecentlyClear && delay <= targetDelay+noise || delay <= targetDelay+f.findSteadyLateness(now)
}

// decayingPeak is a maximum that decays with noiseTimeConstant.
type decayingPeak struct {
	value      time.Duration
	recordedAt time.Time
}

func (p *decayingPeak) getValue(now time.Time) time.Duration {
	return time.Duration(float64(p.value) * math.Exp(-float64(now.Sub(p.recordedAt))/float64(noiseTimeConstant)))
}

func (p *decayingPeak) record(value time.Duration, now time.Time) {
	p.value, p.recordedAt = max(p.getValue(now), min(value-timerResolution, maxNoise)), now
}
