package pacing

import "time"

// Poll says what a gateway reads when it wakes.
type Poll uint8

const (
	// PollAll reads from viewers and brokers.
	PollAll Poll = iota
	// PollBrokers leaves the viewers' input for the next window, since it could not be sent earlier.
	PollBrokers
	// PollLate reads everything again, when an urgent request can still reach the round.
	PollLate
)

// PollState is what a gateway waits for when it goes to sleep.
type PollState struct {
	// HoldsRequests is true if the window's requests wait for the reply to a search.
	HoldsRequests bool
	// IsInSlowLane is true if no joiner needs the windows within a period of the SlowLane.
	IsInSlowLane bool
	// ExpectsOpen is true if a joiner is about to request its first commitment.
	ExpectsOpen bool
	// LongestWait is the longest time for which a broker has had a batch, or 0.
	LongestWait time.Duration
}

// PollSchedule times the polls of a gateway under load. In each window, it reads the viewers
// once, just before the router's writes, and the brokers once, when their round has
// usually ended. Without joiners, it uses only the last window of each period of the
// SlowLane. It is not safe for concurrent use. See journal/window-schedule.md.
type PollSchedule struct {
	window   time.Duration
	slowLane SlowLane
	// replyOffset is the time, from the start of a window, of the first poll for replies.
	replyOffset time.Duration
	// testsOffset is true if the last planned poll was at replyOffset, with replies due.
	testsOffset bool
	// searchLead moves PollAll forward where trackers answer slowly.
	searchLead time.Duration
	wasHolding bool
	// plannedLead is the time from the next PollAll to the end of its window.
	plannedLead time.Duration
	// windowEnd is that of the window for which the viewers were last read.
	windowEnd time.Time
}

// NewPollSchedule returns the schedule for a batch window, and a SlowLane.Phase.
func NewPollSchedule(window time.Duration, phase int) PollSchedule {
	return PollSchedule{window: window, slowLane: SlowLane{Window: window, Phase: phase}, replyOffset: window / 3, plannedLead: findWriteLead(window)}
}

// PlanPoll must be called after each poll. It returns the next one, and the time until then.
func (s *PollSchedule) PlanPoll(now time.Time, previous Poll, state PollState) (Poll, time.Duration) {
	lead, awaitsReplies := findWriteLead(s.window), state.LongestWait > 0
	if previous == PollAll {
		s.windowEnd = now.Add(s.plannedLead - s.window + FindAlignedDelay(now.Add(s.plannedLead), s.window))
	}
	untilEnd := s.windowEnd.Sub(now)
	poll, delay := PollBrokers, untilEnd+s.replyOffset
	if s.testsOffset {
		s.replyOffset = s.adjustEstimate(s.replyOffset, awaitsReplies, 8, s.window/2)
	}
	if s.wasHolding && !state.HoldsRequests {
		// With a longer lead, requests would cause a round in the middle of the window.
		s.searchLead = s.adjustEstimate(s.searchLead, untilEnd < 0, 16, s.window/5)
	}
	s.testsOffset, s.wasHolding = false, state.HoldsRequests
	untilNextEnd := untilEnd + s.window
	if s.plannedLead = lead + s.searchLead; state.IsInSlowLane {
		// The host's cores and the trackers are then free again for the joiners.
		s.plannedLead = max(s.plannedLead, 2*lead)
		untilNextEnd = s.slowLane.findNextEnd(s.windowEnd).Sub(now)
	}
	untilPollAll := untilNextEnd - s.plannedLead
	switch {
	case state.HoldsRequests:
		delay = lead / 3
	case state.ExpectsOpen && untilEnd > 0:
		poll, delay = PollLate, untilEnd+lead/6
	case delay > 0 && state.LongestWait+delay <= s.window:
		// No batch of an earlier window is unanswered. Signals arrive then too, also for a gateway that has sent no batch.
		s.testsOffset = awaitsReplies
	case awaitsReplies:
		delay = 2 * lead / 3
	default:
		delay = untilPollAll
	}
	if delay >= untilPollAll {
		return PollAll, max(untilPollAll, 0)
	}
	return poll, delay
}

// adjustEstimate converges on the value that is too short once for every ratio times that it suffices.
func (s *PollSchedule) adjustEstimate(estimate time.Duration, wasTooShort bool, ratio int, limit time.Duration) time.Duration {
	step := s.window / 64
	if wasTooShort {
		return min(estimate+step, limit)
	}
	return max(estimate-step/time.Duration(ratio), 0)
}
