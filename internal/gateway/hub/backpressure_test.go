package hub

import (
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/admission"
	"github.com/novellastream/chunkpay/internal/gateway/admission/admissiontest"
	"github.com/novellastream/chunkpay/protocol"
)

// saturateNetwork returns an audience that still sends frames, and has answered no probe for 20 s.
func (f *hubFixture) saturateNetwork(viewerCount int) []*fakeViewer {
	viewers := f.connectAudience("viewer", viewerCount, 1)
	f.runProbes(new(admissiontest.Host), 20*time.Second, 0, viewers)
	f.loseProbes(20*time.Second, viewers)
	return viewers
}

// loseProbes has viewers send a frame in each SweepPeriod, and answer no probe.
func (f *hubFixture) loseProbes(duration time.Duration, viewers []*fakeViewer) {
	for range duration / SweepPeriod {
		for _, v := range viewers {
			v.send(&protocol.Pong{})
		}
		f.runProbes(new(admissiontest.Host), SweepPeriod, 0, nil)
	}
}

func (f *hubFixture) requestBalances(viewers []*fakeViewer) {
	for _, v := range viewers {
		v.send(&protocol.GetBalance{})
	}
	f.answerSubmissions(&protocol.Balance{})
}

func countAnsweredViewers(viewers []*fakeViewer) (count int) {
	for _, v := range viewers {
		count += min(len(v.received), 1)
	}
	return count
}

func TestOutputWaitsForALongQueueAndThenLeavesGradually(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		const viewerCount, stallSeconds = 1600, 30
		viewers := f.saturateNetwork(viewerCount)
		f.requestBalances(viewers)
		// The audience is silent while it awaits its replies.
		f.runProbes(new(admissiontest.Host), stallSeconds*time.Second, 0, nil)
		count := countAnsweredViewers(viewers)
		testutil.RequireEqual(t, "replies into the full queue", count, stallSeconds*trialReleaseCount)
		for range releaseTime/SweepPeriod + 2 {
			f.runProbes(new(admissiontest.Host), SweepPeriod, 0, viewers)
			previousCount := count
			if count = countAnsweredViewers(viewers); count-previousCount > viewerCount/int(releaseTime/SweepPeriod)+trialReleaseCount {
				t.Fatalf("%d of %d replies have left in one period", count-previousCount, viewerCount)
			}
		}
		for _, v := range viewers {
			v.expect(&protocol.Balance{})
			v.expectNothing()
		}
	})
}

func TestRelapsePostponesOutputSooner(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		viewers := f.saturateNetwork(1000)
		f.runProbes(new(admissiontest.Host), time.Minute, 0, viewers)
		f.loseProbes(stallTime-2*SweepPeriod, viewers)
		f.requestBalances(viewers)
		testutil.RequireEqual(t, "answered viewers", countAnsweredViewers(viewers), 0)
	})
}

func TestOutputWaitsOnlyForALimitedTime(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		viewers := f.saturateNetwork(1000)
		f.requestBalances(viewers)
		f.loseProbes(maxStallTime+releaseTime, viewers)
		testutil.RequireEqual(t, "answered viewers", countAnsweredViewers(viewers), len(viewers))
	})
}

func TestOutputOfANewConnectionDoesNotWait(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		f.saturateNetwork(200)
		joiners := f.connectAudience("joiner", 10, 1)
		f.requestBalances(joiners)
		testutil.RequireEqual(t, "answered joiners", countAnsweredViewers(joiners), len(joiners))
	})
}

func TestDeadConnectionsDelayNoOutputOfLiveOnes(t *testing.T) {
	for _, liveCount := range []int{1, 10, 100} {
		runHubTest(t, func(t *testing.T, f *hubFixture) {
			dead, live, controller := f.connectAudience("dead", 2000, 1), f.connectAudience("live", liveCount, 1), new(admissiontest.Host)
			f.runProbes(controller, 20*time.Second, 0, append(dead, live...))
			// The dead viewers were not heard from just before their failure.
			time.Sleep(livenessWindow)
			for range 90 {
				f.requestBalances(live)
				for _, v := range live {
					v.expect(&protocol.Balance{})
				}
				f.runProbes(controller, SweepPeriod, 0, live)
			}
		})
	}
}

func TestSaturationWithAShortQueuePostponesNoOutput(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		viewers := f.connectAudience("viewer", 1000, 1)
		f.runProbes(new(admissiontest.Host), 20*time.Second, 0, viewers)
		for range 10 {
			f.loseProbes(4*time.Second, viewers)
			f.Update(func() {
				for _, v := range viewers {
					if f.now-v.viewer.probedAt > 2*SweepPeriod {
						f.prober.receiveProbeReply(v.viewer)
					}
				}
			})
		}
		testutil.RequireEqual(t, "state", f.prober.lastState, admission.PathSaturated)
		f.requestBalances(viewers)
		testutil.RequireEqual(t, "answered viewers", countAnsweredViewers(viewers), len(viewers))
	})
}

func TestStoppingGatewaySendsItsPostponedOutput(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		viewers := f.saturateNetwork(200)
		f.requestBalances(viewers)
		f.Update(f.Close)
		testutil.RequireEqual(t, "answered viewers", countAnsweredViewers(viewers), len(viewers))
	})
}

func TestShortQueueSlowsTheRelease(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		const viewerCount, periodCount = 1000, 10
		viewers := f.saturateNetwork(viewerCount)
		f.requestBalances(viewers)
		f.runProbes(new(admissiontest.Host), periodCount*SweepPeriod, 2*maxQueueDelay, viewers)
		count, maxCount := countAnsweredViewers(viewers), periodCount*(trialReleaseCount+viewerCount/int(queuedReleaseFactor*releaseTime/SweepPeriod))
		if count > maxCount || count <= periodCount*trialReleaseCount {
			t.Errorf("%d replies have left, expected more than the trials and at most %d", count, maxCount)
		}
	})
}

func TestReleasedOutputReplacesAPing(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		viewers, controller := f.saturateNetwork(1000), new(admissiontest.Host)
		f.requestBalances(viewers)
		runSeconds := func(duration time.Duration, responsive []*fakeViewer) {
			for range duration / SweepPeriod {
				f.sweeper.sweepViewers()
				f.runProbes(controller, SweepPeriod, 0, responsive)
			}
		}
		runSeconds(protocol.HeartbeatInterval/2, nil)
		waiting := slices.DeleteFunc(slices.Clone(viewers), func(v *fakeViewer) bool { return !v.viewer.isPostponed })
		runSeconds(protocol.HeartbeatInterval-SweepPeriod, viewers)
		for _, v := range waiting {
			v.expect(&protocol.Balance{})
			v.expectNothing()
		}
		runSeconds(releaseTime+2*SweepPeriod, viewers)
		for _, v := range waiting {
			v.expect(&protocol.Ping{})
			v.expectClosed(false)
		}
	})
}
