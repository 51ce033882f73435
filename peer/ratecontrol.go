package peer

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// targetDelay is the queueing delay above which the rate is cut.
	targetDelay = 15 * time.Millisecond
	// The rates are in bit/s.
	initialRate, minRate = 2e6, 250e3
	// A cut keeps between minCutFactor and maxCutFactor of the rate, less with more delay.
	minCutFactor, maxCutFactor = 0.5, 0.87
	halvingDelay               = 200 * time.Millisecond
	// The rate grows by slowGrowth per second for slowGrowthPeriod after a cut, which
	// is long enough to reach an unchanged capacity again. The growth then doubles each
	// second up to fastGrowth, which doubles the rate each second and also applies
	// before the first cut.
	slowGrowth, fastGrowth = 0.025, math.Ln2
	slowGrowthPeriod       = 10 * time.Second
	// detectionDelay is about the time from exceeding the capacity to a cut.
	detectionDelay = 400 * time.Millisecond
	// filterLength is the number of samples of which the lowest counts, so that jitter does not.
	filterLength = 3
	// At a rate far below retryRate, every request would miss its deadline, so no chunk is
	// sent and no sample raises the rate. An idle link therefore returns to retryRate, after
	// minRetryDelay. That delay doubles, at most maxRetryDoublings times, until the link
	// has carried more.
	retryRate         = 1e6
	minRetryDelay     = 4 * time.Second
	maxRetryDoublings = 6
)

// rateController finds the rate that a link has to spare from its queueing delay.
// It keeps the queue empty most of the time, so it yields to any other flow, and the
// lowest round trip of a pair stays a true baseline. journal/upload-rate.md has its
// measurements.
type rateController struct {
	// rate is 0 before the first sample.
	rate      float64
	delays    [filterLength]time.Duration
	sampledAt time.Time
	hasCut    bool
	// growthTime is the time for which the rate has grown since the last cut.
	growthTime time.Duration
	// The effect of a cut is evaluated at evaluateAt, against the earlier evaluatedDelay.
	evaluateAt     time.Time
	evaluatedDelay time.Duration
	// retryCount is the number of returns to retryRate since the rate was well above it.
	retryCount int
}

type delaySample struct {
	queueDelay, roundTrip time.Duration
	// isSaturated is set if uploads were using the whole rate. Otherwise a short
	// queue does not show that the link can carry it.
	isSaturated bool
}

func (c *rateController) getRate() float64 { return cmp.Or(c.rate, initialRate) }

func (c *rateController) getGrowth() float64 {
	if !c.hasCut {
		return fastGrowth
	}
	return min(slowGrowth*math.Exp2(max(c.growthTime-slowGrowthPeriod, 0).Seconds()), fastGrowth)
}

// recordIdleTime reports that nothing has been sent for idleTime.
func (c *rateController) recordIdleTime(idleTime time.Duration) {
	if c.getRate() < retryRate && idleTime > minRetryDelay<<min(c.retryCount, maxRetryDoublings) {
		c.rate, c.delays, c.evaluatedDelay = retryRate, [filterLength]time.Duration{}, 0
		c.retryCount++
	}
}

// addSample updates the rate, which stays at most limit.
func (c *rateController) addSample(sample delaySample, limit float64, now time.Time) {
	elapsed := min(now.Sub(c.sampledAt), 2*probeInterval)
	c.rate, c.sampledAt = min(c.getRate(), max(limit, minRate)), now
	copy(c.delays[:], c.delays[1:])
	c.delays[filterLength-1] = sample.queueDelay
	switch delay := slices.Min(c.delays[:]); {
	case delay <= targetDelay:
		c.evaluatedDelay = 0
		if sample.isSaturated && sample.queueDelay <= 2*targetDelay {
			c.rate *= math.Exp(c.getGrowth() * elapsed.Seconds())
			c.growthTime += elapsed
			if c.rate >= initialRate {
				c.retryCount = 0
			}
		}
	case now.Before(c.evaluateAt):
	default:
		// A queue that is draining needs no further cut.
		if delay >= c.evaluatedDelay {
			factor := min(max(math.Exp2(-float64(delay)/float64(halvingDelay)), minCutFactor), maxCutFactor)
			overshoot := math.Exp(c.getGrowth() * detectionDelay.Seconds())
			c.rate, c.hasCut, c.growthTime = max(c.rate*factor/overshoot, minRate), true, 0
		}
		c.evaluateAt, c.evaluatedDelay = now.Add(sample.roundTrip+filterLength*probeInterval), delay
	}
}
