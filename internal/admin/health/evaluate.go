package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/config"
)

// The thresholds are those of deploy/alerts.yml.
const (
	maxLatencySeconds     = 0.25
	maxOverloadsPerSecond = 10
	maxRebufferShare      = 0.01
	maxConnectionShare    = 0.9

	maxListedNames = 4
	viewersMetric  = "chunkpay_gateway_viewers"
)

// failures collects the nodes that have the same problem.
type failures struct {
	names, details []string
	isAdvisory     bool
}

func (f *failures) add(name, detail string) {
	f.names, f.details = append(f.names, name), append(f.details, name+": "+detail)
}

// report adds one problem if there is any failure. The names replace %s in summary.
func (f *failures) report(r *Report, level Level, summary, advice string) {
	if count := min(len(f.names), maxListedNames); count > 0 {
		names := strings.Join(f.names[:count], ", ")
		if len(f.names) > count {
			names += fmt.Sprintf(" and %d more", len(f.names)-count)
		}
		r.insertProblem(Problem{level, strings.Replace(summary, "%s", names, 1), strings.Join(f.details[:count], "; "), advice, f.isAdvisory})
	}
}

func (r *Report) evaluateCluster(o *observation, audit *auditOutcome) {
	if o.status == nil {
		r.evaluateBrokerProbes(o)
	} else {
		r.Status = *o.status
		r.evaluateBrokers(o)
		r.evaluateShards()
		r.evaluateZones()
		r.reportLostFiles(o.acceptsLostHistory)
	}
	r.evaluateGateways(o)
	r.evaluateOrigin(o.origin)
	r.evaluateBackup(o.backup)
	r.checkUploadedKeys(o.keyUploadErr)
	r.evaluateAudit(audit)
	r.evaluateRates()
	r.checkHeadroom(config.RoleGateway, r.Rates.GatewayHeadroom, "Add gateway hosts, or lower `chunkpay settings --rollout`.")
	r.checkHeadroom(config.RoleBroker, r.Rates.BrokerHeadroom, "Give the brokers more of that resource, or add a broker.")
	r.checkCertificates(o)
}

