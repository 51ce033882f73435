package hub

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestSignalCarriesTheAuthenticatedAccountOfItsSender(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		alice, bob := f.joinSwarm("alice"), f.joinSwarm("bob")
		var peers protocol.Peers
		alice.send(&protocol.FindPeers{Count: 4})
		if alice.expect(&peers); len(peers.Candidates) != 1 || peers.Candidates[0].Handle.Account != deriveTestAccount("bob") {
			t.Fatalf("candidates = %+v, expected only bob", peers.Candidates)
		}
		alice.send(&protocol.Signal{Peer: peers.Candidates[0].Peer, Account: deriveTestAccount("carol"), Kind: protocol.SignalOffer, Payload: []byte("sdp")})
		offer := bob.expectSignal(protocol.SignalOffer)
		if offer.Account != deriveTestAccount("alice") || string(offer.Payload) != "sdp" {
			t.Errorf("offer = %+v, expected alice's account and payload \"sdp\"", offer)
		}
		bob.send(&protocol.Signal{Peer: offer.Peer, Kind: protocol.SignalAnswer})
		if answer := alice.expectSignal(protocol.SignalAnswer); answer.Peer != peers.Candidates[0].Peer {
			t.Errorf("answer comes from peer %d, expected %d", answer.Peer, peers.Candidates[0].Peer)
		}
	})
}

func TestUndeliverableOfferReturnsGone(t *testing.T) {
	for name, prepareReceiver := range map[string]func(*fakeViewer){
		"disconnected":   (*fakeViewer).disconnect,
		"slot is reused": func(v *fakeViewer) { v.disconnect(); v.fixture.joinSwarm("carol") },
		"other title":    func(v *fakeViewer) { v.send(gatewaytest.NewAnnounce("pilot")) },
		"premium":        func(v *fakeViewer) { v.send(newPremiumAnnounce("bob", time.Hour)) },
		"slow reader":    func(v *fakeViewer) { v.queuedBytes = MaxSignalBacklog + 1 },
	} {
		t.Run(name, func(t *testing.T) {
			runHubTest(t, func(t *testing.T, f *hubFixture) {
				alice, bob := f.joinSwarm("alice"), f.joinSwarm("bob")
				prepareReceiver(bob)
				alice.send(newOffer(bob))
				if gone := alice.expectSignal(protocol.SignalGone); gone.Peer != bob.viewer.peer {
					t.Errorf("SignalGone names peer %d, expected %d", gone.Peer, bob.viewer.peer)
				}
				bob.expectNothing()
			})
		})
	}
}

func TestOffersAreLimitedAcrossTheDevicesOfAnAccount(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		devices, uploader := []*fakeViewer{f.joinSwarm("alice"), f.joinSwarm("alice")}, f.joinSwarm("bob")
		for index := range f.Settings.Offers.Burst {
			devices[index%2].send(newOffer(uploader))
			uploader.expectSignal(protocol.SignalOffer)
		}
		devices[0].send(newOffer(uploader), &protocol.Redeem{})
		uploader.expectNothing()
		devices[0].expectSignal(protocol.SignalGone)
		devices[0].expectRefusal(protocol.CodeRateLimited)
		if len(f.submissions) != 1 {
			t.Errorf("%d redemptions reached the ledger, expected 1", len(f.submissions))
		}
	})
}

func TestReplyHasAtMostMaxPeersPerReply(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		for index := range 2 * protocol.MaxPeersPerReply {
			f.joinSwarm(fmt.Sprint("uploader-", index))
		}
		f.joinSwarm("alice").expectCandidateCount(protocol.MaxPeersPerReply)
	})
}

func TestTitleClaimIsEnforced(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		alice, bob := f.joinSwarm("alice:finale"), f.joinSwarm("bob")
		bob.send(gatewaytest.NewAnnounce("pilot"))
		alice.send(gatewaytest.NewAnnounce("pilot"), &protocol.FindPeers{Count: 1}, newOffer(bob))
		alice.expectRefusal(protocol.CodeForbidden)
		alice.expectRefusal(protocol.CodeInvalidArgument)
		alice.expectSignal(protocol.SignalGone)

		alice.send(gatewaytest.NewHello("alice:pilot"), gatewaytest.NewAnnounce("pilot"))
		alice.expect(&protocol.Welcome{})
		bob.expectCandidateCount(1)
		alice.send(gatewaytest.NewHello("alice:finale"))
		bob.expectCandidateCount(0)
	})
}

