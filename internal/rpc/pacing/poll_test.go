package pacing

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

const testWindow = 50 * time.Millisecond

var testWindowEnd = time.Unix(1_800_000_000, 0)

func planTestPoll(schedule *PollSchedule, now time.Time, previous Poll, state PollState) (Poll, time.Duration) {
	state.Windows.BatchWindow = testWindow
	return schedule.PlanPoll(now, previous, state)
}

func TestPollsFollowWhatTheGatewayAwaits(t *testing.T) {
	schedule, poll, now := NewPollSchedule(testWindow), PollAll, testWindowEnd.Add(-maxWriteLead)
	for index, step := range []struct {
		state          PollState
		expectedPoll   Poll
		expectedOffset time.Duration
	}{
		{PollState{HoldsRequests: true}, PollBrokers, -4 * time.Millisecond},
		{PollState{LongestWait: time.Millisecond}, PollBrokers, testWindow / 3},
		{PollState{LongestWait: time.Millisecond}, PollBrokers, testWindow/3 + 2*time.Millisecond},
		{PollState{}, PollAll, testWindow - maxWriteLead},
		{PollState{LongestWait: testWindow}, PollBrokers, testWindow - 4*time.Millisecond},
		{PollState{LongestWait: testWindow, IsInSlowLane: true}, PollBrokers, testWindow},
	} {
		var delay time.Duration
		poll, delay = planTestPoll(&schedule, now, poll, step.state)
		if now = now.Add(delay); poll != step.expectedPoll || now.Sub(testWindowEnd) != step.expectedOffset {
			t.Fatalf("step %d plans poll %d at %v, expected %d at %v", index, poll, now.Sub(testWindowEnd), step.expectedPoll, step.expectedOffset)
		}
	}
}

func TestViewersAreReadInEveryWindow(t *testing.T) {
	for _, state := range []PollState{{}, {HoldsRequests: true}, {LongestWait: time.Millisecond}} {
		for _, workTime := range []time.Duration{0, time.Millisecond, 20 * time.Millisecond} {
			schedule, poll, now, count := NewPollSchedule(testWindow), PollAll, testWindowEnd, 0
			for now.Before(testWindowEnd.Add(100*testWindow - maxWriteLead)) {
				var delay time.Duration
				if poll, delay = planTestPoll(&schedule, now, poll, state); poll == PollAll {
					count++
				}
				now = now.Add(delay + workTime)
			}
			if count < 99 || count > 100 {
				t.Errorf("state %+v with polls of %v reads the viewers %d times in 100 windows", state, workTime, count)
			}
		}
	}
}

func TestReplyPollConvergesOnTheEndOfRounds(t *testing.T) {
	schedule, poll, now := NewPollSchedule(testWindow), PollAll, testWindowEnd.Add(-maxWriteLead)
	for _, roundEnd := range []time.Duration{10 * time.Millisecond, 22 * time.Millisecond} {
		for range 1000 {
			var delay time.Duration
			var state PollState
			if poll == PollAll || now.Sub(now.Truncate(testWindow)) < roundEnd {
				state.LongestWait = time.Millisecond
			}
			poll, delay = planTestPoll(&schedule, now, poll, state)
			now = now.Add(delay)
		}
		if (schedule.replyOffset - roundEnd).Abs() > time.Millisecond {
			t.Errorf("replyOffset is %v, expected %v within 1ms", schedule.replyOffset, roundEnd)
		}
	}
}

func TestViewersAreReadEarlyEnoughForASlowSearch(t *testing.T) {
	schedule, poll, now := NewPollSchedule(testWindow), PollAll, testWindowEnd.Add(-maxWriteLead)
	for _, searchTime := range []time.Duration{14 * time.Millisecond, 2 * time.Millisecond} {
		var searchedAt time.Time
		for range 5000 {
			if poll == PollAll {
				searchedAt = now
			}
			var delay time.Duration
			poll, delay = planTestPoll(&schedule, now, poll, PollState{HoldsRequests: now.Sub(searchedAt) < searchTime})
			now = now.Add(delay)
		}
		if lead, expected := FindAlignedDelay(searchedAt, testWindow), max(searchTime, maxWriteLead); (lead - expected).Abs() > time.Millisecond {
			t.Errorf("a search of %v starts %v before the window ends, expected %v within 1ms", searchTime, lead, expected)
		}
	}
}

func TestLongestLeadCausesNoFurtherRound(t *testing.T) {
	schedule, poll, now := NewPollSchedule(testWindow), PollAll, testWindowEnd.Add(-maxWriteLead)
	broker := NewRoundSchedule(testWindow)
	for range 1000 {
		if broker.RecordRequests(now, 1000); poll == PollAll && broker.FindDelay(now) < FindAlignedDelay(now, testWindow) {
			t.Fatalf("with a searchLead of %v, a round starts before the window ends", schedule.searchLead)
		}
		var delay time.Duration
		poll, delay = planTestPoll(&schedule, now, poll, PollState{HoldsRequests: poll == PollAll || !now.After(schedule.windowEnd)})
		now = now.Add(delay)
	}
	testutil.RequireEqual(t, "searchLead", schedule.searchLead, testWindow/5)
}

func TestSlackEndsBeforeTheRound(t *testing.T) {
	pacer := NewRouterPacer(testWindow)
	testutil.RequireEqual(t, "slack under light load", pacer.FindSlack(testWindowEnd), 0)
	pacer.RecordRequests(testWindowEnd.Add(-testWindow), 100_000)
	for offset, expected := range map[time.Duration]time.Duration{-30: 0, -25: 25, -6: 6, -1: 1, 0: 0, 2: 0} {
		testutil.RequireEqual(t, "slack", pacer.FindSlack(testWindowEnd.Add(offset*time.Millisecond)), expected*time.Millisecond)
	}
}

func TestEachLaneReadsViewersAtItsOwnInterval(t *testing.T) {
	const periodCount = 100
	for divisor, expectedPhaseCount := range map[int]int{1: 1, 2: 4, MaxWindowDivisor: 8} {
		usedOffsets := map[time.Duration]bool{}
		windows := Windows{BatchWindow: testWindow, Divisor: divisor}
		period, windowCount := windows.GetSlowPeriod(), windows.CountSlowWindows()
		for phase := range windowCount {
			for isInSlowLane, expectedCount := range map[bool]int{true: periodCount, false: periodCount * windowCount} {
				state := PollState{Windows: Windows{testWindow, divisor, phase}, IsInSlowLane: isInSlowLane, LongestWait: time.Millisecond}
				schedule, poll, count := NewPollSchedule(testWindow), PollAll, 0
				for now := testWindowEnd.Add(-period); now.Before(testWindowEnd.Add(periodCount * period)); {
					if poll == PollAll && now.After(testWindowEnd) {
						if count++; isInSlowLane {
							usedOffsets[FindAlignedDelay(now, period)] = true
						}
					}
					var delay time.Duration
					poll, delay = schedule.PlanPoll(now, poll, state)
					now = now.Add(delay)
				}
				testutil.RequireEqual(t, "reads", count, expectedCount)
			}
		}
		testutil.RequireEqual(t, "distinct times of the slow lanes", len(usedOffsets), expectedPhaseCount)
	}
}

func TestOnlyLargeClustersDivideTheBatchWindow(t *testing.T) {
	for processCount, expected := range map[int]int{0: 1, 47: 1, 48: 2, 95: 2, 96: 4, 10_000: 4} {
		testutil.RequireEqual(t, "divisor", FindWindowDivisor(processCount), expected)
	}
}
