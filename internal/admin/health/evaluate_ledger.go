package health

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// roleAudit is the role of the component that describes the audit.
	roleAudit config.Role = "audit"
	// roleHistory is the role of the component that describes lost history.
	roleHistory config.Role = "history"
	// roleHeadroom is the role of the components that describe capacity.
	roleHeadroom config.Role = "headroom"
	// maxOutboxLength is the threshold of the alert SettlementBacklog.
	maxOutboxLength = 1_000_000
)

func hasCode(err error, codes ...protocol.Code) bool {
	refusal, isRefusal := errors.AsType[*protocol.Error](err)
	return isRefusal && slices.Contains(codes, refusal.Reason)
}

// evaluateBrokerProbes describes the brokers from their own probes, without a status.
func (r *Report) evaluateBrokerProbes(o *observation) {
	for _, broker := range o.brokers {
		if broker.err != nil {
			r.addComponent(config.RoleBroker, broker.name, broker.address, Critical, "unreachable: "+broker.err.Error())
		} else {
			r.addComponent(config.RoleBroker, broker.name, broker.address, Unknown, "running")
		}
	}
	switch {
	case hasCode(o.statusErr, protocol.CodeLoginExpired):
		r.addProblem(Critical, "The admin token has expired, so the ledger cannot be checked.", o.statusErr.Error(),
			"Issue a new one with `chunkpay admin-token YOUR_NAME --roles operator`, and start this command again with it.")
	case hasCode(o.statusErr, protocol.CodeUnauthenticated, protocol.CodeForbidden):
		r.addProblem(Critical, "The brokers refuse the admin token, so the ledger cannot be checked.", o.statusErr.Error(),
			"Issue one with `chunkpay admin-token YOUR_NAME --roles operator`, and check that the brokers have the current keys/admin.jwks.")
	default:
		r.addProblem(Critical, "No broker answers.", o.statusErr.Error(),
			"Start the brokers, or repair the network to them. Playback continues from the origin, and uploaders keep their tokens.")
	}
}

func (r *Report) evaluateShards() {
	var waiting []admin.ShardStatus
	var minimumQuorumCount, outboxLength int
	for _, shard := range r.Shards {
		if outboxLength += shard.OutboxLength; !shard.Serving {
			waiting = append(waiting, shard)
		} else if shard.AtMinimumQuorum {
			minimumQuorumCount++
		}
	}
	if len(waiting) > 0 {
		r.addProblem(Critical, fmt.Sprintf("Payments have stopped on %s.", r.formatShardCount(len(waiting))),
			fmt.Sprintf("Shard %d: %s", waiting[0].Shard, waiting[0].WaitReason),
			cmp.Or(r.DescribeLosslessRecovery(), "Bring back the brokers that the shards wait for, with their disks; nothing is lost then.")+
				" Playback continues, and uploaders keep their tokens.")
	}
	if minimumQuorumCount > 0 {
		r.addProblem(Warning, fmt.Sprintf("No replica is spare, so one more reboot would stop %s.", r.formatShardCount(minimumQuorumCount)), "",
			"Until every broker is back, do not reboot or stop another one.")
	}
	r.reportLostFiles()
	if outboxLength > maxOutboxLength {
		r.addProblem(Warning, fmt.Sprintf("%d refunds wait for another shard.", outboxLength), "",
			"Repair the network between the brokers. The refunds are replicated, and resume by themselves.")
	}
}

// reportLostFiles makes lost history a component and not a problem, since it may be
// irreparable, and a problem would block every rolling restart for 100 days.
func (r *Report) reportLostFiles() {
	var history, references failures
	for _, shard := range r.Shards {
		name := fmt.Sprint("shard ", shard.Shard)
		if count := shard.LostFiles.HistoryCount; count > 0 {
			history.add(name, formatCount(count, "file"))
		}
		if count := shard.LostFiles.ReferenceCount; count > 0 {
			references.add(name, formatCount(count, "file"))
		}
	}
	if len(history.details) > 0 {
		r.addComponent(roleHistory, "history", "", Warning, fmt.Sprintf(
			"statements have gaps: files exist on no broker (%s); copy them from the archive to one", strings.Join(history.details, ", ")))
	}
	references.report(r, Warning, "Files of billing references of %s exist on no broker.",
		"Copy them from the archive to one broker. A broker that has not indexed them refuses deposits, which could otherwise be credited twice.")
}

func (r *Report) formatShardCount(count int) string {
	if count == len(r.Shards) {
		return "every shard"
	}
	return fmt.Sprintf("%d of %d shards", count, len(r.Shards))
}

// findWaitReason returns why a replica of the broker takes no part in a serving shard, or "".
func (r *Report) findWaitReason(brokerID uint16) string {
	for _, shard := range r.Shards {
		for _, replica := range shard.Replicas {
			if shard.Serving && replica.Broker == brokerID && replica.WaitReason != "" {
				return fmt.Sprintf("shard %d: %s", shard.Shard, replica.WaitReason)
			}
		}
	}
	return ""
}

func (r *Report) evaluateBrokers() {
	var unreachable, waiting failures
	for _, broker := range r.Brokers {
		name := config.Identity{Role: config.RoleBroker, ID: broker.ID}.String()
		level, state := OK, fmt.Sprintf("%s, leads %d of its %s", broker.DescribeState(), broker.LeaderCount, formatCount(broker.ReplicaCount, "shard"))
		if reason := r.findWaitReason(broker.ID); !broker.Reachable {
			level, state = Critical, "unreachable"
			unreachable.add(name, broker.Error)
		} else if reason != "" {
			level, state = Warning, reason
			waiting.add(name, reason)
		}
		r.addComponent(config.RoleBroker, name, broker.Address, level, state)
	}
	unreachable.report(r, Warning, "No answer from %s.", "Read its log and restart it, with its own disk if that has survived. It catches up by itself.")
	waiting.report(r, Warning, "Replicas are waiting on %s.", "A replica that catches up needs only time. Free a full disk, and replace a stalled one.")
}

func (r *Report) evaluateAudit(outcome *auditOutcome) {
	level, state := Unknown, "not run yet"
	switch {
	case outcome == nil:
	case outcome.result != nil && !outcome.result.Balanced:
		level, state = Critical, "unbalanced at "+outcome.resultTime.Format(time.TimeOnly)
		r.addProblem(Critical, "The audit is unbalanced.", strings.Join(outcome.result.Violations, "; "),
			"Stop new payments with `chunkpay settings --rollout 0`, keep every broker's disk, and run `chunkpay audit` for the details.")
	case hasCode(outcome.err, protocol.CodeForbidden):
		state = "not run: the token lacks the role operator or billing"
	case outcome.err != nil && r.Serving:
		level, state = Warning, "failed"
		r.addProblem(Warning, "The audit could not run.", outcome.err.Error(), "Run `chunkpay audit`, and read the brokers' logs if it fails again.")
	case outcome.err != nil:
		state = "not run: it needs every shard"
	default:
		level, state = OK, "balanced at "+outcome.resultTime.Format(time.TimeOnly)
	}
	r.addComponent(roleAudit, "audit", "", level, state)
}
