package sleep

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestUntil(t *testing.T) {
	for _, testCase := range []struct {
		name                            string
		delay, timeout, expectedElapsed time.Duration
		expectedErr                     error
	}{
		{"deadline precedes cancellation", time.Second, time.Minute, time.Second, nil},
		{"cancellation precedes deadline", time.Minute, time.Second, time.Second, context.DeadlineExceeded},
		{"past deadline does not block", -time.Second, time.Minute, 0, nil},
		{"past deadline reports cancellation", -time.Second, 0, 0, context.DeadlineExceeded},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), testCase.timeout)
				defer cancel()
				start := time.Now()
				err := Until(ctx, start.Add(testCase.delay))
				if elapsed := time.Since(start); elapsed != testCase.expectedElapsed || !errors.Is(err, testCase.expectedErr) {
					t.Errorf("Until returned %v after %v, expected %v after %v", err, elapsed, testCase.expectedErr, testCase.expectedElapsed)
				}
			})
		})
	}
}
