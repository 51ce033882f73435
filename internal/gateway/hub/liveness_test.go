package hub

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/admission"
	"github.com/novellastream/chunkpay/internal/gateway/admission/admissiontest"
	"github.com/novellastream/chunkpay/protocol"
)

func TestConnectionsWithoutALoginDoNotThrottle(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		for range 10 * minProbedViewerCount {
			f.connect()
		}
		minShare, _ := f.runProbes(new(admissiontest.Host), time.Minute, 0, nil)
		testutil.RequireEqual(t, "lowest share", minShare, 1)
	})
}

func TestFewAccountsDoNotThrottleAnEmptyProcess(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		viewers := f.connectAudience("slow", 10, f.Settings.MaxAccountConnections)
		minShare, _ := f.runProbes(new(admissiontest.Host), time.Minute, 2*lateProbeDelay, viewers)
		testutil.RequireEqual(t, "lowest share", minShare, 1)
	})
}

func TestDeadConnectionsDoNotKeepViewersOut(t *testing.T) {
	for name, liveCount := range map[string]int{"all are dead": 0, "a few are live": 10, "a tenth is live": 200, "half are live": 2000} {
		t.Run(name, func(t *testing.T) {
			runHubTest(t, func(t *testing.T, f *hubFixture) {
				dead, live, controller := f.connectAudience("dead", 2000, 1), f.connectAudience("live", liveCount, 1), new(admissiontest.Host)
				f.runProbes(controller, time.Minute, 0, append(dead, live...))
				_, share := f.runProbes(controller, 45*time.Second, 0, live)
				testutil.RequireEqual(t, "share 45 s after the failure", share, 1)
				minShare, _ := f.runProbes(controller, 5*time.Minute, 0, live)
				testutil.RequireEqual(t, "lowest share from then on", minShare, 1)
			})
		})
	}
}

func TestLiveViewersWhoseProbesAreAllLostStillThrottle(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		viewers, controller := f.connectAudience("viewer", 2*minProbedViewerCount, 1), new(admissiontest.Host)
		var share float64
		for range 2 * time.Minute / SweepPeriod {
			for _, v := range viewers {
				v.send(&protocol.Pong{})
			}
			_, share = f.runProbes(controller, SweepPeriod, 0, nil)
		}
		if share > 0.01 {
			t.Errorf("the share is %v, expected at most 0.01", share)
		}
	})
}

func TestProbesOfConnectionsThatResetAreNotLate(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		viewers := f.connectAudience("viewer", 1000, 1)
		for range 30 {
			path, _ := f.prober.probeLatency(true)
			testutil.RequireEqual(t, "the path is congested", path >= admission.PathCongested, false)
			for _, v := range viewers {
				if v.viewer.probed && !v.closed {
					v.disconnect()
				}
			}
			time.Sleep(SweepPeriod)
		}
	})
}

func TestSlowAccountsThatSendOftenWeighOnlyTheirShare(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		slow := f.connectAudience("slow", 100, 1)
		viewers, controller := append(f.connectAudience("honest", 1900, 1), slow...), new(admissiontest.Host)
		for second := range 120 {
			for _, v := range slow {
				v.send(&protocol.Pong{})
			}
			// All viewers are late for a few seconds.
			late := slow
			if second >= 20 && second < 26 {
				late = viewers
			}
			sample := controller.AdmitConnections(10)
			sample.Path, sample.ViewerCount = f.runRound(controller.Rate > 0, viewers, getRoundTrip(late, lateProbeDelay))
			controller.Update(sample)
		}
		testutil.RequireEqual(t, "limits", controller.Limits, admission.Limits{})
	})
}
