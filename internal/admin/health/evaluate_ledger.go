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
		advice := "Bring back the brokers that the shards wait for, with their disks; nothing is lost then."
		if waiting[0].Leader != 0 {
			advice = "The shard has a leader, but too few replicas store its writes. Free the full disks, and replace stalled ones; nothing is lost then."
		}
		r.addProblem(Critical, fmt.Sprintf("Payments have stopped on %s.", r.formatShardCount(len(waiting))),
			fmt.Sprintf("Shard %d: %s", waiting[0].Shard, waiting[0].WaitReason),
			cmp.Or(r.DescribeLosslessRecovery(), advice)+" Playback continues, and uploaders keep their tokens.")
	}
	if minimumQuorumCount > 0 {
		r.addProblem(Warning, fmt.Sprintf("No replica is spare, so one more reboot would stop %s.", r.formatShardCount(minimumQuorumCount)), "",
			"Until every broker is back, do not reboot or stop another one.")
	}
	if outboxLength > maxOutboxLength {
		r.addProblem(Warning, fmt.Sprintf("%d refunds wait for another shard.", outboxLength), "",
			"Repair the network between the brokers. The refunds are replicated, and resume by themselves.")
	}
}

// reportLostFiles lets the operator accept lost history, since it may be irreparable,
// and would then block every rolling restart for 100 days.
func (r *Report) reportLostFiles(acceptsLostHistory bool) {
	history, references := failures{isAdvisory: acceptsLostHistory}, failures{}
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
	history.report(r, Warning, "Files of history of %s exist on no broker, so statements have gaps.",
		"Copy them from the archive to one broker. If it lacks them too, `chunkpay status --wait` needs --accept-lost-history.")
	references.report(r, Warning, "Files of billing references of %s exist on no broker.",
		"Copy them from the archive to one broker. A broker that has not indexed them refuses deposits, which could otherwise be credited twice.")
}

func (r *Report) formatShardCount(count int) string {
	if count == len(r.Shards) {
		return "every shard"
	}
	return fmt.Sprintf("%d of %d shards", count, len(r.Shards))
}

// findWaitReason returns why a replica of the broker takes no part in a shard that has a leader, or "".
func (r *Report) findWaitReason(brokerID uint16) string {
	for _, shard := range r.Shards {
		for _, replica := range shard.Replicas {
			if shard.Leader != 0 && replica.Broker == brokerID && replica.WaitReason != "" {
				return fmt.Sprintf("shard %d: %s", shard.Shard, replica.WaitReason)
			}
		}
	}
	return ""
}

// evaluateBrokers combines the status, which is one broker's view of the others, with their own answers.
func (r *Report) evaluateBrokers(o *observation) {
	var unreachable, cutOff, waiting, unready, stalled, undated failures
	unchecked, yielding := failures{isAdvisory: true}, failures{isAdvisory: true}
	for _, broker := range r.Brokers {
		name := config.Identity{Role: config.RoleBroker, ID: broker.ID}.String()
		level, state := OK, fmt.Sprintf("%s, leads %d of its %s", broker.DescribeState(), broker.LeaderCount, formatCount(broker.ReplicaCount, "shard"))
		// A member that the operator's configuration file lacks has no probe.
		own, isProbed := new(probe), false
		if index := slices.IndexFunc(o.brokers, func(p *probe) bool { return p.name == name }); index >= 0 {
			own, isProbed = o.brokers[index], true
		}
		state += describePlacement(broker, own)
		shortOfCPU, _ := own.metrics.sumValues("chunkpay_broker_short_of_cpu")
		reason, viewErr := r.findWaitReason(broker.ID), o.viewFailures[own.address]
		switch {
		case !broker.Reachable && isProbed && own.err == nil && viewErr == nil:
			level, state = Critical, "running, but cut off from other brokers"
			cutOff.add(name, broker.Error)
		case !broker.Reachable:
			level, state = Critical, "unreachable"
			unreachable.add(name, broker.Error)
		case broker.ClockUnconfirmed && broker.LeaderCount > 0:
			level, state = Critical, "its clock is not confirmed"
			undated.add(name, "its shards refuse deposits and purchases")
		case reason != "":
			level, state = Warning, reason
			waiting.add(name, reason)
		case own.err != nil:
			level, state = Warning, state+"; its admin address does not answer from here"
			unchecked.add(name, own.err.Error())
		case own.readinessErr != nil && r.Serving:
			level, state = Warning, "not ready"
			unready.add(name, own.readinessErr.Error())
		case viewErr != nil:
			level, state = Warning, "its admin API fails"
			stalled.add(name, viewErr.Error())
		}
		if shortOfCPU > 0 {
			yielding.add(name, "its work waited at least three times as long as that of the others")
			if level == OK {
				level, state = Warning, state+", short of CPU"
			}
		}
		r.addComponent(config.RoleBroker, name, broker.Address, level, state)
	}
	unreachable.report(r, Warning, "No answer from %s.", "Read its log and restart it, with its own disk if that has survived. It catches up by itself.")
	cutOff.report(r, Warning, "Running, but cut off from other brokers: %s.", "Repair the network between the brokers, and check their certificates and clocks. Restart none of them.")
	undated.report(r, Critical, "The brokers do not agree on the time with %s.", "Correct the clocks of the brokers' hosts.")
	waiting.report(r, Warning, "Replicas are waiting on %s.", "A replica that catches up needs only time. Free a full disk, and replace a stalled one.")
	yielding.report(r, Warning, "Short of CPU, so other brokers have its shards and titles: %s.",
		"Check its host for steal time, a CPU limit and other processes. It takes them back by itself.")
	unready.report(r, Warning, "Not ready: %s.", "If it lasts, remove the cause below. Until then, do not stop another broker.")
	stalled.report(r, Warning, "The admin API of %s fails.", "Read its log. Commands use the other brokers, but a billing system with only its address cannot.")
	unchecked.report(r, Warning, "The admin address of %s does not answer from here.", "The other brokers reach it. Check its admin_address, and the network to that port.")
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
