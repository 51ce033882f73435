package timing

import (
	"math/rand/v2"
	"time"
)

// Backoff is an exponential retry delay from Initial up to Limit.
type Backoff struct{ Initial, Limit time.Duration }

// FindCeiling returns the longest delay after failureCount (at least 1) consecutive failures.
func (b Backoff) FindCeiling(failureCount int) time.Duration {
	return min(b.Initial<<min(failureCount-1, 16), b.Limit)
}

// FindOutageCeiling lets the ceiling grow past b.Limit, to a quarter of the duration for which the
// failures have lasted, and at most to outageLimit.
func (b Backoff) FindOutageCeiling(failureCount int, duration, outageLimit time.Duration) time.Duration {
	return min(max(b.FindCeiling(failureCount), duration/4), outageLimit)
}

// DrawJitteredDelay returns a delay from a quarter of ceiling to all of it, or more than retryAfter.
func DrawJitteredDelay(random *rand.PCG, ceiling, retryAfter time.Duration) time.Duration {
	return max(drawDelay(random, ceiling/4, ceiling), drawDelay(random, retryAfter, retryAfter*3/2))
}

// drawDelay returns a uniform delay from minimum to maximum.
func drawDelay(random *rand.PCG, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Uint64()%uint64(maximum-minimum+1))
}
