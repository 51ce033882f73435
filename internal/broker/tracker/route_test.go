package tracker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func buildIPv4(kind protocol.NATKind) protocol.Reachability {
	return protocol.Reachability{NAT: kind, HasIPv4: true}
}

func buildLocality(address, network, region uint32) protocol.Locality {
	return protocol.Locality{Labels: protocol.LocalityLabels{Address: address, Network: network, Region: region}}
}

// addRouted adds a member that holds the chunks of any other if spareKbps is positive.
func (f *fixture) addRouted(spareKbps uint32, reachability protocol.Reachability, locality protocol.Locality) *Member {
	announce := newAnnounce(100+min(spareKbps, 100), spareKbps)
	announce.Reachability = reachability
	return f.addAt(announce, locality)
}

func (f *fixture) addAt(announce protocol.Announce, locality protocol.Locality) *Member {
	member := f.addMember(protocol.Announce{})
	f.SetLocality(member, locality)
	f.Announce(member, &announce, 0)
	return member
}

func canPair(uploader, requester *Member) bool {
	proximity := uploader.locality.Labels.MeasureProximity(requester.locality.Labels)
	return protocol.AllowsPair(uploader.locality.Policy, requester.locality.Policy, proximity) &&
		protocol.PredictConnectivityAt(uploader.reachability, requester.reachability, proximity) != protocol.ConnectivityNone
}

func (f *fixture) requirePeers(t *testing.T, requester *Member, now time.Duration, expected ...*Member) {
	t.Helper()
	var expectedPeers []protocol.PeerID
	for _, member := range expected {
		expectedPeers = append(expectedPeers, member.Peer)
	}
	if peers := f.findPeers(requester, 12, now); !slices.Equal(peers, expectedPeers) {
		t.Fatalf("candidates are %v, expected %v", peers, expectedPeers)
	}
}

func TestCandidatesAreThoseThatCanConnect(t *testing.T) {
	f, nowhere := newFixture(), protocol.Locality{}
	restricted := f.addRouted(8000, buildIPv4(protocol.NATPortRestricted), nowhere)
	unknown := f.addRouted(6000, protocol.Reachability{}, nowhere)
	dualStack := f.addRouted(2000, protocol.Reachability{NAT: protocol.NATSymmetric, HasIPv4: true, HasIPv6: true}, nowhere)
	blocked := f.addRouted(8000, protocol.Reachability{NAT: protocol.NATBlocked}, buildLocality(5, 5, 5))

	f.requirePeers(t, f.addRouted(0, protocol.Reachability{}, nowhere), 0, restricted, unknown, dualStack)
	f.requirePeers(t, f.addRouted(0, buildIPv4(protocol.NATPortRestricted), nowhere), time.Minute/4, restricted, unknown)
	f.requirePeers(t, f.addRouted(0, buildIPv4(protocol.NATSymmetric), nowhere), 0, unknown)
	f.requirePeers(t, f.addRouted(0, dualStack.reachability, nowhere), 0, dualStack, unknown)
	f.requirePeers(t, f.addRouted(0, blocked.reachability, nowhere), 0)
	f.requirePeers(t, f.addRouted(0, blocked.reachability, blocked.locality), 0, blocked)
}

