package peer

import (
	"cmp"
	"math"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
)

const (
	targetDelay = timing.TargetQueueDelay
	// The rates are in bit/s.
	initialRate, minRate = 2e6, timing.MinUploadRate
	// assumedCapacity is that of a link which has not met a queue yet.
	assumedCapacity = 5e6
	// limitLifetime exceeds the usual time between two queues on a saturated link.
	limitLifetime = 10 * time.Second
	// A cut keeps between minCutFactor and maxCutFactor of the rate, less with more delay.
	minCutFactor, maxCutFactor = 0.5, 0.87
	halvingDelay               = 200 * time.Millisecond
	// After a queue, the rate returns to safeFraction of the proven rate, and doubles twice a second on the way.
	safeFraction, recoveryGrowth = 0.95, 2 * math.Ln2
	// A recovery has succeeded once the link has carried recoveredFraction of the proven rate again.
	// If a queue precedes that, only failedRecoveryFactor of the proven rate remains.
	recoveredFraction, failedRecoveryFactor = 0.75, 0.8
	// A queue that the growth has caused drains within maxOwnQueueTime and two of its longest round trips.
	// A shorter interruption of a queue than minClearTime does not end it.
	maxOwnQueueTime, minClearTime = 700 * time.Millisecond, 280 * time.Millisecond
	// Each queue that follows growth leaves provenRateDecay of the proven rate, so that too high a value does not last.
	provenRateDecay = 0.97
	// A queue below emptyDelay counts as empty. From there, the growth of the rate builds one no faster than
	// ownSlopeMargin plus the growth in ownSlopeTime, as a fraction of the time that passes.
	emptyDelay, ownSlopeMargin, ownSlopeTime = 5 * time.Millisecond, 0.05, 500 * time.Millisecond
	// A cut drains a queue by at most maxDrainSlope of the time that passes.
	maxDrainSlope = 0.6
	// At a rate far below retryRate, every request would miss its deadline, so no chunk is
	// sent and no sample raises the rate. An idle link therefore returns to retryRate, after
	// minRetryDelay. That delay doubles, at most maxRetryDoublings times, until the link
	// has carried more.
	retryRate         = 1e6
	minRetryDelay     = 4 * time.Second
	maxRetryDoublings = 6
)

// rateController finds the rate that a link has to spare from its queueing delay. It keeps the queue empty
// most of the time, so it yields to any other flow, and the lowest round trip of a pair stays a true baseline.
//
// Many queues are not caused by the uploads: those of the household's transfers, of the only downloader's
// loads from the origin, and of a paused host. If each lowered the rate for good, it would collapse. So the
// controller yields to every queue, but remembers the throughput that the link has carried without one,
// and returns to it. journal/decisions/uplink-delay.md has the measurements.
type rateController struct {
	// rate is 0 before the first sample.
	rate float64
	// provenRate is the highest throughput without a queue, or 0.
	provenRate float64
	growth     growthSchedule
	// limitedAt is when a queue last began while the throughput was near provenRate.
	limitedAt time.Time
	// isRecovering is set from a queue until the link has carried the proven rate again.
	isRecovering bool
	// clearTime is the time with samples within targetDelay since the last queue, which began at queuedSince.
	clearTime   time.Duration
	queuedSince time.Time
	// peakRoundTrip is the longest round trip since then.
	peakRoundTrip time.Duration
	// resumedRate, unless 0, is the rate before a queue that has ended abruptly. It returns after minClearTime.
	resumedRate float64

	filter    delayFilter
	sampledAt time.Time
	// emptyAt is the time of the last sample within emptyDelay.
	emptyAt time.Time
	episode queueEpisode
	// retryCount is the number of returns to retryRate since the rate was well above it.
	retryCount int
}

