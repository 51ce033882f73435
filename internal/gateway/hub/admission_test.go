package hub

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/admission/admissiontest"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/protocol"
)

// connectAudience logs ConnectionCount connections in for each of accountCount accounts.
func (f *hubFixture) connectAudience(prefix string, accountCount, connectionCount int) (viewers []*fakeViewer) {
	for index := range accountCount * connectionCount {
		v := f.connect()
		v.send(gatewaytest.NewHello(fmt.Sprint(prefix, index%accountCount)))
		v.expect(&protocol.Welcome{})
		viewers = append(viewers, v)
	}
	return viewers
}

// runProbes has the responsive viewers answer each probe after replyDelay, during a flash crowd.
// It returns the lowest and the last admitted share.
func (f *hubFixture) runProbes(controller *admissiontest.Host, duration, replyDelay time.Duration, responsive []*fakeViewer) (minShare, share float64) {
	const offeredCount = 5000
	minShare = 1
	for range duration / SweepPeriod {
		sample := controller.AdmitConnections(offeredCount)
		sample.Path, sample.ViewerCount = f.prober.probeLatency(controller.Rate > 0)
		controller.Update(sample)
		share = min(float64(sample.AdmittedCount)/offeredCount, 1)
		minShare = min(minShare, share)
		time.Sleep(replyDelay)
		f.Update(func() {
			for _, v := range responsive {
				f.prober.receiveProbeReply(v.viewer)
			}
		})
		time.Sleep(SweepPeriod - replyDelay)
	}
	return minShare, share
}

func TestCongestionThrottlesNewConnectionsUntilItEnds(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		viewers, controller := f.connectAudience("viewer", 1000, 1), new(admissiontest.Host)
		minShare, _ := f.runProbes(controller, time.Minute, lateProbeDelay, viewers)
		testutil.RequireEqual(t, "share without congestion", minShare, 1)
		if _, share := f.runProbes(controller, 20*time.Second, 2*lateProbeDelay, viewers); share > 0.02 {
			t.Errorf("the share is %v after 20 s of congestion, expected at most 0.02", share)
		}
		_, share := f.runProbes(controller, time.Minute, 0, viewers)
		testutil.RequireEqual(t, "share after the congestion", share, 1)
	})
}

func TestShortQueueThrottlesOnlySoonAfterSaturation(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		const queueDelay = (slowProbeDelay + lateProbeDelay) / 2
		viewers, controller := f.connectAudience("viewer", 1000, 1), new(admissiontest.Host)
		f.runProbes(controller, 20*time.Second, 2*lateProbeDelay, viewers)
		_, share := f.runProbes(controller, time.Minute, 0, viewers)
		testutil.RequireEqual(t, "share after the congestion", share, 1)
		if _, share = f.runProbes(controller, 20*time.Second, queueDelay, viewers); share > 0.1 {
			t.Errorf("the share is %v after 20 s behind a queue, expected at most 0.1", share)
		}
		f.runProbes(controller, congestionMemory, 0, viewers)
		minShare, _ := f.runProbes(controller, time.Minute, queueDelay, viewers)
		testutil.RequireEqual(t, "lowest share without recent saturation", minShare, 1)
	})
}

func TestFewAccountsCannotThrottleTheOthers(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		// These 3% of the accounts hold every connection that they may, and answer no probe.
		f.connectAudience("silent", 30, f.Settings.MaxAccountConnections)
		minShare, _ := f.runProbes(new(admissiontest.Host), time.Hour, 0, f.connectAudience("viewer", 970, 1))
		testutil.RequireEqual(t, "lowest share", minShare, 1)
	})
}

func TestProbesFindTheFewViewersThatRemain(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		viewers := f.connectAudience("viewer", 10_000, 1)
		for _, v := range viewers[minProbedViewerCount:] {
			v.disconnect()
		}
		minShare, _ := f.runProbes(new(admissiontest.Host), 10*time.Minute, 0, viewers[:minProbedViewerCount])
		testutil.RequireEqual(t, "lowest share", minShare, 1)
	})
}

func TestLastingLatenessBecomesNormal(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		viewers, controller := f.connectAudience("distant", 200, 1), new(admissiontest.Host)
		_, share := f.runProbes(controller, 2*time.Hour, 2*lateProbeDelay, viewers)
		testutil.RequireEqual(t, "share", share, 1)
	})
}

func TestCongestedGatewayKeepsSilentViewers(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		viewers := f.connectAudience("viewer", 2*minProbedViewerCount, 1)
		advanceSilence := func(duration time.Duration) {
			for range duration / SweepPeriod {
				f.prober.probeLatency(false)
				f.advanceClock(SweepPeriod)
			}
		}
		advanceSilence(4 * time.Minute)
		viewers[0].send(&protocol.Pong{})
		advanceSilence(4 * time.Minute)
		viewers[1].expectClosed(false)

		f.ReadOccupancy = func() float64 { return 0.95 }
		advanceSilence(sweepsPerCycle * SweepPeriod)
		viewers[0].expectClosed(false)
		viewers[1].expectClosed(true)
	})
}

func TestGatewayOfSeveralNamesTheOthers(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		f.metadata.Directory.Gateways = []string{"a:1", "b:1", "c:1", "d:1", "e:1"}
		v, directory := f.connectAudience("viewer", 1, 1)[0], new(protocol.Directory)
		v.expectNothing()
		v.send(&protocol.GetDirectory{})
		v.expect(directory)
		testutil.RequireEqual(t, "address count", len(directory.Gateways), maxSentAddresses)

		f.ReadOccupancy = func() float64 { return 0.99 }
		v = f.connect()
		v.send(gatewaytest.NewHello("late"))
		v.expectRefusal(protocol.CodeGatewayFull)
	})
}
