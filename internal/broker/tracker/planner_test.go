package tracker

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

// drawNetworkSizes divides swarmSize among 1 to 3,000 networks, by Zipf's law with an exponent of 0 to 2.
func drawNetworkSizes(random *rand.Rand, swarmSize int) map[uint32]int {
	weights, exponent, totalWeight := make([]float64, int(math.Pow(3000, random.Float64()))), 2*random.Float64(), 0.0
	for index := range weights {
		weights[index] = math.Pow(float64(index+1), -exponent)
		totalWeight += weights[index]
	}
	sizes := map[uint32]int{}
	for _, weight := range weights {
		sizes[random.Uint32()] = int(float64(swarmSize) * weight / totalWeight)
	}
	return sizes
}

func TestPlansBalancePartitionsAndKeepNetworksDense(t *testing.T) {
	const seed, maxSize = 7, DefaultMaxPartitionSize
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	for round := range 300 {
		swarmSize := int(1.1 * maxSize * math.Pow(50, random.Float64()))
		networkSizes := drawNetworkSizes(random, swarmSize)
		plan := buildPlan(new(wire.SwarmPlan), networkSizes, maxSize, true)
		partitionSizes := make([]int, plan.PartitionCount)
		for network, size := range networkSizes {
			used := map[uint8]bool{}
			for count := plan.CountPartitions(network); len(used) < int(count); {
				used[plan.FindPartition(network, random.Uint64())] = true
			}
			for partition := range used {
				partitionSizes[partition] += size / len(used)
			}
			if len(used) > 1 && size/len(used) < maxSize/piecesPerPartition/2 {
				t.Fatalf("round %d: a network of %d members is in %d partitions", round, size, len(used))
			}
		}
		if low, high := slices.Min(partitionSizes), slices.Max(partitionSizes); low < maxSize/8 || high > 2*maxSize {
			t.Fatalf("round %d: %d partitions have %d to %d members, expected %d to %d",
				round, plan.PartitionCount, low, high, maxSize/8, 2*maxSize)
		}
	}
}

func TestPlanSplitsAtOnceAndMergesOnlyAfterALastingFall(t *testing.T) {
	const maxSize = 1000
	planned := &plannedSwarm{samples: map[*Session]*storedSample{}}
	for _, step := range []struct {
		swarmSize, sweepCount int
		expectedCount         uint8
	}{
		{3900, 1, 4},
		{4100, 1, 8},
		{3100, 3 * mergeSweeps, 8},
		{0, mergeSweeps - 1, 8},
		{3100, 1, 8},
		{900, mergeSweeps - 1, 8},
		{900, 1, 2},
		{400, mergeSweeps, 1},
		{300, mergeSweeps, 0},
		{300, mergeSweeps, 0},
	} {
		for range step.sweepCount {
			planned.samples[nil] = &storedSample{stride: 100, networks: make([]uint32, step.swarmSize/100)}
			planned.reviewPlan(maxSize, false)
		}
		testutil.RequireEqual(t, "partition count", planned.plan.PartitionCount, step.expectedCount)
	}
}

func TestSeederIsSentToThePartitionThatHasDemand(t *testing.T) {
	g := connectGateway(t, newTestService(), 1)
	for index := range uint32(200) {
		member := &wire.Member{Account: buildSeederID(int(index)), Announce: newAnnounce(demandPosition, 0), Partition: uint8(index % 4)}
		if member.Partition == 3 {
			member.Announce.Rendition, member.OriginKiB = 2, streamKiB
		}
		g.send(wire.BuildPeerID(1, index, 0), member, false)
	}
	assigned := g.service.partitions.assignSeedRange(buildSeedOffer(1000, idleOffer))
	testutil.RequireEqual(t, "rendition", assigned.Rendition, 2)
}

func TestEmptyPartitionIsFreedAfterItsAccountsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newTestService()
		g := connectGateway(t, service, 1)
		g.send(1, &wire.Member{Announce: newAnnounce(0, 1000), Partition: 5}, false)
		g.Session.Close()
		service.partitions.expireAccounts()
		testutil.RequireEqual(t, "partitions while the account lasts", service.partitions.usedSet.Load(), 1<<5|1)
		time.Sleep(voteLifetime)
		service.partitions.expireAccounts()
		testutil.RequireEqual(t, "partitions after it", service.partitions.usedSet.Load(), 1)
	})
}
