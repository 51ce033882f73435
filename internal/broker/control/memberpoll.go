package control

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/broker/settlement"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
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
	// SupportedVersion is the result of getSupportedVersion.
	SupportedVersion uint16
	// ErasureCounts is indexed by shard.
	ErasureCounts []uint64
	// HasGateway is the result of Options.HasGateway.
	HasGateway bool
}

var getMemberStateMethod = defineControlMethod("Greet", func(_ context.Context, c *Service, _ struct{}) memberState {
	return memberState{
		Time: c.Clock.ReadLocal(), LatestVersion: op.LatestVersion, SupportedVersion: c.poller.getSupportedVersion(), ErasureCounts: c.erasures.countAppliedErasures(),
		HasGateway: c.HasGateway(time.Now()),
	}
})

// memberPoller learns the time, the ledger version and the erasures of the other members.
type memberPoller struct {
	brokerID   uint16
	clock      *clusterclock.Clock
	cluster    *config.Cluster
	hasGateway func(now time.Time) bool
	logger     *slog.Logger
	node       *replica.Node
	shards     []*shardstate.Shard
	erasures   *erasurePurger
	members    *memberDirectory

	// supportsLatestVersion is set once every member is known to support op.LatestVersion.
	supportsLatestVersion atomic.Bool
	// isClockUnconfirmed is true once the broker has led without an agreed time for maxUnconfirmedDuration, until it has one.
	isClockUnconfirmed atomic.Bool
	// otherHasGateway is true if a gateway reached another broker at the last poll of the members.
	otherHasGateway atomic.Bool
	clockOffset     prometheus.Gauge
}

// followMembers keeps the clock agreed, and upgrades the ledger once every member supports that.
func (p *memberPoller) followMembers(ctx context.Context) {
	var polledAt time.Time
	confirmedAt := time.Now()
	for running := true; running; running = pacing.WaitForAlignedTime(ctx, settlement.Interval) {
		if !p.hasConverged() || time.Since(polledAt) > memberPollInterval {
			polledAt = time.Now()
			p.pollMembers(ctx)
			p.updateTracedBrokers()
		}
		// A broker that has handed its shards over stays degraded, or they would return to it.
		_, isAgreed := p.clock.Read()
		isUnconfirmed := !isAgreed && time.Since(confirmedAt) > maxUnconfirmedDuration
		if p.isClockUnconfirmed.Store(isUnconfirmed); isUnconfirmed {
			p.node.MarkDegraded("no other broker confirms the clock")
		} else if isAgreed || !slices.ContainsFunc(p.shards, (*shardstate.Shard).IsServing) {
			confirmedAt = time.Now()
		}
	}
}

// hasConverged reports whether the clocks agree and every member supports op.LatestVersion.
func (p *memberPoller) hasConverged() bool {
	return p.clock.HasMemberMajority() && p.supportsLatestVersion.Load()
}

// This fails to compile if a version lies between the two that getSupportedVersion can return.
const _ = op.MinSupportedVersion + 1 - op.LatestVersion

// getSupportedVersion returns the highest ledger version that every member is known to support.
func (p *memberPoller) getSupportedVersion() uint16 {
	if p.supportsLatestVersion.Load() {
		return op.LatestVersion
	}
	return op.MinSupportedVersion
}

func (p *memberPoller) pollMembers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, memberPollTimeout)
	defer cancel()
	status, start := p.node.Status(), p.clock.ReadLocal().Round(0)
	var offsets []time.Duration
	otherHasGateway := false
	versions, minClockCount := map[uint16]uint16{p.brokerID: op.LatestVersion}, min(2, p.cluster.ReplicaCount)
	for _, answer := range getMemberStateMethod.callEach(ctx, p.members, p.members.listOtherMembers(), struct{}{}) {
		if answer.err == nil {
			p.erasures.progress.recordReport(answer.result.ErasureCounts)
			offsets = append(offsets, answer.result.Time.Sub(start))
			otherHasGateway = otherHasGateway || answer.result.HasGateway
			versions[answer.node.ID] = answer.result.LatestVersion
			p.recordSupportedVersion(answer.result.SupportedVersion)
		}
	}
	p.otherHasGateway.Store(otherHasGateway)
	// An override by release 0.5.0 can have left this broker as a shard's only voter, with no other to confirm its clock.
	memberCount := max(len(status.Members), len(p.members.listMembers()))
	if !p.clock.HasMemberMajority() && p.isOnlyVoter(&status) {
		minClockCount, memberCount = 1, 1
	}
	// Offsets from a time before a pause or a jump of the local clock would be wrong.
	if elapsed := p.clock.ReadLocal().Round(0).Sub(start); elapsed.Abs() < 2*memberPollTimeout {
		p.recordClockOffsets(offsets, minClockCount, memberCount)
	}
	p.recordMemberVersions(&status, versions)
}

// recordMemberVersions takes the latest version of each broker that answered, by ID. A local
// shard at some version also proves that every member supports it.
func (p *memberPoller) recordMemberVersions(status *replica.Status, versions map[uint16]uint16) {
	// Any other broker may lack a member: an empty disk knows only the founders.
	knowsMembers := slices.ContainsFunc(status.Groups, func(group replica.GroupStatus) bool { return group.Group == settings.ShardID && group.Serving })
	var supported uint16
	for index, member := range status.Members {
		if version := versions[uint16(member.ID)]; knowsMembers && (index == 0 || version < supported) {
			supported = version
		}
	}
	for _, shard := range p.shards {
		supported = max(supported, shard.Ledger.Version())
	}
	p.recordSupportedVersion(supported)
}

// recordSupportedVersion takes a version that every member is known to support.
func (p *memberPoller) recordSupportedVersion(version uint16) {
	if version >= op.LatestVersion {
		p.supportsLatestVersion.Store(true)
	}
}

func (p *memberPoller) isOnlyVoter(status *replica.Status) bool {
	for _, group := range status.Groups {
		if group.Serving && len(group.Voters) == 1 && uint16(group.Voters[0]) == p.brokerID {
			return true
		}
	}
	return false
}

func (p *memberPoller) recordClockOffsets(offsets []time.Duration, minCount, memberCount int) {
	offset, isAgreed := p.clock.RecordOffsets(offsets, minCount, memberCount)
	if isAgreed {
		p.clockOffset.Set(offset.Seconds())
	}
	if offset != 0 {
		p.logger.Error("the local clock is wrong, so the time of the other brokers is used", "offset", offset)
	}
}

func newClockOffsetGauge() prometheus.Gauge {
	return prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "clock_offset_seconds", Help: "Time of the majority of brokers less the local time, or 0 if they agree.",
	})
}
