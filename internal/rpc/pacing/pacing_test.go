package pacing

import (
	"testing"
	"time"
)

func TestDelayFollowsLoad(t *testing.T) {
	const window = 40 * time.Millisecond
	now := time.Unix(1_800_000_000, int64(7*time.Millisecond))
	for name, testCase := range map[string]struct {
		pacer    Pacer
		expected time.Duration
	}{
		"router waits for the window":          {NewRouterPacer(window), 33 * time.Millisecond},
		"broker gives a late batch a turn":     {NewRoundSchedule(window).Pacer, window/2 + maxRoundOffset - 7*time.Millisecond},
		"router is not woken for a short wait": {NewRouterPacer(8 * time.Millisecond), 0},
		"window of 0 never waits":              {NewRoundSchedule(0).Pacer, 0},
	} {
		pacer := testCase.pacer
		if pacer.RecordRequests(now, 5); pacer.FindDelay(now) != 0 {
			t.Errorf("%s: delay after 5 requests is %v, expected 0", name, pacer.FindDelay(now))
		}
		if pacer.RecordRequests(now.Add(-window), 100_000); pacer.FindDelay(now) != testCase.expected {
			t.Errorf("%s: delay under load is %v, expected %v", name, pacer.FindDelay(now), testCase.expected)
		}
		if delay := pacer.FindDelay(now.Add(time.Second)); delay != 0 {
			t.Errorf("%s: delay after an idle second is %v, expected 0", name, delay)
		}
	}
}
