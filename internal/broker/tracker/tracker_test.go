package tracker

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// fixture creates members with distinct accounts and peer IDs.
type fixture struct {
	*Tracker
	members []*Member
}

func newFixture() *fixture { return &fixture{Tracker: New(1)} }

func newAnnounce(position, spareKbps uint32) protocol.Announce {
	return protocol.Announce{
		Title: "finale", Position: position, ChunksPerMinute: 240,
		HeldBehind: min(position, 1000), HeldAhead: 10, SpareKbps: spareKbps, Transports: 1,
	}
}

func (f *fixture) addMember(announce protocol.Announce) *Member {
	member := &Member{Peer: protocol.PeerID(len(f.members))}
	binary.LittleEndian.PutUint64(member.Handle.Account[:], uint64(member.Peer))
	f.members = append(f.members, member)
	f.Announce(member, &announce, 0)
	return member
}

func (f *fixture) findPeers(requester *Member, count int, now time.Duration) []protocol.PeerID {
	var peers []protocol.PeerID
	for _, candidate := range f.FindCandidates(nil, requester, count, now) {
		peers = append(peers, candidate.Peer)
	}
	return peers
}

func TestFindCandidatesExcludesUnusableUploaders(t *testing.T) {
	for name, modify := range map[string]func(*protocol.Announce){
		"other title":     func(a *protocol.Announce) { a.Title = "pilot" },
		"other rendition": func(a *protocol.Announce) { a.Rendition = 1 },
		"premium":         func(a *protocol.Announce) { a.Premium = true },
		"no spare upload": func(a *protocol.Announce) { a.SpareKbps = 0 },
		"other transport": func(a *protocol.Announce) { a.Transports = 2 },
		"left the swarm":  func(a *protocol.Announce) { a.Title = "" },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			announce := newAnnounce(200, 5000)
			uploader, requester := f.addMember(announce), f.addMember(newAnnounce(100, 5000))
			if peers := f.findPeers(requester, 4, 0); !slices.Equal(peers, []protocol.PeerID{uploader.Peer}) {
				t.Fatalf("candidates before the change = %v, expected only peer %d", peers, uploader.Peer)
			}
			modify(&announce)
			f.Announce(uploader, &announce, 0)
			if peers := f.findPeers(requester, 4, 0); len(peers) != 0 {
				t.Errorf("candidates after the change = %v, expected none", peers)
			}
		})
	}
}

func TestFindCandidatesOrdersByRangeNetworkAndCapacity(t *testing.T) {
	f := newFixture()
	local, request := newAnnounce(2200, 5000), newAnnounce(2000, 0)
	local.Network, request.Network = 7, 7
	expected := []protocol.PeerID{
		f.addMember(local).Peer,
		f.addMember(newAnnounce(2200, 20000)).Peer,
		f.addMember(newAnnounce(2200, 5000)).Peer,
		f.addMember(newAnnounce(1990, 50000)).Peer, // 10 chunks behind the requester
		f.addMember(newAnnounce(9000, 50000)).Peer, // has evicted the requester's chunks
	}
	if peers := f.findPeers(f.addMember(request), 8, 0); !slices.Equal(peers, expected) {
		t.Errorf("candidates = %v, expected %v", peers, expected)
	}
}

func TestLargeSwarmYieldsHoldersAfterPositionsAdvance(t *testing.T) {
	f := newFixture()
	for position := range uint32(10_000) {
		f.addMember(newAnnounce(position, 5000))
	}
	const now = 20 * time.Minute
	for _, member := range f.members {
		f.Refresh(member, now)
	}
	requester, request := f.addMember(newAnnounce(0, 0)), newAnnounce(12_000, 0)
	f.Announce(requester, &request, now)
	candidates := f.FindCandidates(nil, requester, 8, now)
	if len(candidates) != 8 {
		t.Fatalf("found %d candidates, expected 8", len(candidates))
	}
	for _, candidate := range candidates {
		if candidate.Position <= 12_000 || candidate.Position > 13_010 {
			t.Errorf("candidate at position %d does not hold chunk 12010", candidate.Position)
		}
	}
}

func TestLargeSwarmYieldsSameNetworkFirst(t *testing.T) {
	f := newFixture()
	for index := range uint32(20_000) {
		announce := newAnnounce(1000+index/200, 5000)
		announce.Network = 1 + index%1000
		f.addMember(announce)
	}
	request := newAnnounce(900, 0)
	request.Network = 42
	peers := f.findPeers(f.addMember(request), 4, 0)
	if len(peers) != 4 || slices.ContainsFunc(peers, func(peer protocol.PeerID) bool { return f.members[peer].claimedNetwork != 42 }) {
		t.Errorf("candidates = %v, expected 4 with network label 42", peers)
	}
}

