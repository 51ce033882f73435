package pacing

import "time"

const (
	// maxSlowWindowCount is the most batch windows in a period of the slow lane.
	maxSlowWindowCount = 4
	// A round trip of 40 ms, a round and maxSlowPeriod together stay below the 250 ms that a request
	// may take. A cluster that divides its window has slower rounds and a smaller share of fixed costs.
	maxSlowPeriod, maxDividedSlowPeriod = 150 * time.Millisecond, 100 * time.Millisecond
)

// GetSlowPeriod returns the period of the SlowLane, which is a whole number of windows.
func (w Windows) GetSlowPeriod() time.Duration {
	limit := maxSlowPeriod
	if w.Divisor > 1 {
		limit = maxDividedSlowPeriod
	}
	return min(maxSlowWindowCount*w.BatchWindow, limit).Truncate(w.GetLength())
}

// CountSlowWindows returns the number of windows in a period of the SlowLane, which is at least 1.
func (w Windows) CountSlowWindows() int { return max(int(w.GetSlowPeriod()/max(w.GetLength(), 1)), 1) }

// SlowLane times the requests that no joiner waits for. They leave once in each period,
// which divides their fixed costs. The zero value is always due. It is not safe for
// concurrent use. See journal/decisions/two-lanes.md.
type SlowLane struct {
	Windows Windows
	// dueAt is the end of the first period for which nothing has been sent.
	dueAt time.Time
}

// FindDelay returns the time until the period ends, or 0 if that is the nearest end of
// a window or has passed.
func (l *SlowLane) FindDelay(now time.Time) time.Duration {
	if delay := l.dueAt.Sub(now); delay > l.Windows.GetLength()/2 {
		return delay
	}
	return 0
}

// RecordDispatch notes that all requests have been sent.
func (l *SlowLane) RecordDispatch(now time.Time) { l.dueAt = l.Windows.findNextPeriodEnd(now) }
