package core

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
)

// This file measures whether a replica makes progress, which being elected or reachable does not show.

const (
	// maxLagTicks is how long a follower may take to reach an index that its leader has committed.
	maxLagTicks = 40
	// maxWriteTicks is how long a leader may go without applying one of its waiting entries.
	maxWriteTicks = 60
)

// followerLag compares a follower's commit index with that of its leader.
type followerLag struct {
	// leaderIndex is the leader's latest commit index, and targetIndex an earlier one, set elapsedTicks ago.
	leaderIndex, targetIndex uint64
	elapsedTicks             int
	// hasCaughtUp is false from the replica's start until it first reaches a target.
	hasCaughtUp bool
	// snapshotErr is why the last snapshot of a leader was not stored, or nil.
	snapshotErr error
}

// getLeaderCommitIndex requires an append or a heartbeat. The commit field of a heartbeat is
// limited to what the follower has, so the leader puts its own index into the field index.
func (m *raftMessage) getLeaderCommitIndex() uint64 {
	if m.messageType == pb.MsgHeartbeat {
		return m.index
	}
	return m.commit
}

func (r *replica) recordLeaderCommitIndex(index uint64) {
	if r.lag.leaderIndex = max(r.lag.leaderIndex, index); r.lag.targetIndex == 0 {
		r.lag.targetIndex = index
	}
}

func (r *replica) tickLag() {
	lag := &r.lag
	if lag.elapsedTicks++; lag.targetIndex == 0 || r.state.CommitIndex < lag.targetIndex {
		return
	}
	// After a long way to its target, the follower still lacks all that was committed meanwhile.
	hasCaughtUp := lag.elapsedTicks < maxLagTicks || r.state.CommitIndex >= lag.leaderIndex
	r.core.reportDue = r.core.reportDue || hasCaughtUp != lag.hasCaughtUp
	*lag = followerLag{leaderIndex: lag.leaderIndex, targetIndex: lag.leaderIndex, hasCaughtUp: hasCaughtUp}
}

func (r *replica) isLagging() bool {
	return r.leader != 0 && r.leadership == nil && r.state.CommitIndex < r.lag.leaderIndex && (!r.lag.hasCaughtUp || r.lag.elapsedTicks >= maxLagTicks)
}

func (r *replica) describeLag() string {
	text := fmt.Sprintf("%d entries behind the leader", r.lag.leaderIndex-r.state.CommitIndex)
	if r.lag.snapshotErr != nil {
		text += fmt.Sprintf(": %v", r.lag.snapshotErr)
	}
	return text
}

// RecordSnapshotFailure notes that the host has not stored a leader's snapshot of group.
func (c *Core) RecordSnapshotFailure(group GroupID, cause error) {
	if g, err := c.getGroup(group); err == nil && g.replica != nil {
		g.replica.lag.snapshotErr = cause
	}
}

// writeProgress tracks whether a leader's entries take effect.
type writeProgress struct {
	appliedIndex uint64
	// waitingTicks is the time for which entries have waited and appliedIndex has not changed.
	waitingTicks int
}

func (l *leadership) tickWriteProgress() {
	if index := l.applier.appliedIndex; index != l.writes.appliedIndex || index >= l.lastIndex {
		l.writes = writeProgress{appliedIndex: index}
	} else {
		l.writes.waitingTicks++
	}
}

// describeWriteFailure returns why a serving leader completes no write, or "". It accepts a nil receiver.
func (l *leadership) describeWriteFailure() string {
	switch {
	case !l.isServing():
		return ""
	case !l.core.writer.hasRoom():
		return "the leader's disk is full, and no other replica can take over"
	case l.writes.waitingTicks >= maxWriteTicks:
		return fmt.Sprintf("no write has completed for %.0f s", TickInterval.Seconds()*float64(l.writes.waitingTicks))
	}
	return ""
}
