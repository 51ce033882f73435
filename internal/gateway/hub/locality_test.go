package hub

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/gateway/locality"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

var symmetricNAT = protocol.Reachability{NAT: protocol.NATSymmetric, HasIPv4: true, HasIPv6: true}

// joinFrom connects a viewer of title from address. It accepts extensions.
func (f *hubFixture) joinFrom(address, title string) *fakeViewer {
	v, announce := f.connect(), gatewaytest.NewAnnounce(title)
	v.viewer.locality = locality.NewLookup(netip.MustParseAddr(address))
	announce.Reachability = symmetricNAT
	v.send(gatewaytest.NewHello(address+title), new(protocol.AcceptExtensions), announce)
	v.expect(new(protocol.Welcome))
	return v
}

func (f *hubFixture) applyNetworkList(list string) {
	path := filepath.Join(f.t.TempDir(), "networks.csv")
	testutil.RequireNoError(f.t, os.WriteFile(path, []byte("prefix,policy\n"+list), 0o600))
	f.ApplyLocalities(testutil.Must(locality.OpenFiles(path, nil)).BuildTable())
}

func (v *fakeViewer) findCandidates() []protocol.Candidate {
	var peers protocol.Peers
	v.send(&protocol.FindPeers{Count: 12})
	v.expect(&peers)
	return peers.Candidates
}

func (v *fakeViewer) fetchTicketLocality() *protocol.TicketLocality {
	var issued protocol.TicketIssued
	v.send(new(protocol.IssueTicket))
	v.expect(&issued)
	testutil.RequireNoError(v.fixture.t, issued.Ticket.Verify(issued.Keys, time.Now()))
	return &issued.Ticket.Locality
}

func TestCandidatesAreOrderedByAddressAcrossGateways(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		other := f.fleet.addGateway()
		far, near := other.joinFrom("198.19.0.1", "finale"), other.joinFrom("198.18.7.1", "finale")
		candidates := f.joinFrom("198.18.0.1", "finale").findCandidates()
		testutil.RequireEqual(t, "candidate count", len(candidates), 2)
		testutil.RequireEqual(t, "first candidate", candidates[0].Peer, near.findPeerID())
		testutil.RequireEqual(t, "its proximity", candidates[0].Proximity, protocol.ProximityNetwork)
		testutil.RequireEqual(t, "its reachability", candidates[0].Reachability, symmetricNAT)
		testutil.RequireEqual(t, "second candidate", candidates[1].Peer, far.findPeerID())
	})
}

func TestReleasedTrackerGetsNoExtension(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		for channel := range f.fleet.channels {
			channel.isReleased, channel.paused = true, true
		}
		f.joinFrom("198.18.0.1", "finale").send(&protocol.FindSeedRange{Reachability: symmetricNAT})
		types := map[protocol.Type]bool{}
		for channel := range f.fleet.channels {
			for items := channel.items; len(items) > 0; {
				_, message, rest, err := wire.SplitItem(items)
				testutil.RequireNoError(t, err)
				testutil.RequireEqual(t, "size of the extension", len(message.Extension()), 0)
				types[message.Type()], items = true, rest
			}
		}
		testutil.RequireEqual(t, "a member and a seed offer were sent", types[wire.TypeMember] && types[wire.TypeSeedOffer], true)
	})
}

func TestTicketLabelsMatchOnlyWithinATitleAndADay(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		first := f.joinFrom("198.18.0.1", "finale").fetchTicketLocality()
		near := f.fleet.addGateway().joinFrom("198.18.0.2", "finale").fetchTicketLocality()
		testutil.RequireEqual(t, "proximity across gateways", first.MeasureProximity(near), protocol.ProximityNetworkAndRegion)
		otherTitle := f.joinFrom("198.18.0.1", "pilot").fetchTicketLocality()
		testutil.RequireEqual(t, "proximity across titles", first.MeasureProximity(otherTitle), protocol.ProximityDistant)
		unkeyed := new(locality.Table).FindLocality(netip.MustParseAddr("198.18.0.1")).Labels
		testutil.RequireEqual(t, "proximity to the tracker's labels", first.Labels.MeasureProximity(unkeyed), protocol.ProximityDistant)

		// The simulated clock starts at midnight.
		time.Sleep(24*time.Hour - time.Minute)
		beforeMidnight := f.joinFrom("198.18.0.1", "finale").fetchTicketLocality()
		time.Sleep(2 * time.Minute)
		nextDay := f.joinFrom("198.18.0.1", "finale").fetchTicketLocality()
		testutil.RequireEqual(t, "proximity across days", first.MeasureProximity(nextDay), protocol.ProximityDistant)
		testutil.RequireEqual(t, "proximity across midnight", beforeMidnight.MeasureProximity(nextDay), protocol.ProximityAddress)
		testutil.RequireEqual(t, "the same in reverse", nextDay.MeasureProximity(beforeMidnight), protocol.ProximityAddress)
	})
}

func TestReleasedViewerGetsATicketWithoutLabels(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		v := f.joinFrom("198.18.0.1", "finale")
		v.viewer.acceptsExtensions = false
		testutil.RequireEqual(t, "locality", *v.fetchTicketLocality(), protocol.TicketLocality{})
	})
}

func TestNewPoliciesReachConnectedViewers(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		mobile, campus, disabled := f.joinFrom("192.0.2.1", "finale"), f.joinFrom("198.18.0.1", "finale"), f.joinFrom("203.0.113.1", "finale")
		home, student := f.joinFrom("198.19.0.1", "finale"), f.joinFrom("198.18.9.1", "finale")
		testutil.RequireEqual(t, "candidates before the list", len(home.findCandidates()), 4)

		f.applyNetworkList("192.0.2.0/24,download_only\n198.18.0.0/16,require\n203.0.113.0/24,off\n")
		f.advanceClock(sweepsPerCycle * SweepPeriod)
		var welcome protocol.Welcome
		disabled.expect(&welcome)
		testutil.RequireEqual(t, "peers are enabled under off", welcome.PeersEnabled, false)
		disabled.send(gatewaytest.NewAnnounce("finale"))
		disabled.expectRefusal(protocol.CodeDisabled)
		testutil.RequireEqual(t, "candidates of a preferring network", len(home.findCandidates()), 0)
		for requester, expected := range map[*fakeViewer]*fakeViewer{mobile: home, student: campus} {
			if candidates := requester.findCandidates(); len(candidates) != 1 || candidates[0].Peer != expected.findPeerID() {
				t.Errorf("candidates are %+v, expected only peer %d", candidates, expected.findPeerID())
			}
		}
		home.send(newOffer(mobile))
		home.expectSignal(protocol.SignalGone)
		testutil.RequireEqual(t, "policy in the ticket", mobile.fetchTicketLocality().Policy, protocol.PolicyDownloadOnly)

		f.applyNetworkList("")
		f.advanceClock(sweepsPerCycle * SweepPeriod)
		disabled.expect(&welcome)
		testutil.RequireEqual(t, "peers are enabled again", welcome.PeersEnabled, true)
		testutil.RequireEqual(t, "candidates after the list", len(home.findCandidates()), 3)
	})
}
