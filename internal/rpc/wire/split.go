package wire

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// A large swarm is split into partitions, which gateways assign to trackers as they assign titles. Partition 0
// stays with the title's tracker, which plans the split from the samples that gateways send it.
// journal/decisions/split-swarms.md compares this with other rules.

const (
	// MaxPartitionCount is the limit on SwarmPlan.PartitionCount.
	MaxPartitionCount = 64
	// MaxSpreadNetworks is the limit on the length of SwarmPlan.SpreadNetworks.
	MaxSpreadNetworks = 2048
	// MaxSampleLength is the limit on the length of SwarmSample.Networks.
	MaxSampleLength = 4096
)

// SwarmKey identifies the viewers that can serve each other.
type SwarmKey struct {
	Title     string
	Rendition uint16
	Premium   bool
}

// BuildSwarmKey returns the swarm of a viewer that has sent announce.
func BuildSwarmKey(announce *protocol.Announce) SwarmKey {
	return SwarmKey{Title: announce.Title, Rendition: announce.Rendition, Premium: announce.Premium}
}

// SwarmPlan assigns the members of a swarm to partitions. The viewers of one network stay together, unless the
// network would dominate its partition. Each partition therefore has the mix of the whole swarm.
//
// A tracker sends it to all gateways. It has no reply.
type SwarmPlan struct {
	Swarm SwarmKey
	// PartitionCount is a power of two. With 0, the swarm is whole again and needs no further samples.
	PartitionCount uint8
	// SampleStride is the number of members for which one element of a sample should stand.
	SampleStride uint16
	// SpreadNetworks is in ascending order of Network.
	SpreadNetworks []SpreadNetwork
}

// SpreadNetwork is a network whose addresses are divided among several partitions.
type SpreadNetwork struct {
	Network uint32
	// PartitionCount is a power of two.
	PartitionCount uint8
}

// Type implements protocol.Message.
func (*SwarmPlan) Type() protocol.Type { return TypeSwarmPlan }

// Transcode implements protocol.Message.
func (p *SwarmPlan) Transcode(c *codec.Codec) {
	c.String("title", &p.Swarm.Title, protocol.MaxTitleLength)
	c.Uint16(&p.Swarm.Rendition)
	c.Bool(&p.Swarm.Premium)
	transcodePartitionCount(c, &p.PartitionCount)
	c.Uint16(&p.SampleStride)
	for index := range codec.List(c, "spread_networks", &p.SpreadNetworks, MaxSpreadNetworks) {
		c.Uint32(&p.SpreadNetworks[index].Network)
		transcodePartitionCount(c, &p.SpreadNetworks[index].PartitionCount)
	}
}

func transcodePartitionCount(c *codec.Codec, count *uint8) {
	c.Uint8(count)
	if *count > MaxPartitionCount || bits.OnesCount8(*count) > 1 {
		c.Fail(fmt.Errorf("partition count is %d, expected a power of two up to %d", *count, MaxPartitionCount))
	}
}

// Equal reports whether p and other have the same fields.
func (p *SwarmPlan) Equal(other *SwarmPlan) bool {
	return p.Swarm == other.Swarm && p.PartitionCount == other.PartitionCount &&
		p.SampleStride == other.SampleStride && slices.Equal(p.SpreadNetworks, other.SpreadNetworks)
}

// CountPartitions returns the number of partitions that have members of network.
func (p *SwarmPlan) CountPartitions(network uint32) uint8 {
	index, isSpread := slices.BinarySearchFunc(p.SpreadNetworks, network, func(spread SpreadNetwork, target uint32) int {
		return cmp.Compare(spread.Network, target)
	})
	if !isSpread {
		return 1
	}
	return max(p.SpreadNetworks[index].PartitionCount, 1)
}

// FindPartition returns the partition of a member. When a count doubles, half of the members that it
// covers move. The result must be the same in every release.
func (p *SwarmPlan) FindPartition(network uint32, address uint64) uint8 {
	offset := hashLabel(address) & (p.CountPartitions(network) - 1)
	return (hashLabel(uint64(network)) ^ offset) & (max(p.PartitionCount, 1) - 1)
}

// hashLabel is Fibonacci hashing, since the labels that viewers claim may be consecutive numbers.
func hashLabel(label uint64) uint8 { return bits.Reverse8(uint8(label * 0x9e3779b97f4a7c15 >> 56)) }

// SelectNetwork returns the network within which a tracker prefers uploaders, or 0 for none.
// claimedNetwork is protocol.Announce.Network.
func SelectNetwork(claimedNetwork uint32, locality protocol.Locality) (network uint32, isClaimed bool) {
	if claimedNetwork != 0 && locality.Policy != protocol.PolicyRequire {
		return claimedNetwork, true
	}
	return locality.Labels.Network, false
}

// SwarmSample describes one gateway's members of a swarm that has a plan. It replaces the gateway's
// previous sample. The tracker answers with its own plan if that differs.
type SwarmSample struct {
	// Plan is the one in use. A tracker that has taken over the title continues from it.
	Plan SwarmPlan
	// Networks holds the result of SelectNetwork for one of every Stride members.
	Stride   uint16
	Networks []uint32
}

// Type implements protocol.Message.
func (*SwarmSample) Type() protocol.Type { return TypeSwarmSample }

// Transcode implements protocol.Message.
func (m *SwarmSample) Transcode(c *codec.Codec) {
	m.Plan.Transcode(c)
	c.Uint16(&m.Stride)
	for index := range codec.List(c, "networks", &m.Networks, MaxSampleLength) {
		c.Uint32(&m.Networks[index])
	}
}

// Backlog tells a gateway whether its items wait at the tracker. While they do, the gateway moves
// no further viewers there. It has no reply.
type Backlog struct{ IsBacklogged bool }

// Type implements protocol.Message.
func (*Backlog) Type() protocol.Type { return TypeBacklog }

// Transcode implements protocol.Message.
func (m *Backlog) Transcode(c *codec.Codec) { c.Bool(&m.IsBacklogged) }
