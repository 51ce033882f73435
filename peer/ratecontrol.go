package peer

import (
	"cmp"
	"math"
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
// lowest round trip of a pair stays a true baseline. journal/decisions/upload-rate.md has its
// measurements.
type rateController struct {
	rateState
	filter    delayFilter
	sampledAt time.Time
	// lastCut is zero once a sample has been within targetDelay.
	lastCut rateCut
	// The effect of a cut is evaluated at evaluateAt, against the earlier evaluatedDelay.
	evaluateAt     time.Time
	evaluatedDelay time.Duration
	// retryCount is the number of returns to retryRate since the rate was well above it.
	retryCount int
}

type rateState struct {
	// rate is 0 before the first sample.
	rate   float64
	hasCut bool
	// growthTime is the time for which the rate has grown since the last cut.
	growthTime time.Duration
}

// rateCut is the last of a series of cuts, with the state before the first.
type rateCut struct {
	previous   rateState
	delay      time.Duration
	drainsFrom time.Time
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
		c.rate, c.filter, c.lastCut, c.evaluatedDelay = retryRate, delayFilter{}, rateCut{}, 0
		c.retryCount++
	}
}

// addSample updates the rate, which stays at most limit.
func (c *rateController) addSample(sample delaySample, limit float64, now time.Time) {
	elapsed := min(now.Sub(c.sampledAt), 2*probeInterval)
	c.rate, c.sampledAt = min(c.getRate(), max(limit, minRate)), now
	if sample.queueDelay <= targetDelay {
		c.undoSpuriousCuts(sample, now)
	}
	switch delay := c.filter.addSample(sample.queueDelay, now); {
	case delay <= targetDelay:
		c.evaluatedDelay = 0
		if sample.isSaturated && sample.queueDelay <= 2*targetDelay {
			c.rate *= math.Exp(c.getGrowth() * elapsed.Seconds())
			c.growthTime += elapsed
			if c.rate >= initialRate {
				c.retryCount = 0
			}
		}
	case delay <= targetDelay+c.filter.estimateNoise(now):
		// The cause is ambiguous, so the rate stays. If it exceeds the capacity, the delay keeps rising.
	case now.Before(c.evaluateAt):
	default:
		// A queue that is draining needs no further cut.
		if delay >= c.evaluatedDelay {
			factor := min(max(math.Exp2(-float64(delay)/float64(halvingDelay)), minCutFactor), maxCutFactor)
			overshoot := math.Exp(c.getGrowth() * detectionDelay.Seconds())
			if c.lastCut.drainsFrom.IsZero() {
				c.lastCut = rateCut{c.rateState, delay, now}
			} else {
				// An earlier cut was already draining the queue while this probe was in flight.
				c.lastCut.delay, c.lastCut.drainsFrom = delay, now.Add(-sample.roundTrip)
			}
			c.rateState = rateState{rate: max(c.rate*factor/overshoot, minRate), hasCut: true}
		}
		c.evaluateAt, c.evaluatedDelay = now.Add(sample.roundTrip+filterLength*probeInterval), delay
	}
}

// undoSpuriousCuts restores the rate if the delay has fallen to that of sample faster than
// the cuts could have drained a queue.
func (c *rateController) undoSpuriousCuts(sample delaySample, now time.Time) {
	cut := c.lastCut
	c.lastCut = rateCut{}
	if cut.drainsFrom.IsZero() {
		return
	}
	drainTime := max(now.Sub(cut.drainsFrom)-sample.roundTrip, 0)
	expectedDelay := cut.delay - time.Duration(float64(drainTime)*(1-c.rate/cut.previous.rate))
	if expectedDelay-sample.queueDelay > targetDelay {
		c.rateState = cut.previous
	}
}
