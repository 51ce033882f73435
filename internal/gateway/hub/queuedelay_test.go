package hub

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/admission"
)

// runRound has each probed viewer answer after its delay, which is below SweepPeriod.
func (f *hubFixture) runRound(isThrottling bool, viewers []*fakeViewer, getDelay func(*fakeViewer) time.Duration) (admission.PathState, int) {
	state, viewerCount := f.prober.probeLatency(isThrottling)
	start, probed := time.Now(), slices.DeleteFunc(slices.Clone(viewers), func(v *fakeViewer) bool { return !v.viewer.probed })
	slices.SortFunc(probed, func(a, b *fakeViewer) int { return cmp.Compare(getDelay(a), getDelay(b)) })
	for _, v := range probed {
		time.Sleep(time.Until(start.Add(getDelay(v))))
		f.Update(func() { f.prober.receiveProbeReply(v.viewer) })
	}
	time.Sleep(time.Until(start.Add(SweepPeriod)))
	return state, viewerCount
}

// getRoundTrip delays the viewers of slow by extraDelay.
func getRoundTrip(slow []*fakeViewer, extraDelay time.Duration) func(*fakeViewer) time.Duration {
	return func(v *fakeViewer) time.Duration {
		if slices.Contains(slow, v) {
			return fakeInputAge + 20*time.Millisecond + extraDelay
		}
		return fakeInputAge + 20*time.Millisecond
	}
}

func TestOnlyADelayOfAllViewersIsAQueue(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		const queueDelay = 80 * time.Millisecond
		viewers := f.connectAudience("viewer", 200, 1)
		runRounds := func(roundCount int, isSurging bool, slow []*fakeViewer) time.Duration {
			for range roundCount {
				f.runRound(isSurging, viewers, getRoundTrip(slow, queueDelay))
			}
			return f.GetQueueDelay()
		}
		runRounds(60, false, nil)
		testutil.RequireEqual(t, "delay if a few viewers are slow", runRounds(3, true, viewers[:minProbeCount-1]), 0)
		runRounds(60, false, nil)
		// The second round of a surge has the result of the first, before any new viewer has been probed twice.
		testutil.RequireEqual(t, "delay if all are", runRounds(2, true, viewers), queueDelay)
		testutil.RequireEqual(t, "delay after 7 minutes of that", runRounds(420, true, viewers), 0)
	})
}

func TestDistantJoinersAreNoQueue(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		viewers := f.connectAudience("near", 80, 1)
		for range 60 {
			f.runRound(false, viewers, getRoundTrip(nil, 0))
		}
		distant := f.connectAudience("distant", 2000, 1)
		for range 120 {
			f.runRound(true, append(viewers, distant...), getRoundTrip(distant, 120*time.Millisecond))
			testutil.RequireEqual(t, "queue delay", f.GetQueueDelay(), 0)
		}
	})
}

func TestQueueIsMeasuredAgainSoonAfterSaturation(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		const queueDelay = 80 * time.Millisecond
		viewers := f.connectAudience("viewer", 200, 1)
		runRounds := func(roundCount int, delay time.Duration) time.Duration {
			for range roundCount {
				for _, v := range viewers {
					v.viewer.heardAt = f.now // A silent audience is not probed.
				}
				f.runRound(true, viewers, getRoundTrip(viewers, delay))
			}
			return f.GetQueueDelay()
		}
		runRounds(60, 0)
		runRounds(12, 2*lateProbeDelay)
		runRounds(10, 0)
		testutil.RequireEqual(t, "delay just after saturation", runRounds(2, queueDelay), 0)
		runRounds(30, 0)
		testutil.RequireEqual(t, "a queue is seen 30 s later", runRounds(2, queueDelay) > queueDelay/2, true)
	})
}
