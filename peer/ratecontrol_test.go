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

// controllerDriver gives a saturated controller one sample in each probeInterval.
type controllerDriver struct {
	rateController
	now        time.Time
	hasOnePath bool
}

// rampDelay moves the queueing delay from first to last in sampleCount equal steps.
func (d *controllerDriver) rampDelay(first, last time.Duration, sampleCount int) {
	for index := range sampleCount {
		delay := first + (last-first)*time.Duration(index+1)/time.Duration(sampleCount)
		d.now = d.now.Add(probeInterval)
		d.addSample(delaySample{
			queueDelay: delay, roundTrip: delay + 40*time.Millisecond, throughput: d.getRate(), isSaturated: true, hasOnePath: d.hasOnePath,
		}, 100e6, d.now)
	}
}

// newLimitedController returns a controller whose growth is slow, since it has met the link's limit.
func newLimitedController(hasOnePath bool) *controllerDriver {
	d := &controllerDriver{now: time.Unix(0, 0), hasOnePath: hasOnePath}
	d.growth.restart(minGrowthTime, initialRate)
	d.rampDelay(0, 0, 10)
	return d
}

func TestSuddenQueueOnTheOnlyPathIsNotTheLinksLimit(t *testing.T) {
	const delay = 25 * time.Millisecond
	for name, testCase := range map[string]struct {
		hasOnePath      bool
		riseSampleCount int
		followsGrowth   bool
	}{
		"sudden":               {true, 1, false},
		"gradual":              {true, 20, true},
		"sudden, on two paths": {false, 1, true},
	} {
		d := newLimitedController(testCase.hasOnePath)
		d.rampDelay(0, delay, testCase.riseSampleCount)
		d.rampDelay(delay, delay, filterLength)
		if d.episode.rateBefore == 0 || d.episode.followsGrowth != testCase.followsGrowth {
			t.Errorf("%s: the episode is %+v, expected a cut with followsGrowth = %t", name, d.episode, testCase.followsGrowth)
		}
	}
}

func TestDeepQueueMayTakeLongerToDrain(t *testing.T) {
	// Each queue lasts for about 1 s. Only that of other traffic makes the growth fast again.
	for delay, isResumed := range map[time.Duration]bool{20 * time.Millisecond: true, 250 * time.Millisecond: false} {
		d := newLimitedController(false)
		d.rampDelay(delay, delay, filterLength+2)
		d.rampDelay(delay, targetDelay, 23)
		if d.episode.rateBefore != 0 || (d.growth.position >= resumedGrowthTime) != isResumed {
			t.Errorf("after a queue of %v, the growth is %+v, expected it to resume: %t", delay, d.growth, isResumed)
		}
	}
}
