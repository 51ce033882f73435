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
	// ExpectsOpen is true if a joiner is about to request its first commitment.
	ExpectsOpen bool
	// AwaitsReplies is true if a broker has a batch.
	AwaitsReplies bool
}

// PollSchedule times the polls of a gateway under load. In each window, it reads the viewers
// once, just before the router's writes, and the brokers once, when their round has
// usually ended. It is not safe for concurrent use. See journal/window-schedule.md.
type PollSchedule struct {
	window time.Duration
	// replyOffset is the time, from the start of a window, of the first poll for replies.
	replyOffset time.Duration
	// testsOffset is true if the last planned poll was at replyOffset, with replies due.
	testsOffset bool
	// nextPollAll is when the viewers are read next.
	nextPollAll time.Time
}

// NewPollSchedule returns the schedule for a batch window.
func NewPollSchedule(window time.Duration) PollSchedule {
	return PollSchedule{window: window, replyOffset: window / 3}
}

// PlanPoll must be called after each poll. It returns the next one, and the time until then.
func (s *PollSchedule) PlanPoll(now time.Time, previous Poll, state PollState) (Poll, time.Duration) {
	lead := findWriteLead(s.window)
	if previous == PollAll {
		s.nextPollAll = now.Add(FindAlignedDelay(now.Add(lead), s.window))
	}
	remaining := s.nextPollAll.Sub(now)
	// windowEnd is relative to now, and belongs to the last PollAll.
	windowEnd := remaining + lead - s.window
	poll, delay := PollBrokers, windowEnd+s.replyOffset
	if s.testsOffset {
		s.testsOffset = false
		s.adjustReplyOffset(state.AwaitsReplies)
	}
	switch {
	case state.HoldsRequests:
		delay = lead / 3
	case state.ExpectsOpen && windowEnd > 0:
		poll, delay = PollLate, windowEnd+lead/6
	case delay > 0:
		// Signals arrive then too, also for a gateway that has sent no batch.
		s.testsOffset = state.AwaitsReplies
	case state.AwaitsReplies:
		delay = 2 * lead / 3
	default:
		delay = remaining
	}
	if delay >= remaining {
		return PollAll, max(remaining, 0)
	}
	return poll, delay
}

// adjustReplyOffset converges on the time by which eight rounds in nine have been answered.
func (s *PollSchedule) adjustReplyOffset(wasEarly bool) {
	if step := s.window / 64; wasEarly {
		s.replyOffset = min(s.replyOffset+step, s.window/2)
	} else {
		s.replyOffset = max(s.replyOffset-step/8, step)
	}
}
