package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// transferTimeoutTicks exceeds Raft's own limit of electionTicks.
	transferTimeoutTicks = electionTicks + 2
	drainTicks           = 4
	// transferRetryTicks is the delay after a transfer that timed out.
	transferRetryTicks = 40
)

// isCaughtUp reports whether follower replicates without lag and could serve.
func (l *leadership) isCaughtUp(follower ReplicaID) bool {
	report := l.core.getLiveReport(follower.Node())
	if report == nil || l.core.getPeer(follower.Node()).silentTicks > 3*heartbeatTicks {
		return false
	}
	if entry := &report.groups[l.group.id]; entry.replica != follower || !entry.current {
		return false
	}
	caughtUp := false
	l.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == uint64(follower) {
			caughtUp = progress.State == tracker.StateReplicate && progress.Match >= max(l.recentCommitIndex, l.firstIndex)
		}
	})
	return caughtUp
}

// getTargetMembers returns the members that should host the group now, in
// order of preference for leadership.
func (l *leadership) getTargetMembers() []Member {
	targets := substituteFailedMembers(l.group.id, l.core.placement[l.group.id], l.core.members(), l.core.isDead)
	// A substitute comes last, although it may be in a leader zone.
	return slices.SortedStableFunc(slices.Values(targets), l.core.leaderZones.compareMembers)
}

// isCatchingUp reports whether node, by its report, is not yet a current voter of
// some group that it should host.
func (c *Core) isCatchingUp(node NodeID, received *report) bool {
	for index := range received.groups {
		entry := &received.groups[index]
		if member := entry.membership.findReplica(node); findMember(c.placement[index], node) >= 0 &&
			(member.ID == 0 || member.Learner || entry.replica != member.ID || !entry.current) {
			return true
		}
	}
	return false
}

// IsCatchingUp reports whether this node is not yet a current voter of some group
// that it should host.
func (c *Core) IsCatchingUp() bool { return c.isCatchingUp(c.config.ID, c.buildReport()) }

// isLiveVoter reports whether other is a voter on another node, which is reachable and has not failed.
func (l *leadership) isLiveVoter(other Replica) bool {
	if other.Learner || other.ID == l.state.ID {
		return false
	}
	report := l.core.getLiveReport(other.ID.Node())
	return report != nil && report.health != failed
}

// chooseSuccessor returns the voter that is fitter to lead than this replica,
// by health and then by placement rank, or 0.
func (l *leadership) chooseSuccessor() ReplicaID {
	targets := l.getTargetMembers()
	var best ReplicaID
	bestHealth, bestRank := l.core.getHealth(), getRank(targets, l.core.config.ID)
	if l.applier.isStalled() {
		bestHealth = failed
	} else if l.lacksFiles() {
		bestHealth = max(bestHealth, degraded)
	}
	for _, other := range l.group.membership.Replicas {
		if !l.isLiveVoter(other) {
			continue
		}
		report := l.core.getLiveReport(other.ID.Node())
		rank := getRank(targets, other.ID.Node())
		// A node that is catching up needs its disk and its cores for that, so
		// preference alone moves no leadership to it.
		isPreferred := rank < bestRank && (findMember(targets, l.core.config.ID) < 0 || !l.core.isCatchingUp(other.ID.Node(), report))
		if (report.health < bestHealth || report.health == bestHealth && isPreferred) && l.isCaughtUp(other.ID) {
			best, bestHealth, bestRank = other.ID, report.health, rank
		}
	}
	return best
}

func (l *leadership) tickTransfer(isMaintenanceTick bool) {
	if l.applier.isStalled() && l.applier.appliedIndex >= l.firstIndex {
		l.core.markDegraded("the state machine is stalled")
	}
	if l.transferTicks > 0 {
		if l.transferTicks--; l.transferTicks == 0 && l.transferTarget != 0 {
			l.transferTarget, l.transferStarted, l.transferTicks = 0, false, transferRetryTicks
		}
		return
	}
	if l.core.getHealth() == failed || l.applier.isStalled() || isMaintenanceTick && l.isServing() && l.change == nil {
		if l.transferTarget = l.chooseSuccessor(); l.transferTarget != 0 {
			l.transferTicks = transferTimeoutTicks
		}
	}
}

// startDrainedTransfer hands over once the accepted requests are complete, so
// that none ends as unknown. A node that is not healthy waits only briefly.
func (l *leadership) startDrainedTransfer() {
	if l.transferTarget == 0 || l.transferStarted {
		return
	}
	isDrained := l.pendingProposalCount+l.pendingReadCount == 0 && l.change == nil
	if isDrained || l.core.getHealth() != healthy && l.transferTicks <= transferTimeoutTicks-drainTicks {
		l.transferStarted, l.transferTicks = true, transferTimeoutTicks
		l.node.TransferLeader(uint64(l.transferTarget))
	}
}
