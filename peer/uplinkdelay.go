package peer

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/payword"
)

const (
	// sampleLifetime is the time for which a path's sample describes the uplink.
	sampleLifetime = 100 * time.Millisecond
	// baselineLifetime is the time for which a path's baseline limits those of the others.
	baselineLifetime = 3 * time.Second
	// A path's lowest round trip includes a queue that stood since the pair began, and whatever the
	// remote viewer added to its echoes. So it counts as free of queueing only up to baselineMargin
	// above that of the nearest path, and up to maxBaseline.
	baselineMargin, maxBaseline = 40 * time.Millisecond, timing.MaxPathBaseline
	// maxReturnDelay is the most that timestamps can subtract from a round trip.
	maxReturnDelay = 60 * time.Millisecond
	// silenceTimeout is the time without an echo after which the wait itself is a sample.
	silenceTimeout = maxBaseline + 3*probeInterval
)

// pathSample is the result of one probe.
type pathSample struct {
	account payword.AccountID
	takenAt time.Time
	// baseline is the round trip of the path without a queue.
	roundTrip, baseline time.Duration
	// returnDelay is the queueing delay of the echo, by the remote viewer's timestamp. It may be false.
	returnDelay time.Duration
}

// uplinkDelayEstimator finds the queueing delay of the uplink from the samples of all paths.
//
// A round trip also includes the remote viewer's queues, the transport's congestion window and this
// device's downlink. Each only adds delay, so every path gives an upper bound, and the lowest counts.
// A remote viewer cannot shorten a round trip. Its timestamps separate the two directions, but it
// can forge them, so they lower the estimate only as far as a second account confirms.
type uplinkDelayEstimator struct {
	// samples holds the last sample of each account.
	samples []pathSample
	// probedAt is the time of the last probe, and awaitedSince that of the first since the last sample, or zero.
	probedAt, awaitedSince time.Time
}

// addSample returns the uplink's queueing delay.
func (e *uplinkDelayEstimator) addSample(sample pathSample) time.Duration {
	now := sample.takenAt
	e.awaitedSince = time.Time{}
	e.samples = append(slices.DeleteFunc(e.samples, func(other pathSample) bool {
		return other.account == sample.account || now.Sub(other.takenAt) > baselineLifetime
	}), sample)
	baselineLimit := maxBaseline
	for _, other := range e.samples {
		baselineLimit = min(baselineLimit, other.baseline+baselineMargin)
	}
	// Invariant: lowestClaim <= confirmedClaim, and they are the forward delays of different accounts.
	lowestDelay, lowestClaim, confirmedClaim := sample.roundTrip, sample.roundTrip, sample.roundTrip
	for _, other := range e.samples {
		if now.Sub(other.takenAt) > sampleLifetime {
			continue
		}
		delay := max(other.roundTrip-min(other.baseline, baselineLimit), 0)
		claim := max(delay-min(other.returnDelay, maxReturnDelay), 0)
		lowestDelay = min(lowestDelay, delay)
		lowestClaim, confirmedClaim = min(lowestClaim, claim), min(confirmedClaim, max(lowestClaim, claim))
	}
	return min(lowestDelay, confirmedClaim)
}

// addProbe records that a probe is sent. A viewer could hide a queue by withholding its echoes, so after
// silenceTimeout the result is the least queueing delay that explains the wait. Before that, it is 0.
func (e *uplinkDelayEstimator) addProbe(now time.Time) time.Duration {
	if e.awaitedSince.IsZero() {
		e.awaitedSince = now
	} else {
		// A pause of the probes, or of this host, is no time in which an echo was missed.
		e.awaitedSince = e.awaitedSince.Add(max(now.Sub(e.probedAt)-2*probeInterval, 0))
	}
	e.probedAt = now
	if waitTime := now.Sub(e.awaitedSince); waitTime > silenceTimeout {
		return waitTime - maxBaseline
	}
	return 0
}