func (r *Report) evaluateGateways(o *observation) {
	var unreachable, lackingLedger, lackingKeys, unready, nearlyFull, throttled, lackingShards failures
	dead := failures{isAdvisory: true}
	answerCount := 0
	for _, gateway := range o.gateways {
		viewerCount, processCount := gateway.metrics.sumValues(viewersMetric)
		connectionCount, _ := gateway.metrics.sumValues("chunkpay_gateway_connections")
		connectionLimit, _ := gateway.metrics.sumValues("chunkpay_gateway_connection_limit")
		level, state := OK, "up, "+formatCount(int(viewerCount), "viewer")
		if answerCount += min(processCount, 1); processCount > 1 {
			state += fmt.Sprintf(" in %d processes", processCount)
		}
		hasFlag := func(name string) bool {
			sum, _ := gateway.metrics.sumValues(name)
			return sum > 0
		}
		if percent, isLimited := gateway.metrics.findMeanPercent("chunkpay_gateway_rollout_percent"); isLimited {
			state += fmt.Sprintf(", rollout %.0f%%", percent)
		}
		admittedPercent, isThrottled := gateway.metrics.findMeanPercent("chunkpay_gateway_admitted_percent")
		shardSum, shardProcessCount := gateway.metrics.sumValues("chunkpay_gateway_served_shards")
		switch {
		case gateway.err != nil && gateway.isDead:
			level, state = Critical, "unreachable"
			dead.add(gateway.name, gateway.err.Error())
		case gateway.err != nil:
			level, state = Critical, "unreachable"
			unreachable.add(gateway.name, gateway.err.Error())
		case gateway.readinessErr != nil && hasFlag("chunkpay_gateway_lacks_ledger"):
			level, state = Warning, "cut off from the ledger, "+formatCount(int(viewerCount), "viewer")
			lackingLedger.add(gateway.name, gateway.readinessErr.Error())
		case gateway.readinessErr != nil && hasFlag("chunkpay_gateway_lacks_login_keys"):
			level, state = Warning, "without login keys, "+formatCount(int(viewerCount), "viewer")
			lackingKeys.add(gateway.name, gateway.readinessErr.Error())
		case gateway.readinessErr != nil:
			level, state = Warning, "not ready"
			unready.add(gateway.name, gateway.readinessErr.Error())
		case r.Serving && shardProcessCount > 0 && int(shardSum) < shardProcessCount*len(r.Shards):
			level, state = Warning, state+", lacks shards"
			lackingShards.add(gateway.name, fmt.Sprintf("reaches %d of %d shards", int(shardSum)/shardProcessCount, len(r.Shards)))
		case connectionCount > maxConnectionShare*connectionLimit:
			level, state = Warning, state+", nearly full"
			nearlyFull.add(gateway.name, fmt.Sprintf("%.0f of %.0f connections", connectionCount, connectionLimit))
		case isThrottled:
			level, state = Warning, state+", overloaded"
			throttled.add(gateway.name, fmt.Sprintf("%.0f%% are admitted", admittedPercent))
		}
		r.addComponent(config.RoleGateway, gateway.name, gateway.address, level, state)
	}
	switch {
	case answerCount > 0:
		const advice = "Restart the gateway. Each of its viewers moves to another at its next request."
		unreachable.report(r, Warning, "No answer from %s.", advice)
		dead.report(r, Warning, "No answer from %s.", advice+" If the host will not return, run `chunkpay gateway remove ADDRESS` with its address from the list of components.")
	case len(o.hosts) == 0 && o.status != nil:
		// The list is also empty after a restore, and an hour after the last gateway has failed.
		r.addProblem(Critical, "No gateway has registered with the brokers.", strings.Join(unreachable.details, "; "), "Start `chunkpay gateway` on the gateway hosts.")
	case o.status == nil && len(o.hosts) == 0 && o.pool != nil && o.pool.err == nil:
		r.addComponent(config.RoleGateway, "gateway hosts", "", Unknown, "not checked: only a broker can list the hosts of the pool")
	default:
		details := slices.Concat(unreachable.details, dead.details)
		r.addProblem(Critical, "No gateway is serving.", strings.Join(details[:min(len(details), maxListedNames)], "; "),
			"Start the gateways. Until then no viewer finds peers or pays, and the origin carries all new traffic.")
	}
	lackingLedger.report(r, Warning, "Cut off from the ledger: %s.", "Repair its network to the brokers. It sends its viewers to other hosts, and returns by itself.")
	keysLevel := Warning
	if len(lackingKeys.names) == answerCount {
		keysLevel = Critical
	}
	lackingKeys.report(r, keysLevel, "No current login keys on %s.", "Repair its access to the URL in login.jwks. It takes no new viewers, and returns by itself.")
	if shardSum, processCount := mergeScrapes(o.gateways).sumValues("chunkpay_gateway_served_shards"); r.Serving && processCount > 0 && shardSum == 0 {
		r.addProblem(Critical, "No gateway reaches the ledger, although it serves.", "", "If it lasts, repair the network from the gateways to the brokers.")
	} else {
		lackingShards.report(r, Warning, "Not every shard is reached by %s.", "If it lasts, repair its network to the brokers, and check that its chunkpay.toml lists them.")
	}
	throttled.report(r, Warning, "New connections are throttled on %s.", "Its CPU or its network is full. Connected viewers are served. If it lasts, add a gateway host.")
	unready.report(r, Warning, "Not ready for viewers: %s.", "A gateway needs a broker and the login keys. A host restarts a failed process by itself.")
	nearlyFull.report(r, Warning, "Above 90% of the connection limit: %s.", "Add a gateway host.")
	if o.pool != nil && r.addProbe(config.RoleGateway, o.pool) && answerCount > 0 {
		r.addProblem(Warning, "The public address does not answer from here.", o.pool.err.Error(),
			"Check its DNS record, the load balancer, and that keys/public.crt covers it and has not expired.")
	}
}

