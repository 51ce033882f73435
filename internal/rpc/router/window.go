package router

import (
	"errors"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/pacing"
)

// maxPacedBytes is the size of requests that is worth a write before the window ends.
const maxPacedBytes = 256 << 10

// AssumeLoad paces r for the next 500 ms, however few requests it has. It suits a caller
// that knows the brokers to be under load, where each unpaced request causes a round.
func (r *Router) AssumeLoad() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pacer.AssumeLoad(time.Now())
}

// GetWindows returns the present windows of a router with Options.UsesSlowLane.
func (r *Router) GetWindows() pacing.Windows {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.slowLane.Windows
}

// FindArrivalDelay is that of the present windows. Both results are 0 while no request waits for a window.
func (r *Router) FindArrivalDelay(arrivedAt time.Time) (delay, period time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pacer.IsLight(arrivedAt) {
		return 0, 0
	}
	return r.slowLane.Windows.FindArrivalDelay(arrivedAt)
}

// handleWindowDivisor applies the highest divisor of any broker, since one that has just
// started has not counted all gateways.
func (l *link) handleWindowDivisor(payload []byte) error {
	if len(payload) == 0 {
		return errors.New("broker sent a window divisor of 0 bytes, expected 1")
	}
	r := l.router
	r.mutex.Lock()
	defer r.mutex.Unlock()
	l.windowDivisor = min(int(payload[0]), pacing.MaxWindowDivisor)
	windows := &r.slowLane.Windows
	windows.Divisor = 1
	for _, other := range r.links {
		windows.Divisor = max(windows.Divisor, other.windowDivisor)
	}
	r.pacer.SetRouterWindows(*windows)
	return nil
}

// Flush sends all submitted requests, with one write per broker. It never blocks.
func (r *Router) Flush() { r.FlushWith(FlushOptions{}) }

// FlushOptions tells FlushWith what a caller that follows NewPollSchedule knows.
type FlushOptions struct {
	// EndsWindow makes the requests due, even if the caller is too late for the window.
	EndsWindow bool
	// AwaitsSearch states that a request will follow a tracker's reply to an urgent item.
	// Requests that are due then wait for the next flush, as long as the window allows.
	AwaitsSearch bool
}

// FlushWith is Flush with options.
func (r *Router) FlushWith(options FlushOptions) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	r.flushScheduled, r.flushTimes = false, [2]time.Time{r.flushTimes[1], now}
	if r.openBytes == 0 && !r.hasTrackerItems && !options.AwaitsSearch && !r.isLimitingLocked() {
		return
	}
	delay, slack := r.pacer.FindDelay(now), r.pacer.FindSlack(now)
	isUrgent := slices.ContainsFunc(r.shards, func(s shardState) bool { return s.hasUrgentRequest() })
	isLateUrgent := isUrgent && (r.pacer.IsNearWindowEnd(now) || now.Before(r.lateSearchDeadline))
	if window := r.pacer.Interval; options.EndsWindow && options.AwaitsSearch {
		r.lateSearchDeadline = now.Add(pacing.FindAlignedDelay(now.Add(window/2), window))
	}
	switch r.isWindowDue = r.isWindowDue || options.EndsWindow || delay == 0 || isLateUrgent; {
	case r.openBytes >= maxPacedBytes:
		r.dispatchWindowLocked(now, 0)
		return
	case r.isWindowDue && (!options.AwaitsSearch || slack == 0):
		r.dispatchWindowLocked(now, r.findSlowDelayLocked(now))
		return
	case r.isWindowDue:
		r.sendTimer.Reset(slack)
	case isUrgent && !r.isUrgentScheduled:
		r.isUrgentScheduled = true
		r.sendTimer.Reset(delay)
	case !r.sendScheduled:
		r.sendTimer.Reset(max(delay, r.findSlowDelayLocked(now)))
	}
	r.sendScheduled = true
	// A joiner's search is then answered in time for its Open to join the window. Sending
	// each search at once costs both processes a wake-up; see journal/decisions/first-open.md.
	for _, l := range r.links {
		if l.tracker != nil && l.tracker.urgent {
			l.tracker.dispatchLocked(true)
		}
	}
}

// findSlowDelayLocked returns how long the requests that are not urgent must still wait.
func (r *Router) findSlowDelayLocked(now time.Time) time.Duration {
	if r.pacer.IsLight(now) {
		return 0
	}
	return r.slowLane.FindDelay(now)
}

func (r *Router) sendAtWindow() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	r.dispatchWindowLocked(now, r.findSlowDelayLocked(now))
}

// dispatchWindowLocked sends the urgent batches now, and the others after slowDelay.
func (r *Router) dispatchWindowLocked(now time.Time, slowDelay time.Duration) {
	for shard := range r.options.ShardCount {
		if state := &r.shards[shard]; state.hasUrgentRequest() || state.open != nil && slowDelay == 0 {
			r.closeBatchLocked(shard)
		}
	}
	// A broker reads in order, and the ledger's requests have a round to catch.
	r.hasTrackerItems = false
	for _, l := range r.links {
		l.sendHeldLocked()
		switch {
		case l.tracker == nil:
		case slowDelay == 0 || l.tracker.urgent || len(l.output) > 0:
			l.tracker.dispatchLocked(l.tracker.urgent)
		case len(l.tracker.items) > 0:
			r.hasTrackerItems = true
		}
	}
	if slowDelay == 0 {
		r.slowLane.RecordDispatch(now)
	}
	r.isWindowDue, r.isUrgentScheduled = false, false
	if r.sendScheduled = r.openBytes > 0 || r.hasTrackerItems; r.sendScheduled {
		r.sendTimer.Reset(slowDelay)
	} else {
		r.sendTimer.Stop()
	}
}