func TestOpenIsBelievedOnlyAfterASymmetricViewerWasServed(t *testing.T) {
	const now = 5 * time.Minute
	for name, testCase := range map[string]struct {
		claimed, reporter protocol.Reachability
		result            protocol.PairResult
		expected          protocol.NATKind
	}{
		"served a symmetric viewer": {buildIPv4(protocol.NATOpen), buildIPv4(protocol.NATSymmetric), protocol.PairServed, protocol.NATOpen},
		"served one without a claim": {
			buildIPv4(protocol.NATEndpointIndependent), buildIPv4(protocol.NATSymmetric), protocol.PairServed, protocol.NATOpen,
		},
		"did not connect": {buildIPv4(protocol.NATOpen), buildIPv4(protocol.NATSymmetric), protocol.PairUnused, protocol.NATEndpointIndependent},
		"served another viewer": {
			buildIPv4(protocol.NATOpen), buildIPv4(protocol.NATPortRestricted), protocol.PairServed, protocol.NATEndpointIndependent,
		},
		"served over IPv6": {
			protocol.Reachability{NAT: protocol.NATOpen, HasIPv6: true}, protocol.Reachability{NAT: protocol.NATSymmetric, HasIPv6: true},
			protocol.PairServed, protocol.NATEndpointIndependent,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			uploader, reporter := f.addRouted(8000, testCase.claimed, protocol.Locality{}), f.addRouted(0, testCase.reporter, protocol.Locality{})
			testutil.RequireEqual(t, "kind before", f.FindCandidates(nil, reporter, 1, now)[0].Reachability.NAT, protocol.NATEndpointIndependent)
			f.RecordOutcome(reporter, protocol.Outcome{Uploader: uploader.Handle.Account, Result: testCase.result}, now)
			testutil.RequireEqual(t, "kind after", f.FindCandidates(nil, reporter, 1, now)[0].Reachability.NAT, testCase.expected)
			testutil.RequireEqual(t, "negative weight", uploader.account.negativeWeight, 0)
		})
	}
}

func TestOpenUploaderGoesToViewersThatReachNobodyElse(t *testing.T) {
	f, browser, nowhere := newFixture(), buildIPv4(protocol.NATEndpointIndependent), protocol.Locality{}
	for range 3000 {
		f.addRouted(8000, browser, nowhere)
		f.addRouted(50_000, buildIPv4(protocol.NATOpen), nowhere)
	}
	open := f.members[0]
	for _, member := range f.members[:20] {
		// All have served, and only open has served a viewer behind a symmetric NAT.
		member.account.standing, member.account.nextEvaluationAt = protocol.StandingProven, time.Hour
		open.account.openWeight = 1
		f.Refresh(member, 0)
	}
	if peers := f.findPeers(f.addRouted(0, browser, nowhere), 12, 0); slices.Contains(peers, open.Peer) {
		t.Errorf("a viewer that can reach all uploaders got %v, expected none to be the open one, %d", peers, open.Peer)
	}
	if peers := f.findPeers(f.addRouted(0, buildIPv4(protocol.NATSymmetric), nowhere), 12, 0); len(peers) != 12 || peers[0] != open.Peer {
		t.Errorf("a viewer behind a symmetric NAT got %v, expected 12 that begin with %d", peers, open.Peer)
	}
}

func TestNearerUploadersComeFirstInALargeSwarm(t *testing.T) {
	f := newFixture()
	for index := range uint32(50_000) {
		f.addRouted(5000, protocol.Reachability{}, buildLocality(1+index, 1+index/250, 1+index%25))
	}
	var proximities []protocol.Proximity
	for _, candidate := range f.FindCandidates(nil, f.addRouted(0, protocol.Reachability{}, f.members[777].locality), 24, 0) {
		proximities = append(proximities, candidate.Proximity)
	}
	// The network has 250 uploaders, of which 10 are in the region and one has the address.
	slices.Reverse(proximities)
	if !slices.IsSorted(proximities) || proximities[23] != protocol.ProximityAddress ||
		proximities[17] != protocol.ProximityNetworkAndRegion || proximities[0] != protocol.ProximityNetwork {
		t.Errorf("proximities in reverse are %v, expected the address, at least 6 of the region, and then the network", proximities)
	}
	candidates := f.FindCandidates(nil, f.addRouted(0, protocol.Reachability{}, buildLocality(0, 999, 3)), 12, 0)[:4]
	if slices.ContainsFunc(candidates, func(c protocol.Candidate) bool { return c.Proximity != protocol.ProximityRegion }) {
		t.Errorf("a viewer of a network without uploaders got %+v, expected only its region", candidates)
	}
}

