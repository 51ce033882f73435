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

// drawRetryDelay returns a delay from a quarter of ceiling to all of it, or more than retryAfter.
func drawRetryDelay(ceiling, retryAfter time.Duration) time.Duration {
	return timing.DrawJitteredDelay(rand.NewPCG(rand.Uint64(), 0), ceiling, retryAfter)
}
