package core

import pb "go.etcd.io/raft/v3/raftpb"

const (
	// diskStallTicks is the duration of one write at which the disk counts as hung.
	diskStallTicks = 16
	// diskProbationTicks is how long a node stays degraded after its disk
	// recovers, so that leadership does not return between two stalls.
	diskProbationTicks = 100
)

// health orders nodes by their fitness to lead; lower is better.
type health uint8

const (
	healthy health = iota
	degraded
	failed // the disk is hung or full, or the node is stopping
)

// logWriter batches the writes of all groups: whatever accumulates during one
// sync forms the next batch.
type logWriter struct {
	// stamp belongs to the last batch that was started.
	stamp  Stamp
	writes []Write
	// syncedSequence is the last batch that this process has synced, or 0.
	syncedSequence uint64
	// waiters is in the order in which the callbacks must run.
	waiters        []syncWaiter
	inProgress     bool
	elapsedTicks   int
	probationTicks int
	full           bool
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

func (w *logWriter) isUsable() bool { return !w.full && w.elapsedTicks < diskStallTicks }

func (c *Core) getHealth() health {
	switch {
	case c.stopping || !c.writer.isUsable():
		return failed
	case c.writer.probationTicks > 0:
		return degraded
	}
	return healthy
}

func (c *Core) tickWriter() {
	w := &c.writer
	if w.inProgress {
		if w.elapsedTicks++; w.elapsedTicks == diskStallTicks {
			c.reportDue = true
			c.config.Logger.Warn("log write is stalled", "duration", diskStallTicks*TickInterval)
		}
	}
	if w.isUsable() {
		w.probationTicks = max(w.probationTicks-1, 0)
	} else {
		w.probationTicks = diskProbationTicks
	}
}

// persist adds the group's current state and entries to the next batch.
func (g *group) persist(entries []*pb.Entry) {
	state := GroupState{Membership: g.membership}
	if g.replica != nil {
		state.Replica = g.replica.state
	}
	w := &g.core.writer
	w.writes = append(w.writes, Write{Group: g.id, State: state, Entries: entries})
	g.writeSequence = w.stamp.Sequence + 1
}

func (g *group) isSynced() bool { return g.writeSequence <= g.core.writer.syncedSequence }

// runAfterSync calls callback once the group's writes are durable. It requires !isSynced().
func (g *group) runAfterSync(callback func()) {
	g.core.writer.waiters = append(g.core.writer.waiters, syncWaiter{g.writeSequence, callback})
}

func (c *Core) startWrite() {
	w := &c.writer
	if w.inProgress || len(w.writes) == 0 {
		return
	}
	w.stamp.Sequence++
	writes := w.writes
	w.writes, w.inProgress = nil, true
	c.host.WriteLog(w.stamp, writes, c.finishWrite)
}

func (c *Core) finishWrite() {
	w := &c.writer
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
