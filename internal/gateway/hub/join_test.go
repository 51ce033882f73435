package hub

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func newJoin() *protocol.Join {
	return &protocol.Join{CandidateCount: 12, Open: protocol.Open{Sequence: 1, Chains: make([]protocol.ChainRequest, 3)}}
}

// addHolder connects bob, who holds the start of the title, to another gateway.
func (f *hubFixture) addHolder() *fakeViewer {
	bob, ahead := f.fleet.addGateway().joinSwarm("bob"), gatewaytest.NewAnnounce("finale")
	ahead.Position, ahead.HeldBehind = 100, 200
	bob.send(ahead)
	return bob
}

// grantJoin returns the ledger's reply to the only submission, which must have payeeCount payees.
func (f *hubFixture) grantJoin(payeeCount int) *wire.AssignedOpened {
	f.t.Helper()
	var open wire.OpenAssigned // A wire.OpenUnproven has the same body.
	if len(f.submissions) != 1 || codec.Decode(f.submissions[0].message.Body(), &open) != nil || len(open.Payees) != payeeCount {
		f.t.Fatalf("%d submissions with %+v, expected one with %d payees", len(f.submissions), open, payeeCount)
	}
	reply := &wire.AssignedOpened{Assignment: open.Assignment}
	for _, chain := range open.Open.Chains[:payeeCount] {
		terms := payword.Terms{Payer: f.submissions[0].account, Payee: chain.Payee}
		reply.Opened.Results = append(reply.Opened.Results, protocol.OpenResult{Commitment: payword.Commitment{Terms: terms}})
	}
	return reply
}

func (v *fakeViewer) expectJoined(candidateCount, payeeCount int, isRecovered bool) {
	v.fixture.t.Helper()
	var joined protocol.Joined
	if v.expect(&joined); len(joined.Peers.Candidates) != candidateCount || len(joined.Payees) != payeeCount || joined.Recovered != isRecovered {
		v.fixture.t.Fatalf("received %+v, expected %d candidates, %d payees and Recovered = %t", joined, candidateCount, payeeCount, isRecovered)
	}
}

func TestPayeesAreTheHoldersOrElseTheBestCandidate(t *testing.T) {
	for pattern, expected := range map[string]string{"": "[]", "ff": "[0]", "fhfh": "[1 3]", "hhhh": "[0 1 2]"} {
		var candidates []protocol.Candidate
		for index, kind := range pattern {
			candidates = append(candidates, protocol.Candidate{Peer: protocol.PeerID(index), HoldsNext: kind == 'h'})
		}
		testutil.RequireEqual(t, "payees of "+pattern, fmt.Sprint(assignPayees(make([]protocol.ChainRequest, 3), candidates)), expected)
	}
}

func TestJoinIsAnsweredWhateverSharesItsFrame(t *testing.T) {
	for _, other := range [][2]protocol.Message{{new(protocol.FindSeedRange), new(protocol.SeedRange)}, {new(protocol.FindPeers), new(protocol.Peers)}} {
		runHubTest(t, func(t *testing.T, f *hubFixture) {
			alice := f.joinSwarm("alice")
			f.addHolder()
			alice.send(other[0], newJoin())
			alice.expect(other[1])
			f.answerSubmissions(f.grantJoin(1))
			alice.expectJoined(1, 1, false)
			testutil.RequireEqual(t, "pending requests", int(alice.viewer.pendingCount)+len(f.joins.byRequestID), 0)
		})
	}
}

// Clients of release 0.3 send type 13, and open their chains one by one after any refusal.
func TestRetiredOpenForPeersIsRefusedAfterASeedRequest(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		alice := f.joinSwarm("alice")
		open := protocol.AppendMessage(nil, 9, &protocol.Open{Sequence: 1, Chains: make([]protocol.ChainRequest, 1)})
		open[0] = 13
		for range 20 { // The request for a range goes to a random tracker first.
			alice.received = nil
			alice.sendBytes(append(gatewaytest.BuildFrame(new(protocol.FindSeedRange)), open...))
			testutil.RequireEqual(t, "replies", len(alice.received), 2)
		}
	})
}

