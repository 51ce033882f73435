package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// membershipChange is a membership that the leader has proposed at index.
type membershipChange struct {
	index   uint64
	version uint64
	// done is nil for a change that the leader made on its own.
	done func(error)
}

// proposeMembership reports whether next entered the log. It requires that the
// replica is serving and has no other change in progress.
func (l *leadership) proposeMembership(next Membership, done func(error)) bool {
	if l.node.ProposeConfChange(&pb.ConfChangeV2{
		// The entry's effect is its context. Raft only requires a change to be listed.
		Changes: []*pb.ConfChangeSingle{{Type: pb.ConfChangeUpdateNode.Enum()}},
		Context: codec.Append(nil, &next),
	}) != nil {
		return false
	}
	l.lastIndex++
	l.change = &membershipChange{index: l.lastIndex, version: next.Version, done: done}
	l.group.markChanged()
	l.group.logInfo("membership proposed", "version", next.Version, "voters", next.listNodes(false), "learners", next.listNodes(true))
	return true
}

func (l *leadership) finishChange() {
	change := l.change
	if change == nil || change.index > l.applier.readyIndex {
		return
	}
	l.change = nil
	if change.done == nil {
		return
	}
	var err error
	if l.group.membership.Version != change.version {
		err = ErrOverloaded // Raft replaced the change with an empty entry.
	}
	l.core.host.Complete(change.done, err)
}

// repairMembership takes at most one step towards the target placement. A
// replica joins as a learner, is promoted once it has caught up, and only then
// does the voter that it replaces leave.
func (l *leadership) repairMembership() {
	targets := l.getTargetMembers()
	for _, plan := range [...]func([]Member) (Membership, bool){l.planRemoval, l.planPromotion, l.planAddition} {
		if next, found := plan(targets); found {
			l.proposeMembership(next, nil)
			return
		}
	}
}

// isLost reports whether the node of id says that it cannot run that replica.
// The report must have been written after the replica's last response to this
// leader; a delayed one could describe a loss that has been repaired.
func (l *leadership) isLost(id ReplicaID) bool {
	report := l.core.getLiveReport(id.Node())
	lastResponseTick := uint64(max(l.startTick, l.responseTicks[id.Node()]))
	if report == nil || !slices.ContainsFunc(report.echoes, func(echo reportEcho) bool {
		return echo.bootNonce == l.core.bootNonce && echo.tick > lastResponseTick
	}) {
		return false
	}
	entry := &report.groups[l.group.id]
	return entry.replica != id && entry.membership.Epoch == l.group.membership.Epoch && entry.membership.Version >= id.addedInVersion()
}

func (l *leadership) planRemoval(targets []Member) (Membership, bool) {
	membership := &l.group.membership
	var surplus, lagging []ReplicaID
	voterCount := 0
	for _, other := range membership.Replicas {
		if !other.Learner {
			voterCount++
		}
		if other.ID == l.state.ID {
			continue // A leader hands over before it is removed.
		}
		node := other.ID.Node()
		isTarget := findMember(targets, node) >= 0
		if l.isLost(other.ID) || other.Learner && (!isTarget || l.core.isDead(node)) {
			return membership.withoutNode(node), true
		}
		if !other.Learner && !isTarget {
			surplus = append(surplus, other.ID)
		}
		if !other.Learner && !l.isCaughtUp(other.ID) {
			lagging = append(lagging, other.ID)
		}
	}
	if voterCount <= l.core.config.Layout.ReplicaCount {
		return Membership{}, false
	}
	// A working voter leaves only if all the others work too.
	for _, id := range surplus {
		if len(lagging) == 0 || l.core.getLiveReport(id.Node()) == nil || len(lagging) == 1 && lagging[0] == id {
			return membership.withoutNode(id.Node()), true
		}
	}
	return Membership{}, false
}

func (l *leadership) planPromotion([]Member) (Membership, bool) {
	for _, other := range l.group.membership.Replicas {
		if other.Learner && l.isCaughtUp(other.ID) {
			return l.group.membership.withReplica(Replica{ID: other.ID}), true
		}
	}
	return Membership{}, false
}

func (l *leadership) planAddition(targets []Member) (Membership, bool) {
	membership := &l.group.membership
	for _, target := range targets {
		if membership.findReplica(target.ID).ID != 0 || len(membership.Replicas) >= maxReplicaCount {
			continue
		}
		if report := l.core.getLiveReport(target.ID); report != nil && report.health != failed {
			learner := Replica{ID: newReplicaID(membership.Version+1, target.ID), Learner: true, BootNonce: report.bootNonce}
			return membership.withReplica(learner), true
		}
	}
	return Membership{}, false
}
