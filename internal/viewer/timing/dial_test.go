package timing

import (
	"testing"
	"time"
)

var (
	timeoutFailure = DialFailure{IsSlow: true, IsTimeout: true}
	refusedFailure = DialFailure{}
)

func findDial(urgency Urgency) func(*Schedule) time.Time {
	return func(s *Schedule) time.Time { return s.FindDialTime(urgency) }
}

func TestReconnection(t *testing.T) {
	lost, timedOut := step{10, LinkLost{}}, step{10, DialFailed{timeoutFailure, 1}}
	findSpread := func(s *Schedule) time.Time { return s.reconnectAt }
	runScheduleCases(t, []scheduleCase{
		{"background work is spread", []step{{0, FrameSent{}}, lost}, findDial(Background), 10, 65},
		{"awaited work dials within the back-off", []step{lost}, findDial(Awaited), 10.125, 10.5},
		{"unanswered frame is not spread", []step{{10, LinkLost{HasUnansweredFrame: true}}}, findDial(Background), 10.125, 10.5},
		{"other address is tried at once", []step{{10, DialFailed{refusedFailure, 3}}}, findDial(Background), 10, 10},
		{"failure of the only address is spread", []step{{10, DialFailed{refusedFailure, 1}}}, findSpread, 10, 65},
		{"gateway's retry time holds", []step{{10, ReturnRequested{20 * time.Second}}, lost}, findDial(Awaited), 30, 40},
		{"application chooses the time", []step{lost, {11, Disconnected{time.Second}}}, findDial(Background), 12, 12},
		// After a restart of the gateways, the whole audience dials hosts that answer every SYN, and may do so too late.
		{"timeouts after a lost link allow for late answers", []step{lost, timedOut, timedOut}, findDial(Awaited), 35.6, 112.4},
		{"exit restarts the back-off", []step{lost, timedOut, timedOut, {10, Closing{}}}, findDial(Awaited), 12, 18},
		{"exit obeys the application", []step{{10, Disconnected{time.Minute}}, {10, Closing{}}}, findDial(Awaited), 70, 70},
		{"new network ends the back-off", []step{lost, timedOut, timedOut, {11, NetworkChanged{}}}, findDial(Background), none, none},
		{"proof resets the back-off", []step{timedOut, timedOut, {200, LinkProved{}}, {200, LinkLost{}}}, findDial(Awaited), 200.125, 200.5},
	})
}

func TestSpeculation(t *testing.T) {
	findSpeculation := func(s *Schedule) time.Time { return s.FindSpeculationTime(start) }
	answered := func(seconds float64, replyTime time.Duration) step {
		return step{seconds, Answered{ReplyTime: replyTime, OpenedAt: start}}
	}
	succeeded, late := step{0, SpeculationEnded{Outcome: SpeculationSucceeded}}, answered(20, 5*time.Second)
	hung := step{0, SpeculationEnded{Failure: timeoutFailure, IsLoggedIn: true, HasPromptHandshake: true}}
	runScheduleCases(t, []scheduleCase{
		{"first dial is prompt", nil, findSpeculation, 0, 0},
		{"move is followed by a pause", []step{succeeded}, findSpeculation, 20, 80},
		{"outage of the ledger causes the longest pause", []step{{0, SpeculationEnded{Outcome: SpeculationFoundOutage}}}, findSpeculation, 76.8, 307.2},
		{"balancer gets another attempt", []step{hung}, findSpeculation, 1, 4},
		{"timely reply on a new link ends the pause once the link is stable", []step{succeeded, answered(1, 0)}, findSpeculation, 10, 10},
		{"late reply pauses the dials", []step{late}, findSpeculation, 96.8, 327.2},
		{"late reply causes a probe", []step{late}, (*Schedule).ProbeAt, 20.75, 23},
		{"lasting congestion gets one probe", []step{late, {22, RequestSent{}}, answered(30, 8*time.Second)}, (*Schedule).ProbeAt, none, none},
		{"timely reply ends that pause", []step{late, {22, RequestSent{}}, answered(22, 0)}, findSpeculation, 0, 0},
	})
}