func TestPoliciesLimitTheCandidates(t *testing.T) {
	f := newFixture()
	add := func(spareKbps, network uint32, policy protocol.NetworkPolicy) *Member {
		announce := newAnnounce(100+min(spareKbps, 100), spareKbps)
		announce.Network = 7 // A claimed label must not cross a policy.
		return f.addAt(announce, protocol.Locality{Policy: policy, Labels: protocol.LocalityLabels{Network: network}})
	}
	preferring, confined := add(5000, 1, protocol.PolicyPrefer), add(5000, 2, protocol.PolicyRequire)
	add(5000, 3, protocol.PolicyDownloadOnly)
	f.requirePeers(t, add(0, 1, protocol.PolicyPrefer), 0, preferring)
	f.requirePeers(t, add(0, 2, protocol.PolicyRequire), 0, confined)
	f.requirePeers(t, add(0, 3, protocol.PolicyDownloadOnly), 0, preferring)
	f.requirePeers(t, add(0, 0, protocol.PolicyRequire), 0)
}

func TestOnlyItsOwnNetworkReclaimsAFullUploader(t *testing.T) {
	f, announce := newFixture(), newAnnounce(200, 0)
	announce.ReclaimableKbps = 6000
	uploader := f.addAt(announce, buildLocality(1, 1, 1))
	f.requirePeers(t, f.addRouted(0, protocol.Reachability{}, buildLocality(2, 2, 1)), 0)
	candidates := f.FindCandidates(nil, f.addRouted(0, protocol.Reachability{}, buildLocality(2, 1, 2)), 4, 0)
	if len(candidates) != 1 || candidates[0].Peer != uploader.Peer || candidates[0].SpareKbps != 6000 {
		t.Errorf("candidates are %+v, expected peer %d with 6000 kbit/s", candidates, uploader.Peer)
	}
}

func TestSeedRangeGoesOnlyToASeederThatCanServeTheDemand(t *testing.T) {
	confined := protocol.Locality{Policy: protocol.PolicyRequire, Labels: protocol.LocalityLabels{Network: 9}}
	blocked := protocol.Reachability{NAT: protocol.NATBlocked}
	for name, testCase := range map[string]struct {
		audienceReachability, seederReachability protocol.Reachability
		audienceLocality, seederLocality         protocol.Locality
		isExpected                               bool
	}{
		"other network":        {audienceLocality: buildLocality(0, 1, 0), seederLocality: buildLocality(0, 2, 0), isExpected: true},
		"one confined network": {audienceLocality: confined, seederLocality: confined, isExpected: true},
		"confined audience":    {audienceLocality: confined},
		"confined seeder":      {seederLocality: confined},
		"download only":        {seederLocality: protocol.Locality{Policy: protocol.PolicyDownloadOnly}},
		"blocked audience":     {audienceReachability: blocked},
		"blocked seeder":       {seederReachability: blocked},
	} {
		f := newFixture()
		f.addLocatedAudience("finale", testCase.audienceReachability, testCase.audienceLocality)
		offer := buildSeedOffer(0, idleOffer)
		offer.Reachability, offer.Locality = testCase.seederReachability, testCase.seederLocality
		if assigned := f.AssignSeedRange(offer, reportTime); (assigned.Title != "") != testCase.isExpected {
			t.Errorf("%s: range is %+v, expected one: %v", name, assigned, testCase.isExpected)
		}
	}
}

func (f *fixture) addLocatedAudience(title string, reachability protocol.Reachability, locality protocol.Locality) {
	announce := newAnnounce(demandPosition-240, 0)
	announce.Title, announce.Reachability = title, reachability
	for range 200 {
		f.RecordOriginBytes(f.addAt(announce, locality), streamKiB, reportTime)
	}
}

