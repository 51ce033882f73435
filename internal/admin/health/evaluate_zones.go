package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/config"
)

const (
	// roleZones is the role of the component that describes the brokers' zones.
	roleZones config.Role = "zones"

	// minShownDelaySeconds exceeds the replication delay within one region.
	minShownDelaySeconds = 0.01
	// A join crosses regions up to three times, and a latency is only known by its bucket's upper bound.
	// So a replication delay explains a latency bound of up to maxLatencyPerDelay times itself.
	maxLatencyPerDelay = 20
)

func hasDeclaredZone(broker admin.BrokerStatus) bool {
	return config.Node{Address: broker.Address, Zone: broker.Zone}.HasDeclaredZone()
}

// evaluateZones says nothing about a cluster on loopback without zones, which is for development.
func (r *Report) evaluateZones() {
	if !slices.ContainsFunc(r.Brokers, func(broker admin.BrokerStatus) bool {
		return hasDeclaredZone(broker) || !httpserver.IsLoopback(broker.Address)
	}) {
		return
	}
	shardCounts := map[string]int{}
	for _, shard := range r.Shards {
		if shard.CriticalZone != "" {
			shardCounts[shard.CriticalZone]++
		}
	}
	var risks []string
	for _, zone := range slices.Sorted(maps.Keys(shardCounts)) {
		risks = append(risks, fmt.Sprintf("zone %s would stop %s", zone, r.formatShardCount(shardCounts[zone])))
	}
	level, state := OK, "the loss of any one stops no shard"
	switch {
	case len(risks) > 0:
		level, state = Warning, "the loss of "+strings.Join(risks, ", and that of ")
		r.addAdvisory("The loss of "+strings.Join(risks, ", and that of ")+".", "",
			"Bring back any missing broker, or add brokers until three zones have one. Replicas then move by themselves.")
	case slices.ContainsFunc(r.Shards, func(shard admin.ShardStatus) bool {
		return !shard.Serving || shard.AtMinimumQuorum || len(shard.Replicas) == 1
	}):
		level, state = Unknown, "not checked: a shard has no spare replica"
	case slices.ContainsFunc(r.Brokers, func(broker admin.BrokerStatus) bool { return !hasDeclaredZone(broker) }):
		level, state = Unknown, "not checked: give each broker its zone with `chunkpay broker set-zone`"
	}
	if len(r.LeaderZones) > 0 {
		state += "; leaders prefer " + strings.Join(r.LeaderZones, ", then ")
	}
	r.addComponent(roleZones, "zones", "", level, state)
	r.checkLeaderZones()
}

// checkLeaderZones finds a zone that was renamed, or has lost its brokers, after it became a leader zone.
func (r *Report) checkLeaderZones() {
	for _, zone := range r.LeaderZones {
		if !slices.ContainsFunc(r.Brokers, func(broker admin.BrokerStatus) bool { return broker.Zone == zone }) {
			r.addAdvisory(fmt.Sprintf("No broker is in the leader zone %s.", zone), "",
				"Add one, or change the list with `chunkpay settings --leader-zones`.")
		}
	}
}

// describePlacement returns the zone and the replication delay of a broker, as further parts of its state.
func describePlacement(broker admin.BrokerStatus, own *probe) (text string) {
	if hasDeclaredZone(broker) {
		text += ", is in zone " + broker.Zone
	}
	if delay := readReplicationDelay(own); delay >= minShownDelaySeconds && broker.LeaderCount > 0 {
		text += fmt.Sprintf(", replication delay %.0f ms", 1000*delay)
	}
	return text
}

func readReplicationDelay(broker *probe) (seconds float64) {
	seconds, _ = broker.metrics.sumValues("chunkpay_broker_replication_delay_seconds")
	return seconds
}

// isSlowFromReplication reports whether the distance between brokers explains the latency.
// A commit also waits for a sync, so the disks are the cause if that takes half of its time.
func (r Rates) isSlowFromReplication() bool {
	latency := 0.0
	for _, bound := range []*float64{r.LedgerLatencyP99Seconds, r.LatencyP99Seconds} {
		if bound != nil {
			latency = max(latency, *bound)
		}
	}
	delay := r.ReplicationDelaySeconds
	return latency > maxLatencySeconds && latency <= maxLatencyPerDelay*delay && 2*r.medianSyncSeconds < delay
}
