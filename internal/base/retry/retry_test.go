package retry_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/retry"
)

type retryAfterError time.Duration

func (retryAfterError) Error() string { return "overloaded" }

func (e retryAfterError) RetryAfter() time.Duration { return time.Duration(e) }

func TestDoEndsWithTheLastError(t *testing.T) {
	overloaded := retryAfterError(4 * time.Second)
	for name, testCase := range map[string]struct {
		policy                 retry.Policy
		returned, expected     error
		expectedCount          int
		minElapsed, maxElapsed time.Duration
	}{
		"success":       {retry.Policy{Timeout: retry.NoTimeout}, nil, nil, 1, 0, 0},
		"permanent":     {retry.Policy{Timeout: retry.NoTimeout}, retry.Permanent(io.EOF), io.EOF, 1, 0, 0},
		"no time":       {retry.Policy{}, io.EOF, io.EOF, 1, 0, 0},
		"attempt limit": {retry.Policy{Timeout: retry.NoTimeout, MaxAttempts: 4}, io.EOF, io.EOF, 4, 3750 * time.Millisecond, 6250 * time.Millisecond},
		"timeout":       {retry.Policy{Timeout: 2 * time.Second}, io.EOF, io.EOF, 2, 750 * time.Millisecond, 1250 * time.Millisecond},
		"retry time":    {retry.Policy{Timeout: retry.NoTimeout}, overloaded, overloaded, 3, 10 * time.Second, 10 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			testCase.policy.InitialDelay, testCase.policy.MaxDelay = time.Second, 2*time.Second
			start, count := time.Now(), 0
			_, err := retry.Do(ctx, testCase.policy, func() (int, error) {
				count++
				return 0, testCase.returned
			})
			elapsed := time.Since(start)
			if !errors.Is(err, testCase.expected) || count != testCase.expectedCount || elapsed < testCase.minElapsed || elapsed > testCase.maxElapsed {
				t.Errorf("%s: Do = %v after %d attempts and %v, expected %+v", name, err, count, elapsed, testCase)
			}
		})
	}
}
