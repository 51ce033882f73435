package timing

import "time"

// LinkLost is the end of a logged-in connection, or the failure of a round of dials.
type LinkLost struct {
	// HasUnansweredFrame is set if a request was in flight.
	HasUnansweredFrame bool
}

// All viewers of a gateway lose it at the same moment, and a reconnection costs as many packets as
// 100 s of watching. The delay is uniform. The next periodic frame would be a worse time, because
// each forced frame restarts the period, so that these frames cluster. A viewer that learns of the
// loss through a frame of its own needs no delay, since that frame had a random time already.
func (e LinkLost) apply(s Schedule, now time.Time) Schedule {
	s.reconnectAt = now
	if !e.HasUnansweredFrame {
		s.reconnectAt = now.Add(s.drawDelay(0, Period))
	}
	return s
}

// DialRequested is the application's choice of a time to dial, which is not delayed further.
type DialRequested struct{}

func (DialRequested) apply(s Schedule, _ time.Time) Schedule {
	s.reconnectAt = time.Time{}
	return s
}

// FindDialTime returns when a viewer without a connection dials, if its back-off ends at readyAt.
func (s *Schedule) FindDialTime(readyAt time.Time, urgency Urgency) time.Time {
	if urgency == Awaited {
		return readyAt
	}
	return FindLatest(readyAt, s.reconnectAt)
}
