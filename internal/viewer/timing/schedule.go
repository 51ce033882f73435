// Package timing decides when a viewer sends a frame to its gateway, and when it dials one.
//
// An audience sees the same event at the same moment: a title ends, a gateway dies, or a broker
// refuses requests. If every viewer reacted at once, the gateway hosts would run out of packets.
// So work that nobody waits for is spread over one Period. The rule needs no signal from the
// service, which an idle viewer hears from only once in a period.
//
// The package performs no I/O and reads no clock. [Schedule.Apply] is a pure function of a state,
// an event and a time, and the Find methods return times. A new rule takes an event, a field and a query.
package timing

import (
	"math/rand/v2"
	"time"
)

// Period is the longest that deferred work waits for a frame. It is just below the
// silence after which a gateway sends Ping, which would cost a further frame.
const Period = 55 * time.Second

// Urgency says whether anybody waits for a viewer's pending work. A frame carries all that is
// pending, so the most urgent work decides for the whole viewer.
type Urgency bool

// The values of Urgency.
const (
	// Background work includes redemptions, renewals, and new pairs while others still deliver.
	Background Urgency = false
	// Awaited work includes a first login, the pairs of a viewer that has none, and every call that blocks.
	Awaited Urgency = true
)

// Schedule is the state of one viewer. It is a value: a copy shares nothing with the original.
type Schedule struct {
	// random is part of the state, so that equal events always give equal schedules.
	random rand.PCG
	// periodicAt is when the periodic frame is due. It is zero before the first frame.
	periodicAt time.Time
	poll       pollPhase
	retries    retryState
	// dials describes the dials of a viewer without a connection, and speculativeDials those beside a failing one.
	dials, speculativeDials dialHistory
	// reconnectAt is the earliest dial for background work, and disconnectedUntil that for any work.
	reconnectAt, disconnectedUntil time.Time
	// probeAt is zero unless a late reply has paused the speculative dials, and no request has left since.
	probeAt time.Time
	// pairingAt ends the delay that the reply to the last join has named.
	pairingAt time.Time
	// pairsNotBefore ends the pause of new pairs that a queue has caused.
	pairsNotBefore time.Time
}

// NewSchedule returns the schedule of a viewer that has sent nothing. Viewers need different seeds.
func NewSchedule(seed uint64) Schedule { return Schedule{random: *rand.NewPCG(seed, 0)} }

// Event is something that has happened to a viewer or its connection.
type Event interface {
	apply(s Schedule, now time.Time) Schedule
}

// Apply returns the schedule after event has happened at now.
func (s Schedule) Apply(event Event, now time.Time) Schedule { return event.apply(s, now) }

// FrameSent is a frame that has carried the deferred work. It starts the next period.
type FrameSent struct{}

func (FrameSent) apply(s Schedule, now time.Time) Schedule {
	s.periodicAt = s.AlignToPoll(now.Add(Period))
	return s
}

// PeriodShortened makes the periodic frame due no later than EndAt.
type PeriodShortened struct{ EndAt time.Time }

func (e PeriodShortened) apply(s Schedule, _ time.Time) Schedule {
	s.periodicAt = FindEarliest(s.periodicAt, s.AlignToPoll(e.EndAt))
	return s
}

// PeriodicAt returns when deferred work forces a frame. It is zero before the first frame.
func (s *Schedule) PeriodicAt() time.Time { return s.periodicAt }

// drawJitter returns a delay from a quarter of ceiling to all of it.
func (s *Schedule) drawJitter(ceiling time.Duration) time.Duration {
	return DrawJitteredDelay(&s.random, ceiling, 0)
}

// FindEarliest returns the earliest of deadlines. Zero stands for no deadline.
func FindEarliest(deadlines ...time.Time) time.Time {
	var earliest time.Time
	for _, deadline := range deadlines {
		if !deadline.IsZero() && (earliest.IsZero() || deadline.Before(earliest)) {
			earliest = deadline
		}
	}
	return earliest
}

// FindLatest returns the later of two times.
func FindLatest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