func newPremiumAnnounce(subject string, lifetime time.Duration) *protocol.Announce {
	announce := gatewaytest.NewAnnounce("finale")
	announce.Premium = true
	announce.Entitlement = payword.Entitlement{Account: deriveTestAccount(subject), ExpiresAt: time.Now().Add(lifetime).Unix(), KeyID: 1}
	announce.Entitlement.Sign(gatewaytest.LedgerKey)
	return announce
}

func TestPremiumSwarmNeedsAnEntitlement(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		alice, bob := f.joinSwarm("alice"), f.joinSwarm("bob")
		bob.send(newPremiumAnnounce("bob", time.Hour))
		alice.expectCandidateCount(0)

		extended := newPremiumAnnounce("alice", time.Minute)
		extended.Entitlement.ExpiresAt++
		for _, invalid := range []*protocol.Announce{newPremiumAnnounce("bob", time.Hour), newPremiumAnnounce("alice", 0), extended} {
			alice.send(invalid)
			alice.expectRefusal(protocol.CodeNotEntitled)
		}
		otherKey := newPremiumAnnounce("alice", time.Minute)
		otherKey.Entitlement.KeyID++
		alice.send(otherKey)
		alice.expectRefusal(protocol.CodeUnknownKey)

		valid := newPremiumAnnounce("alice", 20*time.Second)
		alice.send(valid)
		alice.expectCandidateCount(1)
		// Premium viewers may use the uploaders of other renditions.
		basic := f.joinSwarm("carol")
		alice.send(newOffer(basic))
		basic.expectSignal(protocol.SignalOffer)
		f.advanceClock(30 * time.Second)
		alice.send(valid, newOffer(bob))
		// Only the announcement is refused. The expiry itself is not reported.
		alice.expectRefusal(protocol.CodeNotEntitled)
		alice.expectSignal(protocol.SignalGone)
	})
}

func TestUploaderThatIgnoresAnOfferIsUnlistedUntilItResponds(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		alice, bob := f.joinSwarm("alice"), f.joinSwarm("bob")
		alice.send(newOffer(bob))
		f.advanceClock(offerTimeout + 8*time.Second)
		alice.expectCandidateCount(0)
		f.advanceClock(9*time.Second, bob)
		alice.expectCandidateCount(1)
	})
}

func TestTicketStatesWhatTheGatewayHasChecked(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		alice, request := f.joinSwarm("alice:finale"), &protocol.IssueTicket{Key: protocol.PeerKey{7}}
		expectTicket := func(premium bool, lifetime time.Duration) {
			t.Helper()
			var issued protocol.TicketIssued
			alice.send(request)
			alice.expect(&issued)
			testutil.RequireNoError(t, issued.Ticket.Verify(issued.Keys, time.Unix(issued.IssuedAt, 0)))
			testutil.RequireEqual(t, "peer", issued.Peer, alice.findPeerID())
			testutil.RequireEqual(t, "ticket", issued.Ticket, protocol.Ticket{
				Account: deriveTestAccount("alice"), Key: request.Key, Title: protocol.DigestTitle("finale"),
				Premium: premium, ExpiresAt: time.Now().Add(lifetime).Unix(), Signature: issued.Ticket.Signature,
			})
		}
		clear(f.access.frozenLists)
		alice.send(request)
		alice.expectRefusal(protocol.CodeUnavailable)
		f.ApplyFrozenList(deriveTestAccount("alice").Shard(f.ShardCount), nil)
		expectTicket(false, protocol.MaxTicketLifetime)
		alice.send(newPremiumAnnounce("alice", time.Minute))
		expectTicket(true, time.Minute)
		time.Sleep(testLoginLifetime - time.Minute)
		alice.send(request, gatewaytest.NewAnnounce("finale"))
		alice.expectRefusal(protocol.CodeNotEntitled)
		expectTicket(false, time.Minute)

		alice.send(gatewaytest.NewAnnounce("pilot"), request)
		alice.expectRefusal(protocol.CodeForbidden)
		alice.expectRefusal(protocol.CodeInvalidArgument)
		f.ApplyMetadata(gatewaytest.NewMetadata(2, 0))
		alice.expect(&protocol.Welcome{})
		alice.send(request)
		alice.expectRefusal(protocol.CodeDisabled)
	})
}
