package hub

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

func TestViewersOfDifferentGatewaysFindAndSignalEachOther(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		alice, bob := f.joinSwarm("alice"), f.fleet.addGateway().joinSwarm("bob")
		alice.expectCandidateCount(1)
		alice.send(newOffer(bob))
		bob.send(&protocol.Signal{Peer: bob.expectSignal(protocol.SignalOffer).Peer, Kind: protocol.SignalAnswer})
		testutil.RequireEqual(t, "account of the answer", alice.expectSignal(protocol.SignalAnswer).Account, deriveTestAccount("bob"))

		f.fleet.closeChannels(func(c *fakeChannel) bool { return c.gateway == bob.fixture })
		alice.expectCandidateCount(0)
		alice.send(newOffer(bob))
		testutil.RequireEqual(t, "peer that is gone", alice.expectSignal(protocol.SignalGone).Peer, bob.findPeerID())
	})
}

func TestTitleChangeMovesOnlyTheMembership(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		alice, bob := f.joinSwarm("alice"), f.fleet.addGateway().joinSwarm("bob")
		usedTrackers := make(map[uint16]bool)
		for index := range 30 {
			announce := gatewaytest.NewAnnounce(fmt.Sprint("title-", index))
			alice.send(announce)
			bob.expectCandidateCount(0)
			bob.send(announce)
			bob.expectCandidateCount(1)
			testutil.RequireEqual(t, "members", f.fleet.readGauge("viewers"), 2)
			usedTrackers[alice.viewer.membership.Tracker.BrokerID()] = true
		}
		testutil.RequireEqual(t, "trackers that had a title", len(usedTrackers), testTrackerCount)
		alice.disconnect()
		bob.send(gatewaytest.NewAnnounce(""))
		testutil.RequireEqual(t, "members and swarms at the end", f.fleet.readGauge("viewers")+f.fleet.readGauge("swarms"), 0)
	})
}

func TestGatewaysRepeatAnnouncementsWhenATrackerStopsOrReturns(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		const uploaderCount = 16 * trackerclient.MinResyncStepSize
		for index := range uploaderCount {
			f.joinSwarm(fmt.Sprint("uploader-", index))
		}
		time.Sleep(time.Minute)
		joiner := f.fleet.addGateway().joinSwarm("alice")
		brokerID := joiner.viewer.membership.Tracker.BrokerID()
		for _, change := range []func(uint16){f.fleet.stopTracker, f.fleet.startTracker} {
			change(brokerID)
			time.Sleep(time.Second)
			testutil.RequireEqual(t, "uploaders", f.fleet.readGauge("uploaders"), uploaderCount+1)
			var peers protocol.Peers
			joiner.send(&protocol.FindPeers{Count: 1})
			if joiner.expect(&peers); len(peers.Candidates) != 1 || peers.Candidates[0].Position < 240 {
				t.Fatalf("candidates = %+v, expected one that has played for a minute", peers.Candidates)
			}
		}
		testutil.RequireEqual(t, "tracker after the return", joiner.viewer.membership.Tracker.BrokerID(), brokerID)
	})
}

func TestEveryRequestIsAnsweredWhenTrackersFail(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		alice, bob := f.connect(), f.joinSwarm("bob")
		for c := range f.fleet.channels {
			c.paused = true
		}
		alice.send(gatewaytest.NewHello("alice"), gatewaytest.NewAnnounce("finale"), &protocol.FindPeers{Count: 1})
		alice.expect(&protocol.Welcome{})
		alice.expectNothing()
		for brokerID := range uint16(testTrackerCount) {
			f.fleet.stopTracker(brokerID)
		}
		alice.send(&protocol.FindPeers{Count: 1}, &protocol.FindSeedRange{}, newOffer(bob))
		for range 3 {
			alice.expectRefusal(protocol.CodeUnavailable)
		}
		alice.expectSignal(protocol.SignalGone)
		testutil.RequireEqual(t, "pending requests", int(alice.viewer.pendingCount), 0)
		f.fleet.startTracker(1)
		alice.expectCandidateCount(1)
	})
}