func TestJoinSurvivesTheLossOfItsTracker(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		// The only uploader follows more viewers than move within trackerclient.EarlyResyncDuration.
		other, downloader := f.fleet.addGateway(), gatewaytest.NewAnnounce("finale")
		downloader.SpareKbps = 0
		for index := range 16 * trackerclient.MinResyncStepSize {
			other.joinSwarm(fmt.Sprint("downloader-", index)).send(downloader)
		}
		ahead := gatewaytest.NewAnnounce("finale")
		ahead.Position, ahead.HeldBehind = 100, 200
		other.joinSwarm("bob").send(ahead)
		alice := f.joinSwarm("alice")
		lost := alice.viewer.membership.Tracker.Tracker.(*fakeChannel)
		lost.paused = true
		alice.send(newJoin())

		// The joiner's gateway notices the loss before the uploader's.
		f.fleet.closeChannels(func(c *fakeChannel) bool { return c == lost })
		alice.expectNothing()
		f.fleet.stopTracker(lost.brokerID)
		time.Sleep(trackerclient.ResyncStepInterval)
		f.fleet.deliverItems()
		f.answerSubmissions(f.grantJoin(1))
		alice.expectJoined(1, 1, false)
		testutil.RequireEqual(t, "pending requests", int(alice.viewer.pendingCount), 0)
	})
}

func TestFirstSearchOfAMovedTitleEndsWithoutUploaders(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		alice := f.joinSwarm("alice")
		f.fleet.stopTracker(alice.viewer.membership.Tracker.BrokerID())
		alice.send(newJoin())
		for range trackerclient.EarlyResyncDuration / trackerclient.ResyncStepInterval {
			testutil.RequireEqual(t, "submissions", len(f.submissions), 0)
			time.Sleep(trackerclient.ResyncStepInterval)
			f.fleet.deliverItems()
		}
		f.answerSubmissions(f.grantJoin(0))
		alice.expectJoined(0, 0, false)
	})
}

func TestJoinOfAViewerThatLeftIsReleasedOnceTheLedgerAnswers(t *testing.T) {
	for failureCount := range 3 {
		runHubTest(t, func(_ *testing.T, f *hubFixture) {
			alice, bob := f.joinSwarm("alice"), f.addHolder()
			alice.send(newJoin())
			granted := f.grantJoin(1)
			alice.disconnect()
			for range failureCount {
				f.answerSubmissions(protocol.NewError(protocol.CodeUnknown))
				time.Sleep(releaseRetryDelay)
				synctest.Wait()
				f.grantJoin(0)
			}
			f.answerSubmissions(granted)
			f.fleet.deliverItems()
			bob.expectSignal(protocol.SignalRelease)
		})
	}
}

func TestLateAttemptLeavesTheChainsOfAnotherConnectionAlone(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		other := f.fleet.addGateway()
		abandoned, alice, bob := f.joinSwarm("alice"), other.joinSwarm("alice"), f.addHolder()
		abandoned.send(newJoin())
		abandoned.disconnect()
		alice.send(newJoin())
		granted := other.grantJoin(1)
		other.answerSubmissions(granted)
		alice.expectJoined(1, 1, false)
		f.answerSubmissions(granted)
		f.fleet.deliverItems()
		bob.expectNothing()
	})
}

func TestLateAttemptOfAHalfOpenConnectionReleasesNoChainInUse(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		other := f.fleet.addGateway()
		halfOpen, alice, bob := f.joinSwarm("alice"), other.joinSwarm("alice"), f.addHolder()
		halfOpen.send(newJoin())
		alice.send(newJoin())
		granted := other.grantJoin(1)
		other.answerSubmissions(granted)
		alice.expectJoined(1, 1, false)
		f.answerSubmissions(granted)
		time.Sleep(recoveredReleaseDelays[len(recoveredReleaseDelays)-1])
		synctest.Wait()
		f.fleet.deliverItems()
		bob.expectNothing()
	})
}

func TestJoinIsRecoveredOrReleasedThroughAnotherGatewayOutsideTheSwarm(t *testing.T) {
	for _, isRelease := range []bool{false, true} {
		runHubTest(t, func(_ *testing.T, f *hubFixture) {
			other := f.fleet.addGateway()
			abandoned, alice, bob := f.joinSwarm("alice"), other.joinSwarm("alice"), f.addHolder()
			abandoned.send(newJoin())
			repeat := newJoin()
			repeat.Release = isRelease
			alice.send(new(protocol.Announce), repeat)
			other.grantJoin(0)
			other.answerSubmissions(f.grantJoin(1))
			alice.expectJoined(0, 1, true)
			if f.fleet.deliverItems(); isRelease {
				bob.expectSignal(protocol.SignalRelease)
			}
			bob.expectNothing()
		})
	}
}
