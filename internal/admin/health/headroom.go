package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/novellastream/chunkpay/internal/base/sys/utilization"
	"github.com/novellastream/chunkpay/internal/config"
)

// maxUtilization is the threshold of the alerts ResourceNearlyFull and ZoneLossWouldNotFit.
const maxUtilization = 0.9

// Utilization is the share of one resource that is in use.
type Utilization struct {
	Resource string  `json:"resource"`
	Ratio    float64 `json:"ratio"`
	// Location names a host, or in Headroom.AfterLoss the zone or host that is lost.
	Location string `json:"location"`
}

func (u *Utilization) format() string {
	return fmt.Sprintf("%.0f%% of %s", 100*u.Ratio, cmp.Or(map[string]string{"cpu": "CPU"}[u.Resource], u.Resource))
}

// Headroom describes the hosts of one role. A nil value is not known.
type Headroom struct {
	// Tightest is the fullest resource of any host.
	Tightest *Utilization `json:"tightest"`
	// AfterLoss is the fullest resource of the remaining hosts together, after the worst loss of one zone.
	AfterLoss *Utilization `json:"after_loss"`
}

func keepHigher(highest **Utilization, candidate Utilization) {
	if *highest == nil || candidate.Ratio > (*highest).Ratio {
		*highest = &candidate
	}
}

// measureHeadroom assumes that the use of movingResources passes from a lost zone to all other
// hosts. A host without a zone counts as one by itself.
func measureHeadroom(hosts []*probe, movingResources ...string) (headroom Headroom) {
	type usage struct{ used, capacity float64 }
	for _, resource := range []string{"connections", "cpu", "disk", "memory"} {
		var total usage
		zones := map[string]float64{} // The capacity of each.
		for _, host := range hosts {
			ratio, exists := host.metrics[host.address].values[series{utilization.MetricName, resource}]
			if !exists {
				continue
			}
			keepHigher(&headroom.Tightest, Utilization{resource, ratio, host.name})
			if lacksKeys, _ := host.metrics.sumValues("chunkpay_gateway_lacks_login_keys"); lacksKeys > 0 {
				continue // It keeps its own viewers, and takes no others.
			}
			// A gateway host's connection limit follows its cores.
			size, _ := host.metrics.sumValues("chunkpay_gateway_connection_limit")
			size = max(size, 1)
			zone := host.name
			if host.zone != "" {
				zone = "zone " + host.zone
			}
			total.used += ratio * size
			// A host without the ledger passes its viewers to the others.
			if lacksLedger, _ := host.metrics.sumValues("chunkpay_gateway_lacks_ledger"); lacksLedger == 0 {
				zones[zone], total.capacity = zones[zone]+size, total.capacity+size
			}
		}
		if len(zones) > 1 && slices.Contains(movingResources, resource) {
			for _, zone := range slices.Sorted(maps.Keys(zones)) {
				keepHigher(&headroom.AfterLoss, Utilization{resource, total.used / (total.capacity - zones[zone]), zone})
			}
		}
	}
	return headroom
}

func (r *Report) checkHeadroom(role config.Role, headroom Headroom, advice string) {
	tightest, afterLoss := headroom.Tightest, headroom.AfterLoss
	if tightest == nil {
		return
	}
	level, state := OK, tightest.format()+" on "+tightest.Location
	if afterLoss != nil {
		state += fmt.Sprintf("; without %s, %s", afterLoss.Location, afterLoss.format())
	}
	// evaluateGateways reports connections.
	if tightest.Ratio > maxUtilization && tightest.Resource != "connections" {
		level = Warning
		r.addAdvisory(fmt.Sprintf("Nearly full: %s on %s.", tightest.format(), tightest.Location), "", advice)
	} else if afterLoss != nil && afterLoss.Ratio > maxUtilization {
		level = Warning
		r.addAdvisory(fmt.Sprintf("The loss of %s would not fit: the other %ss would need %s.", afterLoss.Location, role, afterLoss.format()), "", advice)
	}
	r.addComponent(roleHeadroom, string(role)+" load", "", level, state)
}