func TestSaturatedUploadersDoNotHideThoseWithSpareCapacity(t *testing.T) {
	f := newFixture()
	for index := range uint32(5000) {
		spareKbps := uint32(1)
		if index%500 == 0 {
			spareKbps = 5000
		}
		f.addMember(newAnnounce(1000+index/10, spareKbps))
	}
	candidates := f.FindCandidates(nil, f.addMember(newAnnounce(900, 0)), 4, 0)
	if len(candidates) != 4 || slices.ContainsFunc(candidates, func(c protocol.Candidate) bool { return c.SpareKbps != 5000 || !c.HoldsNext }) {
		t.Errorf("candidates = %+v, expected 4 holders with 5000 kbit/s", candidates)
	}
}

func TestJoinerGetsCandidatesWhenNoUploaderHoldsItsChunks(t *testing.T) {
	f := newFixture()
	for range 500 {
		f.addMember(newAnnounce(9000, 5000))
	}
	if peers := f.findPeers(f.addMember(newAnnounce(0, 0)), 6, 0); len(peers) != 6 {
		t.Errorf("found %d candidates, expected 6", len(peers))
	}
}

func TestFlashCrowdSpreadsOverUploaders(t *testing.T) {
	for _, uploaderCount := range []int{20, 400} {
		f := newFixture()
		for index := range uploaderCount {
			f.addMember(newAnnounce(uint32(25+index%25), 5000))
		}
		introductionCounts := make([]int, uploaderCount)
		// Each uploader's even share is 12 introductions.
		for range 3 * uploaderCount {
			for _, peer := range f.findPeers(f.addMember(newAnnounce(0, 0)), 4, 0) {
				introductionCounts[peer]++
			}
		}
		if low, high := slices.Min(introductionCounts), slices.Max(introductionCounts); low < 4 || high > 24 {
			t.Errorf("%d uploaders received %d to %d introductions each, expected 4 to 24", uploaderCount, low, high)
		}
	}
}

func TestRandomOperationsKeepIndexesConsistent(t *testing.T) {
	const seed = 20
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	f := newFixture()
	for range 400 {
		f.addMember(protocol.Announce{})
	}
	model := make(map[protocol.PeerID]protocol.Announce)
	for step := range 50_000 {
		now := time.Duration(step) * 50 * time.Millisecond
		member := f.members[random.IntN(len(f.members))]
		switch random.IntN(6) {
		case 0:
			f.Remove(member)
			delete(model, member.Peer)
		case 1:
			f.Refresh(member, now)
		case 2:
			peers := f.findPeers(member, 8, now)
			for index, peer := range peers {
				if found := model[peer]; found.Title != model[member.Peer].Title || found.SpareKbps == 0 ||
					!canPair(f.members[peer], member) || peer == member.Peer || slices.Contains(peers[:index], peer) {
					t.Fatalf("step %d: peer %d received candidates %v, where %d announced %+v", step, member.Peer, peers, peer, found)
				}
			}
		default:
			announce := newAnnounce(random.Uint32()>>random.IntN(32), 300*random.Uint32N(3))
			announce.Title, announce.Network = fmt.Sprint(random.IntN(3)), random.Uint32N(3)
			announce.Reachability = routeClass(random.IntN(reachabilityClassCount)).getReachability()
			f.SetLocality(member, protocol.Locality{
				Policy: protocol.NetworkPolicy(random.IntN(2) * random.IntN(protocol.NetworkPolicyCount)),
				Labels: protocol.LocalityLabels{Address: random.Uint32N(20), Network: random.Uint32N(3), Region: random.Uint32N(3)},
			})
			f.Announce(member, &announce, now)
			model[member.Peer] = announce
		}
	}
	for _, member := range f.members {
		current := member.swarm
		f.Remove(member)
		if current != nil && current.memberCount == 0 && (len(current.networks)+len(current.addresses.sole)+len(current.addresses.shared) > 0 || slices.ContainsFunc(current.uploaders[:], func(list uploaderList) bool { return len(list.members) > 0 })) {
			t.Errorf("empty swarm has %d networks and the uploaders %v", len(current.networks), current.uploaders)
		}
	}
	if f.SwarmCount() != 0 || f.UploaderCount() != 0 {
		t.Errorf("%d swarms and %d uploaders remain, expected none", f.SwarmCount(), f.UploaderCount())
	}
}

func BenchmarkFindCandidates(b *testing.B) {
	for _, swarmSize := range []int{20, 1000, 20_000, 1_000_000} {
		b.Run(fmt.Sprint("uploaders=", swarmSize), func(b *testing.B) {
			f := newFixture()
			for range swarmSize {
				f.addMember(newAnnounce(f.random.Uint32N(10_800), 5000))
			}
			var candidates []protocol.Candidate
			for b.Loop() {
				candidates = f.FindCandidates(candidates[:0], f.members[f.random.IntN(swarmSize)], 8, 0)
			}
		})
	}
}
