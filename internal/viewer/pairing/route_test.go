package pairing

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestJoinerThatLearnsItsNATSkipsCandidatesAndSearchesAgain(t *testing.T) {
	f := newFixture(t, 3)
	f.advance(0)
	f.demand.Reachability = protocol.Reachability{NAT: protocol.NATSymmetric, HasIPv4: true}
	f.advance(0)
	candidates := make([]client.Candidate, trackerCandidateCount)
	for index := range candidates {
		candidates[index] = f.createCandidate()
		candidates[index].Reachability.NAT = protocol.NATPortRestricted
	}
	candidates[4].Reachability.NAT, candidates[9].Reachability.NAT = protocol.NATEndpointIndependent, protocol.NATOpen
	f.planner.AddTrackerCandidates(candidates, false, f.now)
	f.advance(0)
	if len(f.offered) != 2 || f.offered[0].Handle != candidates[9].Handle || f.offered[1].Handle != candidates[4].Handle {
		t.Fatalf("offers are %+v, expected the open candidate and then the one with an unknown filter", f.offered)
	}
	f.advance(searchTimeout)
	testutil.RequireEqual(t, "searches", f.searchCount, 2)
	f.planner.AddTrackerCandidates(candidates[:4], false, f.now)
	f.advance(20 * time.Second)
	testutil.RequireEqual(t, "searches after one with the known NAT", f.searchCount, 2)
}

func TestSatisfiedViewerGainsALocalSlotWithoutAFrame(t *testing.T) {
	f := newFixture(t, 3)
	f.demand.HasNetwork = true
	f.join()
	searchCount, offerCount := f.searchCount, f.offerCount
	f.advance(localRequestInterval)
	remote, local := Candidate{Candidate: f.createCandidate(), Ticket: new(protocol.Ticket)}, Candidate{Candidate: f.createCandidate(), Ticket: new(protocol.Ticket)}
	local.Proximity = protocol.ProximityNetwork
	f.planner.AddIntroductions(f.asked[0], []Candidate{remote, local}, f.now)
	f.advance(0)
	if len(f.offered) != 1 || f.offered[0].Handle != local.Handle || f.offered[0].HasSlot() {
		t.Fatalf("offers are %+v, expected a standby offer to the local uploader", f.offered)
	}
	pair := f.offered[0]
	f.completeOffers(0)
	testutil.RequireEqual(t, "the funded pair has a slot", pair.HasSlot(), true)
	testutil.RequireEqual(t, "searches", f.searchCount, searchCount)
	testutil.RequireEqual(t, "offers through the gateway", f.offerCount, offerCount)
}

func TestSatisfiedViewerAsksTheTrackerForALocalUploaderOnlyInPeriodicFrames(t *testing.T) {
	f := newFixture(t, 3)
	f.demand.HasNetwork = true
	f.join()
	searchCount := f.searchCount
	f.advance(10 * time.Minute)
	testutil.RequireEqual(t, "searches that force a frame", f.searchCount, searchCount)
	// They follow after 20 s, and then after 1, 2 and 4 periods.
	testutil.RequireEqual(t, "deferred searches", f.deferredSearchCount, 4)

	remote, local := f.createCandidate(), f.createCandidate()
	local.Proximity = protocol.ProximityNetwork
	f.planner.AddTrackerCandidates([]client.Candidate{remote, local}, false, f.now)
	f.advance(introductionTimeout)
	if len(f.offered) != 1 || f.offered[0].Handle != local.Handle || !f.offered[0].HasSlot() {
		t.Errorf("offers are %+v, expected one for a slot to the local uploader", f.offered)
	}
}
