package history

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
)

type nodes = []config.Identity

// injector applies faults, one at a time. Each fault reverts itself, and damages
// the disks of a minority at most.
type injector struct {
	*recorder
	ctx     context.Context
	random  *rand.Rand
	cluster *cluster.Cluster
	admin   *adminclient.Client
	// adminToken authorizes the calls that bypass admin.
	adminToken string
	// upgrade is Options.Upgrade.
	upgrade *Upgrade
	// shuffled holds all brokers, in a new order for each fault.
	shuffled nodes
	// err is the first failure. Once it is set, apply does nothing.
	err error
}

var faults = map[string]func(*injector){
	"kill":     func(n *injector) { n.interrupt(n.drawMinority(), n.cluster.Kill, n.restart) },
	"stop":     func(n *injector) { n.interrupt(n.drawMinority(), n.cluster.Terminate, n.restart) },
	"reboot":   func(n *injector) { n.interrupt(n.drawMinority(), n.powerOff, n.restart) },
	"pause":    func(n *injector) { n.interrupt(n.drawMinority(), n.cluster.Pause, n.cluster.Resume) },
	"isolate":  func(n *injector) { n.interrupt(n.drawMinority(), n.cluster.Isolate, n.cluster.Heal) },
	"wipe":     func(n *injector) { n.damageDisks(n.drawMinority(), n.cluster.WipeDisk) },
	"flip":     func(n *injector) { n.damageDisks(n.drawMinority(), n.flipBits) },
	"truncate": func(n *injector) { n.damageDisks(n.drawMinority(), n.truncateFiles) },

	"kill-gateway":  func(n *injector) { n.interrupt(n.drawGateway(), n.cluster.Kill, n.restart) },
	"pause-gateway": func(n *injector) { n.interrupt(n.drawGateway(), n.cluster.Pause, n.cluster.Resume) },

	"kill-majority": func(n *injector) { n.interrupt(n.shuffled[n.countTolerated():], n.cluster.Kill, n.restart) },
	"isolate-all":   func(n *injector) { n.interrupt(n.shuffled, n.cluster.Isolate, n.cluster.Heal) },

	"kill-all":   func(n *injector) { n.causeOutage(n.cluster.Kill, n.restart) },
	"reboot-all": func(n *injector) { n.causeOutage(n.powerOff, n.restart) },
	"pause-all":  func(n *injector) { n.causeOutage(n.cluster.Pause, n.cluster.Resume) },

	"one-way":       (*injector).blockRandomLinks,
	"split":         (*injector).splitNetwork,
	"split-kill":    (*injector).killInPartition,
	"stale-leader":  (*injector).resumeStaleLeader,
	"kill-repeated": (*injector).killRepeatedly,
	"snapshot":      (*injector).forceSnapshotTransfer,
	"rotate-key":    (*injector).rotateKey,
	"spill":         (*injector).forceSpills,
	"windows":       (*injector).changeWindows,
	"rollback":      (*injector).rollBackDisks,

	"rolling-restart":  (*injector).restartAllInTurn,
	"cluster-writes":   (*injector).copyClusterWrites,
	"rotate-authority": (*injector).rotateAuthority,

	"old-quorum":        func(n *injector) { n.formOldQuorum(n.cluster.Kill) },
	"old-quorum-reboot": func(n *injector) { n.formOldQuorum(n.powerOff) },
}

// partitionFaults need cluster.Options.Partitionable.
var partitionFaults = []string{"isolate", "isolate-all", "one-way", "split", "split-kill", "stale-leader", "old-quorum", "old-quorum-reboot"}

// ListFaults returns the name of every fault.
func ListFaults() []string { return slices.Sorted(maps.Keys(faults)) }

// RemovePartitionFaults returns the names that a cluster without a proxy supports.
func RemovePartitionFaults(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(partitionFaults, name) })
}

func (n *injector) apply(targets nodes, actions ...func(config.Identity) error) {
	for _, action := range actions {
		for _, target := range targets {
			if n.err == nil {
				n.err = action(target)
			}
		}
	}
}

// hold lets the load run, for about as long as a few elections take.
func (n *injector) hold() {
	_ = sleep.For(n.ctx, drawDuration(n.random, 300*time.Millisecond, 2500*time.Millisecond))
}

func (n *injector) countTolerated() int { return n.cluster.Config.ReplicaCount / 2 }

func (n *injector) drawMinority() nodes { return n.shuffled[:1+n.random.IntN(n.countTolerated())] }

func (n *injector) drawGateway() nodes {
	return nodes{drawElement(n.random, n.cluster.ListRole(config.RoleGateway))}
}

// powerOff kills a broker and removes its runtime record, as a reboot does.
// Unlike a real power loss, it keeps the writes that were not synced.
func (n *injector) powerOff(target config.Identity) error {
	return errors.Join(n.cluster.Kill(target), broker.RemoveRuntimeRecord(n.cluster.Config, target.ID))
}

func (n *injector) killOrPowerOff(target config.Identity) error {
	if drawPercent(n.random, 50) {
		return n.powerOff(target)
	}
	return n.cluster.Kill(target)
}

func (n *injector) interrupt(targets nodes, begin, end func(config.Identity) error) {
	n.apply(targets, begin)
	n.hold()
	n.apply(targets, end)
}

