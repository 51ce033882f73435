package replica

import (
	"context"
	"fmt"
)

// maxPendingInspections bounds the calls of Inspect that wait for one group.
const maxPendingInspections = 1024

// submit runs request on the core, and returns its error or ErrStopped. Another
// goroutine flushes the core, so that a burst of requests to many groups shares
// one sync and one frame per peer.
func (n *Node) submit(request func() error) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.core == nil {
		return ErrStopped
	}
	if !n.flushScheduled {
		n.flushScheduled = true
		n.callbacks.add(func() { n.step(func() { n.flushScheduled = false }) })
	}
	return request()
}

// Propose replicates one entry. It never blocks, and reports the outcome
// through proposal.Done, possibly before it returns.
func (n *Node) Propose(group GroupID, proposal Proposal) {
	if err := n.submit(func() error {
		n.recordEntriesLocked(n.config.ID)
		return n.core.Propose(group, proposal)
	}); err != nil {
		proposal.Done(err)
	}
}

// Read calls read exactly once. With a nil error, the call is on the group's
// apply goroutine, and the state machine has applied every entry that was
// committed before Read was called. It works only on the leader.
func (n *Node) Read(group GroupID, read func(err error)) {
	if err := n.submit(func() error { return n.core.Read(group, read) }); err != nil {
		read(err)
	}
}

// Inspect calls inspect exactly once. With a nil error, the call is on the
// group's apply goroutine. It works on any replica, whose state may be stale.
func (n *Node) Inspect(group GroupID, inspect func(appliedIndex uint64, err error)) {
	if err := n.submit(func() error {
		if !n.core.HasState(group) {
			return fmt.Errorf("node %d has no loaded replica of group %d", n.config.ID, group)
		}
		worker := n.groups[group]
		if worker.pendingInspections.Load() >= maxPendingInspections {
			return ErrOverloaded
		}
		worker.pendingInspections.Add(1)
		worker.tasks.add(func() {
			worker.pendingInspections.Add(-1)
			inspect(worker.appliedIndex, context.Cause(n.lifetime))
		})
		return nil
	}); err != nil {
		inspect(0, err)
	}
}

// Leader returns the node that serves group, or 0. It returns this node only
// while Propose and Read work. It takes no lock.
func (n *Node) Leader(group GroupID) NodeID {
	if int(group) >= len(n.groups) {
		return 0
	}
	return NodeID(n.groups[group].leader.Load())
}

// Status returns the node's view of the cluster. A stopped node lists no group.
func (n *Node) Status() Status {
	status := Status{Node: n.config.ID}
	n.step(func() { status = n.core.Status() })
	return status
}

// MarkDegraded makes the node hand its groups to a healthy one, and decline them for a while.
func (n *Node) MarkDegraded(reason string) { n.step(func() { n.core.MarkDegraded(reason) }) }

// SetLeaderZones moves leadership to the first of zones that can take it. Every node needs the same list.
func (n *Node) SetLeaderZones(zones LeaderZones) { n.step(func() { n.core.SetLeaderZones(zones) }) }

// IsCatchingUp reports whether the node still loads, replays or receives the state of
// some group that it should host. It is true for a stopped node.
func (n *Node) IsCatchingUp() bool {
	isCatchingUp := true
	n.step(func() { isCatchingUp = n.core.IsCatchingUp() })
	return isCatchingUp
}

// SetMember adds member to the cluster, or replaces the member with its ID.
// Replicas then move unaided. It works on the leader of group 0.
func (n *Node) SetMember(ctx context.Context, member Member) error {
	return n.SetMemberAtVersion(ctx, member, 0)
}

// SetMemberAtVersion is SetMember, but returns ErrOverloaded if expectedVersion is neither 0 nor the leader's Status.MembersVersion.
func (n *Node) SetMemberAtVersion(ctx context.Context, member Member, expectedVersion uint64) error {
	return n.submitAndWait(ctx, func(done func(error)) error {
		if err := n.core.CheckMembersVersion(expectedVersion); err != nil {
			return err
		}
		return n.core.SetMember(member, done)
	})
}

// RemoveMember removes a node that hosts no replica. It works on the leader of group 0.
func (n *Node) RemoveMember(ctx context.Context, id NodeID) error {
	return n.submitAndWait(ctx, func(done func(error)) error { return n.core.RemoveMember(id, done) })
}

func (n *Node) submitAndWait(ctx context.Context, request func(done func(error)) error) error {
	result := make(chan error, 1)
	if err := n.submit(func() error { return request(func(err error) { result <- err }) }); err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrUnknownOutcome, ctx.Err())
	case <-n.Done():
		return ErrUnknownOutcome
	}
}
