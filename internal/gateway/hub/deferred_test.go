package hub

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	promtestutil "github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/protocol"
)

// joinWithDeferral connects a viewer that lets its releases wait, as the client does.
func (f *hubFixture) joinWithDeferral(token string) *fakeViewer {
	v := f.joinSwarm(token)
	v.send(&protocol.AcceptExtensions{DeferredReleases: true})
	return v
}

func (v *fakeViewer) sendRelease(payee *fakeViewer) {
	v.send(gatewaytest.NewRelease(payee.findPeerID(), v.viewer.account.ID, payee.viewer.account.ID))
}

func TestReleaseSharesTheNextFrame(t *testing.T) {
	for name, sendFrame := range map[string]func(f *hubFixture, payee *fakeViewer){
		"reply": func(f *hubFixture, payee *fakeViewer) {
			payee.send(new(protocol.GetBalance))
			f.answerSubmissions(new(protocol.Balance))
			payee.expect(new(protocol.Balance))
		},
		"heartbeat": func(f *hubFixture, payee *fakeViewer) {
			f.advanceClock(protocol.HeartbeatInterval)
			payee.expect(new(protocol.Ping))
		},
		"drain": func(f *hubFixture, _ *fakeViewer) { f.Update(func() { f.DisconnectIdleViewers(2) }) },
		"stop":  func(f *hubFixture, _ *fakeViewer) { f.Update(f.Close) },
	} {
		t.Run(name, func(t *testing.T) {
			runHubTest(t, func(t *testing.T, f *hubFixture) {
				payer, payee := f.joinSwarm("alice"), f.joinWithDeferral("bob")
				payee.frameCount = 0
				payer.sendRelease(payee)
				payer.sendRelease(payee)
				payee.expectNothing()
				sendFrame(f, payee)
				testutil.RequireEqual(t, "sender", payee.expectSignal(protocol.SignalRelease).Account, deriveTestAccount("alice"))
				payee.expectSignal(protocol.SignalRelease)
				testutil.RequireEqual(t, "frames", payee.frameCount, 1)
			})
		})
	}
}

func TestDeferredOutputIsBounded(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		const releaseCount = 30
		payer, payee := f.joinSwarm("alice"), f.joinWithDeferral("bob")
		for range releaseCount {
			payer.sendRelease(payee)
			if size := len(payee.viewer.deferredOutput); size > maxDeferredOutputSize {
				t.Fatalf("%d bytes are deferred, expected at most %d", size, maxDeferredOutputSize)
			}
		}
		f.Update(f.Close)
		testutil.RequireEqual(t, "received releases", len(payee.received), releaseCount)
	})
}

func TestGatewayCancelsTheReleasesOfAPayeeThatLeaves(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		payer, payee := f.joinSwarm("alice"), f.joinWithDeferral("bob")
		payer.sendRelease(payee)
		payee.send(new(protocol.RetireHandles))
		payee.disconnect()
		f.submissions = nil
		time.Sleep(cancellationDelay)
		synctest.Wait()
		var redeem protocol.Redeem
		if len(f.submissions) != 1 || f.submissions[0].message.Decode(&redeem) != nil {
			t.Fatalf("submissions are %+v, expected one redemption", f.submissions)
		}
		testutil.RequireEqual(t, "sender", f.submissions[0].account, deriveTestAccount("alice"))
		testutil.RequireEqual(t, "payee", redeem.Redemptions[0].Terms.Payee.Account, deriveTestAccount("bob"))
		testutil.RequireEqual(t, "final", redeem.Redemptions[0].Final, true)
	})
}

func TestOnlyReleasesThatNobodyActsOnCountAsLost(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		payer, payee := f.joinSwarm("alice"), f.joinWithDeferral("bob")
		payer.sendRelease(payee)
		payee.send(new(protocol.RetireHandles))
		payer.sendRelease(payee)
		payee.send(new(protocol.GetPollTime))
		payee.disconnect()
		testutil.RequireEqual(t, "lost releases", promtestutil.ToFloat64(f.Metrics.LostReleases), 1)
	})
}

func TestOnlyAnOfferGetsSignalGone(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		payer, payee := f.joinWithDeferral("alice"), f.joinSwarm("bob")
		payee.disconnect()
		payer.sendRelease(payee)
		payer.expectNothing()
		payer.send(newOffer(payee))
		payer.expectSignal(protocol.SignalGone)
	})
}

func TestPollTimeSharesTheReplyAndCountsFromTheArrival(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		bestAt := time.Now().Add(10 * time.Millisecond)
		f.FindArrivalDelay = func(arrivedAt time.Time) (delay, period time.Duration) { return bestAt.Sub(arrivedAt), time.Second }
		v := f.joinSwarm("alice")
		v.send(new(protocol.GetBalance), new(protocol.GetPollTime))
		v.expectNothing()
		f.answerSubmissions(new(protocol.Balance))
		v.expect(new(protocol.Balance))
		var reply protocol.PollTime
		v.expect(&reply)
		testutil.RequireEqual(t, "delay", reply.Delay(), fakeInputAge+10*time.Millisecond)
		testutil.RequireEqual(t, "interval", reply.Interval(), time.Second)
	})
}

// Each cancellation is charged to the payer, so a payee must not be able to multiply them.
func TestRepeatedRetirementCancelsEachReleaseOnce(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		payer, payee := f.joinSwarm("alice"), f.joinWithDeferral("bob")
		countCancellations := func() int {
			payee.send(slices.Repeat([]protocol.Message{new(protocol.RetireHandles)}, 20)...)
			f.submissions = nil
			time.Sleep(cancellationDelay)
			synctest.Wait()
			return len(f.submissions)
		}
		payer.sendRelease(payee)
		testutil.RequireEqual(t, "cancellations of the first release", countCancellations(), 1)
		payer.sendRelease(payee)
		testutil.RequireEqual(t, "cancellations of the second release", countCancellations(), 1)
		f.Update(func() { f.outbox.commitDeferredOutput(payee.viewer) })
		payer.sendRelease(payee)
		testutil.RequireEqual(t, "cancellations after a frame", countCancellations(), 1)
	})
}
