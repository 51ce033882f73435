package hub

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestOnlyADelayOfAllViewersIsAQueue(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		const roundTrip, queueDelay = fakeInputAge + 40*time.Millisecond, 80 * time.Millisecond
		viewers := f.connectAudience("viewer", 1000, 1)
		// runRounds has one probe of each round answered after firstDelay, and the others after otherDelay.
		runRounds := func(roundCount int, isSurging bool, firstDelay, otherDelay time.Duration) time.Duration {
			for range roundCount {
				f.prober.probeLatency(isSurging)
				start, delay := time.Now(), firstDelay
				for _, v := range viewers {
					if v.viewer.probed {
						time.Sleep(time.Until(start.Add(delay)))
						f.Update(func() { f.prober.receiveProbeReply(v.viewer) })
						delay = otherDelay
					}
				}
				time.Sleep(time.Until(start.Add(SweepPeriod)))
			}
			return f.GetQueueDelay().Round(10 * time.Millisecond)
		}
		testutil.RequireEqual(t, "delay without a baseline", runRounds(10, true, roundTrip+queueDelay, roundTrip+queueDelay), 0)
		runRounds(600, false, roundTrip, roundTrip)
		testutil.RequireEqual(t, "delay if most viewers are slow", runRounds(10, true, roundTrip, roundTrip+queueDelay), 0)
		testutil.RequireEqual(t, "delay if all are", runRounds(10, true, roundTrip+queueDelay, roundTrip+queueDelay), queueDelay)
		testutil.RequireEqual(t, "delay after an hour of that", runRounds(3600, true, roundTrip+queueDelay, roundTrip+queueDelay), 0)
	})
}
