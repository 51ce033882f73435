package client

import (
	"math/rand/v2"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
)

// findEarliest returns the earliest of deadlines. Zero stands for no deadline.
func findEarliest(deadlines ...time.Time) time.Time { return timing.FindEarliest(deadlines...) }

func findLatest(a, b time.Time) time.Time { return timing.FindLatest(a, b) }

func isDue(deadline, now time.Time) bool { return !deadline.IsZero() && !deadline.After(now) }

// backoff is an exponential retry delay from initial up to limit.
type backoff struct{ initial, limit time.Duration }

// drawDelay returns a random delay after failureCount (at least 1) consecutive
// failures. It is never less than retryAfter.
func (b backoff) drawDelay(failureCount int, retryAfter time.Duration) time.Duration {
	return drawJitteredDelay(b.findCeiling(failureCount), retryAfter)
}

func (b backoff) findCeiling(failureCount int) time.Duration {
	return min(b.initial<<min(failureCount-1, 16), b.limit)
}

// findOutageCeiling lets the ceiling grow past b.limit, to a quarter of the time for which the
// failures have lasted, and at most to outageLimit.
func (b backoff) findOutageCeiling(failureCount int, duration, outageLimit time.Duration) time.Duration {
	return min(max(b.findCeiling(failureCount), duration/4), outageLimit)
}

// drawJitteredDelay returns from a quarter of ceiling to all of it, or more than retryAfter.
func drawJitteredDelay(ceiling, retryAfter time.Duration) time.Duration {
	return max(ceiling/4+rand.N(ceiling*3/4+1), retryAfter+rand.N(retryAfter/2+1))
}
