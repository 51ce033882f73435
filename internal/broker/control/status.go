package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/protocol"
)

// Roles of a replica that is no voter.
const (
	roleLearner     = "learner"
	roleAbsent      = "absent"
	roleUnreachable = "unreachable"
)

// description is a broker's view of itself.
type description struct {
	Replicas replica.Status
	// Ledgers has one element for each shard, hosted or not.
	Ledgers    []ledger.Status
	PublicKeys []protocol.PublicKey
	Gateways   []registry.Host
	// PurgedErasures counts, by shard, the erasures that the broker's files reflect.
	PurgedErasures []uint64
	// LostFiles has the shards with files that no broker has.
	LostFiles          map[uint16]admin.LostFiles
	IsClockUnconfirmed bool
}

// describeMethod also loads newly installed keys, so that it lists what the broker can use.
var describeMethod = defineControlMethod("Describe", func(_ context.Context, c *Service, _ struct{}) description {
	if err := c.Settings.Keys.Reload(); err != nil {
		c.Logger.Error("ledger keys cannot be read", "error", err)
	}
	result := description{Replicas: c.local.describeReplicas(), PublicKeys: c.Settings.Keys.ListPublicKeys(), Gateways: c.gateways.ListHosts(), PurgedErasures: c.erasures.countPurgedErasures()}
	result.LostFiles, result.IsClockUnconfirmed = c.local.countLostFiles(), c.poller.isClockUnconfirmed.Load()
	for _, s := range c.Shards {
		result.Ledgers = append(result.Ledgers, s.Ledger.Status())
	}
	return result
})

// statusReporter reports the state of the cluster, and whether this broker is ready.
type statusReporter struct {
	cluster  *config.Cluster
	network  *mtls.Network
	router   *router.Router
	settings *settings.Store
	shards   []*shardstate.Shard
	local    *localShards
	members  *memberDirectory
	poller   *memberPoller
}

// CheckReadiness implements adminserver.Backend. A broker is ready when it reaches a
// leader of every shard and its own replicas take part, so a rolling restart
// may then go on to the next broker.
func (r *statusReporter) CheckReadiness() error {
	if err := checkReplicas(r.local.describeReplicas(), r.cluster.ReplicaCount); err != nil {
		return err
	}
	if served := r.router.CountServedShards(); served < len(r.shards) {
		return fmt.Errorf("%d of %d shards have a reachable leader", served, len(r.shards))
	}
	// The ledger is upgraded sooner if the last broker of a rolling restart does not wait for its next poll.
	if !r.poller.hasConverged() {
		r.poller.pollMembers(context.Background())
	}
	return r.settings.CheckReadiness()
}

// checkReplicas returns an error while a replica of the broker waits, or is yet to be assigned.
func checkReplicas(status replica.Status, replicaCount int) error {
	isExempt := slices.ContainsFunc(status.Members, func(member replica.Member) bool {
		return member.ID == status.Node && (member.Spare || member.Draining)
	})
	for _, group := range status.Groups {
		if group.WaitReason != "" {
			return fmt.Errorf("replica of shard %d waits: %s", group.Group, group.WaitReason)
		}
		// A leader rebuilds a replica by removing it and then adding it again. In between, the broker hosts nothing.
		if count := len(group.Voters) + len(group.Learners); count < replicaCount && !isExempt && !slices.Contains(group.Voters, status.Node) {
			return fmt.Errorf("shard %d has %d of %d replicas; waiting for a leader to add one", group.Group, count, replicaCount)
		}
	}
	return nil
}

// GetStatus implements adminserver.Backend.
func (r *statusReporter) GetStatus(ctx context.Context) *admin.Status {
	return waitForHandovers(ctx, func() *admin.Status {
		answers, members, _ := r.members.describeMembers(ctx)
		for index := range answers {
			answers[index].node.Address = r.network.SelectAddress(answers[index].node)
		}
		status := buildStatus(answers, members, r.cluster.ShardCount)
		if active := r.settings.GetActive(); active != nil {
			status.LeaderZones = active.LeaderZones
		}
		return status
	})
}

var handoverRetries = retry.Policy{InitialDelay: 50 * time.Millisecond, MaxDelay: 50 * time.Millisecond, Timeout: time.Second}

// waitForHandovers repeats readStatus under handoverRetries while a shard has a majority
// but no leader. Every planned change of leader passes through that state.
func waitForHandovers(ctx context.Context, readStatus func() *admin.Status) *admin.Status {
	// After the timeout, the status itself reports the missing leader.
	status, _ := retry.Do(ctx, handoverRetries, func() (*admin.Status, error) {
		status := readStatus()
		if shard := slices.IndexFunc(status.Shards, mayElectLeader); shard >= 0 {
			return status, fmt.Errorf("shard %d has no leader", shard)
		}
		return status, nil
	})
	return status
}

