package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// ReplicaID is the Raft ID of one replica: the membership version that added
// it, followed by 16 bits of node ID. An ID is never reused within an epoch, so
// a node that lost a replica can only return as another one.
type ReplicaID uint64

const (
	nodeIDBits = 16
	// maxReplicaCount leaves room for a move of all 5 replicas at once.
	maxReplicaCount = 16
)

func newReplicaID(version uint64, node NodeID) ReplicaID {
	return ReplicaID(version<<nodeIDBits | uint64(node))
}

// Node returns the node that hosts the replica.
func (id ReplicaID) Node() NodeID { return NodeID(id & (1<<nodeIDBits - 1)) }

func (id ReplicaID) addedInVersion() uint64 { return uint64(id) >> nodeIDBits }

// Replica is one element of a Membership.
type Replica struct {
	ID      ReplicaID
	Learner bool
	// BootNonce names the only process that may create this replica with an
	// empty log. Any later process that lacks the replica has lost it.
	BootNonce uint64
}

// Membership is a configuration of one group. Outside the log, every
// Membership is a committed one, or one that no other can replace (see
// adoptStoredPromotion), so nodes can learn it from any peer. Its slices are immutable.
type Membership struct {
	// Epoch is 0 unless `broker override` of a release up to 0.5.0 has raised it. Logs of different epochs
	// are unrelated.
	Epoch uint64
	// Version increases by 1 with each change, which adds or removes at most one voter.
	Version uint64
	// Invariant: a node has at most one element.
	Replicas []Replica
	// Members lists the nodes of the cluster. Only group 0 has it.
	Members []Member
}

// Transcode implements codec.Value.
func (m *Membership) Transcode(c *codec.Codec) {
	c.Uint64(&m.Epoch)
	c.Uint64(&m.Version)
	for index := range codec.List(c, "replicas", &m.Replicas, maxReplicaCount) {
		replica := &m.Replicas[index]
		c.Uint64((*uint64)(&replica.ID))
		c.Bool(&replica.Learner)
		c.Uint64(&replica.BootNonce)
	}
	for index := range codec.List(c, "members", &m.Members, MaxMemberCount) {
		member := &m.Members[index]
		c.Uint16((*uint16)(&member.ID))
		c.String("zone", &member.Zone, MaxZoneLength)
		c.Bool(&member.Spare)
		c.Bool(&member.Draining)
	}
}

func (m *Membership) isNewerThan(other *Membership) bool {
	return m.Epoch > other.Epoch || m.Epoch == other.Epoch && m.Version > other.Version
}

// findReplica returns the replica that node hosts, or one with ID 0.
func (m *Membership) findReplica(node NodeID) Replica {
	for _, replica := range m.Replicas {
		if replica.ID.Node() == node {
			return replica
		}
	}
	return Replica{}
}

func (m *Membership) contains(id ReplicaID) bool { return m.findReplica(id.Node()).ID == id }

// listNodes returns the nodes that host learners, or those that host voters.
func (m *Membership) listNodes(learner bool) []NodeID {
	var nodes []NodeID
	for _, replica := range m.Replicas {
		if replica.Learner == learner {
			nodes = append(nodes, replica.ID.Node())
		}
	}
	slices.Sort(nodes)
	return nodes
}

// withoutNode returns the next version, in which node hosts no replica.
func (m *Membership) withoutNode(node NodeID) Membership {
	next := *m
	next.Version++
	next.Replicas = slices.DeleteFunc(slices.Clone(m.Replicas), func(replica Replica) bool { return replica.ID.Node() == node })
	return next
}

// withReplica returns the next version, in which replica replaces any other on its node.
func (m *Membership) withReplica(replica Replica) Membership {
	next := m.withoutNode(replica.ID.Node())
	next.Replicas = append(next.Replicas, replica)
	return next
}

func (m *Membership) toConfState() *pb.ConfState {
	state := &pb.ConfState{AutoLeave: new(false)}
	for _, replica := range m.Replicas {
		if replica.Learner {
			state.Learners = append(state.Learners, uint64(replica.ID))
		} else {
			state.Voters = append(state.Voters, uint64(replica.ID))
		}
	}
	return state
}

// listChanges returns the Raft changes that turn m into next. Additions come
// first, so that no intermediate configuration is empty.
func (m *Membership) listChanges(next *Membership) []*pb.ConfChange {
	var changes []*pb.ConfChange
	addChange := func(changeType pb.ConfChangeType, id ReplicaID) {
		changes = append(changes, &pb.ConfChange{Type: changeType.Enum(), NodeId: new(uint64(id))})
	}
	for _, replica := range next.Replicas {
		switch {
		case slices.Contains(m.Replicas, replica):
		case replica.Learner:
			addChange(pb.ConfChangeAddLearnerNode, replica.ID)
		default:
			addChange(pb.ConfChangeAddNode, replica.ID)
		}
	}
	for _, replica := range m.Replicas {
		if !next.contains(replica.ID) {
			addChange(pb.ConfChangeRemoveNode, replica.ID)
		}
	}
	return changes
}
