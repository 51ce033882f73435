package peer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/payword"
)

func TestUplinkDelayIsTheLowestBoundOfAllPaths(t *testing.T) {
	// The times are in milliseconds.
	type sample struct{ account, age, baseline, roundTrip, returnDelay int }
	for name, testCase := range map[string]struct {
		samples       []sample
		expectedDelay int
	}{
		"one path": {[]sample{{1, 0, 40, 90, 0}}, 50},
		"a clear path beside a downloader's load": {[]sample{{1, 50, 60, 62, 0}, {2, 0, 40, 90, 0}}, 2},
		"an old sample":                        {[]sample{{1, 150, 60, 62, 0}, {2, 0, 40, 90, 0}}, 50},
		"one timestamp":                        {[]sample{{1, 0, 40, 90, 50}}, 50},
		"two timestamps of one account":        {[]sample{{1, 50, 40, 90, 50}, {1, 0, 40, 90, 50}}, 50},
		"a timestamp that another contradicts": {[]sample{{1, 50, 40, 90, 50}, {2, 0, 40, 90, 5}}, 45},
		"a queue on the device's downlink":     {[]sample{{1, 50, 40, 90, 50}, {2, 0, 40, 90, 48}}, 2},
		"timestamps beyond maxReturnDelay":     {[]sample{{1, 50, 40, 340, 300}, {2, 0, 40, 340, 300}}, 240},
		"a pair that began behind a queue":     {[]sample{{1, 50, 40, 240, 0}, {2, 0, 240, 240, 0}}, 160},
		"a baseline beyond maxBaseline":        {[]sample{{1, 0, 400, 400, 0}}, 240},
	} {
		var estimator uplinkDelayEstimator
		var delay time.Duration
		now, convert := time.Unix(1000, 0), func(millis int) time.Duration { return time.Duration(millis) * time.Millisecond }
		for _, s := range testCase.samples {
			delay = estimator.addSample(pathSample{
				account: payword.AccountID{byte(s.account)}, takenAt: now.Add(-convert(s.age)),
				baseline: convert(s.baseline), roundTrip: convert(s.roundTrip), returnDelay: convert(s.returnDelay),
			})
		}
		testutil.RequireEqual(t, name, delay, convert(testCase.expectedDelay))
	}
}

// Each path adds queues of its own to that of the uplink, and one account sends arbitrary timestamps.
func TestTimestampsOfOneAccountHideNoQueue(t *testing.T) {
	seed := rand.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	drawDelay := func() time.Duration {
		return time.Duration(random.IntN(2)) * time.Duration(random.Int64N(int64(200*time.Millisecond)))
	}
	for range 2000 {
		var estimator uplinkDelayEstimator
		queueDelay, now := drawDelay(), time.Unix(1000, 0)
		for range 10 {
			now = now.Add(drawDelay() / 2)
			sample := pathSample{account: payword.AccountID{byte(random.IntN(4))}, takenAt: now, baseline: drawDelay(), returnDelay: drawDelay()}
			sample.roundTrip = sample.baseline + queueDelay + drawDelay() + sample.returnDelay
			if sample.account == (payword.AccountID{}) {
				sample.returnDelay = 10 * drawDelay()
			}
			if delay := estimator.addSample(sample); delay < queueDelay {
				t.Fatalf("seed %d: the estimate is %v, expected at least the queue of %v", seed, delay, queueDelay)
			}
		}
	}
}

func TestUnansweredProbesCountAsDelayButPausesDoNot(t *testing.T) {
	var estimator uplinkDelayEstimator
	now := time.Unix(1000, 0)
	estimator.addProbe(now)
	now = now.Add(time.Minute)
	testutil.RequireEqual(t, "delay after a pause of the probes", estimator.addProbe(now), 0)
	var delay time.Duration
	for range time.Second / probeInterval {
		now = now.Add(probeInterval)
		delay = estimator.addProbe(now)
	}
	if delay < time.Second-maxBaseline {
		t.Errorf("the delay after 1s of silence is %v, expected at least %v", delay, time.Second-maxBaseline)
	}
	estimator.addSample(pathSample{takenAt: now})
	testutil.RequireEqual(t, "delay after an echo", estimator.addProbe(now.Add(probeInterval)), 0)
}

// The remote clock has another origin, drifts by 100 ppm, and wraps around within the test.
func TestReturnDelayIgnoresTheClocksOffsetAndDrift(t *testing.T) {
	const oneWayTime, queueDelay = 20 * time.Millisecond, 30 * time.Millisecond
	for _, speed := range []float64{0.9999, 1.0001} {
		start := time.Unix(1000, 0)
		state := probeState{clockOrigin: start}
		measure := func(sentAt time.Time, returnTime time.Duration) pathSample {
			remoteMicros := 4_000_000_000 + int64(speed*float64(sentAt.Add(oneWayTime).Sub(start).Microseconds()))
			echo := peerwire.Echo{ID: state.addProbe(sentAt).ID, ReceivedMicros: uint32(remoteMicros)}
			sample, _ := state.addEcho(&echo, sentAt.Add(oneWayTime+returnTime))
			return sample
		}
		now := start
		for ; now.Sub(start) < 2*time.Hour; now = now.Add(time.Second) {
			measure(now, oneWayTime)
		}
		if sample := measure(now, oneWayTime+queueDelay); (sample.returnDelay - queueDelay).Abs() > time.Millisecond {
			t.Errorf("clock speed %v: returnDelay is %v, expected %v", speed, sample.returnDelay, queueDelay)
		}
		if _, isValid := state.addEcho(&peerwire.Echo{ID: state.addProbe(now).ID + 1}, now); isValid {
			t.Error("an echo with a guessed ID gave a sample")
		}
	}
}