func TestOfferLimitHoldsAcrossGateways(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		devices := []*fakeViewer{f.joinSwarm("alice"), f.fleet.addGateway().joinSwarm("alice")}
		deliveredCount := 0
		for index := range 2 * f.Settings.Offers.Burst {
			uploader := f.joinSwarm(fmt.Sprint("uploader-", index))
			devices[index%2].send(newOffer(uploader))
			deliveredCount += len(uploader.received)
		}
		testutil.RequireEqual(t, "delivered offers", deliveredCount, f.Settings.Offers.Burst)
	})
}

func TestCongestionRefusesOffersButNotAnswers(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		alice, bob := f.joinSwarm("alice"), f.joinSwarm("bob")
		alice.send(newOffer(bob))
		for c := range f.fleet.channels {
			c.congested = true
		}
		bob.send(&protocol.Signal{Peer: bob.expectSignal(protocol.SignalOffer).Peer, Kind: protocol.SignalAnswer})
		alice.expectSignal(protocol.SignalAnswer)
		alice.send(newOffer(bob))
		alice.expectSignal(protocol.SignalGone)
	})
}

func TestGatewayThatDrawsAUsedRouteDrawsAnother(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		alice, other := f.joinSwarm("alice"), f.fleet.addGateway()
		f.fleet.closeChannels(func(c *fakeChannel) bool { return c.gateway == other })
		other.viewers.route = f.viewers.route
		early := other.joinSwarm("carol")
		f.fleet.connectGateway(other)
		early.expectClosed(true)
		alice.expectClosed(false)

		bob := other.joinSwarm("bob")
		if route := wire.FindRoute(bob.findPeerID()); route == f.viewers.route {
			t.Fatalf("both gateways have route %d", route)
		}
		alice.send(newOffer(bob))
		bob.send(newOffer(alice))
		alice.expectSignal(protocol.SignalOffer)
		bob.expectSignal(protocol.SignalOffer)
		testutil.RequireEqual(t, "registrations", f.fleet.readGauge("gateways"), 2*testTrackerCount)
	})
}

func TestViewersOfOneNetworkMeetInASplitSwarm(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		const networkCount = 40
		other := f.fleet.addGateway()
		var searchers []*fakeViewer
		for network := range uint32(networkCount) {
			announce := gatewaytest.NewAnnounce("finale")
			announce.Network = 1 + network
			other.joinSwarm(fmt.Sprint("uploader-", network)).send(announce)
			announce.SpareKbps = 0
			searchers = append(searchers, f.joinSwarm(fmt.Sprint("downloader-", network)))
			searchers[network].send(announce)
		}
		home := searchers[0].viewer.membership.Tracker.BrokerID()
		sendPlan := func(partitionCount uint8) {
			plan := &wire.SwarmPlan{Swarm: wire.SwarmKey{Title: "finale"}, PartitionCount: partitionCount}
			for c := range f.fleet.channels {
				if c.brokerID == home {
					testutil.RequireNoError(t, c.gateway.ReceiveItems(c, protocol.AppendMessage(wire.BeginItem(nil, 0), 0, plan)))
				}
			}
		}
		sendPlan(4)
		testutil.RequireEqual(t, "partitions", f.fleet.readGauge("swarms"), 4)
		testutil.RequireEqual(t, "members", f.fleet.readGauge("viewers"), 2*networkCount)
		for network, searcher := range searchers {
			var peers protocol.Peers
			searcher.send(&protocol.FindPeers{Count: protocol.MaxPeersPerReply})
			searcher.expect(&peers)
			testutil.RequireEqual(t, "first candidate", peers.Candidates[0].Handle.Account, deriveTestAccount(fmt.Sprint("uploader-", network)))
		}
		sendPlan(0)
		testutil.RequireEqual(t, "partitions after the merge", f.fleet.readGauge("swarms"), 1)
		testutil.RequireEqual(t, "members after the merge", f.fleet.readGauge("viewers"), 2*networkCount)
	})
}
