package trackerload_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

var (
	seedFlag     = flag.Uint64("seed", 1, "the seed of the audience")
	fullSizeFlag = flag.Bool("full-size", false, "compare the matching of 3 million viewers, in partitions of the default size")
)

func (f *fleet) requireGauge(name string, expected int) {
	f.t.Helper()
	_, sum := f.readGauge(name)
	testutil.RequireEqual(f.t, name, sum, expected)
}

func TestSwarmSplitsSurvivesItsPlannerAndMerges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitionSize, viewerCount = 512, 6000
		f := newFleet(t, 4, 3, partitionSize)
		f.addViewers(viewerCount, titleChunkCount)
		f.advanceClock(3 * time.Second)
		requireSplit := func() {
			t.Helper()
			f.requireGauge("swarms", 16)
			f.requireGauge("viewers", viewerCount)
			if counts, _ := f.readGauge("viewers"); slices.Contains(slices.Collect(maps.Values(counts)), 0) {
				t.Fatalf("viewers by broker are %v, expected some at each", counts)
			}
		}
		requireSplit()

		var plannerID uint16
		f.gateways[0].update(func() { plannerID = f.gateways[0].client.SelectTitleTracker(title).BrokerID() })
		for _, change := range []func(uint16){f.killBroker, f.startBroker} {
			change(plannerID)
			f.advanceClock(3 * time.Second)
			requireSplit()
			f.advanceClock(20 * time.Second)
			requireSplit()
			f.requireGauge("split_swarms", 1)
		}

		remainingCount := 0
		f.visitViewers(1, func(g *gateway, v *viewer) {
			if wire.FindSlot(v.peer)%50 == 0 {
				remainingCount++
				return
			}
			g.client.LeaveTracker(&v.Membership, v.peer)
			v.Announce.Title = ""
		})
		f.advanceClock(15 * time.Second)
		f.requireGauge("split_swarms", 0)
		f.requireGauge("swarms", 1)
		counts, _ := f.readGauge("viewers")
		testutil.RequireEqual(t, "viewers at the title's tracker", counts[plannerID], remainingCount)
	})
}

// share counts how often something holds.
type share struct{ count, total int }

// quality holds the measures of matching by name. A higher share is better.
type quality map[string]share

func (q quality) record(name string, holds bool) {
	s := q[name]
	s.total++
	if holds {
		s.count++
	}
	q[name] = s
}

// classifyViewer returns the group of viewers in which a loss of v would be hidden least.
func classifyViewer(v *viewer) string {
	switch network := v.Locality.Labels.Network; {
	case network == downloadOnlyNetwork:
		return "download-only network"
	case network == symmetricNetwork:
		return "symmetric network"
	case network == confinedNetwork:
		return "confined network"
	case v.Announce.Reachability.NAT == protocol.NATSymmetric:
		return "symmetric NAT"
	case network >= firstSmallNetwork:
		return "small network"
	}
	return "large network"
}

// searchForViewers lets every stride-th viewer search and report the outcomes, and measures its offers.
func (f *fleet) searchForViewers(stride int) quality {
	measured := quality{}
	for _, g := range f.gateways {
		g.handleReply = func(request trackerclient.Request, reply protocol.RawMessage) {
			var peers protocol.Peers
			testutil.RequireEqual(f.t, "refusal", reply.Decode(&peers), nil)
			v, offered := g.findViewer(request.Peer), selectOffered(&peers)
			g.sendOutcomes(v, listOutcomes(v, offered))
			group := classifyViewer(v)
			for index := range offersPerJoin {
				var candidate protocol.Candidate
				if index < len(offered) {
					candidate = offered[index]
				}
				measured.record(group+": holds the next chunk", candidate.HoldsNext)
				measured.record(group+": connects", candidate.HoldsNext && canConnect(v, candidate))
				measured.record(group+": same network", candidate.Proximity.IsSameNetwork())
				measured.record(group+": same network and region", candidate.Proximity >= protocol.ProximityNetworkAndRegion)
				measured.record(group+": same address", candidate.Proximity == protocol.ProximityAddress)
			}
		}
	}
	f.visitViewers(stride, func(g *gateway, v *viewer) { g.sendSearch(trackerclient.Request{Peer: v.peer}) })
	return measured
}

