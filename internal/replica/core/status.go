package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
)

// GroupStatus is one node's view of one group.
type GroupStatus struct {
	Group GroupID `json:"group"`
	// Role is "leader", "follower", "candidate", "learner", "recovering", "damaged" or "absent".
	Role   string `json:"role"`
	Leader NodeID `json:"leader"`
	// Serving reports whether this node accepts proposals for the group.
	Serving bool `json:"serving"`
	// WriteFailure says why a serving leader completes no write, or is empty.
	WriteFailure string `json:"write_failure,omitempty"`
	// AtMinimumQuorum is set by a leader that has no voter to spare. If another
	// voter's host then reboots, the group stops until every replica answers.
	AtMinimumQuorum bool `json:"at_minimum_quorum"`
	// CriticalZone is set by a leader if the voters outside that zone are no majority.
	CriticalZone string `json:"critical_zone,omitempty"`
	// WaitReason says why this replica cannot take part, or is empty.
	WaitReason    string   `json:"wait_reason,omitempty"`
	Voters        []NodeID `json:"voters"`
	Learners      []NodeID `json:"learners,omitempty"`
	Term          uint64   `json:"term"`
	LastTerm      uint64   `json:"last_term"`
	LastIndex     uint64   `json:"last_index"`
	CommitIndex   uint64   `json:"commit_index"`
	AppliedIndex  uint64   `json:"applied_index"`
	SnapshotIndex uint64   `json:"snapshot_index"`
}

// Status is one node's view of the cluster.
type Status struct {
	Node    NodeID   `json:"node"`
	Members []Member `json:"members"`
	// MembersVersion increases with each change of Members, and with each move of a replica of group 0.
	MembersVersion uint64        `json:"members_version,omitempty"`
	Groups         []GroupStatus `json:"groups"`
}

// Status returns the node's view of the cluster.
func (c *Core) Status() Status {
	status := Status{Node: c.config.ID, Members: slices.Clone(c.members()), MembersVersion: c.groups[0].membership.Version}
	for _, g := range c.groups {
		status.Groups = append(status.Groups, g.getStatus())
	}
	return status
}

func (g *group) getStatus() GroupStatus {
	status := GroupStatus{
		Group: g.id, Role: "absent", Leader: g.findLeader(),
		Voters: g.membership.listNodes(false), Learners: g.membership.listNodes(true),
	}
	r := g.replica
	if r == nil {
		if g.membership.findReplica(g.core.config.ID).ID != 0 {
			status.WaitReason = "the replica is missing from this disk; waiting for a leader to rebuild it"
		}
		return status
	}
	status.Role, status.Serving, status.WaitReason = r.getRole(), r.leadership.isServing(), r.getWaitReason()
	status.WriteFailure = r.leadership.describeWriteFailure()
	status.AtMinimumQuorum = status.Serving && r.isAtMinimumQuorum(len(status.Voters))
	if status.Serving {
		status.CriticalZone = findCriticalZone(status.Voters, g.core.members())
	}
	status.Term, status.LastTerm, status.LastIndex = r.state.Term, r.log.lastPosition().Term, r.state.LastIndex
	status.CommitIndex, status.AppliedIndex, status.SnapshotIndex = r.state.CommitIndex, r.applier.appliedIndex, r.state.Snapshot.Index
	return status
}

// isAtMinimumQuorum is false in a cluster that is not replicated at all.
func (r *replica) isAtMinimumQuorum(voterCount int) bool {
	followerCount := 0
	for _, other := range r.group.membership.Replicas {
		if other.Learner || other.ID == r.state.ID {
			continue
		}
		if report := r.core.getLiveReport(other.ID.Node()); report != nil && report.groups[r.group.id].replica == other.ID && report.groups[r.group.id].current {
			followerCount++
		}
	}
	return r.core.config.Layout.ReplicaCount > 1 && followerCount <= voterCount/2
}

func (r *replica) getRole() string {
	switch {
	case r.damage != nil:
		return "damaged"
	case r.node == nil:
		return "recovering"
	case r.leadership != nil:
		return "leader"
	case r.group.membership.findReplica(r.core.config.ID).Learner:
		return "learner"
	case r.node.BasicStatus().RaftState == raft.StateFollower:
		return "follower"
	}
	return "candidate"
}

func (r *replica) getWaitReason() string {
	switch {
	case r.damage != nil:
		return fmt.Sprintf("%v; waiting for a leader to rebuild the replica", r.damage)
	case r.state.Recovering && len(r.listSilentNodes()) > 0:
		return fmt.Sprintf("the disk may be old; waiting for a leader, or for nodes %v to answer", r.listSilentNodes())
	case r.state.Recovering:
		return "the disk may be old; waiting for the leader to commit an entry"
	case r.needsRebuild():
		return "the log lacks acknowledged entries; waiting for the leader to rebuild the replica"
	case r.core.writer.full:
		return "the disk is full"
	case r.isBlockedBySnapshot():
		return fmt.Sprintf("no snapshot can be saved: %v", r.snapshots.saveErr)
	case r.snapshots.replaceFile && r.snapshots.saveErr != nil:
		return fmt.Sprintf("the snapshot is damaged, and cannot be saved again: %v", r.snapshots.saveErr)
	case r.core.writer.blockedBySnapshot:
		return "no snapshot of another shard can be saved"
	case !r.core.writer.isUsable():
		return "a log write is stalled"
	case !r.applier.loaded:
		return fmt.Sprintf("loading the snapshot at index %d", r.state.Snapshot.Index)
	case r.state.Floor != Position{}:
		return fmt.Sprintf("catching up to index %d of term %d", r.state.Floor.Index, r.state.Floor.Term)
	case r.leader == 0:
		return fmt.Sprintf("no leader; waiting for a majority of nodes %v", r.group.membership.listNodes(false))
	case r.group.membership.findReplica(r.core.config.ID).Learner || r.promotionSequence > r.core.writer.syncedSequence:
		// Until this node has stored its promotion, the leader may be the only
		// one that knows of it, and the rebuild is not complete.
		return "catching up as a learner"
	case r.leadership != nil && !r.leadership.isServing():
		return "leadership is changing"
	case r.isLagging():
		return r.describeLag()
	}
	return r.leadership.describeWriteFailure()
}
