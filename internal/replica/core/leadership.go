package core

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3"
)

// Limits on the requests of one group that are accepted and not yet applied.
const (
	maxPendingProposals    = 1024
	maxPendingProposalSize = 32 << 20
	maxPendingReads        = 16384
)

// leadership is the state of a replica during one term as leader.
type leadership struct {
	*replica
	// firstIndex is the first entry of the term, and lastIndex the latest.
	firstIndex, lastIndex uint64

	// queued proposals are not in the log. They wait for a membership change
	// to commit, so that whoever stores a later entry also knows of the change.
	queued []Proposal
	// appended proposals are in the log, in index order, and not yet dispatched.
	appended []indexedProposal
	// The pending totals include requests that wait for the state machine.
	pendingProposalCount, pendingProposalSize, pendingReadCount int

	// A read moves from waiting, into the one open round, and on to confirmed.
	waitingReads   []func(error)
	readRound      readRound
	confirmedReads []readRound

	// startTick is the tick count at the election, and responseTicks that at
	// the last heartbeat response of each follower.
	startTick     int
	responseTicks map[NodeID]int

	writes  writeProgress
	markers []recoveryMarker
	// change is the uncommitted membership change, or nil.
	change *membershipChange

	// transferTarget, unless 0, is the replica that is about to take over.
	transferTarget  ReplicaID
	transferStarted bool
	// transferTicks is the time left for the transfer, or before the next one.
	transferTicks int
	// A follower that has reached recentCommitIndex counts as caught up. It is
	// the commit index of one to two maintenance intervals ago.
	recentCommitIndex, nextRecentCommitIndex uint64
}

type indexedProposal struct {
	Proposal
	index uint64
}

// readRound is the reads that share one ReadIndex request.
type readRound struct {
	id           uint64
	reads        []func(error)
	index        uint64
	elapsedTicks int
}

// isServing accepts a nil receiver, which is not serving.
func (l *leadership) isServing() bool {
	return l != nil && l.applier.appliedIndex >= l.firstIndex && l.transferTarget == 0
}

func (c *Core) getServingLeadership(id GroupID) (*leadership, error) {
	g, err := c.getGroup(id)
	if err != nil {
		return nil, err
	}
	l := g.getLeadership()
	if !l.isServing() {
		return nil, NotLeaderError{Group: id, Leader: g.findLeader()}
	}
	g.markChanged()
	return l, nil
}

// Propose submits proposal to group. If it returns an error, the proposal has
// no effect and its Done is not called.
func (c *Core) Propose(group GroupID, proposal Proposal) error {
	if err := validateEntry(proposal.Data); err != nil {
		return err
	}
	l, err := c.getServingLeadership(group)
	if err != nil {
		return err
	}
	if l.pendingProposalCount >= maxPendingProposals || l.pendingProposalSize >= maxPendingProposalSize ||
		!c.writer.hasRoom() || c.writer.writesSize >= maxUnsyncedSize {
		return ErrOverloaded
	}
	l.pendingProposalCount++
	l.pendingProposalSize += len(proposal.Data)
	l.queued = append(l.queued, proposal)
	return nil
}

func validateEntry(data []byte) error {
	if len(data) == 0 || len(data) > MaxEntrySize {
		return fmt.Errorf("entry size %d is outside 1 to %d bytes", len(data), MaxEntrySize)
	}
	return nil
}

// Read arranges for read(nil) to run on a state machine that has applied every
// entry committed before this call. If it returns an error, read is not called.
func (c *Core) Read(group GroupID, read func(error)) error {
	l, err := c.getServingLeadership(group)
	if err != nil {
		return err
	}
	if l.pendingReadCount >= maxPendingReads {
		return ErrOverloaded
	}
	l.pendingReadCount++
	l.waitingReads = append(l.waitingReads, read)
	return nil
}

// appendEntry reports whether Raft appended data, at lastIndex.
func (l *leadership) appendEntry(data []byte) bool {
	if l.node.Propose(data) != nil {
		return false
	}
	l.lastIndex++
	l.group.markChanged()
	return true
}

// submitRequests passes waiting work to Raft. It requires that Raft has no pending output.
func (l *leadership) submitRequests() {
	l.answerCommittedMarkers()
	l.finishChange()
	if l.change == nil {
		for len(l.queued) > 0 && l.appendEntry(l.queued[0].Data) {
			l.appended = append(l.appended, indexedProposal{Proposal: l.queued[0], index: l.lastIndex})
			l.queued[0], l.queued = Proposal{}, l.queued[1:]
		}
	}
	// A read never joins an open round, whose heartbeats may predate it.
	if len(l.readRound.reads) == 0 && len(l.waitingReads) > 0 {
		l.readRound = readRound{id: l.readRound.id + 1, reads: l.waitingReads}
		l.waitingReads = nil
		l.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, l.readRound.id))
	}
	l.startDrainedTransfer()
}

func (l *leadership) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		if binary.LittleEndian.Uint64(state.RequestCtx) == l.readRound.id && len(l.readRound.reads) > 0 {
			l.readRound.index = state.Index
			l.confirmedReads = append(l.confirmedReads, l.readRound)
			l.readRound.reads = nil
		}
	}
}

func (l *leadership) tick() {
	if l.isBlockingRecovery() {
		l.group.logInfo("leader steps down, so that a replica can recover", "recovering_node", l.markers[0].node)
		l.stepDown()
		return
	}
	l.tickWriteProgress()
	// All groups tick Raft in the same phase, so their heartbeats share a frame.
	if l.core.tickCount%heartbeatTicks == 0 {
		l.node.Tick()
	}
	if l.readRound.elapsedTicks++; l.readRound.elapsedTicks > electionTicks {
		// A membership change can strand a round. The retry has a new ID.
		l.waitingReads = append(l.readRound.reads, l.waitingReads...)
		l.readRound = readRound{id: l.readRound.id}
	}
	isMaintenanceTick := l.core.tickCount%maintenanceIntervalTicks == 0
	if isMaintenanceTick {
		l.recentCommitIndex, l.nextRecentCommitIndex = l.nextRecentCommitIndex, l.state.CommitIndex
	}
	l.tickTransfer(isMaintenanceTick)
	if isMaintenanceTick && l.isServing() && l.change == nil {
		l.repairMembership()
	}
}

// failRequests ends all requests that have not been dispatched. Those that are
// not in the log fail with refusal.
func (l *leadership) failRequests(refusal error) {
	complete := l.core.host.Complete
	for _, proposal := range l.appended {
		complete(proposal.Done, ErrUnknownOutcome)
	}
	for _, proposal := range l.queued {
		complete(proposal.Done, refusal)
	}
	for _, round := range append(l.confirmedReads, l.readRound, readRound{reads: l.waitingReads}) {
		for _, read := range round.reads {
			complete(read, refusal)
		}
	}
	if l.change != nil && l.change.done != nil {
		complete(l.change.done, ErrUnknownOutcome)
	}
}
