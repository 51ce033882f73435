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
	// confirmation is nil until both times have been equal.
	confirmation atomic.Pointer[clockReading]
}

type clockReading struct{ wallTime, monotonicTime time.Time }

// recordConfirmation notes that the local time is the agreed one.
func (c *loginClock) recordConfirmation() {
	c.confirmation.Store(&clockReading{c.Now(), time.Now()})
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

// readExpiryTime returns the earlier time, unless the time that has passed since the confirmation shows that it is behind.
func (c *loginClock) readExpiryTime() time.Time {
	earlier, later := c.readRange()
	confirmation := c.confirmation.Load()
	if confirmation == nil || later.Sub(earlier) <= clusterclock.Tolerance {
		return earlier
	}
	return earlier.Add(min(max(confirmation.wallTime.Add(time.Since(confirmation.monotonicTime)).Sub(earlier), 0), later.Sub(earlier)))
}
