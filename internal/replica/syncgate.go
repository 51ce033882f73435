package replica

import (
	"slices"
	"time"
)

// syncGate lets one sync cover a whole round. Under load, all leaders propose at
// the same wall time, once per round interval, so the nodes whose entries arrived
// one interval ago are about to send more. The gate delays the write until they
// have. A wrong prediction costs at most a twelfth of the interval.
// journal/decisions/broker-rounds.md has the measurements.
type syncGate struct {
	// interval is Config.RoundInterval. With 0, the gate is always open.
	interval time.Duration
	// slot numbers the current half interval of wall time.
	slot int64
	// sources[age] lists the nodes whose entries arrived in slot-age.
	sources [3][]NodeID
	// deadline ends the delay of the current slot.
	deadline time.Time
}

// recordEntries notes that source has proposed entries, which arrived at now.
func (g *syncGate) recordEntries(source NodeID, now time.Time) {
	if g.interval < 2 {
		return
	}
	if slot := now.UnixNano() / int64(g.interval/2); slot != g.slot {
		for range min(uint64(slot-g.slot), uint64(len(g.sources))) {
			g.sources = [3][]NodeID{g.sources[2][:0], g.sources[0], g.sources[1]}
		}
		g.slot, g.deadline = slot, now.Add(g.interval/12)
	}
	if !slices.Contains(g.sources[0], source) {
		g.sources[0] = append(g.sources[0], source)
	}
}

// findDelay returns how much longer writes should wait, or 0.
func (g *syncGate) findDelay(now time.Time) time.Duration {
	for _, expected := range g.sources[2] {
		if !slices.Contains(g.sources[0], expected) {
			return max(g.deadline.Sub(now), 0)
		}
	}
	return 0
}

// recordEntriesLocked holds or releases the log's writes after source has proposed entries.
func (n *Node) recordEntriesLocked(source NodeID) {
	n.gate.recordEntries(source, time.Now())
	n.updateGateLocked()
}

func (n *Node) updateGateLocked() {
	delay := n.gate.findDelay(time.Now())
	if n.core.HoldWrites(delay > 0); delay > 0 {
		n.gateTimer.Reset(delay)
	} else {
		n.gateTimer.Stop()
	}
}
