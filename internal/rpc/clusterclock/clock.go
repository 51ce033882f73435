// Package clusterclock derives one time from the clocks of all brokers.
package clusterclock

import (
	"slices"
	"sync/atomic"
	"time"
)

// Tolerance is the largest difference between two clocks that agree.
const Tolerance = 5 * time.Second

// Clock tells the time on which a majority of the brokers agree, so that
// one wrong clock dates no entitlement, expiry, dispute or period.
type Clock struct {
	// readLocal returns the time of this host.
	readLocal func() time.Time
	// agreement is nil until the clocks agree.
	agreement atomic.Pointer[clockAgreement]
}

// New returns a clock without an agreement. If readLocal is nil, it uses time.Now.
func New(readLocal func() time.Time) *Clock {
	if readLocal == nil {
		readLocal = time.Now
	}
	return &Clock{readLocal: readLocal}
}

// ReadLocal returns the time of this host.
func (c *Clock) ReadLocal() time.Time { return c.readLocal() }

// clockAgreement holds for as long as the local clock does not jump.
type clockAgreement struct {
	// offset is the agreed time less the local time at localTime, when the
	// monotonic clock read monotonicTime.
	offset                   time.Duration
	localTime, monotonicTime time.Time
	// hasMemberMajority is true if a majority of all members has shared this time, and not only of those that answered.
	hasMemberMajority bool
}

// estimateTime returns the agreed time without the local clock.
func (a *clockAgreement) estimateTime() time.Time {
	return a.localTime.Add(time.Since(a.monotonicTime) + a.offset)
}

// HasMemberMajority reports whether a majority of all members agrees on the result of Read. An irreversible step needs that.
func (c *Clock) HasMemberMajority() bool {
	agreement := c.agreement.Load()
	_, isAgreed := c.Read()
	return isAgreed && agreement != nil && agreement.hasMemberMajority
}

// Read returns the best estimate of the time, and whether the brokers agree on it.
func (c *Clock) Read() (now time.Time, isAgreed bool) {
	local, agreement := c.readLocal().Round(0), c.agreement.Load()
	if agreement == nil {
		return local, false
	}
	if expected := agreement.estimateTime(); local.Add(agreement.offset).Sub(expected).Abs() > Tolerance {
		return expected, false
	}
	return local.Add(agreement.offset), true
}

// Now returns the time for an entry that holds no operation with NeedsClock.
func (c *Clock) Now() time.Time {
	now, _ := c.Read()
	return now
}

// RecordOffsets takes the other brokers' times less the local time. It adopts the time that at least minCount
// clocks, and a majority of those that answered, share. Only a majority of memberCount can replace another agreed time,
// or overrule a clock that differs. Otherwise it returns false, and keeps the last agreement unless that needs such a majority.
func (c *Clock) RecordOffsets(offsets []time.Duration, minCount, memberCount int) (agreedOffset time.Duration, isAgreed bool) {
	// The local clock is first, so that it stays unchanged if it is among the majority.
	candidates, previous := append([]time.Duration{0}, offsets...), c.agreement.Load()
	for _, candidate := range candidates {
		agreeing := slices.DeleteFunc(slices.Clone(candidates), func(offset time.Duration) bool { return (offset - candidate).Abs() > Tolerance })
		if len(agreeing) < minCount || 2*len(agreeing) <= len(candidates) {
			continue
		}
		next := &clockAgreement{offset: candidate, localTime: c.readLocal().Round(0), monotonicTime: time.Now(), hasMemberMajority: 2*len(agreeing) > memberCount}
		if previous != nil && !next.hasMemberMajority {
			if next.estimateTime().Sub(previous.estimateTime()).Abs() > Tolerance {
				continue
			}
			next.hasMemberMajority = previous.hasMemberMajority
		}
		if next.hasMemberMajority || len(agreeing) == len(candidates) {
			c.agreement.Store(next)
			return candidate, true
		}
	}
	// Two wrong clocks that have started first must not decide the time for good.
	if previous != nil && !previous.hasMemberMajority && slices.ContainsFunc(offsets, func(offset time.Duration) bool {
		return c.readLocal().Round(0).Add(offset).Sub(previous.estimateTime()).Abs() > Tolerance
	}) {
		c.agreement.Store(nil)
	}
	return 0, false
}
