package core

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// SetMember adds member to the cluster, or replaces the member with its ID. It
// works on the leader of group 0. If it returns an error, done is not called.
func (c *Core) SetMember(member Member, done func(error)) error {
	return c.proposeMembers(replaceMember(c.members(), member), done)
}

// CheckMembersVersion fails unless expectedVersion is 0 or the MembersVersion of the node's Status.
func (c *Core) CheckMembersVersion(expectedVersion uint64) error {
	if version := c.groups[0].membership.Version; expectedVersion != 0 && version != expectedVersion {
		return fmt.Errorf("%w: the members have version %d, expected %d", ErrOverloaded, version, expectedVersion)
	}
	return nil
}

// CheckMember returns the reason why SetMember refuses member in a cluster of members, or nil.
func CheckMember(members []Member, member Member, replicaCount int) error {
	return validateMembers(replaceMember(members, member), replicaCount)
}

func replaceMember(members []Member, member Member) []Member {
	members = slices.Clone(members)
	if index := findMember(members, member.ID); index >= 0 {
		members[index] = member
		return members
	}
	return append(members, member)
}

// RemoveMember removes a node that hosts no replica, and is otherwise like SetMember.
func (c *Core) RemoveMember(id NodeID, done func(error)) error {
	if _, err := c.getServingLeadership(0); err != nil {
		return err
	}
	index := findMember(c.members(), id)
	if index < 0 {
		return fmt.Errorf("node %d is not a member", id)
	}
	if count := c.countReplicas(id); count > 0 {
		return fmt.Errorf("node %d still hosts %d replicas: drain it first", id, count)
	}
	return c.proposeMembers(slices.Delete(slices.Clone(c.members()), index, index+1), done)
}

func (c *Core) proposeMembers(members []Member, done func(error)) error {
	l, err := c.getServingLeadership(0)
	if err != nil {
		return err
	}
	if err := validateMembers(members, c.config.Layout.ReplicaCount); err != nil {
		return err
	}
	next := l.group.membership
	next.Version, next.Members = next.Version+1, members
	if l.change != nil || !l.proposeMembership(next, done) {
		return fmt.Errorf("%w: group 0 has a membership change in progress", ErrOverloaded)
	}
	return nil
}

// Override makes the local replica the only voter of a group that has no
// leader, in a new epoch. Its whole log commits, followed by firstEntries. Entries
// that only other replicas hold are lost, acknowledged or not, and those
// replicas are rebuilt. done is called once the override is durable, unless
// Override returns an error.
func (c *Core) Override(group GroupID, firstEntries [][]byte, done func(error)) error {
	g, err := c.getGroup(group)
	if err != nil {
		return err
	}
	for _, data := range firstEntries {
		if err := validateEntry(data); err != nil {
			return err
		}
	}
	r := g.replica
	if r == nil || !r.applier.loaded || r.state.LastIndex == 0 && g.membership.findReplica(c.config.ID).Learner {
		return fmt.Errorf("node %d has no usable replica of group %d", c.config.ID, group)
	}
	if r.leader != 0 || g.findLeader() != 0 {
		return fmt.Errorf("group %d has a leader and needs no override", group)
	}
	state := r.state
	state.Term, state.Vote = state.Term+1, 0
	state.Recovering, state.Floor = false, Position{}
	var added []*pb.Entry
	for _, data := range firstEntries {
		state.LastIndex++
		added = append(added, &pb.Entry{Term: new(state.Term), Index: new(state.LastIndex), Data: data})
	}
	entries := append(r.log.getEntries(state.Snapshot.Index, r.state.LastIndex), added...)

	next := g.membership
	// The node ID orders overrides that were made on two nodes independently.
	next.Epoch = (next.Epoch>>nodeIDBits+1)<<nodeIDBits | uint64(c.config.ID)
	next.Version, next.Replicas = next.Version+1, []Replica{{ID: state.ID}}
	c.config.Logger.Warn("operator override", "group", group, "epoch", next.Epoch, "last_index", r.state.LastIndex)
	g.closeReplica()
	g.setMembership(next)
	g.startReplica(state, entries)
	g.persist(added)
	// Peers delete their replicas when they learn the new epoch, so it stays
	// private until this node can no longer forget it.
	c.unsyncedOverrideCount++
	g.runAfterSync(func() {
		c.unsyncedOverrideCount--
		c.reportDue = true
		c.host.Complete(done, nil)
	})
	return nil
}
