package core

import (
	"fmt"
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	maxAppendSize      = 1 << 20
	maxInflightAppends = 256
	maxInflightSize    = 16 << 20
	// maxApplyBacklogSize is the size of committed, unapplied entries at which
	// a follower stops accepting more.
	maxApplyBacklogSize = 256 << 20
	// maintenanceIntervalTicks is the period of log truncation and placement checks.
	maintenanceIntervalTicks = 4
)

// replica is the local member of a group.
type replica struct {
	core  *Core
	group *group
	state ReplicaState
	log   memoryLog
	// node is nil while the replica is recovering or damaged, and once it is closed.
	node *raft.RawNode
	// raftAppliedIndex is the last entry that node has handed out. It may read any later one.
	raftAppliedIndex uint64
	// promotionSequence is the batch that stores the change from learner to voter, or 0.
	promotionSequence uint64
	// leader is the leader of the current term, or 0.
	leader ReplicaID
	// leadership is non-nil exactly while this replica is the leader.
	leadership *leadership
	// recovery is the open round of recovery requests, or nil.
	recovery *recoveryRound
	// damage is the error that made the snapshot unusable, or nil.
	damage error
	match  leaderMatch
	lag    followerLag

	election  electionTimer
	applier   applyProgress
	snapshots snapshotProgress
}

// startReplica creates the group's replica from its stored state and log.
func (g *group) startReplica(state ReplicaState, entries []*pb.Entry) {
	r := &replica{core: g.core, group: g, state: state, log: memoryLog{base: state.Snapshot.Position}}
	r.log.appendEntries(entries)
	g.replica = r
	g.markChanged()
	r.loadSnapshot()
	r.releaseCommittedEntries()
	switch {
	case r.isClosed():
	case state.Recovering:
		r.startRecoveryRound()
	default:
		r.startRaft()
	}
}

func (r *replica) isClosed() bool { return r.group.replica != r }

// raftLogger drops the library's messages, which name no group, and keeps its panics.
type raftLogger struct{ *raft.DefaultLogger }

func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warningf(string, ...any) {}

func (r *replica) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.state.ID),
		ElectionTick:              electionTicks / heartbeatTicks,
		HeartbeatTick:             1,
		Storage:                   raftStorage{r},
		Applied:                   r.state.CommitIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendSize,
		MaxCommittedSizePerReady:  math.MaxInt64, // the entries are in memory already
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightSize,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
	})
	if err != nil {
		panic(fmt.Sprintf("group %d: invalid Raft configuration: %v", r.group.id, err))
	}
	r.node, r.raftAppliedIndex = node, r.state.CommitIndex
	r.election = electionTimer{silentTicks: leaseTicks}
	r.core.reportDue = true
	r.group.markChanged()
}

func (r *replica) stopRaft() {
	r.node, r.leader, r.recovery = nil, 0, nil
	r.endLeadership()
}

func (r *replica) tick() {
	r.tickRecovery()
	r.applier.tick()
	r.tickLag()
	// The groups apply in different ticks, so that no round is delayed by all of them.
	r.applier.due = (r.core.tickCount+int(r.group.id))%followerApplyTicks == 0
	if r.leadership != nil {
		r.leadership.tick()
	} else if r.node != nil {
		r.tickElection()
	}
	if r.core.tickCount%maintenanceIntervalTicks == 0 {
		r.truncateLog()
	}
}

// step passes message to Raft. Raft returns an error only for a response from
// a replica that has been removed, which needs no handling.
func (r *replica) step(message *pb.Message) {
	_ = r.node.Step(message)
	r.group.markChanged()
}

func (r *replica) receiveRaftMessage(message *raftMessage) {
	if r.node == nil || message.to != uint64(r.state.ID) || message.epoch != r.group.membership.Epoch {
		return
	}
	if r.match.lost && message.term == r.match.term {
		// This leader would answer each rejection with the same append, without
		// end. Silence makes it replace the replica, or else lose its quorum.
		return
	}
	switch message.messageType {
	case pb.MsgPreVote, pb.MsgVote:
		if (Position{Term: message.logTerm, Index: message.index}).isBefore(r.state.Floor) {
			return
		}
	case pb.MsgTimeoutNow:
		if !r.canCampaign() {
			return
		}
		r.election.isHandover = true
	case pb.MsgHeartbeat:
		r.recordLeaderContact(message.term)
		r.recordLeaderCommitIndex(message.getLeaderCommitIndex())
		message = r.match.limitCommitIndex(message)
	case pb.MsgHeartbeatResp:
		if r.leadership != nil {
			r.leadership.responseTicks[ReplicaID(message.from).Node()] = r.core.tickCount
		}
	case pb.MsgApp:
		r.recordLeaderContact(message.term)
		r.recordLeaderCommitIndex(message.getLeaderCommitIndex())
		if !r.core.writer.isUsable() || r.getApplyBacklogSize() > maxApplyBacklogSize {
			return
		}
	default:
	}
	r.step(message.toProto())
}