// queueEpisode lasts from a cut until a sample is within targetDelay.
type queueEpisode struct {
	// rateBefore is the rate before the first cut, and 0 outside an episode.
	rateBefore float64
	// followsGrowth is set if the rate was growing when the queue began.
	followsGrowth bool
	// The effect of a cut is evaluated at evaluateAt, against the earlier evaluatedDelay.
	evaluateAt     time.Time
	evaluatedDelay time.Duration
	// leastDelay is the least delay that the cuts can have left for a probe sent at leastDelayAt.
	leastDelay   time.Duration
	leastDelayAt time.Time
}

type delaySample struct {
	queueDelay, roundTrip time.Duration
	// throughput is the recent rate of the uploads, in bit/s.
	throughput float64
	// isSaturated is set if uploads were using the whole rate. Otherwise a short
	// queue does not show that the link can carry it.
	isSaturated bool
	// hasOnePath is set if no second viewer's samples can show that a queue is not the uplink's.
	hasOnePath bool
}

func (c *rateController) getRate() float64 { return cmp.Or(c.rate, initialRate) }

func (c *rateController) getSafeRate() float64 {
	return max(safeFraction*cmp.Or(c.provenRate, initialRate), minRate)
}

// isYielding reports whether the rate has been cut, and has not returned.
func (c *rateController) isYielding() bool {
	return c.episode.rateBefore > 0 || c.isRecovering && c.rate < c.getSafeRate()
}

// estimateCapacity returns the rate that the link can sustain. Before the first queue, the rate is only
// what has been needed so far. At the link's limit it varies, which would look like spare capacity.
func (c *rateController) estimateCapacity(now time.Time) float64 {
	switch {
	case c.queuedSince.IsZero():
		return max(c.getRate(), assumedCapacity)
	case now.Sub(c.limitedAt) < limitLifetime:
		return c.getSafeRate()
	default:
		return c.getRate()
	}
}

// recordIdleTime reports that nothing has been sent for idleTime.
func (c *rateController) recordIdleTime(idleTime time.Duration) {
	if c.getRate() < retryRate && idleTime > minRetryDelay<<min(c.retryCount, maxRetryDoublings) {
		c.rate, c.filter, c.episode.evaluatedDelay = retryRate, delayFilter{}, 0
		c.retryCount++
	}
}

// addSample updates the rate, which stays at most limit.
func (c *rateController) addSample(sample delaySample, limit float64, now time.Time) {
	elapsed := min(now.Sub(c.sampledAt), 2*probeInterval)
	c.rate, c.sampledAt = min(c.getRate(), max(limit, minRate)), now
	// On a host that is always late, an echo waits for half of that time on average.
	sample.queueDelay = max(sample.queueDelay-c.filter.findSteadyLateness(now)/2, 0)
	delay := c.filter.addSample(sample.queueDelay, now)
	if sample.queueDelay <= emptyDelay {
		c.emptyAt = now
	}
	if c.episode.rateBefore > 0 {
		c.followEpisode(delay, sample, now)
	}
	switch {
	case delay <= targetDelay:
		c.clearTime += elapsed
		if sample.queueDelay <= 2*targetDelay {
			c.raiseRate(sample, elapsed)
		}
	case c.filter.mayBeSchedulingDelay(delay, now), now.Before(c.episode.evaluateAt):
	case delay >= c.episode.evaluatedDelay:
		c.cutRate(delay, sample, now)
	default:
		// A queue that is draining needs no further cut.
		c.episode.evaluateAt, c.episode.evaluatedDelay = now.Add(filterLength*probeInterval), delay
	}
}

func (c *rateController) raiseRate(sample delaySample, elapsed time.Duration) {
	if sample.queueDelay <= targetDelay {
		c.provenRate = max(cmp.Or(c.provenRate, initialRate), sample.throughput)
		c.isRecovering = c.isRecovering && (c.rate < c.getSafeRate() || sample.throughput < recoveredFraction*c.provenRate)
	}
	if c.clearTime >= minClearTime {
		c.rate, c.resumedRate = max(c.rate, min(c.resumedRate, c.provenRate)), 0
	}
	if safeRate := c.getSafeRate(); c.rate < safeRate {
		c.rate = min(c.rate*math.Exp(recoveryGrowth*elapsed.Seconds()), safeRate)
	} else if sample.isSaturated {
		c.rate *= c.growth.advance(elapsed)
	}
	if sample.isSaturated && c.rate >= initialRate {
		c.retryCount = 0
	}
}

