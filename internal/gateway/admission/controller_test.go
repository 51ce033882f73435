package admission_test

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/admission"
	"github.com/novellastream/chunkpay/internal/gateway/admission/admissiontest"
)

const (
	viewerCount, guaranteedRate = 50_000, 100
	shortQueue, longQueue       = 99 * time.Millisecond, 200 * time.Millisecond
)

// runPeriods returns the connections that the last period has admitted.
func runPeriods(host *admissiontest.Host, periodCount, offeredCount int, path admission.PathState, queueDelay time.Duration) int {
	var sample admission.Sample
	for range periodCount {
		sample = host.AdmitConnections(offeredCount)
		sample.Path, sample.ViewerCount, sample.QueueDelay = path, viewerCount, queueDelay
		host.Update(sample)
	}
	return sample.AdmittedCount
}

func TestCongestionNeverThrottlesTheNormalJoinRate(t *testing.T) {
	var host admissiontest.Host
	// A session of 40 minutes gives this many joins a second.
	const normalRate = viewerCount / 2400
	for range 100 {
		testutil.RequireEqual(t, "admitted count", runPeriods(&host, 1, normalRate, admission.PathCongested, 0), normalRate)
	}
}

func TestAdmittedRateFollowsTheCPU(t *testing.T) {
	const capacity, periodCount, maxWaitPeriodCount = 1000, 60, 6
	for _, offeredCount := range []int{capacity, 3 * capacity, 30 * capacity} {
		var host admissiontest.Host
		waitingCount, handshakeSum := 0, 0
		for range periodCount {
			sample := host.AdmitConnections(offeredCount)
			sample.Path = admission.PathClear
			sample.HandshakeCount = min(waitingCount+sample.AdmittedCount, capacity)
			waitingCount = min(waitingCount+sample.AdmittedCount-sample.HandshakeCount, capacity*maxWaitPeriodCount)
			sample.WaitingCount = waitingCount
			handshakeSum += sample.HandshakeCount
			host.Update(sample)
		}
		isUnlimited := host.Limits == admission.Limits{}
		if handshakeSum < capacity*periodCount*95/100 || waitingCount > 2*capacity || isUnlimited != (offeredCount == capacity) {
			t.Errorf("with %d offered, %d handshakes ran, %d wait and the limits are %+v", offeredCount, handshakeSum, waitingCount, host.Limits)
		}
	}
}

func TestQueueAfterSaturationHalvesTheGuaranteedRate(t *testing.T) {
	testutil.RequireEqual(t, "admitted count", runPeriods(new(admissiontest.Host), 100, 1000, admission.PathQueued, 0), guaranteedRate/2)
}

func TestQueueThrottlesOnlyASurge(t *testing.T) {
	const clear = admission.PathClear
	testutil.RequireEqual(t, "admitted at the normal rate", runPeriods(new(admissiontest.Host), 100, guaranteedRate, clear, longQueue), guaranteedRate)
	testutil.RequireEqual(t, "admitted behind a short queue", runPeriods(new(admissiontest.Host), 100, 1000, clear, shortQueue), 1000)

	var host admissiontest.Host
	if count := runPeriods(&host, 4, 1000, clear, longQueue); count > guaranteedRate/4 {
		t.Errorf("%d are admitted behind a growing queue, expected at most %d", count, guaranteedRate/4)
	}
	testutil.RequireEqual(t, "admitted behind a lasting queue", runPeriods(&host, 20, 1000, clear, longQueue), guaranteedRate/2)
	testutil.RequireEqual(t, "admitted after the queue", runPeriods(&host, 30, 1000, clear, 0), 1000)
	if count := runPeriods(&host, 2, guaranteedRate, clear, longQueue); count > guaranteedRate/4 {
		t.Errorf("%d are admitted behind a queue soon after a surge, expected at most %d", count, guaranteedRate/4)
	}
	runPeriods(&host, 150, guaranteedRate, clear, 0)
	testutil.RequireEqual(t, "limits long after a surge", host.Limits, admission.Limits{})
	testutil.RequireEqual(t, "admitted long after a surge", runPeriods(&host, 10, guaranteedRate, clear, longQueue), guaranteedRate)
}

// Clients that were refused together return together.
func TestLimitOutlastsAPauseBetweenTwoWaves(t *testing.T) {
	const capacity = 1000
	var host admissiontest.Host
	runPeriods(&host, 2, capacity, admission.PathClear, longQueue)
	runPeriods(&host, 20, guaranteedRate, admission.PathClear, 0)
	if count := runPeriods(&host, 1, 10*capacity, admission.PathClear, 0); count < capacity/2 || count > capacity {
		t.Errorf("%d of the second wave are admitted at once, expected %d to %d", count, capacity/2, capacity)
	}
}

func TestNetworkCarriesMostOfItsCapacityWithoutALongQueue(t *testing.T) {
	const capacity, periodCount = 1000, 300
	for _, offeredCount := range []int{2 * capacity, 20 * capacity} {
		var host admissiontest.Host
		backlogCount, admittedSum := 0, 0
		for period := range periodCount {
			sample := host.AdmitConnections(offeredCount)
			backlogCount = min(max(backlogCount+sample.AdmittedCount-capacity, 0), capacity)
			sample.Path, sample.ViewerCount = admission.PathClear, viewerCount
			sample.QueueDelay = time.Duration(backlogCount) * time.Second / capacity
			host.Update(sample)
			admittedSum += min(sample.AdmittedCount, capacity)
			if period > periodCount/2 && (sample.QueueDelay > 2*longQueue || host.QueuedCount > 40*capacity) {
				t.Fatalf("with %d offered, the queue is %v and %d connections wait", offeredCount, sample.QueueDelay, host.QueuedCount)
			}
		}
		if admittedSum < capacity*periodCount*7/10 {
			t.Errorf("with %d offered, %d are admitted, expected 70%% of %d", offeredCount, admittedSum, capacity*periodCount)
		}
	}
}
