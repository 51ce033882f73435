package peer

import (
	"math"
	"time"
)

const (
	// The growth per second starts at slowGrowth and doubles each second, up to fastGrowth,
	// which doubles the rate each second and also applies before the first queue.
	slowGrowth, fastGrowth = 0.025, math.Ln2
	// After a queue that the growth has caused, it starts again at firstGrowthTime in that schedule. Each further such
	// queue delays the start by growthTimeStep, down to minGrowthTime, until the proven rate has risen by gainFactor.
	firstGrowthTime, growthTimeStep, minGrowthTime = 2 * time.Second, 4 * time.Second, -6 * time.Second
	gainFactor                                     = 1.15
	// The link may have more to spare after other traffic has ended, so the growth continues from resumedGrowthTime.
	resumedGrowthTime = 4 * time.Second
)

// growthSchedule decides how fast the rate rises above what the link has carried. Fast growth finds the capacity
// soon, but overshoots it, and slow growth would make one coincidental queue last. So the growth
// becomes slow only as queues repeat at the same rate, and it accelerates while there is none.
type growthSchedule struct {
	// position is the time within the schedule, and startPosition where it last began.
	position, startPosition time.Duration
	// limitingRate is the proven rate at the last queue that followed growth, or 0.
	limitingRate float64
}

// getGrowth returns the relative growth per second.
func (g *growthSchedule) getGrowth() float64 {
	if g.limitingRate == 0 {
		return fastGrowth
	}
	return min(slowGrowth*math.Exp2(max(g.position, 0).Seconds()), fastGrowth)
}

// advance returns the factor by which the rate grows in elapsed.
func (g *growthSchedule) advance(elapsed time.Duration) float64 {
	factor := math.Exp(g.getGrowth() * elapsed.Seconds())
	g.position += elapsed
	return factor
}

func (g *growthSchedule) restart(position time.Duration, provenRate float64) {
	g.position, g.startPosition, g.limitingRate = position, position, provenRate
}

// resume follows a queue that other traffic has caused.
func (g *growthSchedule) resume() {
	g.startPosition, g.position = firstGrowthTime, max(g.position, resumedGrowthTime)
}

// recordQueue follows a queue that began during growth, when the proven rate was earlierRate. It is now provenRate.
func (g *growthSchedule) recordQueue(earlierRate, provenRate float64, hasOtherCause bool) {
	switch hasGained := earlierRate > gainFactor*g.limitingRate; {
	case hasOtherCause && hasGained && g.limitingRate > 0:
		g.limitingRate = provenRate
	case hasGained:
		g.restart(firstGrowthTime, provenRate)
	case hasOtherCause:
		g.restart(min(g.position, firstGrowthTime), provenRate)
	default:
		g.restart(max(g.startPosition-growthTimeStep, minGrowthTime), provenRate)
	}
}
