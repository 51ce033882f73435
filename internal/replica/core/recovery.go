package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A replica that starts from an unverified disk may have forgotten votes and
// acknowledged entries. It ignores Raft traffic until it has a term and a floor
// that cover whatever it forgot, from one of two sources:
//
//   - A leader appends an entry after the request and commits it. The replica
//     took no part, so a quorum without it holds all earlier entries, and no
//     election that used a forgotten vote can still succeed.
//   - Every other replica answers, and none of them leads. Their highest term
//     and their most recent log then cover all that any of them relied on.
//
// The replica grants no vote in that term. Until its log reaches the floor, it
// neither campaigns nor votes for a candidate whose log ends before the floor.

const (
	recoveryRetryTicks = 2
	// floorReviewTicks is the time without a leader after which a replica asks
	// for a new floor, in case the only log that reached the old one is lost.
	floorReviewTicks = 40
	// markerTimeoutTicks is how long a leader tries to commit a marker before it steps down.
	markerTimeoutTicks = 4 * electionTicks
	// maxRecoveryMarkers bounds the requests that a leader tracks per group.
	maxRecoveryMarkers = 2 * maxReplicaCount
)

// recoveryRound collects the replies to requests that carry one nonce.
type recoveryRound struct {
	nonce   uint64
	replies map[NodeID]*recoveryReply
}

// recoveryMarker is a request that a leader answers once it has committed index.
type recoveryMarker struct {
	node    NodeID
	request recoveryRequest
	index   uint64
	// startTick is the tick count at the proposal.
	startTick int
}

func (r *replica) startRecoveryRound() {
	r.recovery = &recoveryRound{nonce: r.core.newNonce(), replies: map[NodeID]*recoveryReply{}}
	r.sendRecoveryRequests()
	r.concludeFromAllReplies()
}

func (r *replica) tickRecovery() {
	needsNewFloor := r.node != nil && r.state.Floor != Position{} && r.election.silentTicks >= floorReviewTicks
	switch {
	case r.recovery == nil:
		if needsNewFloor && r.core.tickCount%floorReviewTicks == 0 {
			r.startRecoveryRound()
		}
	case !r.state.Recovering && !needsNewFloor:
		r.recovery = nil
	case r.core.tickCount%recoveryRetryTicks == 0:
		r.sendRecoveryRequests()
		r.concludeFromAllReplies()
	}
}

func (r *replica) sendRecoveryRequests() {
	request := &recoveryRequest{group: r.group.id, nonce: r.recovery.nonce}
	for _, other := range r.group.membership.Replicas {
		if other.ID != r.state.ID {
			r.core.send(other.ID.Node(), request, false)
		}
	}
}

func (g *group) answerRecoveryRequest(from NodeID, request recoveryRequest) {
	reply := &recoveryReply{recoveryRequest: request, membership: g.membership}
	if r := g.replica; r != nil {
		reply.term, reply.last = r.state.Term, r.log.lastPosition()
		if r.damage == nil {
			reply.replica = r.state.ID
		}
		if r.node != nil {
			status := r.node.BasicStatus()
			reply.term, reply.leading = status.GetTerm(), status.RaftState == raft.StateLeader
		}
		if r.leadership != nil {
			r.leadership.addRecoveryMarker(from, request)
		}
	}
	g.core.send(from, reply, false)
}

// addRecoveryMarker proposes an empty entry on behalf of request.
func (l *leadership) addRecoveryMarker(node NodeID, request recoveryRequest) {
	isRepeat := slices.ContainsFunc(l.markers, func(marker recoveryMarker) bool {
		return marker.node == node && marker.request == request
	})
	if !isRepeat && len(l.markers) < maxRecoveryMarkers && l.appendEntry(nil) {
		l.markers = append(l.markers, recoveryMarker{node: node, request: request, index: l.lastIndex, startTick: l.core.tickCount})
	}
}

func (l *leadership) answerCommittedMarkers() {
	for len(l.markers) > 0 && l.markers[0].index <= l.applier.readyIndex {
		marker := l.markers[0]
		l.markers = l.markers[1:]
		l.core.send(marker.node, &recoveryReply{
			recoveryRequest: marker.request, membership: l.group.membership, replica: l.state.ID,
			term: l.state.Term, last: Position{Term: l.state.Term, Index: marker.index}, leading: true, committed: true,
		}, false)
	}
}

// isBlockingRecovery reports whether the group would commit again if this leader stepped down. A follower
// with a full or hung disk answers heartbeats, and so keeps a leader that cannot commit a marker without
// the recovering replica. That replica recovers from the replies of all others only if none of them leads.
func (l *leadership) isBlockingRecovery() bool {
	if len(l.markers) == 0 || l.core.tickCount-l.markers[0].startTick < markerTimeoutTicks {
		return false
	}
	voterCount, usableCount := 0, 0
	for _, other := range l.group.membership.Replicas {
		isSelf := other.ID == l.state.ID
		if !isSelf && l.core.getLiveReport(other.ID.Node()) == nil {
			return false
		}
		if !other.Learner {
			voterCount++
		}
		if l.isLiveVoter(other) || isSelf && l.core.getHealth() != failed {
			usableCount++
		}
	}
	// Without a majority of usable disks no successor could commit, and this leader still serves reads.
	return usableCount > voterCount/2
}

