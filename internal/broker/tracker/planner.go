package tracker

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

const (
	// DefaultMaxPartitionSize is the number of members above which a swarm, or each of its partitions, is halved.
	DefaultMaxPartitionSize = 1 << 17
	// piecesPerPartition is the ratio of a full partition to the most members that one network has in it. A partition
	// thus has many networks, in case some cannot upload, and each still has thousands of members there.
	piecesPerPartition = 16
	// samplesPerPartition is the length of all samples of a full partition.
	samplesPerPartition = 2048
	// maxSampleSweeps is the age at which a sample no longer counts. Gateways send one every 2 s.
	maxSampleSweeps = int(6 * time.Second / sweepPeriod)
	// mergeSweeps is how long a smaller plan must be right before it is adopted. It exceeds the time in which a
	// tracker that has taken over a title hears from all gateways.
	mergeSweeps = int(10 * time.Second / sweepPeriod)
	// maxPlanCount bounds the memory that gateways can claim. It is far above the swarms that fit into a cluster.
	maxPlanCount = 256
)

// planner decides how the large swarms of this tracker's titles are split. It is safe for concurrent use.
type planner struct {
	// mutex is locked before that of an outputQueue.
	mutex  sync.Mutex
	swarms map[wire.SwarmKey]*plannedSwarm
}

type plannedSwarm struct {
	plan    wire.SwarmPlan
	samples map[*Session]*storedSample
	// oversizedSweeps is the number of consecutive reviews that have found a smaller plan.
	oversizedSweeps int
}

type storedSample struct {
	stride   int
	networks []uint32
	// age is in sweeps.
	age int
}

// addSwarmLocked returns nil at maxPlanCount.
func (p *planner) addSwarmLocked(plan wire.SwarmPlan) *plannedSwarm {
	if len(p.swarms) == maxPlanCount {
		return nil
	}
	added := &plannedSwarm{plan: plan, samples: make(map[*Session]*storedSample)}
	p.swarms[plan.Swarm] = added
	return added
}

func (p *planner) recordSample(g *Session, sample *wire.SwarmSample) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	planned := p.swarms[sample.Plan.Swarm]
	if planned == nil {
		if planned = p.addSwarmLocked(sample.Plan); planned == nil {
			return
		}
	}
	planned.samples[g] = &storedSample{stride: int(sample.Stride), networks: sample.Networks}
	if !planned.plan.Equal(&sample.Plan) {
		g.output.sendNotice(&planned.plan)
	}
}

// sendPlans sends all plans to a gateway. It is repeated, since a gateway ignores a plan while it assigns the title
// to another tracker.
func (p *planner) sendPlans(g *Session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, planned := range p.swarms {
		g.output.sendNotice(&planned.plan)
	}
}

// reviewPlans is called once in each sweep, and sends the changes to the registered gateways. fullSwarms holds the
// swarms that have more than maxPartitionSize members in partition 0.
func (p *planner) reviewPlans(fullSwarms []wire.SwarmKey, maxPartitionSize int, registry *relay) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, key := range fullSwarms {
		if p.swarms[key] == nil {
			p.addSwarmLocked(wire.SwarmPlan{Swarm: key})
		}
	}
	for key, planned := range p.swarms {
		if planned.reviewPlan(maxPartitionSize, slices.Contains(fullSwarms, key)) {
			for _, gateway := range registry.getRoutes() {
				gateway.output.sendNotice(&planned.plan)
			}
		}
		// A sample that was in transit at the end of a plan must not revive it.
		if planned.plan.PartitionCount == 0 && len(planned.samples) == 0 {
			delete(p.swarms, key)
		}
	}
}

func (p *planner) countSplitSwarms() (count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, planned := range p.swarms {
		if planned.plan.PartitionCount > 1 {
			count++
		}
	}
	return count
}

// reviewPlan reports whether it has changed the plan. It splits at once, and merges after mergeSweeps.
func (s *plannedSwarm) reviewPlan(maxPartitionSize int, isFull bool) bool {
	networkSizes := s.estimateNetworkSizes()
	next := buildPlan(&s.plan, networkSizes, maxPartitionSize, false)
	fitted := buildPlan(&s.plan, networkSizes, maxPartitionSize, true)
	if isFull {
		// Gateways send no samples before they have a plan, and those of release 0.5.0 never do.
		next.PartitionCount, fitted.PartitionCount = max(next.PartitionCount, 1), max(fitted.PartitionCount, 1)
	}
	s.oversizedSweeps++
	if fitted.Equal(&next) || s.oversizedSweeps >= mergeSweeps {
		next, s.oversizedSweeps = fitted, 0
	}
	hasChanged := !next.Equal(&s.plan)
	s.plan = next
	return hasChanged
}

// estimateNetworkSizes returns the members of each network, and ages the samples.
func (s *plannedSwarm) estimateNetworkSizes() map[uint32]int {
	maps.DeleteFunc(s.samples, func(_ *Session, sample *storedSample) bool { return sample.age >= maxSampleSweeps })
	networkSizes := make(map[uint32]int)
	// A network that the samples have missed keeps its partitions until the plan shrinks.
	for _, spread := range s.plan.SpreadNetworks {
		networkSizes[spread.Network] = 0
	}
	for _, sample := range s.samples {
		sample.age++
		for _, network := range sample.networks {
			networkSizes[network] += sample.stride
		}
	}
	return networkSizes
}

// buildPlan returns the successor of current. Unless canShrink, none of its counts is lower.
func buildPlan(current *wire.SwarmPlan, networkSizes map[uint32]int, maxPartitionSize int, canShrink bool) wire.SwarmPlan {
	swarmSize := 0
	for _, size := range networkSizes {
		swarmSize += size
	}
	next := wire.SwarmPlan{
		Swarm: current.Swarm, SampleStride: uint16(max(maxPartitionSize/samplesPerPartition, 1)),
		PartitionCount: fitPartitionCount(current.PartitionCount, swarmSize, maxPartitionSize, canShrink),
	}
	for network, size := range networkSizes {
		count := fitPartitionCount(current.CountPartitions(network), size, maxPartitionSize/piecesPerPartition, canShrink)
		if count = min(count, next.PartitionCount); count > 1 {
			next.SpreadNetworks = append(next.SpreadNetworks, wire.SpreadNetwork{Network: network, PartitionCount: count})
		}
	}
	slices.SortFunc(next.SpreadNetworks, func(a, b wire.SpreadNetwork) int { return cmp.Compare(a.Network, b.Network) })
	next.SpreadNetworks = next.SpreadNetworks[:min(len(next.SpreadNetworks), wire.MaxSpreadNetworks)]
	return next
}

// fitPartitionCount doubles count while a partition would have more than maxSize of memberCount. If canShrink, it halves
// count, down to 0, while one would have less than 3/8 of maxSize. The gap keeps a steady swarm from moving back and forth.
func fitPartitionCount(count uint8, memberCount, maxSize int, canShrink bool) uint8 {
	for memberCount > int(max(count, 1))*maxSize && count < wire.MaxPartitionCount {
		count = 2 * max(count, 1)
	}
	for canShrink && memberCount < int(count)*maxSize*3/8 {
		count /= 2
	}
	return count
}
