package timing

import (
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// A request waits at its gateway for the next batch, and after 40 ms the gateway's kernel acknowledges
// it in a packet of its own. So a frame that nobody waits for leaves a little early, at a time that
// the gateway has named, and its reply then carries the acknowledgement. Another frame may spend
// part of its wait at the viewer for the same gain, which does not delay its reply.

const (
	// pollRefreshAge is the age from which a viewer asks for the gateway's phase again. Two
	// clocks drift apart by a few milliseconds in a minute, and the margin is about 8 ms.
	pollRefreshAge = Period / 2
	// maxPollWait limits DelayToPoll. A frame that then misses the poll waits for a whole
	// interval more, and its reply should still arrive within 250 ms.
	maxPollWait = 60 * time.Millisecond
)

// pollPhase describes the best times for a frame. The zero value prefers none.
type pollPhase struct {
	// bestAt is one such time, and the others follow at multiples of interval.
	bestAt   time.Time
	interval time.Duration
}

// PollTimed is a gateway's statement that a frame should have left at BestAt, or a multiple of Interval later.
// The zero value withdraws an earlier statement, as a new connection requires.
type PollTimed struct {
	BestAt   time.Time
	Interval time.Duration
}

func (e PollTimed) apply(s Schedule, _ time.Time) Schedule {
	s.poll = pollPhase{bestAt: e.BestAt}
	if e.Interval <= protocol.MaxPollInterval {
		s.poll.interval = e.Interval
	}
	s.periodicAt = s.AlignToPoll(s.periodicAt)
	return s
}

// NeedsPollTime reports whether a frame with a request should ask for the gateway's phase.
func (s *Schedule) NeedsPollTime(now time.Time) bool { return now.Sub(s.poll.bestAt) >= pollRefreshAge }

// AlignToPoll returns the last best time for a frame that is not after deadline, or else deadline.
func (s *Schedule) AlignToPoll(deadline time.Time) time.Time {
	if s.poll.interval == 0 || deadline.Before(s.poll.bestAt) {
		return deadline
	}
	return deadline.Add(-(deadline.Sub(s.poll.bestAt) % s.poll.interval))
}

// DelayToPoll returns the first best time for a frame from dueAt on, if that is near, and otherwise dueAt.
func (s *Schedule) DelayToPoll(dueAt time.Time) time.Time {
	earlierAt := s.AlignToPoll(dueAt)
	if laterAt := earlierAt.Add(s.poll.interval); earlierAt.Before(dueAt) && laterAt.Sub(dueAt) <= maxPollWait {
		return laterAt
	}
	return dueAt
}
