package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// stallTicks is the duration of one write, or of one apply batch, at which it counts as hung.
	stallTicks = 16
	// A disk is slow if slowWriteCount writes in a row take slowWriteTicks or more.
	slowWriteTicks = 4
	slowWriteCount = 3
	// degradedTicks is how long a node stays degraded after it recovers, so
	// that leadership does not return between two stalls.
	degradedTicks = 100
	// maxUnsyncedSize is the size of waiting entries at which a leader refuses
	// proposals. Its followers can commit them faster than it stores them.
	maxUnsyncedSize = 64 << 20
)

// health orders nodes by their fitness to lead; lower is better.
type health uint8

const (
	healthy  health = iota
	degraded        // the disk is slow, or the node has just recovered
	failed          // the disk is hung or full, or the node is stopping
)

// logWriter batches the writes of all groups: whatever accumulates during one
// sync forms the next batch.
type logWriter struct {
	// stamp belongs to the last batch that was started.
	stamp  Stamp
	writes []Write
	// writesSize is the size of the entries in writes.
	writesSize int
	// syncedSequence is the last batch that this process has synced, or 0.
	syncedSequence uint64
	// waiters is in the order in which the callbacks must run.
	waiters      []syncWaiter
	inProgress   bool
	elapsedTicks int
	// slowCount is the number of consecutive slow writes.
	slowCount int
	full      bool
	// blockedBySnapshot is set while some replica isBlockedBySnapshot.
	blockedBySnapshot bool
	// held keeps the next batch from starting.
	held bool
}

type syncWaiter struct {
	sequence uint64
	callback func()
}

// SetDiskFull reports whether the disk is too full to accept more entries.
func (c *Core) SetDiskFull(full bool) {
	if c.writer.full != full {
		c.writer.full, c.reportDue = full, true
		c.config.Logger.Warn("free disk space crossed its limit", "full", full)
	}
}

// MarkDegraded makes the node hand its groups to a healthy one, for a cause outside replication.
func (c *Core) MarkDegraded(reason string) { c.markDegraded(reason) }

// HoldWrites delays the next sync while held is true, so that it covers more
// writes. No timeout applies to the delay: the host must end it within a tick.
func (c *Core) HoldWrites(held bool) { c.writer.held = held }

func (w *logWriter) hasRoom() bool { return !w.full && !w.blockedBySnapshot }

func (w *logWriter) isUsable() bool { return w.hasRoom() && w.elapsedTicks < stallTicks }

func (c *Core) getHealth() health {
	switch {
	case c.stopping || !c.writer.isUsable():
		return failed
	case c.tickCount < c.degradedUntilTick:
		return degraded
	}
	return healthy
}

func (c *Core) tickWriter() {
	w := &c.writer
	if w.inProgress {
		if w.elapsedTicks++; w.elapsedTicks == stallTicks {
			c.reportDue = true
		}
	}
	w.blockedBySnapshot = slices.ContainsFunc(c.groups, func(g *group) bool { return g.replica != nil && g.replica.isBlockedBySnapshot() })
	if !w.isUsable() {
		c.markDegraded("the disk is hung or full")
	}
}

func (c *Core) markDegraded(reason string) {
	if c.tickCount >= c.degradedUntilTick {
		c.reportDue = true
		c.config.Logger.Warn("node is degraded and hands its groups over", "reason", reason)
	}
	c.degradedUntilTick = c.tickCount + degradedTicks
}

// persist adds the group's current state and entries to the next batch.
func (g *group) persist(entries []*pb.Entry) {
	state := GroupState{Membership: g.membership}
	if g.replica != nil {
		state.Replica = g.replica.state
	}
	w := &g.core.writer
	w.writes = append(w.writes, Write{Group: g.id, State: state, Entries: entries})
	for _, entry := range entries {
		w.writesSize += len(entry.GetData())
	}
	g.writeSequence = w.stamp.Sequence + 1
}

func (g *group) isSynced() bool { return g.writeSequence <= g.core.writer.syncedSequence }

// runAfterSync calls callback once the group's writes are durable. It requires !isSynced().
func (g *group) runAfterSync(callback func()) {
	g.core.writer.waiters = append(g.core.writer.waiters, syncWaiter{g.writeSequence, callback})
}

func (c *Core) startWrite() {
	w := &c.writer
	if w.inProgress || w.held || len(w.writes) == 0 {
		return
	}
	w.stamp.Sequence++
	writes := w.writes
	w.writes, w.writesSize, w.inProgress = nil, 0, true
	c.host.WriteLog(w.stamp, writes, c.finishWrite)
}

func (c *Core) finishWrite() {
	w := &c.writer
	if w.elapsedTicks < slowWriteTicks {
		w.slowCount = 0
	} else if w.slowCount++; w.slowCount >= slowWriteCount {
		c.markDegraded("the disk is slow")
	}
	w.syncedSequence, w.inProgress, w.elapsedTicks = w.stamp.Sequence, false, 0
	waiters := w.waiters
	w.waiters = nil
	for _, waiter := range waiters {
		if waiter.sequence <= w.syncedSequence {
			waiter.callback()
		} else {
			w.waiters = append(w.waiters, waiter)
		}
	}
}
