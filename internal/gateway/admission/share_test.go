package admission

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestCongestionNeverThrottlesTheNormalJoinRate(t *testing.T) {
	var controller Controller
	for range 100 {
		// A session of 40 minutes gives 7.5 joins a second.
		testutil.RequireEqual(t, "share", controller.Update(Sample{Path: PathCongested, ViewerCount: 18_000, AdmittedCount: 8}), 1)
	}
}

func TestAdmittedRateFollowsTheCPU(t *testing.T) {
	const capacity, periodCount, maxWaitPeriodCount = 1000, 60, 6
	for _, offeredCount := range []int{capacity, 3 * capacity, 30 * capacity} {
		var controller Controller
		share, waitingCount, handshakeSum := 1.0, 0, 0
		for range periodCount {
			sample := Sample{Path: PathClear, AdmittedCount: int(share * float64(offeredCount))}
			sample.HandshakeCount = min(waitingCount+sample.AdmittedCount, capacity)
			waitingCount = min(waitingCount+sample.AdmittedCount-sample.HandshakeCount, capacity*maxWaitPeriodCount)
			sample.WaitingCount, handshakeSum = waitingCount, handshakeSum+sample.HandshakeCount
			share = controller.Update(sample)
		}
		if handshakeSum < capacity*periodCount*95/100 || waitingCount > 2*capacity || (share == 1) != (offeredCount == capacity) {
			t.Errorf("with %d offered, %d handshakes ran, %d wait and the share is %v", offeredCount, handshakeSum, waitingCount, share)
		}
	}
}

func TestQueueAfterSaturationHalvesTheGuaranteedRate(t *testing.T) {
	var controller Controller
	const offeredCount, viewerCount = 1000, 50_000
	sample := Sample{Path: PathQueued, ViewerCount: viewerCount, AdmittedCount: offeredCount}
	for range 100 {
		sample.AdmittedCount = int(offeredCount * controller.Update(sample))
	}
	if expected := viewerCount / viewersPerGuaranteedJoin / 2; sample.AdmittedCount < expected-2 || sample.AdmittedCount > expected {
		t.Errorf("AdmittedCount is %d, expected about %d", sample.AdmittedCount, expected)
	}
}

func TestShortQueueThrottlesOnlyASurge(t *testing.T) {
	const viewerCount, guaranteedRate = 50_000, 50_000 / viewersPerGuaranteedJoin
	runPeriods := func(controller *Controller, periodCount, offeredCount int, queueDelay time.Duration) (admittedCount int) {
		for range periodCount {
			admittedCount = int(float64(offeredCount) * (1 - controller.DroppedShare))
			controller.Update(Sample{Path: PathClear, ViewerCount: viewerCount, QueueDelay: queueDelay, AdmittedCount: admittedCount})
		}
		return admittedCount
	}
	testutil.RequireEqual(t, "admitted at the normal rate", runPeriods(new(Controller), 100, guaranteedRate, 3*maxQueueDelay), guaranteedRate)
	testutil.RequireEqual(t, "admitted without a queue", runPeriods(new(Controller), 100, 1000, maxQueueDelay-1), 1000)

	var controller Controller
	if count := runPeriods(&controller, 4, 1000, 2*maxQueueDelay); count > guaranteedRate/4 {
		t.Errorf("%d are admitted behind a growing queue, expected at most %d", count, guaranteedRate/4)
	}
	if count := runPeriods(&controller, 2*maxUrgentPeriodCount, 1000, 2*maxQueueDelay); count < guaranteedRate/2-2 || count > guaranteedRate/2 {
		t.Errorf("%d are admitted behind a lasting queue, expected about %d", count, guaranteedRate/2)
	}
	testutil.RequireEqual(t, "admitted after the queue", runPeriods(&controller, 30, 1000, 0), 1000)
	if count := runPeriods(&controller, 2, guaranteedRate, 2*maxQueueDelay); count > guaranteedRate/4 {
		t.Errorf("%d are admitted behind a queue soon after a surge, expected at most %d", count, guaranteedRate/4)
	}
	runPeriods(&controller, surgePeriodCount+30, guaranteedRate, 0)
	testutil.RequireEqual(t, "admitted long after a surge", runPeriods(&controller, 10, guaranteedRate, 2*maxQueueDelay), guaranteedRate)
}
