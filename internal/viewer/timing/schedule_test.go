package timing

import (
	"testing"
	"time"
)

// none stands for the zero time in the tables, whose other times are seconds after start.
const none = -1

var start = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func toTime(seconds float64) time.Time {
	if seconds == none {
		return time.Time{}
	}
	return start.Add(time.Duration(seconds * float64(time.Second)))
}

// step is an event with its time.
type step struct {
	seconds float64
	event   Event
}

func applySteps(seed uint64, steps []step) Schedule {
	schedule := NewSchedule(seed)
	for _, next := range steps {
		schedule = schedule.Apply(next.event, toTime(next.seconds))
	}
	return schedule
}

// scheduleCase expects that, over many seeds, the results of query fill the range from earliest to latest evenly.
type scheduleCase struct {
	name             string
	steps            []step
	query            func(*Schedule) time.Time
	earliest, latest float64
}

func runScheduleCases(t *testing.T, testCases []scheduleCase) {
	const seedCount, binCount = 1000, 5
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			earliest, latest := toTime(testCase.earliest), toTime(testCase.latest)
			var bins [binCount]int
			for seed := range uint64(seedCount) {
				schedule := applySteps(seed, testCase.steps)
				if schedule != applySteps(seed, testCase.steps) {
					t.Fatalf("seed %d gave two different schedules", seed)
				}
				result := testCase.query(&schedule)
				if result.Before(earliest) || result.After(latest) {
					t.Fatalf("seed %d gave %v, expected %v to %v", seed, result, earliest, latest)
				}
				bins[result.Sub(earliest)*binCount/(latest.Sub(earliest)+1)]++
			}
			for _, count := range bins {
				if latest.After(earliest) && count < seedCount/binCount*3/4 {
					t.Fatalf("the histogram of the results is %v, expected an even one", bins)
				}
			}
		})
	}
}

func TestPeriodicFrame(t *testing.T) {
	query := (*Schedule).PeriodicAt
	runScheduleCases(t, []scheduleCase{
		{"no frame yet", nil, query, none, none},
		{"each frame restarts the period", []step{{0, FrameSent{}}, {20, FrameSent{}}}, query, 75, 75},
		{"period is shortened", []step{{0, FrameSent{}}, {1, PeriodShortened{toTime(9)}}}, query, 9, 9},
		{"period is never extended", []step{{0, FrameSent{}}, {1, PeriodShortened{toTime(99)}}}, query, 55, 55},
	})
}

func TestRetry(t *testing.T) {
	findRetry := func(readySeconds float64, urgency Urgency) func(*Schedule) time.Time {
		return func(s *Schedule) time.Time { return s.FindRetryTime(toTime(readySeconds), urgency) }
	}
	unavailable := func(sentSeconds float64) step { return step{sentSeconds + 1, Refused{SentAt: toTime(sentSeconds)}} }
	overloaded := func(sentSeconds float64) step {
		return step{sentSeconds + 1, Refused{SentAt: toTime(sentSeconds), IsOverloaded: true}}
	}
	runScheduleCases(t, []scheduleCase{
		{"first refusal is repeated promptly", []step{unavailable(0)}, findRetry(2, Background), 2, 2},
		{"refusals of one frame count once", []step{unavailable(0), unavailable(0)}, findRetry(2, Background), 2, 2},
		{"second refusal is spread", []step{unavailable(0), unavailable(2)}, findRetry(4, Background), 30.5, 58},
		{"overload is spread at once", []step{overloaded(0)}, findRetry(2, Background), 28.5, 56},
		{"awaited work is not spread", []step{overloaded(0), overloaded(2)}, findRetry(4, Awaited), 4, 4},
		{"shared frame postpones nothing", []step{overloaded(0), overloaded(20)}, findRetry(22, Background), 28.5, 56},
		{"forced retry is spread again", []step{overloaded(0), unavailable(56)}, findRetry(58, Background), 84.5, 112},
		{"later series starts promptly", []step{overloaded(0), unavailable(100)}, findRetry(102, Background), 102, 102},
		{"awaited retries back off together", []step{unavailable(0), unavailable(2), unavailable(2)}, findRetry(3, Awaited), 3.125, 3.5},
		{"awaited retries slow down in an outage", []step{unavailable(0), unavailable(60), unavailable(120)}, findRetry(121, Awaited), 128.5, 151},
		{"late refusal continues the series", []step{overloaded(0), {80, Refused{SentAt: toTime(50)}}}, findRetry(81, Background), 107.5, 135},
		{"exit retries at once", []step{unavailable(0), unavailable(60), {62, Closing{}}}, findRetry(62, Awaited), 62, 62},
		{
			"exit keeps the age of an outage", []step{unavailable(0), unavailable(60), {119, Closing{}}, unavailable(120)},
			findRetry(121, Awaited), 128.5, 151,
		},
		{
			"exit restarts a short back-off", []step{unavailable(0), {1, Closing{}}, {1, Refused{SentAt: toTime(1)}}},
			findRetry(1, Awaited), 1.025, 1.1,
		},
		{"restart ends the wait", []step{overloaded(0), {2, RetriesRestarted{}}}, findRetry(2, Background), 2, 2},
		{"gateway's retry time holds", []step{overloaded(0)}, findRetry(90, Background), 90, 90},
	})
}

