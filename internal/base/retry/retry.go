// Package retry is the one retry policy of blocking calls: exponential delays with
// jitter, bounded in time.
package retry

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// NoTimeout is the Timeout of a Policy that only its context or MaxAttempts ends.
const NoTimeout = time.Duration(math.MaxInt64)

// Policy says when a failed call is repeated. Each delay is about twice the one
// before, and is varied by a quarter.
type Policy struct {
	InitialDelay, MaxDelay time.Duration
	// Timeout is the time after which no further attempt starts, or NoTimeout.
	Timeout time.Duration
	// MaxAttempts, unless 0, limits the number of attempts.
	MaxAttempts uint
}

// Permanent marks an error after which Do makes no further attempt. It returns nil for nil.
func Permanent(err error) error { return backoff.Permanent(err) }

// retryAfterError is an error for which the server has named the least delay.
type retryAfterError interface {
	error
	RetryAfter() time.Duration
}

// delays lengthens each delay to what the last error asks for.
type delays struct {
	backoff.ExponentialBackOff
	lastErr error
}

func (d *delays) NextBackOff() time.Duration {
	delay := d.ExponentialBackOff.NextBackOff()
	if refusal, exists := errors.AsType[retryAfterError](d.lastErr); exists {
		return max(delay, refusal.RetryAfter())
	}
	return delay
}

// Do calls attempt until it succeeds, fails permanently, policy ends or ctx ends. It
// makes at least one attempt, and returns the result and the error of the last one.
func Do[Result any](ctx context.Context, policy Policy, attempt func() (Result, error)) (Result, error) {
	d := &delays{ExponentialBackOff: backoff.ExponentialBackOff{
		InitialInterval: policy.InitialDelay, MaxInterval: policy.MaxDelay, Multiplier: 2, RandomizationFactor: 0.25,
	}}
	result, _ := backoff.Retry(ctx, func() (result Result, _ error) {
		result, d.lastErr = attempt()
		return result, d.lastErr
	}, backoff.WithBackOff(d), backoff.WithMaxElapsedTime(max(policy.Timeout, time.Nanosecond)), backoff.WithMaxTries(policy.MaxAttempts))
	// The error of ctx would hide whether an attempt may have had an effect.
	if permanent, exists := errors.AsType[*backoff.PermanentError](d.lastErr); exists {
		return result, permanent.Unwrap()
	}
	return result, d.lastErr
}