// causeOutage stops all brokers for longer than a chain lives, so a window that
// counted the outage would end.
func (n *injector) causeOutage(begin, end func(config.Identity) error) {
	n.apply(n.shuffled, begin)
	// A stop signal takes effect asynchronously, so the outage is recorded from a little later.
	_ = sleep.For(n.ctx, 100*time.Millisecond)
	start := n.readClock()
	_ = sleep.For(n.ctx, n.history.ExpiryWindow+epochLength)
	n.history.Outages = append(n.history.Outages, Interval{Start: start, End: n.readClock()})
	n.apply(n.shuffled, end)
}

func (n *injector) blockLinks(sources, destinations nodes) {
	n.apply(sources, func(source config.Identity) (err error) {
		for _, destination := range destinations {
			err = errors.Join(err, n.cluster.Block(source, destination))
		}
		return err
	})
}

// blockRandomLinks blocks all that a minority sends or all that it receives,
// and then one direction of random other links.
func (n *injector) blockRandomLinks() {
	minority, all := n.drawMinority(), slices.Concat(n.shuffled, n.cluster.ListRole(config.RoleGateway))
	if others := all[len(minority):]; drawPercent(n.random, 50) {
		n.blockLinks(minority, others)
	} else {
		n.blockLinks(others, minority)
	}
	n.hold()
	n.apply(all, n.cluster.Heal)
	for range all {
		if source, destination := drawElement(n.random, all), drawElement(n.random, all); source != destination {
			n.blockLinks(nodes{source}, nodes{destination})
		}
	}
	n.hold()
	n.apply(all, n.cluster.Heal)
}

// partition puts minority and one gateway on one side, and the other nodes on
// the other, so that clients reach both sides.
func (n *injector) partition(minority nodes) {
	inside := slices.Concat(minority, n.drawGateway())
	outside := slices.DeleteFunc(n.cluster.ListNodes(), func(node config.Identity) bool { return slices.Contains(inside, node) })
	n.blockLinks(inside, outside)
	n.blockLinks(outside, inside)
}

func (n *injector) splitNetwork() {
	n.partition(n.drawMinority())
	n.hold()
	n.apply(n.cluster.ListNodes(), n.cluster.Heal)
}

// killInPartition kills brokers that hold entries which they could not commit.
func (n *injector) killInPartition() {
	minority := n.drawMinority()
	n.partition(minority)
	n.waitForWrites(minority)
	n.apply(minority, n.cluster.Kill)
	n.apply(n.cluster.ListNodes(), n.cluster.Heal)
	n.apply(minority, n.restart)
}

// resumeStaleLeader pauses brokers until others have replaced them and taken
// writes, and resumes them where they cannot learn of that.
func (n *injector) resumeStaleLeader() {
	minority := n.drawMinority()
	n.apply(minority, n.cluster.Pause)
	n.partition(minority)
	n.waitForWrites(minority)
	// These reads begin after the writes, and are waiting when the brokers resume.
	var readers sync.WaitGroup
	for _, target := range slices.Concat(n.brokers, n.gateways) {
		for account := range n.logins {
			readers.Go(func() { n.readBalance(n.ctx, account, target, probeTimeout) })
		}
	}
	n.apply(minority, n.cluster.Resume)
	n.hold()
	readers.Wait()
	n.apply(n.cluster.ListNodes(), n.cluster.Heal)
}

// killRepeatedly kills brokers while earlier ones are still starting.
func (n *injector) killRepeatedly() {
	for range 6 {
		n.apply(nodes{drawElement(n.random, n.shuffled)}, n.killOrPowerOff, n.restart)
		_ = sleep.For(n.ctx, drawDuration(n.random, 0, 700*time.Millisecond))
	}
}

// damageDisks restarts targets with damaged disks, and at once forces an election.
func (n *injector) damageDisks(targets nodes, damage func(config.Identity) error) {
	n.apply(targets, n.killOrPowerOff, damage, n.restart)
	n.interrupt(n.shuffled[len(targets):][:1], n.cluster.Kill, n.restart)
}

func (n *injector) rollBackDisks() {
	targets := n.drawMinority()
	n.apply(targets, n.cluster.CopyDisk)
	n.hold()
	n.damageDisks(targets, n.cluster.RestoreDisk)
}

// formOldQuorum builds a majority of which no disk holds the latest writes: the
// brokers in lagging missed them, and those in restored are rolled back to
// before them. Only the brokers in current have them, and those stay down.
func (n *injector) formOldQuorum(stop func(config.Identity) error) {
	count := n.countTolerated()
	lagging, restored, current := n.shuffled[:count], n.shuffled[count:2*count], n.shuffled[2*count:]
	n.apply(lagging, n.cluster.Isolate)
	n.waitForWrites(lagging)
	n.apply(restored, n.cluster.CopyDisk)
	n.waitForWrites(lagging)
	n.apply(slices.Concat(restored, current), stop)
	// The restart discards the messages that the partition held back, which
	// would otherwise deliver the missed writes.
	n.apply(lagging, n.cluster.Kill, n.cluster.Heal, n.restart)
	n.apply(restored, n.cluster.RestoreDisk, n.restart)
	_ = sleep.For(n.ctx, 3*time.Second)
	n.apply(current, n.restart)
}
