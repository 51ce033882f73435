package control

import (
	"context"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/broker/settlement"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
)

const (
	// memberPollInterval applies once the clocks agree and the ledger is upgraded.
	memberPollInterval = 10 * time.Second
	memberPollTimeout  = time.Second
	// maxUnconfirmedDuration is how long a broker keeps its shards while no other confirms its clock.
	maxUnconfirmedDuration = 5 * time.Second
)

// memberState is what brokers tell each other to agree on the time, the ledger's version and its erasures.
type memberState struct {
	Time          time.Time
	LatestVersion uint16
	// SupportedVersion is the result of GetSupportedVersion.
	SupportedVersion uint16
	// ErasureCounts is indexed by shard.
	ErasureCounts []uint64
	// HasGateway is the result of Options.HasGateway.
	HasGateway bool
}

var getMemberStateMethod = defineControlMethod("Greet", func(_ context.Context, c *Service, _ struct{}) memberState {
	return memberState{
		Time: c.Clock.ReadLocal(), LatestVersion: op.LatestVersion, SupportedVersion: c.GetSupportedVersion(), ErasureCounts: c.countAppliedErasures(),
		HasGateway: c.HasGateway(time.Now()),
	}
})

// followMembers keeps the clock agreed, and upgrades the ledger once every member supports that.
func (c *Service) followMembers(ctx context.Context) {
	var polledAt time.Time
	confirmedAt := time.Now()
	for running := true; running; running = pacing.WaitForAlignedTime(ctx, settlement.Interval) {
		if !c.hasConverged() || time.Since(polledAt) > memberPollInterval {
			polledAt = time.Now()
			c.pollMembers(ctx)
		}
		// A broker that has handed its shards over stays degraded, or they would return to it.
		_, isAgreed := c.Clock.Read()
		isUnconfirmed := !isAgreed && time.Since(confirmedAt) > maxUnconfirmedDuration
		if c.isClockUnconfirmed.Store(isUnconfirmed); isUnconfirmed {
			c.Node.MarkDegraded("no other broker confirms the clock")
		} else if isAgreed || !slices.ContainsFunc(c.Shards, (*shardstate.Shard).IsServing) {
			confirmedAt = time.Now()
		}
	}
}

// hasConverged reports whether the clocks agree and every member supports op.LatestVersion.
func (c *Service) hasConverged() bool {
	return c.Clock.HasMemberMajority() && c.supportsLatestVersion.Load()
}

// This fails to compile if a version lies between the two that GetSupportedVersion can return.
const _ = op.MinSupportedVersion + 1 - op.LatestVersion

// GetSupportedVersion returns the highest ledger version that every member is known to support.
func (c *Service) GetSupportedVersion() uint16 {
	if c.supportsLatestVersion.Load() {
		return op.LatestVersion
	}
	return op.MinSupportedVersion
}

func (c *Service) pollMembers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, memberPollTimeout)
	defer cancel()
	status, start := c.Node.Status(), c.Clock.ReadLocal().Round(0)
	var offsets []time.Duration
	otherHasGateway := false
	versions, minClockCount := map[uint16]uint16{c.BrokerID: op.LatestVersion}, min(2, c.Cluster.ReplicaCount)
	for _, answer := range getMemberStateMethod.callEach(ctx, c, c.listOtherMembers(), struct{}{}) {
		if answer.err == nil {
			c.erasures.recordReport(answer.result.ErasureCounts)
			offsets = append(offsets, answer.result.Time.Sub(start))
			otherHasGateway = otherHasGateway || answer.result.HasGateway
			versions[answer.node.ID] = answer.result.LatestVersion
			c.recordSupportedVersion(answer.result.SupportedVersion)
		}
	}
	c.otherHasGateway.Store(otherHasGateway)
	// An override by release 0.5.0 can have left this broker as a shard's only voter, with no other to confirm its clock.
	memberCount := max(len(status.Members), len(c.listMembers()))
	if !c.Clock.HasMemberMajority() && c.isOnlyVoter(&status) {
		minClockCount, memberCount = 1, 1
	}
	// Offsets from a time before a pause or a jump of the local clock would be wrong.
	if elapsed := c.Clock.ReadLocal().Round(0).Sub(start); elapsed.Abs() < 2*memberPollTimeout {
		c.recordClockOffsets(offsets, minClockCount, memberCount)
	}
	c.recordMemberVersions(&status, versions)
}

// recordMemberVersions takes the latest version of each broker that answered, by ID. A local
// shard at some version also proves that every member supports it.
func (c *Service) recordMemberVersions(status *replica.Status, versions map[uint16]uint16) {
	// Any other broker may lack a member: an empty disk knows only the founders.
	knowsMembers := slices.ContainsFunc(status.Groups, func(group replica.GroupStatus) bool { return group.Group == settings.ShardID && group.Serving })
	var supported uint16
	for index, member := range status.Members {
		if version := versions[uint16(member.ID)]; knowsMembers && (index == 0 || version < supported) {
			supported = version
		}
	}
	for _, shard := range c.Shards {
		supported = max(supported, shard.Ledger.Version())
	}
	c.recordSupportedVersion(supported)
}

// recordSupportedVersion takes a version that every member is known to support.
func (c *Service) recordSupportedVersion(version uint16) {
	if version >= op.LatestVersion {
		c.supportsLatestVersion.Store(true)
	}
}

func (c *Service) isOnlyVoter(status *replica.Status) bool {
	for _, group := range status.Groups {
		if group.Serving && len(group.Voters) == 1 && uint16(group.Voters[0]) == c.BrokerID {
			return true
		}
	}
	return false
}

func (c *Service) recordClockOffsets(offsets []time.Duration, minCount, memberCount int) {
	offset, isAgreed := c.Clock.RecordOffsets(offsets, minCount, memberCount)
	if isAgreed {
		c.clockOffset.Set(offset.Seconds())
	}
	if offset != 0 {
		c.Logger.Error("the local clock is wrong, so the time of the other brokers is used", "offset", offset)
	}
}
