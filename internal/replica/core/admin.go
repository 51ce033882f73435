package core

import (
	"fmt"
	"slices"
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
