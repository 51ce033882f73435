package control

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// checkpointApplyTimeout is how long a replica may lag and still be audited. It
// includes the interval at which a follower applies.
const checkpointApplyTimeout = 700 * time.Millisecond

// auditRound holds one checkpoint of every shard.
type auditRound struct {
	reports []ledger.Report
	// divergences describes the replicas whose hashes differ.
	divergences   []string
	comparedCount int
}

// auditor checks that the shards balance, and that their replicas are identical.
type auditor struct {
	logger  *slog.Logger
	shards  []*shardstate.Shard
	members *memberDirectory
	// lastTimes has the time of the last audit with each result.
	lastTimes *prometheus.GaugeVec
}

// RunAudit implements adminserver.Backend. Shards cannot be read at one instant, so
// ledger.Audit needs two rounds, the second starting after the first has ended.
func (a *auditor) RunAudit(ctx context.Context) (*admin.Audit, *protocol.Error) {
	first, failure := a.readCounterpartReports(ctx)
	if failure != nil {
		return nil, failure
	}
	second, failure := a.runAuditRound(ctx)
	if failure != nil {
		return nil, failure
	}
	audit := &admin.Audit{AuditResult: ledger.Audit(first, second.reports), ComparedReplicaCount: second.comparedCount}
	audit.Violations = append(audit.Violations, second.divergences...)
	audit.Balanced = len(audit.Violations) == 0
	a.lastTimes.WithLabelValues(describeAuditResult(audit.Balanced)).SetToCurrentTime()
	if !audit.Balanced {
		a.logger.Error("the audit is unbalanced", "violations", audit.Violations)
	}
	return audit, nil
}

// readCounterpartReports is the first round, which needs neither hashes nor accounts.
func (a *auditor) readCounterpartReports(ctx context.Context) ([]ledger.Report, *protocol.Error) {
	reports, failures := make([]ledger.Report, len(a.shards)), make([]*protocol.Error, len(a.shards))
	var reads sync.WaitGroup
	for _, s := range a.shards {
		reads.Go(func() {
			reports[s.ID], failures[s.ID] = queryLeader(ctx, a.members, s.ID, reportCounterpartsMethod, s.ID)
		})
	}
	reads.Wait()
	return reports, cmp.Or(failures...)
}

var reportCounterpartsMethod = defineControlMethod("ReportPeers", func(_ context.Context, c *Service, shard uint16) wire.ControlAnswer[ledger.Report] {
	return readSnapshot(c.local, shard, func(snapshot *ledger.Snapshot) (ledger.Report, *protocol.Error) {
		return snapshot.ReportCounterparts(), nil
	})
})

// commitCheckpointsMethod commits a checkpoint entry on each shard that the broker
// serves. It returns the log index of the entry, or 0, for each shard.
var commitCheckpointsMethod = defineControlMethod("CommitCheckpoints", func(_ context.Context, c *Service, _ struct{}) []uint64 {
	indexes := make([]uint64, len(c.Shards))
	var proposals sync.WaitGroup
	for _, s := range c.Shards {
		if s.IsServing() {
			proposals.Add(1)
			c.Node.Propose(replica.GroupID(s.ID), replica.Proposal{
				Data: s.BuildCheckpointEntry(c.time.readPlausibleTime(s)), Context: &indexes[s.ID], Done: func(error) { proposals.Done() },
			})
		}
	}
	proposals.Wait()
	return indexes
})

// readCheckpointsMethod returns, for each shard, the checkpoint at indexes[shard], or nil.
var readCheckpointsMethod = defineControlMethod("ReadCheckpoints", func(ctx context.Context, c *Service, indexes []uint64) []*shardstate.Checkpoint {
	checkpoints := make([]*shardstate.Checkpoint, len(c.Shards))
	applyDeadline := time.Now().Add(checkpointApplyTimeout)
	for _, group := range c.Node.Status().Groups {
		if group.Role == roleAbsent || int(group.Group) >= len(indexes) {
			continue
		}
		if checkpoint, exists := c.Shards[group.Group].Checkpoints.WaitForCheckpoint(ctx, indexes[group.Group], applyDeadline); exists {
			checkpoints[group.Group] = &checkpoint
		}
	}
	return checkpoints
})

func (a *auditor) runAuditRound(ctx context.Context) (*auditRound, *protocol.Error) {
	indexes := make([]uint64, len(a.shards))
	var reachable []config.Node
	for _, answer := range commitCheckpointsMethod.callEach(ctx, a.members, a.members.listMembers(), struct{}{}) {
		if answer.err == nil && len(answer.result) == len(indexes) {
			reachable = append(reachable, answer.node)
			for shard, index := range answer.result {
				indexes[shard] = max(indexes[shard], index)
			}
		}
	}
	for shard, index := range indexes {
		if index == 0 {
			return nil, protocol.Errorf(protocol.CodeUnavailable, "shard %d has no serving leader", shard)
		}
	}
	return compareCheckpoints(readCheckpointsMethod.callEach(ctx, a.members, reachable, indexes), len(indexes))
}

func compareCheckpoints(answers []controlAnswer[[]*shardstate.Checkpoint], shardCount int) (*auditRound, *protocol.Error) {
	round := new(auditRound)
	for shard := range shardCount {
		var first *shardstate.Checkpoint
		var firstBroker uint16
		var report *ledger.Report
		for _, answer := range answers {
			if answer.err != nil || shard >= len(answer.result) || answer.result[shard] == nil {
				continue
			}
			round.comparedCount++
			report = cmp.Or(report, answer.result[shard].Report)
			if checkpoint := answer.result[shard]; first == nil {
				first, firstBroker = checkpoint, answer.node.ID
			} else if checkpoint.Hash != first.Hash {
				round.divergences = append(round.divergences, fmt.Sprintf(
					"shard %d at index %d: state hash is %016x on broker %d and %016x on broker %d",
					shard, first.Index, first.Hash, firstBroker, checkpoint.Hash, answer.node.ID))
			}
		}
		if report == nil {
			return nil, protocol.Errorf(protocol.CodeUnavailable, "the leader of shard %d did not return its checkpoint", shard)
		}
		round.reports = append(round.reports, *report)
	}
	return round, nil
}
