// Package pacing decides when routers send and when brokers propose.
//
// A wake-up, a write or an fsync costs as much as dozens of requests. Under
// load, all processes therefore act once per window, at the same multiples of
// the window in wall time: each router writes once to each broker, and the
// brokers' entries share frames and syncs. Clocks that disagree cost CPU time
// and at most one window of latency, and nothing else. journal/decisions/batch-windows.md
// has the measurements.
package pacing

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
)

const (
	// Load counts as light below one request per lightInterval, after a burst of
	// lightBurst's worth. Light load is not delayed.
	lightInterval = 10 * time.Millisecond
	lightBurst    = 500 * time.Millisecond

	// maxWriteLead covers the delays of scheduling and of the network, which do not grow with the window.
	maxWriteLead = 6 * time.Millisecond
)

// Pacer spaces the actions of one process. It is not safe for concurrent use.
type Pacer struct {
	// Actions are due at Offset past each multiple of Interval. With an Interval
	// of 0, they are always due.
	Interval, Offset time.Duration
	// Tolerance is how early one action may run if the process is awake anyway.
	Tolerance time.Duration
	// lightAt is when the recorded requests are within the light rate.
	lightAt    time.Time
	lastAction time.Time
}

// NewRouterPacer returns the pacer of a router's writes.
func NewRouterPacer(window time.Duration) (p Pacer) {
	p.SetRouterWindows(Windows{BatchWindow: window})
	return p
}

// SetRouterWindows changes the windows of a result of NewRouterPacer.
func (p *Pacer) SetRouterWindows(windows Windows) {
	p.Interval, p.Tolerance = windows.GetLength(), windows.findWriteLead()
}

// RecordRequests counts the requests of an action towards the load.
func (p *Pacer) RecordRequests(now time.Time, count int) {
	excess := max(p.lightAt.Sub(now), 0) + time.Duration(count)*lightInterval
	p.lightAt, p.lastAction = now.Add(min(excess, 2*lightBurst)), now
}

// AssumeLoad makes IsLight false for the next lightBurst.
func (p *Pacer) AssumeLoad(now time.Time) { p.lightAt = now.Add(2 * lightBurst) }

// IsLight reports whether the load is too light for actions to wait.
func (p *Pacer) IsLight(now time.Time) bool {
	return p.Interval == 0 || p.lightAt.Sub(now) <= lightBurst
}

// FindDelay returns the time until the next action is due.
func (p *Pacer) FindDelay(now time.Time) time.Duration {
	if p.IsLight(now) {
		return 0
	}
	if delay := FindAlignedDelay(now.Add(-p.Offset), p.Interval); delay > p.Tolerance || now.Sub(p.lastAction) < p.Tolerance {
		return delay
	}
	return 0
}

// FindSlack returns how much longer an action that is due may wait without missing its
// window, or 0.
func (p *Pacer) FindSlack(now time.Time) time.Duration {
	if slack := FindAlignedDelay(now.Add(-p.Offset), p.Interval); slack <= p.Interval/2 && !p.IsLight(now) {
		return slack
	}
	return 0
}

// IsNearWindowEnd reports whether the end of a window is a little before or after now, under load.
func (p *Pacer) IsNearWindowEnd(now time.Time) bool {
	return !p.IsLight(now) && FindAlignedDelay(now.Add(-p.Offset-p.Tolerance/2), p.Interval) < 2*p.Tolerance
}

// FindAlignedDelay returns the time until the next multiple of interval in wall time.
func FindAlignedDelay(now time.Time, interval time.Duration) time.Duration {
	return now.Truncate(interval).Add(interval).Sub(now)
}

// NewStoppedTimer returns a timer that calls action after each Reset.
func NewStoppedTimer(action func()) *time.Timer {
	timer := time.AfterFunc(time.Hour, action)
	timer.Stop()
	return timer
}

// WaitForAlignedTime waits for the next multiple of interval, when the process
// is likely to be awake anyway. It returns false if ctx ends first.
func WaitForAlignedTime(ctx context.Context, interval time.Duration) bool {
	return sleep.For(ctx, FindAlignedDelay(time.Now(), interval)) == nil
}
