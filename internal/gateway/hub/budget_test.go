package hub

import (
	"fmt"
	"math"
	"testing"
	"time"

	promtestutil "github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestEveryMessageTypeIsCharged(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		for messageType := range 256 {
			v := f.joinSwarm(fmt.Sprint("viewer-", messageType))
			before := v.viewer.account.Buckets
			v.sendBytes(protocol.BeginMessage(nil, protocol.Type(messageType), 1))
			after := v.viewer.account.Buckets
			isRequestCharged := after[budget.LedgerResource] > before[budget.LedgerResource] || after[budget.SwarmResource] > before[budget.SwarmResource]
			if after[budget.InputResource] <= before[budget.InputResource] || isRequestCharged == (protocol.Type(messageType) == protocol.TypePong) {
				t.Errorf("type %d changed the buckets from %v to %v", messageType, before, after)
			}
		}
	})
}

func TestLedgerRequestsAreChargedByTheirSize(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		v := f.joinSwarm("alice")
		full := &protocol.Redeem{Redemptions: make([]payword.Redemption, protocol.MaxRedemptionsPerRedeem)}
		// A client holds at most 64 such requests. Each counts as 3 of the burst of 200.
		for range 66 {
			v.send(full)
			f.answerSubmissions(new(protocol.Redeemed))
			v.expect(new(protocol.Redeemed))
		}
		v.send(full)
		v.expectRefusal(protocol.CodeRateLimited)
	})
}

func TestAnswerNeedsAnOfferAndEndsIt(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		alice, bob := f.joinSwarm("alice"), f.joinSwarm("bob")
		for _, kind := range []protocol.SignalKind{protocol.SignalAnswer, protocol.SignalDecline} {
			answer := &protocol.Signal{Peer: alice.findPeerID(), Kind: kind}
			bob.send(answer)
			bob.expectSignal(protocol.SignalGone)
			alice.send(newOffer(bob))
			bob.expectSignal(protocol.SignalOffer)
			bob.send(answer, answer)
			bob.expectSignal(protocol.SignalGone)
			alice.expectSignal(kind)
			alice.expectNothing()
		}
	})
}

func TestReleaseCarriesOnlyACommitmentBetweenItsTwoAccounts(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		alice, bob := f.joinSwarm("alice"), f.joinSwarm("bob")
		payer, payee, peer := deriveTestAccount("alice"), deriveTestAccount("bob"), bob.findPeerID()
		alice.send(&protocol.Signal{Peer: peer, Kind: protocol.SignalRelease, Payload: make([]byte, protocol.MaxSignalSize)},
			gatewaytest.NewRelease(peer, payee, payee), gatewaytest.NewRelease(peer, payer, payer))
		bob.expectNothing()
		// Neither needs to be in a swarm any longer.
		alice.send(gatewaytest.NewAnnounce(""))
		bob.send(gatewaytest.NewAnnounce(""))
		alice.send(gatewaytest.NewRelease(peer, payer, payee))
		bob.expectSignal(protocol.SignalRelease)
	})
}

func TestSignalsToOneViewerAreBounded(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		victim := f.joinSwarm("victim")
		offer := newOffer(victim)
		offer.Payload = make([]byte, protocol.MaxSignalSize)
		for range 10 {
			f.joinSwarm("mallory").send(offer)
		}
		testutil.RequireEqual(t, "offers from one account", len(victim.received), 2)
		for index := range 100 {
			f.joinSwarm(fmt.Sprint("mallory-", index)).send(offer)
		}
		testutil.RequireEqual(t, "offers from all accounts", len(victim.received), 5)

		victim.received = nil
		f.joinSwarm("alice").send(gatewaytest.NewRelease(offer.Peer, deriveTestAccount("alice"), deriveTestAccount("victim")))
		victim.expectSignal(protocol.SignalRelease)
		f.advanceClock(signalLifetime + 8*time.Second)
		testutil.RequireEqual(t, "capacity of the signal log", cap(victim.viewer.signals.entries), 0)
	})
}

func TestPeerIDsAreNotSequential(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		first, second, third := f.joinSwarm("a").findPeerID(), f.joinSwarm("b").findPeerID(), f.joinSwarm("c").findPeerID()
		if second-first == third-second {
			t.Errorf("peer IDs %x, %x and %x are equally spaced", first, second, third)
		}
	})
}

func TestPeerIDOfASlotDoesNotRepeatSoon(t *testing.T) {
	var table viewerTable
	var v viewer
	// Random serial numbers would collide about a thousand times.
	seen := make(map[protocol.PeerID]bool)
	for count := range 100_000 {
		if table.addViewer(&v); seen[v.peer] {
			t.Fatalf("peer ID %x repeats after %d connections", v.peer, count)
		}
		seen[v.peer] = true
		table.removeViewer(&v)
	}
}

func TestReportsCannotExceedTheElapsedTime(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		honest := f.joinSwarm("alice")
		for range 10 {
			honest.send(&protocol.Report{PeerKiB: 60 << 10, PlayMillis: 59_000, RebufferMillis: 1000, StartupMillis: 500})
			time.Sleep(time.Minute)
		}
		testutil.RequireEqual(t, "honest play time", promtestutil.ToFloat64(f.Metrics.PlaySeconds), 590)
		for range 60 {
			v := f.joinSwarm("mallory")
			v.send(&protocol.Report{RebufferMillis: math.MaxUint32}, &protocol.Report{OriginKiB: math.MaxUint32})
			v.disconnect()
			f.advanceClock(time.Second)
		}
		const maxSeconds = 2 * 60 * budget.ReportingDeviceCount
		seconds, size := promtestutil.ToFloat64(f.Metrics.RebufferSeconds)-10, promtestutil.ToFloat64(f.Metrics.OriginBytes)
		if seconds > maxSeconds || size > maxSeconds*budget.MaxReportedKiBPerSecond<<10 {
			t.Errorf("a minute of false reports added %v s and %v bytes, expected at most %d s of playback", seconds, size, maxSeconds)
		}
	})
}
