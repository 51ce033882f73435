package pacing

import "time"

// maxRoundOffset covers the delays of scheduling and of the network, which do not grow with the window.
const maxRoundOffset = 2 * time.Millisecond

// RoundSchedule times the rounds of a broker. It is not safe for concurrent use. See
// journal/decisions/rounds-that-a-join-starts.md.
//
// Under load, the round of a window follows the routers' writes by Offset. A batch that misses it
// causes another round half a batch window later, unless a joiner waits for that batch.
type RoundSchedule struct {
	Pacer
	windows Windows
	// nextJoinRoundAt is the earliest time at which a join may start a round.
	nextJoinRoundAt time.Time
}

// NewRoundSchedule returns the schedule for a batch window that is not divided.
func NewRoundSchedule(batchWindow time.Duration) (s RoundSchedule) {
	s.SetWindows(Windows{BatchWindow: batchWindow})
	return s
}

// SetWindows changes the windows of s.
func (s *RoundSchedule) SetWindows(windows Windows) {
	s.windows = windows
	s.Interval, s.Offset = min(windows.BatchWindow/2, windows.GetLength()), min(windows.BatchWindow/7, maxRoundOffset)
}

// StartJoinRound reports whether a batch that a joiner waits for, which has arrived at now, starts a
// round at once. If so, it counts that round.
//
// A round costs a sync on every replica, and any viewer can claim to be a joiner. So a batch
// waits if the round of its window is near, and joins start at most one round in each batch window.
func (s *RoundSchedule) StartJoinRound(now time.Time) bool {
	if s.IsLight(now) || now.Before(s.nextJoinRoundAt) {
		return false
	}
	length, alignedNow := s.windows.GetLength(), now.Add(-s.Offset)
	if FindAlignedDelay(alignedNow, length) <= length/2 {
		return false
	}
	s.nextJoinRoundAt = now.Add(FindAlignedDelay(alignedNow, s.windows.BatchWindow))
	return true
}

// FindPeriodicDelay returns the time until the next run of a task that is due at each multiple of
// interval. The run waits for the next multiple of step, at which a process under load is
// awake anyway. A step that exceeds interval is ignored, so no run is lost.
func FindPeriodicDelay(now time.Time, interval, step time.Duration) time.Duration {
	if step <= 0 || step > interval {
		return FindAlignedDelay(now, interval)
	}
	// The runs that were due up to the last multiple of step have taken place.
	dueAt := now.Truncate(step).Truncate(interval).Add(interval)
	return dueAt.Add(step - 1).Truncate(step).Sub(now)
}
