package gateway

import (
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
)

// loginClock tells the time by which logins, tickets and entitlements expire. If the local and the agreed time differ,
// either may be wrong. A time that is ahead refuses every viewer, so the later one needs further evidence.
type loginClock struct {
	*clusterclock.Clock
	// reference is nil until the brokers have answered.
	reference atomic.Pointer[clockReading]
}

type clockReading struct{ wallTime, monotonicTime time.Time }

// recordReference keeps the current result of readExpiryTime, against which a later jump of either time shows.
func (c *loginClock) recordReference() {
	c.reference.Store(&clockReading{c.readExpiryTime(), time.Now()})
}

// readRange returns the local and the agreed time in ascending order.
func (c *loginClock) readRange() (earlier, later time.Time) {
	local, agreed := c.ReadLocal().Round(0), c.Now()
	if local.Before(agreed) {
		return local, agreed
	}
	return agreed, local
}

func (c *loginClock) readLaterTime() time.Time {
	_, later := c.readRange()
	return later
}

// readExpiryTime returns the earlier time, unless the time that has passed since the reference shows that it is behind.
func (c *loginClock) readExpiryTime() time.Time {
	earlier, later := c.readRange()
	reference := c.reference.Load()
	if reference == nil || later.Sub(earlier) <= clusterclock.Tolerance {
		return earlier
	}
	return earlier.Add(min(max(reference.wallTime.Add(time.Since(reference.monotonicTime)).Sub(earlier), 0), later.Sub(earlier)))
}