func mayElectLeader(shard admin.ShardStatus) bool {
	reachableCount := 0
	for _, entry := range shard.Replicas {
		if entry.Role != roleUnreachable {
			reachableCount++
		}
	}
	return !shard.Serving && 2*reachableCount > len(shard.Replicas)
}

func buildStatus(answers []controlAnswer[description], members []replica.Member, shardCount uint16) *admin.Status {
	status := &admin.Status{Serving: true}
	for shard := range shardCount {
		status.Shards = append(status.Shards, buildShardStatus(answers, shard))
		status.Serving = status.Serving && status.Shards[shard].Serving
	}
	for _, answer := range answers {
		entry := admin.BrokerStatus{ID: answer.node.ID, Address: answer.node.Address, Reachable: answer.err == nil, KeyIDs: []uint16{}}
		entry.ClockUnconfirmed = answer.result.IsClockUnconfirmed
		if entry.ErasurePending = hasPendingErasure(&answer.result, answers); answer.err != nil {
			entry.Error = answer.err.Error()
		}
		if member := findMember(members, entry.ID); member != nil {
			entry.Member = admin.Member{Zone: member.Zone, Spare: member.Spare, Draining: member.Draining}
		}
		for _, key := range answer.result.PublicKeys {
			entry.KeyIDs = append(entry.KeyIDs, key.ID)
		}
		for _, shard := range status.Shards {
			if shard.Leader == entry.ID {
				entry.LeaderCount++
			}
			if slices.ContainsFunc(shard.Replicas, func(r admin.ReplicaStatus) bool { return r.Broker == entry.ID }) {
				entry.ReplicaCount++
			}
		}
		status.Brokers, status.Gateways = append(status.Brokers, entry), append(status.Gateways, answer.result.Gateways...)
	}
	status.Gateways = registry.MergeHosts(status.Gateways)
	return status
}

// findGroup returns the broker's view of shard, or nil.
func (d *description) findGroup(shard uint16) *replica.GroupStatus {
	for index := range d.Replicas.Groups {
		if group := &d.Replicas.Groups[index]; uint16(group.Group) == shard && int(shard) < len(d.Ledgers) {
			return group
		}
	}
	return nil
}

func buildShardStatus(answers []controlAnswer[description], shard uint16) admin.ShardStatus {
	status := admin.ShardStatus{Shard: shard, Replicas: []admin.ReplicaStatus{}}
	// The leader's view of the members counts; without one, the most recent view.
	var authority *replica.GroupStatus
	for _, answer := range answers {
		group := answer.result.findGroup(shard)
		if group == nil || authority != nil && compareViews(group, authority) <= 0 {
			continue
		}
		if authority = group; group.Serving {
			state := answer.result.Ledgers[shard]
			status.Serving, status.Leader, status.Generation, status.Period = group.WriteFailure == "", answer.node.ID, state.Generation, state.Period
			status.AtMinimumQuorum, status.LostFiles = group.AtMinimumQuorum, answer.result.LostFiles[shard]
			status.WaitReason, status.CriticalZone = group.WriteFailure, group.CriticalZone
			status.LedgerVersion = max(state.Version, op.Version1)
			status.AccountCount, status.OpenChainCount, status.OutboxLength = state.AccountCount, state.OpenChainCount, state.OutboxLength
		}
	}
	var reasons []string
	for _, answer := range answers {
		id, group := replica.NodeID(answer.node.ID), answer.result.findGroup(shard)
		isMember := authority != nil && (slices.Contains(authority.Voters, id) || slices.Contains(authority.Learners, id))
		entry := admin.ReplicaStatus{Broker: answer.node.ID, Role: roleUnreachable}
		if group != nil {
			entry.Role, entry.WaitReason = group.Role, group.WaitReason
			entry.Term, entry.LastIndex, entry.AppliedIndex = group.Term, group.LastIndex, group.AppliedIndex
		}
		if !isMember && (group == nil || group.Role == roleAbsent) {
			continue
		}
		status.Replicas = append(status.Replicas, entry)
		if group == nil || group.WaitReason != "" && group.WaitReason != status.WaitReason {
			reasons = append(reasons, fmt.Sprintf("broker %d: %s", entry.Broker, cmp.Or(entry.WaitReason, roleUnreachable)))
		}
	}
	if status.WaitReason != "" {
		status.WaitReason = strings.Join(slices.Insert(reasons, 0, status.WaitReason), "; ")
	} else if !status.Serving {
		status.WaitReason = cmp.Or(strings.Join(reasons, "; "), "no leader is elected yet")
	}
	return status
}

// compareViews orders views by whether they serve, then by term and log length.
func compareViews(a, b *replica.GroupStatus) int {
	if a.Serving != b.Serving {
		if a.Serving {
			return 1
		}
		return -1
	}
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.LastIndex, b.LastIndex))
}
