package pacing

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestOnlyAJoinThatHasMissedItsRoundStartsOne(t *testing.T) {
	for name, testCase := range map[string]struct {
		offset   time.Duration
		expected bool
	}{
		"before the end of the window":     {-maxWriteLead, false},
		"just before the round":            {maxRoundOffset - 1, false},
		"just after the round":             {maxRoundOffset + time.Millisecond, true},
		"nearer to the round that follows": {maxRoundOffset + testWindow/2 + time.Millisecond, false},
	} {
		schedule, now := NewRoundSchedule(testWindow), testWindowEnd.Add(testCase.offset)
		testutil.RequireEqual(t, name+", under light load", schedule.StartJoinRound(now), false)
		schedule.AssumeLoad(now)
		testutil.RequireEqual(t, name, schedule.StartJoinRound(now), testCase.expected)
	}
}

func TestJoinsStartOneRoundInEachBatchWindow(t *testing.T) {
	const windowCount = 100
	for _, divisor := range []int{1, 2, MaxWindowDivisor} {
		var schedule RoundSchedule
		schedule.SetWindows(Windows{BatchWindow: testWindow, Divisor: divisor})
		start, roundCount := testWindowEnd.Add(maxRoundOffset), 0
		for now := start; now.Before(start.Add(windowCount * testWindow)); now = now.Add(100 * time.Microsecond) {
			if schedule.AssumeLoad(now); schedule.StartJoinRound(now) {
				roundCount++
			}
		}
		testutil.RequireEqual(t, "rounds that a flood of joins starts", roundCount, windowCount)
	}
}

func TestPeriodicTaskKeepsItsRateAtEveryStep(t *testing.T) {
	const interval, runCount = 50 * time.Millisecond, 1000
	for _, step := range []time.Duration{0, 1, 7, 25, 40, 50, 100} {
		step *= time.Millisecond
		now := testWindowEnd
		for range runCount {
			now = now.Add(FindPeriodicDelay(now, interval, step))
			if step > 0 && step <= interval && !now.Equal(now.Truncate(step)) {
				t.Fatalf("a run is at %v, which is no multiple of the step %v", now, step)
			}
			now = now.Add(300 * time.Microsecond) // The timer is late, and the task takes time.
		}
		if elapsed := now.Sub(testWindowEnd); (elapsed - runCount*interval).Abs() >= interval {
			t.Errorf("%d runs with a step of %v take %v, expected %v", runCount, step, elapsed, runCount*interval)
		}
	}
}

func TestSlowPeriodIsAWholeNumberOfWindows(t *testing.T) {
	for windows, expected := range map[Windows]time.Duration{
		{}:                                               0,
		{BatchWindow: time.Millisecond}:                  4 * time.Millisecond,
		{BatchWindow: 40 * time.Millisecond}:             120 * time.Millisecond,
		{BatchWindow: 50 * time.Millisecond}:             150 * time.Millisecond,
		{BatchWindow: 100 * time.Millisecond}:            100 * time.Millisecond,
		{BatchWindow: 40 * time.Millisecond, Divisor: 2}: 100 * time.Millisecond,
		{BatchWindow: 50 * time.Millisecond, Divisor: 4}: 100 * time.Millisecond,
	} {
		testutil.RequireEqual(t, "period", windows.GetSlowPeriod(), expected)
	}
}
