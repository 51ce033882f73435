package pacing

import "time"

// SlowWindowCount is the number of windows in a period of the slow lane.
const SlowWindowCount = 2

// SlowLane times the requests that no joiner waits for. They leave only at the multiples
// of SlowWindowCount windows, so the rounds in between have few routers and few shards.
// The zero value is always due. It is not safe for concurrent use. See journal/two-lanes.md.
type SlowLane struct {
	Window time.Duration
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
func (l *SlowLane) RecordDispatch(now time.Time) {
	start := now.Add(l.Window / 2)
	l.dueAt = start.Add(FindAlignedDelay(start, SlowWindowCount*l.Window))
}
