package core

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// manualHost records a Core's effects, and completes its writes only on request.
type manualHost struct {
	Host        // the other methods are never reached
	core        *Core
	sent        []Message
	completions []func()
	finishWrite func()
	lacksFiles  bool
}

func (h *manualHost) Send(_ NodeID, messages []Message)        { h.sent = append(h.sent, messages...) }
func (h *manualHost) WriteLog(_ Stamp, _ []Write, done func()) { h.finishWrite = done }
func (h *manualHost) SetLeader(GroupID, NodeID)                {}
func (h *manualHost) LacksFiles(GroupID) bool                  { return h.lacksFiles }
func (h *manualHost) Apply(_ GroupID, _ *Batch, done func()) {
	h.completions = append(h.completions, done)
}
func (h *manualHost) Complete(done func(error), outcome error) { done(outcome) }
func (h *manualHost) LoadSnapshot(_ GroupID, _ Snapshot, done func(error)) {
	h.completions = append(h.completions, func() { done(nil) })
}

// startCore starts node 1 of a new cluster with one group.
func startCore(replicaCount int) *manualHost {
	layout := Layout{GroupCount: 1, ReplicaCount: replicaCount, Members: buildMembers(replicaCount)}
	h := &manualHost{}
	config := Config{ID: 1, Layout: layout, SnapshotLogSize: 1 << 40, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)}
	h.core = New(config, h, FormatDisk(1, layout), Stamp{})
	h.completeAll()
	return h
}

func (h *manualHost) completeAll() {
	for h.core.Flush(); h.finishWrite != nil || len(h.completions) > 0; h.core.Flush() {
		completions := h.completions
		if h.finishWrite != nil {
			completions = append(completions, h.finishWrite)
		}
		h.completions, h.finishWrite = nil, nil
		for _, complete := range completions {
			complete()
		}
	}
}

func (h *manualHost) advanceTicks(count int) {
	for range count {
		h.core.Tick()
		h.completeAll()
	}
}

func (h *manualHost) receiveRaftMessage(from NodeID, message raftMessage) {
	message.from, message.to = uint64(newReplicaID(1, from)), uint64(newReplicaID(1, 1))
	h.core.Receive(from, []Message{&message})
	h.core.Flush()
}

// finishRecovery answers for nodes 2 and 3, of which 2 has the given term and log.
func (h *manualHost) finishRecovery(term uint64, last Position) {
	request := recoveryRequest{nonce: h.core.groups[0].replica.recovery.nonce}
	h.core.Receive(2, []Message{&recoveryReply{recoveryRequest: request, replica: newReplicaID(1, 2), term: term, last: last}})
	h.core.Receive(3, []Message{&recoveryReply{recoveryRequest: request, replica: newReplicaID(1, 3)}})
	h.completeAll()
}

func (h *manualHost) hasSent(messageType pb.MessageType) bool {
	return slices.ContainsFunc(h.sent, func(message Message) bool {
		sent, ok := message.(*raftMessage)
		return ok && sent.messageType == messageType && !sent.reject
	})
}

func TestRecoveredReplicaRestrictsItsVote(t *testing.T) {
	floor := Position{Term: 4, Index: 20}
	for _, testCase := range []struct {
		name            string
		recovered       bool
		term            uint64
		last            Position
		expectedGranted bool
	}{
		{"still recovering", false, 6, floor, false},
		{"adopted term", true, 5, floor, false},
		{"shorter log", true, 6, Position{Term: 4, Index: 19}, false},
		{"longer log of an older term", true, 6, Position{Term: 3, Index: 99}, false},
		{"later term and log at the floor", true, 6, floor, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			h := startCore(3)
			if testCase.recovered {
				h.finishRecovery(5, floor)
			}
			h.receiveRaftMessage(3, raftMessage{messageType: pb.MsgVote, term: testCase.term, logTerm: testCase.last.Term, index: testCase.last.Index})
			h.advanceTicks(3 * electionTicks)
			if granted := h.hasSent(pb.MsgVoteResp); granted != testCase.expectedGranted || h.hasSent(pb.MsgPreVote) {
				t.Errorf("granted is %t, expected %t; campaigned below the floor: %t", granted, testCase.expectedGranted, h.hasSent(pb.MsgPreVote))
			}
		})
	}
}

func TestVoteRequestWaitsForSync(t *testing.T) {
	h := startCore(3)
	h.finishRecovery(0, Position{})
	h.advanceTicks(2 * electionTicks)
	if h.receiveRaftMessage(2, raftMessage{messageType: pb.MsgPreVoteResp, term: 1}); h.hasSent(pb.MsgVote) {
		t.Error("the vote request left before its term was synced")
	}
	if h.completeAll(); !h.hasSent(pb.MsgVote) {
		t.Error("no vote request left after the sync")
	}
}