func TestSeederPrefersTheDemandOfItsNetwork(t *testing.T) {
	f := newFixture()
	f.addLocatedAudience("near", protocol.Reachability{}, buildLocality(0, 1, 0))
	f.addLocatedAudience("far", protocol.Reachability{}, buildLocality(0, 2, 0))
	counts := map[string]int{}
	for index := range 60 {
		offer := buildSeedOffer(index, idleOffer)
		offer.Locality = buildLocality(0, 1, 0)
		counts[f.AssignSeedRange(offer, reportTime).Title]++
	}
	// Without a preference, each assignment would lower the demand of its title, so the two would alternate.
	if counts["near"] < 45 {
		t.Errorf("ranges by title are %v, expected at least 45 of 60 in the seeders' network", counts)
	}
}

// BenchmarkFindCandidatesByRoute is BenchmarkFindCandidates with the NATs of browsers, 10 networks and 5 regions.
func BenchmarkFindCandidatesByRoute(b *testing.B) {
	for _, swarmSize := range []int{20, 1000, 20_000, 1_000_000} {
		b.Run(fmt.Sprint("uploaders=", swarmSize), func(b *testing.B) {
			f := newFixture()
			for range swarmSize {
				announce := newAnnounce(f.random.Uint32N(10_800), 5000)
				announce.Reachability = protocol.Reachability{NAT: protocol.NATEndpointIndependent, HasIPv4: true, HasIPv6: f.random.IntN(2) == 0}
				if f.random.IntN(100) < 15 {
					announce.Reachability.NAT = protocol.NATSymmetric
				}
				f.addAt(announce, buildLocality(f.random.Uint32(), 1+f.random.Uint32N(1+f.random.Uint32N(10)), 1+f.random.Uint32N(5)))
			}
			var candidates []protocol.Candidate
			for b.Loop() {
				candidates = f.FindCandidates(candidates[:0], f.members[f.random.IntN(swarmSize)], 8, 0)
			}
		})
	}
}

func TestSymmetricViewerFindsEveryOpenUploaderAfterOthersHaveLeft(t *testing.T) {
	const now, uploaderCount = 5 * time.Minute, 300
	f := newFixture()
	var open []protocol.PeerID
	for index := range uploaderCount {
		uploader := f.addRouted(8000, buildIPv4(protocol.NATPortRestricted), protocol.Locality{})
		if index%31 == 0 {
			uploader.reachability = buildIPv4(protocol.NATEndpointIndependent)
			uploader.account.openWeight, uploader.account.nextEvaluationAt = 1, 2*now
			f.Refresh(uploader, 0)
			open = append(open, uploader.Peer)
		}
	}
	// Each removal moves the last entry, and its bit, to another index.
	for _, member := range f.members {
		if member.Peer%2 == 1 && !slices.Contains(open, member.Peer) {
			f.Remove(member)
		}
	}
	requester := f.addRouted(0, buildIPv4(protocol.NATSymmetric), protocol.Locality{})
	for range 50 {
		if peers := slices.Sorted(slices.Values(f.findPeers(requester, 12, 0))); !slices.Equal(peers, open) {
			t.Fatalf("candidates are %v, expected %v", peers, open)
		}
	}
}

func TestSearchesShareTheUploadersOfAnAddress(t *testing.T) {
	f, blocked := newFixture(), protocol.Reachability{NAT: protocol.NATBlocked}
	var index addressIndex
	for range 3 * addressProbeCount {
		index.addUploader(f.addRouted(0, blocked, buildLocality(5, 5, 5)))
	}
	for remaining := f.members; len(remaining) > 0; remaining = remaining[1:] {
		var found []*Member
		for len(found) < len(remaining) {
			found = index.takeUploaders(found, 5, addressProbeCount)
		}
		found = found[:len(remaining)]
		slices.SortFunc(found, func(a, b *Member) int { return int(a.Peer) - int(b.Peer) })
		testutil.RequireEqual(t, "each uploader is found once", slices.Equal(found, remaining), true)
		index.removeUploader(remaining[0])
	}
	testutil.RequireEqual(t, "remaining addresses", len(index.sole)+len(index.shared), 0)
}