// stepDown ends the leadership in its term. Raft has no call for that, so its clock
// advances through two quorum checks, of which the second has seen no response.
func (l *leadership) stepDown() {
	for range 2 * electionTicks / heartbeatTicks {
		if l.node.BasicStatus().RaftState == raft.StateLeader {
			l.node.Tick()
		}
	}
}

func (g *group) receiveRecoveryReply(from NodeID, reply *recoveryReply) {
	g.learnMembership(&reply.membership)
	r := g.replica
	if r == nil || r.recovery == nil || reply.nonce != r.recovery.nonce || reply.membership.Epoch != g.membership.Epoch {
		return
	}
	if reply.committed && r.state.Recovering {
		r.finishRecovery(reply.term, reply.last)
		return
	}
	r.recovery.replies[from] = reply
	r.concludeFromAllReplies()
}

// listSilentNodes returns the nodes whose reply the open round still needs.
// Learners count, because one may be the only witness of its own promotion.
func (r *replica) listSilentNodes() []NodeID {
	var nodes []NodeID
	for _, other := range r.group.membership.Replicas {
		if other.ID != r.state.ID && r.recovery.replies[other.ID.Node()] == nil {
			nodes = append(nodes, other.ID.Node())
		}
	}
	slices.Sort(nodes)
	return nodes
}

func (r *replica) concludeFromAllReplies() {
	if len(r.listSilentNodes()) > 0 {
		return
	}
	var term uint64
	var floor Position
	for _, other := range r.group.membership.Replicas {
		if other.ID == r.state.ID {
			continue
		}
		reply := r.recovery.replies[other.ID.Node()]
		if reply.leading {
			return
		}
		term = max(term, reply.term)
		// The floor must be a log with which some replica can campaign.
		if reply.replica == other.ID && !other.Learner && floor.isBefore(reply.last) {
			floor = reply.last
		}
	}
	if r.state.Recovering {
		r.finishRecovery(term, floor)
		return
	}
	r.recovery = nil
	if floor.isBefore(r.state.Floor) {
		r.state.Floor = floor
		r.clearReachedFloor()
		r.group.persist(nil)
	}
}

func (r *replica) finishRecovery(term uint64, floor Position) {
	r.recovery = nil
	r.state.Recovering, r.state.Floor = false, floor
	r.state.Term, r.state.Vote = max(r.state.Term, term), uint64(r.state.ID)
	r.clearReachedFloor()
	r.group.persist(nil)
	r.group.logInfo("recovery finished", "term", r.state.Term, "floor_index", floor.Index, "last_index", r.state.LastIndex)
	r.startRaft()
}

// clearReachedFloor drops the floor once Raft's own vote rule implies it.
func (r *replica) clearReachedFloor() {
	if r.state.Floor != (Position{}) && !r.log.lastPosition().isBefore(r.state.Floor) {
		r.state.Floor = Position{}
		r.core.reportDue = true
	}
}

// needsRebuild reports whether the leader must replace this replica with a new one.
func (r *replica) needsRebuild() bool {
	return r.damage != nil || r.match.lost && r.match.term == r.state.Term
}

// leaderMatch compares what the leader of one term believes this replica to
// hold with what this process has confirmed. The two differ after a rollback,
// because a leader never lowers a follower's match index.
type leaderMatch struct {
	term uint64
	// confirmedIndex is the highest index that this process has acknowledged.
	confirmedIndex uint64
	// assumedIndex is a lower bound of the leader's match index.
	assumedIndex uint64
	// lost is set if the log lacks an entry at or below assumedIndex.
	lost bool
	// rejectedIndex and rejectedTick describe the last rejection that was sent.
	rejectedIndex uint64
	rejectedTick  int
}

// isRepeatedRejection limits equal rejections to one per tick. Until a heartbeat
// proves the loss, the leader answers each with the same append at once.
func (m *leaderMatch) isRepeatedRejection(response *pb.Message, tick int) bool {
	if response.GetType() != pb.MsgAppResp || !response.GetReject() {
		return false
	}
	isRepeat := m.rejectedIndex == response.GetIndex() && m.rejectedTick == tick
	m.rejectedIndex, m.rejectedTick = response.GetIndex(), tick
	return isRepeat
}

// enterTerm reports whether term is the latest one seen.
func (m *leaderMatch) enterTerm(term uint64) bool {
	if term > m.term {
		*m = leaderMatch{term: term}
	}
	return term == m.term
}

// limitCommitIndex returns heartbeat with a commit index that is safe to apply.
// Raft commits up to a heartbeat's index without comparing any entry.
func (m *leaderMatch) limitCommitIndex(heartbeat *raftMessage) *raftMessage {
	if m.enterTerm(heartbeat.term) {
		m.assumedIndex = max(m.assumedIndex, heartbeat.commit)
		if heartbeat.commit <= m.confirmedIndex {
			return heartbeat
		}
	}
	limited := *heartbeat
	limited.commit = 0
	return &limited
}

// recordResponse notes an append response, and reports whether it is the first proof of a loss.
func (m *leaderMatch) recordResponse(response *pb.Message) bool {
	switch {
	case !m.enterTerm(response.GetTerm()):
	case !response.GetReject():
		m.confirmedIndex = max(m.confirmedIndex, response.GetIndex())
	case response.GetIndex() <= m.assumedIndex && !m.lost:
		m.lost = true
		return true
	}
	return false
}
