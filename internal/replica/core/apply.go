package core

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// maxCurrentBacklogSize is the size of committed, unapplied entries up to which
	// a replica offers to take over as leader.
	maxCurrentBacklogSize = 4 << 20
	// No request waits for a follower's state machine, and the first of several
	// entries incurs the cache misses of all. So a follower applies once in
	// followerApplyTicks, or as soon as followerApplySize bytes are ready.
	followerApplyTicks = 4
	followerApplySize  = 512 << 10
)

// applyProgress tracks the state machine, which runs outside the Core.
type applyProgress struct {
	// loaded is set once the state machine holds the replica's snapshot.
	loaded bool
	// loadCount identifies the latest load; results of earlier work are ignored.
	loadCount int
	// Invariant: appliedIndex <= dispatchedIndex <= readyIndex, which is the
	// last committed entry whose membership change, if any, is in effect.
	appliedIndex, dispatchedIndex, readyIndex uint64
	// busyTicks is the time since the last progress, while entries are dispatched.
	busyTicks int
	// due is true during the tick in which a follower applies, until it has.
	due bool
}

func (p *applyProgress) tick() {
	if p.appliedIndex < p.dispatchedIndex {
		p.busyTicks++
	}
}

func (p *applyProgress) isStalled() bool { return p.busyTicks >= stallTicks }

// Batch is a run of committed entries, followed by reads.
type Batch struct {
	entries []*pb.Entry
	// proposals belong to a subsequence of entries.
	proposals []indexedProposal
	reads     []func(error)
}

// LastIndex returns the index of the last entry, or 0 if there is none.
func (b *Batch) LastIndex() uint64 {
	if len(b.entries) == 0 {
		return 0
	}
	return b.entries[len(b.entries)-1].GetIndex()
}

// Run applies the entries to machine and completes the requests. After an
// error the state machine is unusable, and the caller must call Abort.
func (b *Batch) Run(machine StateMachine) error {
	for _, entry := range b.entries {
		if entry.GetType() != pb.EntryNormal || len(entry.GetData()) == 0 {
			continue
		}
		var proposal Proposal
		isOwn := len(b.proposals) > 0 && b.proposals[0].index == entry.GetIndex()
		if isOwn {
			proposal = b.proposals[0].Proposal
		}
		if err := machine.Apply(entry.GetIndex(), entry.GetData(), proposal.Context); err != nil {
			return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
		}
		if isOwn {
			b.proposals = b.proposals[1:]
			proposal.Done(nil)
		}
	}
	for _, read := range b.reads {
		read(nil)
	}
	return nil
}

// Abort fails the requests that Run has not completed.
func (b *Batch) Abort() {
	for _, proposal := range b.proposals {
		proposal.Done(ErrUnknownOutcome)
	}
	for _, read := range b.reads {
		read(ErrStopped)
	}
}

// dispatchBatch hands the state machine all entries and reads that are ready.
func (r *replica) dispatchBatch() {
	progress := &r.applier
	l := r.leadership
	hasReads := l != nil && len(l.confirmedReads) > 0 && l.confirmedReads[0].index <= progress.readyIndex
	if !progress.loaded || progress.dispatchedIndex == progress.readyIndex && !hasReads {
		return
	}
	isFollowing := l == nil && r.leader != 0
	if isFollowing && !progress.due && r.log.getSize(progress.dispatchedIndex, progress.readyIndex) < followerApplySize {
		return
	}
	progress.due = false
	lastIndex, loadCount := progress.readyIndex, progress.loadCount
	batch := &Batch{entries: r.log.getEntries(progress.dispatchedIndex, lastIndex)}
	progress.dispatchedIndex = lastIndex
	releaseRequests := func() {}
	if l != nil {
		releaseRequests = l.moveRequests(batch, lastIndex)
	}
	r.core.host.Apply(r.group.id, batch, func() {
		releaseRequests()
		if loadCount == progress.loadCount {
			progress.appliedIndex, progress.busyTicks = lastIndex, 0
			r.group.markChanged()
		}
	})
}

// moveRequests moves the requests that lastIndex satisfies into batch. It
// returns the function that takes them off the pending totals.
func (l *leadership) moveRequests(batch *Batch, lastIndex uint64) func() {
	proposalCount, proposalSize := 0, 0
	for proposalCount < len(l.appended) && l.appended[proposalCount].index <= lastIndex {
		proposalSize += len(l.appended[proposalCount].Data)
		proposalCount++
	}
	batch.proposals = append(batch.proposals, l.appended[:proposalCount]...)
	clear(l.appended[:proposalCount])
	l.appended = l.appended[proposalCount:]
	for len(l.confirmedReads) > 0 && l.confirmedReads[0].index <= lastIndex {
		batch.reads = append(batch.reads, l.confirmedReads[0].reads...)
		l.confirmedReads = l.confirmedReads[1:]
	}
	readCount := len(batch.reads)
	return func() {
		l.pendingProposalCount -= proposalCount
		l.pendingProposalSize -= proposalSize
		l.pendingReadCount -= readCount
	}
}

func (r *replica) getApplyBacklogSize() int {
	return r.log.getSize(r.applier.appliedIndex, r.applier.readyIndex)
}

// isCurrent reports whether the replica could serve soon after an election.
func (r *replica) isCurrent() bool {
	return r.node != nil && r.canCampaign() && !r.isLagging() && !r.applier.isStalled() && r.getApplyBacklogSize() <= maxCurrentBacklogSize && !r.lacksFiles()
}

// lacksFiles is also true for an empty learner, whose first snapshot may list files.
func (r *replica) lacksFiles() bool {
	return r.core.host.LacksFiles(r.group.id) || r.state.LastIndex == 0 && r.group.membership.findReplica(r.core.config.ID).Learner
}

// HasState reports whether the state machine of group holds a replica's state.
func (c *Core) HasState(group GroupID) bool {
	g, err := c.getGroup(group)
	return err == nil && g.replica != nil && g.replica.applier.loaded
}