func TestPreferredSurvivorCampaignsWithoutRankDelay(t *testing.T) {
	for _, leader := range []NodeID{2, 3} {
		h := startCore(3)
		h.finishRecovery(0, Position{})
		h.core.placement[0] = []Member{{ID: 2}, {ID: 1}, {ID: 3}}
		h.receiveRaftMessage(leader, raftMessage{messageType: pb.MsgHeartbeat, term: 1})
		tickCount := 0
		for h.completeAll(); !h.hasSent(pb.MsgPreVote) && tickCount < 3*electionTicks; tickCount++ {
			h.advanceTicks(1)
		}
		if expected := map[NodeID]int{2: campaignTicks, 3: campaignTicks + rankDelayTicks}[leader]; tickCount != expected {
			t.Errorf("node 1 campaigned %d ticks after the last heartbeat of node %d, expected %d", tickCount, leader, expected)
		}
	}
}

func TestPendingRequestsAreBounded(t *testing.T) {
	propose := func(size int) func(*Core) error {
		return func(c *Core) error { return c.Propose(0, Proposal{Data: make([]byte, size)}) }
	}
	for name, testCase := range map[string]struct {
		submit        func(*Core) error
		expectedCount int
	}{
		"proposal count": {propose(1), maxPendingProposals},
		"proposal size":  {propose(MaxEntrySize), maxPendingProposalSize / MaxEntrySize},
		"read count":     {func(c *Core) error { return c.Read(0, func(error) {}) }, maxPendingReads},
	} {
		t.Run(name, func(t *testing.T) {
			h := startCore(1)
			h.advanceTicks(electionTicks)
			count, err := 0, testCase.submit(h.core)
			for ; err == nil && count <= testCase.expectedCount; err = testCase.submit(h.core) {
				count++
			}
			if count != testCase.expectedCount || !errors.Is(err, ErrOverloaded) {
				t.Errorf("%d requests were accepted before error %v, expected %d before %v", count, err, testCase.expectedCount, ErrOverloaded)
			}
			h.completeAll()
			if err := testCase.submit(h.core); err != nil {
				t.Errorf("a request after the backlog was applied returned %v", err)
			}
		})
	}
}

// electLeader makes node 1 the serving leader of term 1, with the vote of node 2.
func electLeader() *manualHost {
	h := startCore(3)
	h.finishRecovery(0, Position{})
	h.advanceTicks(2 * electionTicks)
	for _, messageType := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp, pb.MsgAppResp} {
		h.receiveRaftMessage(2, raftMessage{messageType: messageType, term: 1, index: 1})
		h.completeAll()
	}
	return h
}

func TestOnlyFollowerLearnsMembershipFromReport(t *testing.T) {
	h := electLeader()
	g := h.core.groups[0]
	next := g.membership.withoutNode(3)
	received := []Message{&report{groups: []groupReport{{membership: next}}}}
	if h.core.Receive(2, received); g.membership.Version == next.Version {
		t.Error("a leader adopted a membership that is not in its log")
	}
	h.receiveRaftMessage(2, raftMessage{messageType: pb.MsgHeartbeat, term: 2})
	if h.core.Receive(2, received); g.membership.Version != next.Version {
		t.Errorf("a follower has membership version %d, expected %d", g.membership.Version, next.Version)
	}
}

func TestProposalWaitsForMembershipChange(t *testing.T) {
	h := electLeader()
	err := errors.Join(h.core.SetMember(Member{ID: 4}, func(error) {}), h.core.Propose(0, Proposal{Data: []byte{1}}))
	state := &h.core.groups[0].replica.state
	if h.completeAll(); err != nil || state.LastIndex != 2 {
		t.Fatalf("the log ends at index %d with error %v, expected the change at index 2", state.LastIndex, err)
	}
	if h.receiveRaftMessage(2, raftMessage{messageType: pb.MsgAppResp, term: 1, index: 2}); state.LastIndex != 3 {
		t.Errorf("the log ends at index %d after the change committed, expected the proposal at index 3", state.LastIndex)
	}
}

func TestLeaderIgnoresLossReportedBeforeLastResponse(t *testing.T) {
	h := electLeader()
	g := h.core.groups[0]
	h.receiveRaftMessage(3, raftMessage{messageType: pb.MsgHeartbeatResp, term: 1})
	responseTick := uint64(h.core.tickCount)
	reportLoss := func(echoedTick uint64) {
		for range 2 * electionTicks {
			h.core.Receive(3, []Message{&report{groups: []groupReport{{membership: g.membership}}, echoes: []reportEcho{{h.core.bootNonce, echoedTick}}}})
			h.receiveRaftMessage(2, raftMessage{messageType: pb.MsgHeartbeatResp, term: 1})
			h.advanceTicks(1)
		}
	}
	if reportLoss(responseTick); g.getLeadership().change != nil {
		t.Error("the leader removes a replica because of a report that may predate its last response")
	}
	if reportLoss(responseTick + 1); g.getLeadership().change == nil {
		t.Error("the leader keeps a replica that a later report calls missing")
	}
}

