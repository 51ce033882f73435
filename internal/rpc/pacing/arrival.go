package pacing

import "time"

// arrivalMargin is the time from the best arrival of a frame to the poll that reads it. A frame that is
// later than the poll waits for a whole period. One that is much earlier has been acknowledged before
// its reply leaves, since Linux delays an acknowledgement by 40 ms. See journal/decisions/one-segment.md.
const arrivalMargin = 8 * time.Millisecond

// FindArrivalDelay returns how much later than arrivedAt a request for the SlowLane would
// best have arrived, and the period of such times. Both are 0 without windows.
func (w Windows) FindArrivalDelay(arrivedAt time.Time) (delay, period time.Duration) {
	if w.BatchWindow <= 0 {
		return 0, 0
	}
	period = w.GetSlowPeriod()
	bestAt := w.findNextPeriodEnd(arrivedAt).Add(-2*w.findWriteLead() - arrivalMargin)
	return (bestAt.Sub(arrivedAt) + period) % period, period
}
