package pacing

import "time"

// Poll says what a gateway reads when it wakes.
type Poll uint8

const (
	// PollAll reads from viewers and brokers.
	PollAll Poll = iota
	// PollBrokers leaves the viewers' input for the next window, since it could not be sent earlier.
	PollBrokers
)

// PollState is what a gateway waits for when it goes to sleep.
type PollState struct {
	Windows Windows
	// HoldsRequests is true if the window's requests wait for the reply to a search.
	HoldsRequests bool
	// IsInSlowLane is true if no joiner needs the windows within a period of the SlowLane.
	IsInSlowLane bool
	// LongestWait is the longest time for which a broker has had a batch, or 0.
	LongestWait time.Duration
}

// PollSchedule times the polls of a gateway under load. In each window, it reads the viewers
// once, just before the router's writes, and the brokers once, when their round has
// usually ended. Without joiners, it uses only the last window of each period of the
// SlowLane. It is not safe for concurrent use. See journal/decisions/window-schedule.md.
type PollSchedule struct {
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

// NewPollSchedule returns the schedule for a batch window.
func NewPollSchedule(window time.Duration) PollSchedule {
	return PollSchedule{replyOffset: window / 3, plannedLead: Windows{BatchWindow: window}.findWriteLead()}
}

// PlanPoll must be called after each poll. It returns the next one, and the time until then.
func (s *PollSchedule) PlanPoll(now time.Time, previous Poll, state PollState) (Poll, time.Duration) {
	batchWindow, window, lead := state.Windows.BatchWindow, state.Windows.GetLength(), state.Windows.findWriteLead()
	if previous == PollAll {
		s.windowEnd = now.Add(s.plannedLead - window + FindAlignedDelay(now.Add(s.plannedLead), window))
	}
	untilEnd, awaitsReplies := s.windowEnd.Sub(now), state.LongestWait > 0
	delay := untilEnd + s.replyOffset
	if s.testsOffset {
		// Nearly all replies of the slow lane precede its first poll. A joiner is worth earlier and more polls.
		ratio := 1
		if state.IsInSlowLane {
			ratio = 8
		}
		s.replyOffset = min(adjustEstimate(s.replyOffset, awaitsReplies, ratio, batchWindow), batchWindow/2)
	}
	if s.wasHolding && !state.HoldsRequests {
		s.searchLead = adjustEstimate(s.searchLead, untilEnd < 0, 16, batchWindow)
	}
	// With a longer lead, requests would cause a round in the middle of the window.
	s.searchLead = min(s.searchLead, window/5)
	s.testsOffset, s.wasHolding = false, state.HoldsRequests
	untilNextEnd, maxRoundWait := untilEnd+window, window
	if s.plannedLead = lead + s.searchLead; state.IsInSlowLane {
		// The host's cores and the trackers are then free again for the joiners.
		s.plannedLead = max(s.plannedLead, 2*lead)
		untilNextEnd, maxRoundWait = state.Windows.findNextPeriodEnd(s.windowEnd).Sub(now), batchWindow
	}
	untilPollAll, retryDelay := untilNextEnd-s.plannedLead, Windows{BatchWindow: batchWindow}.findWriteLead()/3
	switch {
	case state.HoldsRequests:
		delay = retryDelay
	case delay > 0 && state.LongestWait+delay <= maxRoundWait:
		// No batch of an earlier window is unanswered. Signals arrive then too, also for a gateway that has sent no batch.
		s.testsOffset = awaitsReplies
	case awaitsReplies && state.IsInSlowLane:
		delay = 2 * retryDelay
	case awaitsReplies:
		delay = retryDelay
	default:
		delay = untilPollAll
	}
	if delay >= untilPollAll {
		return PollAll, max(untilPollAll, 0)
	}
	return PollBrokers, delay
}

// adjustEstimate converges on the value that is too short once for every ratio times that it suffices.
func adjustEstimate(estimate time.Duration, wasTooShort bool, ratio int, batchWindow time.Duration) time.Duration {
	step := batchWindow / 64
	if wasTooShort {
		return estimate + step
	}
	return max(estimate-step/time.Duration(ratio), 0)
}
