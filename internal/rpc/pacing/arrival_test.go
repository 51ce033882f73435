package pacing

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// A frame that follows the advice must precede a poll of the slow lane by arrivalMargin, in every later period.
func TestBestArrivalPrecedesThePollOfTheSlowLane(t *testing.T) {
	for _, windows := range []Windows{{BatchWindow: testWindow}, {testWindow, 2, 1}, {testWindow, MaxWindowDivisor, 5}} {
		schedule, poll, now := NewPollSchedule(testWindow), PollAll, testWindowEnd
		for step := range 300 {
			var sleepTime time.Duration
			poll, sleepTime = schedule.PlanPoll(now, poll, PollState{Windows: windows, IsInSlowLane: true})
			if now = now.Add(sleepTime); poll != PollAll {
				continue
			}
			arrivedAt := testWindowEnd.Add(-time.Second - time.Duration(step)*time.Millisecond)
			delay, period := windows.FindArrivalDelay(arrivedAt)
			if delay < 0 || delay >= period {
				t.Fatalf("%+v: delay is %v, expected 0 to %v", windows, delay, period)
			}
			testutil.RequireEqual(t, "time until the poll", now.Sub(arrivedAt.Add(delay))%period, arrivalMargin)
		}
	}
}
