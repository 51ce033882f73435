// Package sleep provides sleeps that a context can cancel.
package sleep

import (
	"context"
	"time"
)

// For blocks until duration has elapsed or ctx ends, and returns ctx.Err(). It
// does not block if duration is zero or negative.
func For(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		timer := time.NewTimer(duration)
		defer timer.Stop()
		select {
		case <-ctx.Done():
		case <-timer.C:
		}
	}
	return ctx.Err()
}

// Until is like For, with a deadline instead of a duration.
func Until(ctx context.Context, deadline time.Time) error { return For(ctx, time.Until(deadline)) }
