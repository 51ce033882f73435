package core

import (
	"errors"
	"fmt"
	"io"
	"slices"
)

// NodeID identifies one process that hosts replicas. Zero means no node.
type NodeID uint16

// GroupID identifies one Raft group, from 0 to the group count minus 1.
type GroupID uint16

// Limits on a cluster and on its entries.
const (
	MaxEntrySize   = 4 << 20
	MaxGroupCount  = 1024
	MaxMemberCount = 256
	MaxZoneLength  = 64
)

// StateMachine is the replicated state of one group. A node calls its methods,
// and the callbacks of successful proposals and reads, from one goroutine per group.
type StateMachine interface {
	// Apply applies the committed entry at index. It must be deterministic,
	// and must not modify entry. proposalContext is Proposal.Context on the
	// node that still waits for the entry, and nil everywhere else. An error
	// means that this build cannot interpret the entry, and stops the node.
	Apply(index uint64, entry []byte, proposalContext any) error
	// Snapshot captures the current state quickly. The node calls WriteTo
	// exactly once, from another goroutine, while Apply continues. Until
	// WriteTo returns, the node does not call Snapshot, Restore or Reset.
	Snapshot() io.WriterTo
	// Restore replaces the whole state with a snapshot whose checksum is
	// correct. An error stops the node.
	Restore(snapshot io.Reader) error
	// Reset replaces the whole state with that of a new group.
	Reset()
	// LacksFiles reports whether the state lists files that are still being fetched from
	// other nodes. Unlike the other methods, it is called from any goroutine, and must not block.
	LacksFiles() bool
}

// Proposal is one log entry that waits to be committed.
type Proposal struct {
	// Data is the entry, of 1 to MaxEntrySize bytes. The node owns it from
	// the call to Propose on.
	Data []byte
	// Context is passed to StateMachine.Apply on the proposing node.
	Context any
	// Done is called exactly once, and must not block. With a nil error it is
	// called on the group's apply goroutine, directly after Apply. Otherwise
	// the error is ErrUnknownOutcome, or the entry definitely has no effect.
	Done func(err error)
}

// Errors of proposals and reads. All but ErrUnknownOutcome mean that the
// request had no effect and never will.
var (
	ErrUnknownOutcome = errors.New("leadership was lost with the entry in flight; it may still commit")
	ErrOverloaded     = errors.New("request queue or disk is full")
	ErrStopped        = errors.New("node is stopped")
)

// NotLeaderError reports that this node cannot serve Group now.
type NotLeaderError struct {
	Group GroupID
	// Leader is the last known leader, or 0.
	Leader NodeID
}

func (e NotLeaderError) Error() string {
	if e.Leader == 0 {
		return fmt.Sprintf("group %d has no known leader", e.Group)
	}
	return fmt.Sprintf("group %d is led by node %d", e.Group, e.Leader)
}

// Member is one node of the cluster.
type Member struct {
	ID NodeID `json:"id"`
	// Zone names a failure domain. A group's replicas are spread over zones.
	Zone string `json:"zone,omitempty"`
	// Spare nodes hold replicas only in place of nodes that are unavailable.
	Spare bool `json:"spare,omitempty"`
	// Draining nodes give up all their replicas.
	Draining bool `json:"draining,omitempty"`
}

// Layout describes a new cluster. It is identical on all nodes.
type Layout struct {
	ClusterID    uint64
	GroupCount   int
	ReplicaCount int // 1, 3 or 5
	Members      []Member
}

// Validate returns an error if no cluster can be created from l.
func (l Layout) Validate() error {
	if l.GroupCount < 1 || l.GroupCount > MaxGroupCount {
		return fmt.Errorf("group count %d is outside 1 to %d", l.GroupCount, MaxGroupCount)
	}
	if l.ReplicaCount != 1 && l.ReplicaCount != 3 && l.ReplicaCount != 5 {
		return fmt.Errorf("replica count %d is not 1, 3 or 5", l.ReplicaCount)
	}
	return validateMembers(l.Members, l.ReplicaCount)
}

func validateMembers(members []Member, replicaCount int) error {
	if len(members) > MaxMemberCount {
		return fmt.Errorf("member count %d exceeds %d", len(members), MaxMemberCount)
	}
	usableCount := 0
	for index, member := range members {
		if member.ID == 0 || findMember(members[:index], member.ID) >= 0 {
			return fmt.Errorf("member ID %d is zero or repeated", member.ID)
		}
		if len(member.Zone) > MaxZoneLength {
			return fmt.Errorf("zone of member %d has length %d, maximum %d", member.ID, len(member.Zone), MaxZoneLength)
		}
		if !member.Draining {
			usableCount++
		}
	}
	if usableCount < replicaCount {
		return fmt.Errorf("%d members that are not draining cannot hold %d replicas per group", usableCount, replicaCount)
	}
	return nil
}

// findMember returns the index of id in members, or -1.
func findMember(members []Member, id NodeID) int {
	return slices.IndexFunc(members, func(member Member) bool { return member.ID == id })
}
