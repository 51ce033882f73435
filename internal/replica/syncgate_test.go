package replica

import (
	"testing"
	"time"
)

func TestSyncGateWaitsForSourcesOfPreviousRound(t *testing.T) {
	gate := syncGate{interval: 48 * time.Millisecond}
	origin := time.Unix(4800, 0)
	for _, step := range []struct {
		name                  string
		source                NodeID
		millis, expectedDelay time.Duration
	}{
		{"first round", 1, 3, 0},
		{"first round, second source", 2, 4, 0},
		{"late batch, half an interval later", 3, 27, 0},
		{"second round waits for source 1", 2, 51, 4},
		{"repeated source keeps the deadline", 2, 52, 3},
		{"last expected source", 1, 53, 0},
		{"third round waits for source 2", 1, 99, 4},
		{"deadline has passed", 1, 104, 0},
		{"round after a pause", 3, 291, 0},
		{"clock set back", 1, 51, 0},
	} {
		now := origin.Add(step.millis * time.Millisecond)
		gate.recordEntries(step.source, now)
		if delay := gate.findDelay(now); delay != step.expectedDelay*time.Millisecond {
			t.Errorf("%s: delay is %v, expected %v", step.name, delay, step.expectedDelay*time.Millisecond)
		}
	}
}
