package gateway

import (
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
)

const (
	// issueTimeMemory limits the harm of one token whose issuer's clock was ahead too.
	issueTimeMemory = 10 * time.Minute
	// A token of at most maxRecentTokenAge confirms the time of earlier ones.
	maxRecentTokenAge = time.Minute
)

// loginClock tells the time by which logins expire. If the local and the agreed time differ,
// either may be wrong. A time that is ahead refuses every viewer, so the later one needs further evidence.
type loginClock struct {
	*clusterclock.Clock
	// reference is nil until the brokers have answered.
	reference atomic.Pointer[clockReading]
	// issueReading is nil until the iat of a valid token has shown that the earlier time is behind.
	issueReading atomic.Pointer[clockReading]
}

type clockReading struct{ wallTime, monotonicTime time.Time }

// estimateTime returns the zero time if r is nil.
func (r *clockReading) estimateTime() time.Time {
	if r == nil {
		return time.Time{}
	}
	return r.wallTime.Add(time.Since(r.monotonicTime))
}

// recordReference keeps the current time, against which a later jump of either time shows.
func (c *loginClock) recordReference() {
	c.reference.Store(&clockReading{c.selectTime(c.Now(), nil), time.Now()})
}

// recordIssueTime takes the iat of a valid token. Expiries are by the issuer's clock, which has passed that time.
func (c *loginClock) recordIssueTime(issuedAt time.Time) {
	earlier, later := sortTimes(c.ReadLocal().Round(0), c.Now())
	if issuedAt.Sub(earlier) <= clusterclock.Tolerance || issuedAt.Sub(later) > clusterclock.Tolerance {
		return
	}
	if estimate := c.loadIssueReading().estimateTime(); issuedAt.After(estimate.Add(-maxRecentTokenAge)) {
		_, lowerBound := sortTimes(estimate, issuedAt)
		c.issueReading.Store(&clockReading{lowerBound, time.Now()})
	}
}

// loadIssueReading returns nil if no token has confirmed the reading within issueTimeMemory.
func (c *loginClock) loadIssueReading() *clockReading {
	if reading := c.issueReading.Load(); reading != nil && time.Since(reading.monotonicTime) < issueTimeMemory {
		return reading
	}
	return nil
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

func (c *loginClock) selectExpiryTime(agreed time.Time) time.Time {
	return c.selectTime(agreed, c.loadIssueReading())
}

// selectTime returns the earlier of agreed and the local time, unless the reference or issueReading, which may be nil, shows that it is behind.
func (c *loginClock) selectTime(agreed time.Time, issueReading *clockReading) time.Time {
	earlier, later := sortTimes(c.ReadLocal().Round(0), agreed)
	if later.Sub(earlier) <= clusterclock.Tolerance {
		return earlier
	}
	_, lowerBound := sortTimes(c.reference.Load().estimateTime(), issueReading.estimateTime())
	return earlier.Add(min(max(lowerBound.Sub(earlier), 0), later.Sub(earlier)))
}
