package core

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// group is a node's view of one Raft group.
type group struct {
	core *Core
	id   GroupID
	// membership is the newest committed membership that the node knows.
	// Invariant: it contains replica, and equals replica's Raft configuration.
	membership Membership
	// replica is nil if the node hosts none.
	replica *replica
	// writeSequence is the batch that holds the group's latest write.
	writeSequence   uint64
	publishedLeader NodeID
	changed         bool
}

func (g *group) markChanged() {
	if !g.changed {
		g.changed = true
		g.core.changedGroups = append(g.core.changedGroups, g)
	}
}

func (g *group) logInfo(message string, attributes ...any) {
	g.core.config.Logger.Info(message, append([]any{"group", g.id}, attributes...)...)
}

func (g *group) getLeadership() *leadership {
	if g.replica == nil {
		return nil
	}
	return g.replica.leadership
}

// learnMembership adopts a membership that arrived from a peer, not through the log.
//
// A follower may use any committed configuration, even one ahead of its log:
// each quorum of that configuration contains a replica that holds the entry and
// so refuses to vote for a log that lacks it. A leader or a candidate may not,
// because it would count old acknowledgements or votes towards the new quorum.
func (g *group) learnMembership(next *Membership) {
	if !next.isNewerThan(&g.membership) {
		return
	}
	if next.Epoch == g.membership.Epoch && g.replica != nil && g.replica.isCountingQuorum() {
		return
	}
	g.adoptMembership(*next)
}

// adoptCommittedChanges adopts the memberships among committed entries.
func (g *group) adoptCommittedChanges(entries []*pb.Entry) {
	for _, entry := range entries {
		if entry.GetType() != pb.EntryConfChangeV2 {
			continue
		}
		if next := g.decodeMembership(entry); next.isNewerThan(&g.membership) {
			g.adoptMembership(next)
		}
	}
}

// adoptStoredPromotion adopts the promotion of a third voter that is in the synced log, but not known to be
// committed. Its leader may have committed it and then lost its disk, and one of two voters can elect nobody.
//
// No other change can take its version: each election among two voters needs this replica, which refuses a log
// without the entry. The learner must be the latest change, because both voters then store the entry that added
// it, and so refuse a third voter of an earlier membership.
func (g *group) adoptStoredPromotion() {
	if len(g.membership.listNodes(false)) != 2 || g.membership.findReplica(g.core.config.ID).Learner {
		return
	}
	r := g.replica
	for _, entry := range r.log.getEntries(r.state.CommitIndex, r.state.LastIndex) {
		if entry.GetType() != pb.EntryConfChangeV2 {
			continue
		}
		next := g.decodeMembership(entry)
		if next.Version == g.membership.Version+1 && slices.ContainsFunc(g.membership.Replicas, func(other Replica) bool {
			return other.Learner && other.ID.addedInVersion() == g.membership.Version && slices.Contains(next.Replicas, Replica{ID: other.ID})
		}) {
			g.learnMembership(&next)
			return
		}
	}
}

func (g *group) decodeMembership(entry *pb.Entry) (next Membership) {
	var change pb.ConfChangeV2
	err := proto.Unmarshal(entry.GetData(), &change)
	if err == nil {
		err = codec.Decode(change.GetContext(), &next)
	}
	if err != nil {
		panic(fmt.Sprintf("group %d: membership at index %d is undecodable: %v", g.id, entry.GetIndex(), err))
	}
	return next
}

// adoptMembership switches to next, and creates or deletes the local replica to match.
func (g *group) adoptMembership(next Membership) {
	previous := g.membership
	g.setMembership(next)
	var obsoleteFile SnapshotFile
	switch r := g.replica; {
	case r == nil:
	case next.Epoch != previous.Epoch || !next.contains(r.state.ID):
		g.logInfo("replica deleted", "replica", r.state.ID)
		obsoleteFile = r.state.Snapshot.File
		g.closeReplica()
		g.core.host.LoadSnapshot(g.id, Snapshot{}, func(error) {})
	case r.node != nil:
		for _, change := range previous.listChanges(&next) {
			r.node.ApplyConfChange(change)
		}
	}
	if own := next.findReplica(g.core.config.ID); g.replica == nil && own.BootNonce == g.core.bootNonce {
		g.logInfo("replica created", "replica", own.ID)
		g.startReplica(ReplicaState{ID: own.ID}, nil)
	}
	g.persist(nil)
	if g.replica != nil && previous.findReplica(g.core.config.ID).Learner {
		g.replica.promotionSequence = g.writeSequence
	}
	g.removeSnapshotAfterSync(obsoleteFile)
}

func (g *group) setMembership(next Membership) {
	g.membership = next
	g.addPeers()
	if g.id == 0 {
		g.core.updatePlacement()
	}
	g.core.reportDue = true
	g.markChanged()
}

func (g *group) closeReplica() {
	g.replica.stopRaft()
	g.replica = nil
}

// findLeader returns the node to which requests should go, or 0.
func (g *group) findLeader() NodeID {
	if l := g.getLeadership(); l != nil {
		if l.isServing() {
			return g.core.config.ID
		}
		return l.transferTarget.Node()
	}
	if r := g.replica; r != nil && r.node != nil {
		return r.leader.Node()
	}
	var leader NodeID
	var highestTerm uint64
	for _, p := range g.core.peers {
		if p.report == nil || p.silentTicks >= peerTimeoutTicks {
			continue
		}
		if entry := &p.report.groups[g.id]; entry.servingTerm > highestTerm && entry.membership.Epoch == g.membership.Epoch {
			leader, highestTerm = p.id, entry.servingTerm
		}
	}
	return leader
}

func (g *group) publishLeader() {
	leader := g.findLeader()
	if leader == g.publishedLeader {
		return
	}
	if self := g.core.config.ID; leader == self || g.publishedLeader == self {
		g.core.reportDue = true
	}
	g.publishedLeader = leader
	g.core.host.SetLeader(g.id, leader)
}
