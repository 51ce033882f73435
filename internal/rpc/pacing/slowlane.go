package pacing

import "time"

// SlowWindowCount is the number of windows in a period of the slow lane.
const SlowWindowCount = 2

// SlowLane times the requests that no joiner waits for. They leave once in SlowWindowCount
// windows, which divides their fixed costs. The zero value is always due. It is not safe
// for concurrent use. See journal/two-lanes.md.
type SlowLane struct {
	Window time.Duration
	// Phase is the number of windows by which the periods are shifted. The processes of a host
	// use different ones, so that joiners never wait behind the requests of all.
	Phase int
	// dueAt is the end of the first period for which nothing has been sent.
	dueAt time.Time
}

// FindDelay returns the time until the period ends, or 0 if that is the nearest end of
// a window or has passed.
func (l *SlowLane) FindDelay(now time.Time) time.Duration {
	if delay := l.dueAt.Sub(now); delay > l.Window/2 {
		return delay
	}
	return 0
}

// RecordDispatch notes that all requests have been sent.
func (l *SlowLane) RecordDispatch(now time.Time) { l.dueAt = l.findNextEnd(now) }

// findNextEnd returns the first end of a period after the end of a window that is nearest to now.
func (l *SlowLane) findNextEnd(now time.Time) time.Time {
	start := now.Add(l.Window / 2)
	return start.Add(FindAlignedDelay(start.Add(time.Duration(l.Phase)*l.Window), SlowWindowCount*l.Window))
}