func (c *rateController) cutRate(delay time.Duration, sample delaySample, now time.Time) {
	if c.episode.rateBefore == 0 {
		c.beginEpisode(delay, sample, now)
	}
	factor := min(max(math.Exp2(-float64(delay)/float64(halvingDelay)), minCutFactor), maxCutFactor)
	c.rate = max(min(c.rate, cmp.Or(c.provenRate, initialRate))*factor, minRate)
	c.episode.evaluateAt, c.episode.evaluatedDelay = now.Add(sample.roundTrip+filterLength*probeInterval), delay
}

// beginEpisode records a new queue. One that follows the last within minClearTime continues it.
func (c *rateController) beginEpisode(delay time.Duration, sample delaySample, now time.Time) {
	c.episode = queueEpisode{rateBefore: c.rate, leastDelay: delay, leastDelayAt: now}
	c.provenRate = cmp.Or(c.provenRate, initialRate)
	if sample.throughput >= recoveredFraction*c.provenRate {
		c.limitedAt = now
	}
	if c.clearTime >= minClearTime || c.queuedSince.IsZero() {
		c.queuedSince, c.peakRoundTrip = now, sample.roundTrip
		if sample.isSaturated && c.isRecovering {
			c.provenRate = max(failedRecoveryFactor*c.provenRate, minRate)
			c.growth.restart(firstGrowthTime, c.provenRate)
		}
		c.episode.followsGrowth = sample.isSaturated && !c.isRecovering && !c.hasBegunAbruptly(sample, now)
	}
	c.isRecovering, c.clearTime = true, 0
}

// hasBegunAbruptly reports whether the only path's queue has risen faster than the growth explains. A downloader that
// gets too little loads the rest from the origin, and those queues repeat at any rate. Taken for the link's limit, they
// would keep the growth slow, and so keep that downloader short.
func (c *rateController) hasBegunAbruptly(sample delaySample, now time.Time) bool {
	maxSlope := ownSlopeMargin + c.growth.getGrowth()*ownSlopeTime.Seconds()
	return sample.hasOnePath && float64(sample.queueDelay-emptyDelay) > maxSlope*float64(now.Sub(c.emptyAt))
}

// followEpisode ends the episode at a sample within targetDelay. If the delay has fallen faster than the
// cuts can drain a queue, its cause has ended, and the rate returns without a ramp.
func (c *rateController) followEpisode(delay time.Duration, sample delaySample, now time.Time) {
	episode, sentAt := &c.episode, now.Add(-sample.roundTrip)
	c.peakRoundTrip = max(c.peakRoundTrip, sample.roundTrip)
	if elapsed := sentAt.Sub(episode.leastDelayAt); elapsed > 0 {
		slope := min(max(1-c.rate/episode.rateBefore, 1-maxCutFactor), maxDrainSlope)
		episode.leastDelay -= time.Duration(slope * float64(elapsed))
		episode.leastDelayAt = sentAt
	}
	if sample.queueDelay > targetDelay {
		episode.leastDelay = max(episode.leastDelay, delay)
		return
	}
	hasEndedAbruptly := episode.leastDelay-sample.queueDelay > targetDelay
	if hasEndedAbruptly {
		c.resumedRate = max(c.resumedRate, episode.rateBefore)
	}
	isLong := now.Sub(c.queuedSince) > maxOwnQueueTime+2*c.peakRoundTrip
	if episode.followsGrowth {
		earlierRate := c.provenRate
		c.provenRate = max(provenRateDecay*min(earlierRate, episode.rateBefore), minRate)
		c.growth.recordQueue(earlierRate, c.provenRate, isLong || hasEndedAbruptly)
	}
	if isLong {
		c.growth.resume()
	}
	c.episode = queueEpisode{}
}