func TestUnreachableFloorIsLowered(t *testing.T) {
	h := startCore(3)
	h.finishRecovery(5, Position{Term: 4, Index: 20})
	h.advanceTicks(2 * floorReviewTicks)
	h.finishRecovery(0, Position{}) // node 2 has been wiped meanwhile
	if h.advanceTicks(electionTicks); !h.hasSent(pb.MsgPreVote) {
		t.Error("the replica does not campaign, although no log is more recent than its own")
	}
}

func TestEqualRejectionIsSentOncePerTick(t *testing.T) {
	h := startCore(3)
	h.finishRecovery(1, Position{})
	for expectedCount := 1; expectedCount <= 2; expectedCount++ {
		for range 3 {
			h.receiveRaftMessage(2, raftMessage{messageType: pb.MsgApp, term: 1, logTerm: 1, index: 9})
		}
		rejections := slices.DeleteFunc(slices.Clone(h.sent), func(message Message) bool {
			sent, ok := message.(*raftMessage)
			return !ok || !sent.reject
		})
		if h.advanceTicks(1); len(rejections) != expectedCount {
			t.Errorf("%d rejections were sent in %d ticks, expected one per tick", len(rejections), expectedCount)
		}
	}
}

// appendCommitted passes a follower one entry of leader 2, and commits it.
func (h *manualHost) appendCommitted(index uint64, data []byte) {
	h.receiveRaftMessage(2, raftMessage{
		messageType: pb.MsgApp, term: 1, logTerm: min(index-1, 1), index: index - 1, commit: index,
		entries: []*pb.Entry{{Term: new(uint64(1)), Index: new(index), Data: data}},
	})
}

func TestHeldWriteIsNotAcknowledged(t *testing.T) {
	h := startCore(3)
	h.finishRecovery(0, Position{})
	h.core.HoldWrites(true)
	h.appendCommitted(1, []byte("entry"))
	if h.completeAll(); h.hasSent(pb.MsgAppResp) {
		t.Error("the entry was acknowledged while writes were held")
	}
	h.core.HoldWrites(false)
	if h.completeAll(); !h.hasSent(pb.MsgAppResp) {
		t.Error("the entry was not acknowledged after writes were released")
	}
}

func TestFollowerDelaysOnlySmallBacklogWhileItHasLeader(t *testing.T) {
	h := startCore(3)
	h.finishRecovery(0, Position{})
	requireApplied := func(event string, expectedIndex uint64) {
		t.Helper()
		if h.completeAll(); h.core.groups[0].replica.applier.appliedIndex != expectedIndex {
			t.Fatalf("applied index after %s is %d, expected %d", event, h.core.groups[0].replica.applier.appliedIndex, expectedIndex)
		}
	}
	h.appendCommitted(1, []byte("entry"))
	requireApplied("a small entry", 0)
	h.advanceTicks(followerApplyTicks)
	requireApplied("the interval", 1)
	h.appendCommitted(2, make([]byte, followerApplySize))
	requireApplied("a large entry", 2)
	h.appendCommitted(3, []byte("entry"))
	requireApplied("another small entry", 2)
	h.core.ReportDisconnect(2)
	requireApplied("the loss of the leader", 3)
}

func TestReplicaThatLacksFilesCampaignsLast(t *testing.T) {
	h := startCore(3)
	h.lacksFiles = true
	h.finishRecovery(0, Position{})
	if h.advanceTicks(missingFilesDelayTicks); h.hasSent(pb.MsgPreVote) || h.core.buildReport().groups[0].current {
		t.Error("the replica campaigns or offers to lead before those with all files")
	}
	if h.advanceTicks(electionTicks); !h.hasSent(pb.MsgPreVote) {
		t.Error("the replica never campaigns")
	}
}

func TestLeaderThatLacksFilesHandsOver(t *testing.T) {
	h := electLeader()
	g, follower := h.core.groups[0], newReplicaID(1, 2)
	h.core.placement[0] = []Member{{ID: 1}, {ID: 2}, {ID: 3}}
	h.core.Receive(2, []Message{&report{groups: []groupReport{{membership: g.membership, replica: follower, current: true}}}})
	for lacksFiles, expected := range map[bool]ReplicaID{false: 0, true: follower} {
		if h.lacksFiles = lacksFiles; g.getLeadership().chooseSuccessor() != expected {
			t.Errorf("successor with lacksFiles=%t is %d, expected %d", lacksFiles, g.getLeadership().chooseSuccessor(), expected)
		}
	}
}