// addProbe adds the component of a probe, and reports whether the probe has failed.
func (r *Report) addProbe(role config.Role, node *probe) (failed bool) {
	if node.err != nil {
		r.addComponent(role, node.name, node.address, Critical, "unreachable")
	} else {
		r.addComponent(role, node.name, node.address, OK, "up")
	}
	return node.err != nil
}

func (r *Report) evaluateOrigin(origin *probe) {
	if origin == nil {
		r.addComponent(config.RoleOrigin, "origin", "", Unknown, "not checked: set monitoring.origin_url")
	} else if r.addProbe(config.RoleOrigin, origin) {
		level := Warning
		if r.Rates.ViewerCount != nil && *r.Rates.ViewerCount > 0 {
			level = Critical
		}
		r.addProblem(level, "The origin does not answer.", origin.err.Error(),
			"Restart it, since viewers stall on whatever no peer holds. If a CDN serves the titles instead, set monitoring.origin_url.")
	}
}

func (r *Report) evaluateBackup(backup *probe) {
	const advice = "Read its log. The usual causes are an expired token, a full disk, an outdated chunkpay.toml and an outage of its bucket."
	if backup != nil {
		if damagedCount, _ := backup.metrics.sumValues("chunkpay_archive_damaged_files"); damagedCount > 0 {
			r.addProblem(Warning, fmt.Sprintf("The archive has %s.", formatCount(int(damagedCount), "damaged file")), "",
				"Run `chunkpay audit --offline`, which names each file and what is lost.")
		}
	}
	switch {
	case backup == nil:
		r.addComponent(config.RoleBackup, "backup", "", Unknown, "not checked: set monitoring.backup_address")
	case backup.err == nil && backup.readinessErr != nil:
		r.addComponent(config.RoleBackup, backup.name, backup.address, Warning, "behind")
		r.addProblem(Warning, "The backup is not current.", backup.readinessErr.Error(), advice)
	case r.addProbe(config.RoleBackup, backup):
		r.addProblem(Warning, "The backup does not answer.", backup.err.Error(), advice)
	}
}

func (r *Report) evaluateRates() {
	isSlow := func(latency *float64) bool { return latency != nil && *latency > maxLatencySeconds }
	slowAdvice, overloadAdvice := "check the brokers' disks and CPUs. Replace a slow disk, or add a broker.", "add brokers"
	if slices.ContainsFunc(r.Brokers, func(broker admin.BrokerStatus) bool { return !broker.Reachable }) {
		slowAdvice, overloadAdvice = "bring back the missing broker first.", "bring back the missing broker"
	}
	switch {
	case !r.Serving:
		// The outage explains latency and refusals.
	case r.Rates.isSlowFromReplication():
		r.addProblem(Warning,
			fmt.Sprintf("Requests are slow because of replication delay: each write waits %.0f ms for a majority of its replicas.",
				1000*r.Rates.ReplicationDelaySeconds), "",
			"Keep leaders beside the gateways and near a second zone, with `chunkpay settings --leader-zones`. "+
				"If that zone is down, bring it back.")
	case isSlow(r.Rates.LedgerLatencyP99Seconds):
		r.addProblem(Warning, "The ledger is slow: its p99 latency is above 250 ms.", "", "If it lasts, "+slowAdvice)
	case isSlow(r.Rates.LatencyP99Seconds):
		r.addProblem(Warning, "Requests are slow: their p99 latency at the gateways is above 250 ms.", "",
			"The ledger is not the cause. If it lasts, check the gateways' CPUs, and their network to the brokers.")
	}
	if r.Serving && r.Rates.overloadsPerSecond > maxOverloadsPerSecond {
		r.addProblem(Warning, fmt.Sprintf("%.0f requests a second are refused as overloaded.", r.Rates.overloadsPerSecond), "",
			"Clients retry and lose nothing. If it lasts, "+overloadAdvice+", or lower `chunkpay settings --rollout`.")
	}
	if share := r.Rates.RebufferShare; share != nil && *share > maxRebufferShare {
		r.addProblem(Warning, fmt.Sprintf("Players stall for %.1f%% of their watch time.", 100**share), "",
			"Check the CDN first. To rule peers out, run `chunkpay settings --rollout 0`.")
	}
}
