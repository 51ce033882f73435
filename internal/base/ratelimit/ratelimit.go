// Package ratelimit implements token buckets by the generic cell rate algorithm. A
// bucket takes 8 bytes and shares its limit with others, so each viewer can have
// several. The package reads no clock; now is the time since any fixed instant.
package ratelimit

import "time"

// Bucket is the time at which a bucket is full again. The zero value is full.
type Bucket time.Duration

// IsFull reports whether b equals a new bucket.
func (b Bucket) IsFull(now time.Duration) bool { return time.Duration(b) <= now }

// Limit describes buckets that hold Burst tokens and gain PerMinute tokens a minute.
type Limit struct {
	PerMinute, Burst int64
	// interval is the time in which a bucket gains one token.
	interval time.Duration
}

// NewLimit returns a Limit. Both arguments must be positive.
func NewLimit(perMinute, burst int64) Limit {
	return Limit{PerMinute: perMinute, Burst: burst, interval: max(time.Minute/time.Duration(perMinute), 1)}
}

// Take removes cost tokens from bucket and returns 0, or removes none and returns the
// time until they are available. A cost above Burst takes a full bucket.
func (l *Limit) Take(bucket *Bucket, cost int64, now time.Duration) (delay time.Duration) {
	fullAt := max(time.Duration(*bucket), now) + l.interval*time.Duration(min(cost, l.Burst))
	if delay = fullAt - now - l.interval*time.Duration(l.Burst); delay > 0 {
		return delay
	}
	*bucket = Bucket(fullAt)
	return 0
}

// TakeUpTo removes as many of cost tokens as bucket holds, and returns their number.
func (l *Limit) TakeUpTo(bucket *Bucket, cost int64, now time.Duration) int64 {
	start := max(time.Duration(*bucket), now)
	cost = min(cost, int64((now+l.interval*time.Duration(l.Burst)-start)/l.interval))
	*bucket = Bucket(start + l.interval*time.Duration(cost))
	return cost
}
