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