// measureSeeding lets the viewers of one range report origin bytes, and measures what seeders are assigned.
func (f *fleet) measureSeeding(measured quality, seederCount int) {
	const firstShortChunk, shortLength = 768, 256
	f.visitViewers(1, func(g *gateway, v *viewer) {
		position := v.Announce.Position + uint32((time.Since(g.startTime)-v.AnnouncedAt).Seconds()*4)
		if position >= firstShortChunk && position < firstShortChunk+shortLength {
			v.OriginKiB = 240 * 256
		}
		// Upload is scarce, as it is wherever the origin serves.
		v.Announce.SpareKbps, v.Changed = min(v.Announce.SpareKbps, 600), true
		g.SyncMembership(v.peer)
	})
	f.advanceClock(3 * time.Second)
	g := f.gateways[0]
	for range seederCount {
		var assigned protocol.SeedRange
		g.handleReply = func(_ trackerclient.Request, reply protocol.RawMessage) {
			testutil.RequireEqual(f.t, "refusal", reply.Decode(&assigned), nil)
		}
		seeder := drawViewer(f.random, 0, seederCount)
		offer := protocol.AppendMessage(nil, 0, &wire.SeedOffer{
			Account: deriveAccount(protocol.PeerID(f.random.Uint64())), Locality: seeder.Locality,
			FindSeedRange: protocol.FindSeedRange{SpareKbps: 9000, OnlineSeconds: 900, MaxChunkCount: 512, Reachability: seeder.Announce.Reachability},
		})
		// The hub asks three trackers in random order.
		for _, index := range f.random.Perm(len(f.brokers))[:min(len(f.brokers), 3)] {
			if assigned.Title == "" {
				g.update(func() { g.client.SendRequest(g.client.Links[index], trackerclient.Request{}, offer) })
				f.deliverItems()
			}
		}
		measured.record("seeder: gets a range", assigned.Title != "")
		measured.record("seeder: gets a range with demand",
			assigned.FirstChunk < firstShortChunk+shortLength && assigned.FirstChunk+uint32(assigned.ChunkCount) > firstShortChunk)
	}
}

// A split swarm matches as well as a whole one if no group of viewers loses more than 3 points of any measure,
// beyond three standard errors. The title and the partitions are scaled together, so a network has as many
// holders of a chunk in a partition as at full size.
func TestSplitSwarmMatchesAsWellAsAWholeOne(t *testing.T) {
	const maxLoss = 0.03
	viewerCount, partitionSize, chunkCount, stride := 40_000, tracker.DefaultMaxPartitionSize/8, uint32(titleChunkCount/8), 4
	if *fullSizeFlag {
		viewerCount, partitionSize, chunkCount = 3_000_000, tracker.DefaultMaxPartitionSize, titleChunkCount
	}
	measureQuality := func(brokerCount, maxPartitionSize, splitCount int) (measured quality) {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t, viewerCount/20_000, brokerCount, maxPartitionSize)
			f.addViewers(viewerCount, chunkCount)
			f.advanceClock(30 * time.Second)
			f.requireGauge("split_swarms", splitCount)
			// The first round gives the trackers evidence of standings and of open NATs.
			f.searchForViewers(stride + 1)
			f.advanceClock(tracker.RefreshInterval)
			measured = f.searchForViewers(stride)
			f.measureSeeding(measured, viewerCount/200)
		})
		return measured
	}
	whole, split := measureQuality(1, math.MaxInt32, 0), measureQuality(3, partitionSize, 1)
	for _, name := range slices.Sorted(maps.Keys(whole)) {
		wholeShare, splitShare := whole[name].getFraction(), split[name].getFraction()
		// The offers of one search are not independent.
		standardError := math.Sqrt(2 * wholeShare * (1 - wholeShare) * offersPerJoin / float64(whole[name].total))
		result := fmt.Sprintf("%s: %.3f whole and %.3f split", name, wholeShare, splitShare)
		if t.Log(result); splitShare < wholeShare-maxLoss-3*standardError {
			t.Errorf("%s, expected a loss of at most %.2f", result, maxLoss)
		}
	}
	if whole["seeder: gets a range with demand"].count == 0 {
		t.Error("the whole swarm has assigned no range, so the comparison is void")
	}
}

func (s share) getFraction() float64 { return float64(s.count) / float64(s.total) }
