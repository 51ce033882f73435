package gateway

import (
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
)

// loginClock tells the time by which logins expire. If the local and the agreed time differ,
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

func sortTimes(first, second time.Time) (earlier, later time.Time) {
	if first.Before(second) {
		return first, second
	}
	return second, first
}

func (c *loginClock) readLaterTime() time.Time {
	_, later := sortTimes(c.ReadLocal().Round(0), c.Now())
	return later
}

func (c *loginClock) readExpiryTime() time.Time { return c.selectExpiryTime(c.Now()) }

// readTimes is hub.Options.ReadClocks. Tickets have the agreed time, because the viewers of other gateways check them.
func (c *loginClock) readTimes() (agreed, expiry time.Time) {
	agreed = c.Now()
	return agreed, c.selectExpiryTime(agreed)
}

// selectExpiryTime returns the earlier of agreed and the local time, unless the time that has passed since the reference shows that it is behind.
func (c *loginClock) selectExpiryTime(agreed time.Time) time.Time {
	earlier, later := sortTimes(c.ReadLocal().Round(0), agreed)
	reference := c.reference.Load()
	if reference == nil || later.Sub(earlier) <= clusterclock.Tolerance {
		return earlier
	}
	return earlier.Add(min(max(reference.wallTime.Add(time.Since(reference.monotonicTime)).Sub(earlier), 0), later.Sub(earlier)))
}