func TestDeparture(t *testing.T) {
	findDeparture := func(redeemSeconds float64, isConnected bool) func(*Schedule) time.Time {
		return func(s *Schedule) time.Time {
			return s.FindDepartureTime(toTime(redeemSeconds), isConnected, toTime(10))
		}
	}
	sent := step{0, FrameSent{}}
	runScheduleCases(t, []scheduleCase{
		{"leaver precedes its periodic frame", []step{sent}, findDeparture(none, true), 54, 54},
		{"earlier redemption is the last frame", []step{sent}, findDeparture(30, true), 29, 29},
		{"later redemption does not wait", []step{sent}, findDeparture(60, true), 54, 54},
		{"overdue frame ends the wait", []step{sent}, findDeparture(5, true), 10, 10},
		{"viewer that never logged in leaves at once", nil, findDeparture(none, false), 10, 10},
		{"viewer without a connection waits for its dial", []step{sent, {11, LinkLost{}}}, findDeparture(5, false), 10, 65},
	})
}

func TestPairingTime(t *testing.T) {
	query := (*Schedule).PairingAt
	runScheduleCases(t, []scheduleCase{
		{"gateway names the time", []step{{1, Joined{20 * time.Second}}}, query, 21, 21},
		{"delay has a limit", []step{{1, Joined{time.Hour}}}, query, 56, 56},
		{"later join ends the delay", []step{{1, Joined{20 * time.Second}}, {5, Joined{}}}, query, 5, 5},
	})
}

func TestPairingPause(t *testing.T) {
	query := func(s *Schedule) time.Time { return s.FindPairTime(toTime(1)) }
	runScheduleCases(t, []scheduleCase{
		{"jitter is no queue", []step{{0, Delayed{Excess: 250 * time.Millisecond}}}, query, 1, 1},
		{"pause follows the queue", []step{{0, Delayed{Excess: 500 * time.Millisecond}}}, query, 8, 8},
		{"refusal pauses too", []step{{0, Delayed{Excess: 250 * time.Millisecond, IsRefusal: true}}}, query, 4, 4},
		{"loss of all pairs ends the pause", []step{{0, Delayed{Excess: time.Hour}}, {1, PairsLost{}}}, query, 1, 1},
		{"deferred work is due when the pause ends", []step{{0, Delayed{Excess: time.Hour}}, {9, PairsLost{}}}, query, 9, 9},
		{"loss of all pairs starts no pause", []step{{9, PairsLost{}}}, query, 1, 1},
		{"pause has a limit, and never shortens", []step{{0, Delayed{Excess: time.Hour}}, {1, Delayed{Excess: time.Second}}}, query, 30, 30},
	})
}

func TestFindFailoverTime(t *testing.T) {
	for _, testCase := range []struct {
		name                                       string
		received, sent, outageStart, outageConfirm float64
		isRetrying                                 bool
		expectedAwaited, expectedBackground        float64
	}{
		{"idle link", 0, none, none, none, false, 90, 90},
		{"unanswered request", 0, 10, none, none, false, 13, 13},
		{"other frames arrive", 20, 10, none, none, false, 23, 23},
		{"other frames keep arriving", 39, 10, none, none, false, 40, 40},
		{"short outage with a retry", 1, none, 0, 1, true, 3, 91},
		{"short outage without a retry", 1, none, 0, 1, false, 91, 91},
		{"outage of seconds", 5, none, 0, 5, false, 3, 95},
		{"outage outlasts a spread retry", 40, none, 0, 40, true, 3, 27.5},
	} {
		status := LinkStatus{
			ReceivedAt: toTime(testCase.received), OldestSentAt: toTime(testCase.sent), IsRetrying: testCase.isRetrying,
			OutageStartedAt: toTime(testCase.outageStart), OutageConfirmedAt: toTime(testCase.outageConfirm),
		}
		for urgency, expected := range map[Urgency]float64{Awaited: testCase.expectedAwaited, Background: testCase.expectedBackground} {
			if result := status.FindFailoverTime(urgency); !result.Equal(toTime(expected)) {
				t.Errorf("%s: FindFailoverTime(%v) is second %v, expected %v", testCase.name, urgency, result.Sub(start).Seconds(), expected)
			}
		}
	}
}
