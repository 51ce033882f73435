package peer

import (
	"testing"
	"time"
)

func TestCutIsUndoneOnlyIfTheDelayFallsFasterThanAQueueDrains(t *testing.T) {
	for name, testCase := range map[string]struct {
		recoveryTime time.Duration
		isUndone     bool
	}{"scheduling delay": {probeInterval, true}, "drained queue": {2 * time.Second, false}} {
		var controller rateController
		now := time.Unix(0, 0)
		addSample := func(elapsed, queueDelay time.Duration) {
			now = now.Add(elapsed)
			controller.addSample(delaySample{queueDelay: queueDelay, roundTrip: queueDelay + 20*time.Millisecond, isSaturated: true}, initialRate, now)
		}
		for count := 0; controller.getRate() == initialRate; count++ {
			if addSample(probeInterval, 300*time.Millisecond); count == 100 {
				t.Fatalf("%s: %d delayed samples have not cut the rate", name, count)
			}
		}
		addSample(testCase.recoveryTime, 0)
		for range minClearTime / probeInterval {
			addSample(probeInterval, 0)
		}
		if isUndone := controller.getRate() >= 0.97*initialRate; isUndone != testCase.isUndone {
			t.Errorf("%s: the rate is %.0f of %.0f, expected the cut to be undone: %t", name, controller.getRate(), float64(initialRate), testCase.isUndone)
		}
	}
}
