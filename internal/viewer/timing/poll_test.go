package timing

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestPeriodicFrameLeavesAtTheLastPollTimeOfItsPeriod(t *testing.T) {
	const interval = 160 * time.Millisecond
	sentAt := time.Unix(1_800_000_000, 0)
	for delay := time.Duration(0); delay < interval; delay += 7 * time.Millisecond {
		bestAt := sentAt.Add(delay)
		timed := NewSchedule(1).Apply(FrameSent{}, sentAt).Apply(PollTimed{BestAt: bestAt, Interval: interval}, bestAt)
		laterAt := sentAt.Add(12345 * time.Millisecond)
		for frameAt, schedule := range map[time.Time]Schedule{sentAt: timed, laterAt: timed.Apply(FrameSent{}, laterAt)} {
			advance := frameAt.Add(Period).Sub(schedule.PeriodicAt())
			if advance < 0 || advance >= interval || schedule.PeriodicAt().Sub(bestAt)%interval != 0 {
				t.Errorf("with a delay of %v, the periodic frame is %v early, and %v after the best time", delay, advance, schedule.PeriodicAt().Sub(bestAt))
			}
		}
	}
}

func TestUnusablePollTimeChangesNoDeadline(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	timed := NewSchedule(1).Apply(PollTimed{BestAt: now, Interval: 160 * time.Millisecond}, now)
	for name, event := range map[string]PollTimed{
		"withdrawn":   {},
		"no interval": {BestAt: now},
		"long":        {BestAt: now, Interval: protocol.MaxPollInterval + 1},
		"future":      {BestAt: now.Add(time.Hour), Interval: time.Second},
	} {
		schedule := timed.Apply(event, now).Apply(FrameSent{}, now)
		testutil.RequireEqual(t, name, schedule.PeriodicAt(), now.Add(Period))
	}
}

func TestFrameWaitsOnlyForANearPollTime(t *testing.T) {
	const interval = 120 * time.Millisecond
	bestAt := time.Unix(1_800_000_000, 0)
	untimed := NewSchedule(1)
	timed := untimed.Apply(PollTimed{BestAt: bestAt, Interval: interval}, bestAt)
	for offset, expected := range map[time.Duration]time.Duration{-5: -5, 0: 0, 1: 1, 59: 59, 60: 120, 119: 120, 120: 120, 1300: 1320} {
		dueAt := bestAt.Add(offset * time.Millisecond)
		testutil.RequireEqual(t, "time of the frame", timed.DelayToPoll(dueAt).Sub(bestAt), expected*time.Millisecond)
		testutil.RequireEqual(t, "time without a poll", untimed.DelayToPoll(dueAt), dueAt)
	}
	testutil.RequireEqual(t, "no deadline", timed.DelayToPoll(time.Time{}).IsZero(), true)
}
