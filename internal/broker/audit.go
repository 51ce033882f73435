package broker

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/protocol"
)

// auditRound holds one checkpoint of every shard.
type auditRound struct {
	reports []ledger.Report
	// divergences describes the replicas whose hashes differ.
	divergences   []string
	comparedCount int
}

// RunAudit implements admin.Backend. Shards cannot be read at one instant, so
// ledger.Audit needs two rounds, the second starting after the first has ended.
func (b *broker) RunAudit(ctx context.Context) (*admin.Audit, *protocol.Error) {
	first, failure := b.readPeerReports(ctx)
	if failure != nil {
		return nil, failure
	}
	second, failure := b.runAuditRound(ctx)
	if failure != nil {
		return nil, failure
	}
	audit := &admin.Audit{AuditResult: ledger.Audit(first, second.reports), ComparedReplicaCount: second.comparedCount}
	audit.Violations = append(audit.Violations, second.divergences...)
	audit.Balanced = len(audit.Violations) == 0
	return audit, nil
}

// readPeerReports is the first round, which needs neither hashes nor accounts.
func (b *broker) readPeerReports(ctx context.Context) ([]ledger.Report, *protocol.Error) {
	reports, failures := make([]ledger.Report, len(b.shards)), make([]*protocol.Error, len(b.shards))
	var reads sync.WaitGroup
	for _, s := range b.shards {
		reads.Go(func() { reports[s.id], failures[s.id] = queryLeader[ledger.Report](ctx, b, s.id, "ReportPeers", s.id) })
	}
	reads.Wait()
	return reports, cmp.Or(failures...)
}

// ReportPeers must be called on the leader of shard.
func (c *Control) ReportPeers(shard uint16, answer *ShardAnswer[ledger.Report]) error {
	answer.Failure = c.broker.readSnapshot(shard, func(snapshot *ledger.Snapshot) *protocol.Error {
		answer.Result = snapshot.ReportPeers()
		return nil
	})
	return nil
}

func (b *broker) runAuditRound(ctx context.Context) (*auditRound, *protocol.Error) {
	indexes := make([]uint64, len(b.shards))
	var reachable []config.Node
	for _, answer := range callBrokers[[]uint64](ctx, b, b.listMembers(), "CommitCheckpoints", struct{}{}) {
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
	return compareCheckpoints(callBrokers[[]*Checkpoint](ctx, b, reachable, "ReadCheckpoints", indexes), len(indexes))
}

func compareCheckpoints(answers []controlAnswer[[]*Checkpoint], shardCount int) (*auditRound, *protocol.Error) {
	round := new(auditRound)
	for shard := range shardCount {
		var first *Checkpoint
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
