package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func newOpenForPeers() *protocol.OpenForPeers {
	return &protocol.OpenForPeers{Open: protocol.Open{Sequence: 1, Chains: make([]protocol.ChainRequest, 3)}}
}

func TestOpenForPeersIsSubmittedWithTheHoldersOfItsSearch(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		alice := f.joinSwarm("alice")
		ahead := newAnnounce("finale")
		ahead.Position, ahead.HeldBehind = 100, 100
		f.fleet.addGateway().joinSwarm("bob").send(ahead)
		alice.send(&protocol.FindPeers{Count: 12}, newOpenForPeers())
		var peers protocol.Peers
		alice.expect(&peers)
		var open protocol.Open
		if len(f.submissions) != 1 || f.submissions[0].message.Decode(&open) != nil || len(open.Chains) != 1 || open.Chains[0].Payee != peers.Candidates[0].Handle {
			t.Fatalf("%d submissions with %+v, expected one Open with one chain for %+v", len(f.submissions), open, peers.Candidates)
		}
		f.answerSubmissions(new(protocol.Opened))
		alice.expect(new(protocol.Opened))
	})
}

func TestOpenForPeersWithoutAHolderOpensNothing(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		alice := f.joinSwarm("alice")
		time.Sleep(earlyResyncDuration)
		alice.send(newOpenForPeers())
		alice.expectRefusal(protocol.CodeNotFound)
		alice.send(&protocol.FindPeers{Count: 12}, newOpenForPeers())
		alice.expect(new(protocol.Peers))
		alice.expectRefusal(protocol.CodeNotFound)
		testutil.RequireEqual(t, "submissions", len(f.submissions), 0)
	})
}

func TestOpenForPeersSurvivesTheLossOfItsTracker(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		// The only uploader follows more viewers than move within earlyResyncDuration.
		other, downloader := f.fleet.addGateway(), newAnnounce("finale")
		downloader.SpareKbps = 0
		for index := range 8 * minResyncStepSize {
			other.joinSwarm(fmt.Sprint("downloader-", index)).send(downloader)
		}
		ahead := newAnnounce("finale")
		ahead.Position, ahead.HeldBehind = 100, 200
		other.joinSwarm("bob").send(ahead)
		alice := f.joinSwarm("alice")
		lost := alice.viewer.membership.tracker.Tracker.(*fakeChannel)
		lost.paused = true
		alice.send(&protocol.FindPeers{Count: 12}, newOpenForPeers())

		// The joiner's gateway notices the loss before the uploader's.
		f.fleet.closeChannels(func(c *fakeChannel) bool { return c == lost })
		alice.expectNothing()
		f.fleet.stopTracker(lost.brokerID)
		time.Sleep(resyncStepInterval)
		f.fleet.deliverItems()
		var peers protocol.Peers
		alice.expect(&peers)
		testutil.RequireEqual(t, "candidates", len(peers.Candidates), 1)
		testutil.RequireEqual(t, "submissions", len(f.submissions), 1)
		f.answerSubmissions(new(protocol.Opened))
		alice.expect(new(protocol.Opened))
		testutil.RequireEqual(t, "pending requests", int(alice.viewer.pendingCount), 0)
	})
}

func TestFirstSearchOfAMovedTitleEndsWithoutUploaders(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		alice := f.joinSwarm("alice")
		f.fleet.stopTracker(alice.viewer.membership.tracker.BrokerID())
		alice.send(&protocol.FindPeers{Count: 12}, newOpenForPeers())
		for range earlyResyncDuration / resyncStepInterval {
			alice.expectNothing()
			time.Sleep(resyncStepInterval)
			f.fleet.deliverItems()
		}
		alice.expect(new(protocol.Peers))
		alice.expectRefusal(protocol.CodeNotFound)
	})
}

func TestOpenForPeersIsReleasedWithThePayeesThatTheGatewayAssigned(t *testing.T) {
	for _, isSearchAnswered := range []bool{true, false} {
		runHubTest(t, func(t *testing.T, f *hubFixture) {
			alice, ahead := f.joinSwarm("alice"), newAnnounce("finale")
			ahead.Position, ahead.HeldBehind = 100, 100
			f.fleet.addGateway().joinSwarm("bob").send(ahead)
			tracker := alice.viewer.membership.tracker.Tracker.(*fakeChannel)
			tracker.paused = !isSearchAnswered
			alice.send(&protocol.FindPeers{Count: 12}, newOpenForPeers())
			alice.send(&protocol.ReleaseOpen{Open: newOpenForPeers().Open})
			tracker.paused = false
			f.fleet.deliverItems()
			if isSearchAnswered {
				testutil.RequireEqual(t, "submissions", len(f.submissions), 2)
				testutil.RequireEqual(t, "repeated open", string(f.submissions[1].message.Body()), string(f.submissions[0].message.Body()))
				testutil.RequireEqual(t, "opens to release", len(f.releasedOpens), 1)
				return
			}
			alice.expectRefusal(protocol.CodeNotFound)
			alice.expect(new(protocol.Peers))
			alice.expectRefusal(protocol.CodeNotFound)
			testutil.RequireEqual(t, "submissions", len(f.submissions), 0)
		})
	}
}