// advance handles all output of Raft, and all requests that have become possible.
func (r *replica) advance() {
	for r.node != nil {
		if r.node.HasReady() {
			r.handleReady(r.node.Ready())
			continue
		}
		if r.leadership == nil {
			break
		}
		if r.leadership.submitRequests(); !r.node.HasReady() {
			break
		}
	}
	if !r.isClosed() {
		r.dispatchBatch()
	}
}

func (r *replica) handleReady(ready raft.Ready) {
	// A vote request waits for the sync of its term. Otherwise a candidate
	// could crash, reuse the term with a shorter log, and count the old votes.
	var afterSync []*pb.Message
	var applyResponses []*pb.Message
	for _, message := range ready.Messages {
		switch message.GetType() {
		case pb.MsgStorageAppend:
			r.storeAppend(message)
			afterSync = append(afterSync, message.GetResponses()...)
		case pb.MsgStorageApply:
			applyResponses = message.GetResponses()
		case pb.MsgVote:
			afterSync = append(afterSync, message)
		case pb.MsgSnap:
			r.sendSnapshot(ReplicaID(message.GetTo()))
		default:
			r.sendRaftMessage(message, isDeferrable(message))
		}
	}
	if ready.SoftState != nil {
		r.changeRole(ready.SoftState)
	}
	r.deliverAfterSync(afterSync)
	if r.leadership != nil {
		r.leadership.confirmReads(ready.ReadStates)
	}
	// Raft hands out only entries that this node has synced. A committed entry
	// is durable on a majority anyway, so the local disk need not hold it up.
	for _, response := range applyResponses {
		r.raftAppliedIndex = response.GetEntries()[len(response.GetEntries())-1].GetIndex()
		r.step(response)
	}
	r.releaseCommittedEntries()
}

// isDeferrable reports whether no request waits for message.
func isDeferrable(message *pb.Message) bool {
	switch message.GetType() {
	case pb.MsgApp:
		return len(message.GetEntries()) == 0 // it mostly announces a commit index
	case pb.MsgHeartbeat, pb.MsgHeartbeatResp:
		return len(message.GetContext()) == 0 // a context belongs to a read
	default:
		return false
	}
}

// releaseCommittedEntries may close the replica, if an entry removes it.
func (r *replica) releaseCommittedEntries() {
	entries := r.log.getEntries(r.applier.readyIndex, r.state.CommitIndex)
	r.applier.readyIndex = r.state.CommitIndex
	r.group.adoptCommittedChanges(entries)
}

// storeAppend updates the state and the log, and writes them unless only the
// commit index changed. That index is stored with the next write.
func (r *replica) storeAppend(message *pb.Message) {
	mustSync := len(message.GetEntries()) > 0 || message.GetSnapshot() != nil
	if message.Term != nil {
		mustSync = mustSync || message.GetTerm() != r.state.Term || message.GetVote() != r.state.Vote
		if message.GetVote() != r.state.Vote && message.GetVote() != 0 {
			r.election.postponeCampaign()
		}
		r.state.Term, r.state.Vote, r.state.CommitIndex = message.GetTerm(), message.GetVote(), message.GetCommit()
	}
	var obsoleteFile SnapshotFile
	if message.GetSnapshot() != nil {
		obsoleteFile = r.installSnapshot()
	}
	r.log.appendEntries(message.GetEntries())
	r.state.LastIndex = r.log.lastIndex()
	r.clearReachedFloor()
	if mustSync {
		r.group.persist(message.GetEntries())
		r.group.removeSnapshotAfterSync(obsoleteFile)
	}
}

// deliverAfterSync delivers messages once all of the group's writes are durable.
func (r *replica) deliverAfterSync(messages []*pb.Message) {
	if len(messages) == 0 {
		return
	}
	for _, message := range messages {
		if message.GetType() == pb.MsgAppResp && r.match.recordResponse(message) {
			r.core.reportDue = true
			r.group.logInfo("log lacks entries that this replica acknowledged", "last_index", r.state.LastIndex, "missing_index", message.GetIndex())
		}
	}
	if r.group.isSynced() {
		r.deliver(messages, false)
	} else {
		r.group.runAfterSync(func() { r.deliver(messages, true) })
	}
}

func (r *replica) deliver(messages []*pb.Message, followsWrite bool) {
	if r.node == nil {
		return
	}
	for _, message := range messages {
		if message.GetTo() == uint64(r.state.ID) {
			r.step(message)
		} else if !r.match.isRepeatedRejection(message, r.core.tickCount) {
			r.sendRaftMessage(message, !followsWrite && message.GetType() == pb.MsgAppResp && !message.GetReject())
		}
	}
}

func (r *replica) sendRaftMessage(message *pb.Message, deferrable bool) {
	sent := newRaftMessage(r.group.id, r.group.membership.Epoch, message)
	if sent.messageType == pb.MsgHeartbeat {
		sent.index = r.state.CommitIndex // see getLeaderCommitIndex
	}
	r.core.send(ReplicaID(message.GetTo()).Node(), sent, deferrable)
}
