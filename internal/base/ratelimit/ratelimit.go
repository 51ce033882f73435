// Package ratelimit implements token buckets by the generic cell rate algorithm. A
// bucket takes 8 bytes and shares its limit with others, so each viewer can have
// several. The package reads no clock; now is the time since any fixed instant.
package ratelimit

import (
	"math"
	"time"
)

// Bucket is the time at which a bucket is full again. The zero value is full.
type Bucket time.Duration

// IsFull reports whether b equals a new bucket.
func (b Bucket) IsFull(now time.Duration) bool { return time.Duration(b) <= now }

// Limit describes buckets that hold Burst tokens and gain PerMinute tokens a minute.
type Limit struct {
	PerMinute, Burst int64
	// interval is the time in which a bucket gains one token, and refillTime that in which an empty one becomes full.
	interval, refillTime time.Duration
}

// NewLimit returns a Limit. Both arguments must be positive.
func NewLimit(perMinute, burst int64) Limit {
	interval := max(time.Minute/time.Duration(perMinute), 1)
	return Limit{PerMinute: perMinute, Burst: burst, interval: interval, refillTime: interval * time.Duration(burst)}
}

// NewLimitPerSecond returns a Limit whose rate may be fractional. Its PerMinute and Burst are rounded up.
func NewLimitPerSecond(perSecond float64, refillTime time.Duration) Limit {
	return Limit{
		PerMinute: int64(math.Ceil(60 * perSecond)), Burst: int64(math.Ceil(refillTime.Seconds() * perSecond)),
		interval: time.Duration(float64(time.Second) / perSecond), refillTime: refillTime,
	}
}

// subtractTokens returns bucket less cost tokens, which may leave a negative number.
func (l *Limit) subtractTokens(bucket Bucket, cost int64, now time.Duration) Bucket {
	return max(bucket, Bucket(now)) + Bucket(l.interval*time.Duration(cost))
}

// findDelay returns the time until bucket holds 0 tokens. It is negative if bucket holds more.
func (l *Limit) findDelay(bucket Bucket, now time.Duration) time.Duration {
	return time.Duration(bucket) - now - l.refillTime
}

// Take removes cost tokens from bucket and returns 0, or removes none and returns the
// time until they are available. A cost above Burst takes a full bucket.
func (l *Limit) Take(bucket *Bucket, cost int64, now time.Duration) (delay time.Duration) {
	remainder := l.subtractTokens(*bucket, min(cost, l.Burst), now)
	if delay = l.findDelay(remainder, now); delay > 0 {
		return delay
	}
	*bucket = remainder
	return 0
}

// TakeUpTo removes as many of cost tokens as bucket holds, and returns their number.
func (l *Limit) TakeUpTo(bucket *Bucket, cost int64, now time.Duration) int64 {
	start := max(time.Duration(*bucket), now)
	cost = min(cost, int64((now+l.refillTime-start)/l.interval))
	*bucket = l.subtractTokens(*bucket, cost, now)
	return cost
}
