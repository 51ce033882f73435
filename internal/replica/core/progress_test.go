package core

import (
	"errors"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestLeaderReportsWritesThatDoNotComplete(t *testing.T) {
	h := electLeader()
	requireFailure := func(event, expected string) {
		t.Helper()
		if status := h.core.Status().Groups[0]; !status.Serving || !strings.HasPrefix(status.WriteFailure, expected) || (status.WriteFailure == "") != (expected == "") {
			t.Errorf("after %s, serving is %t and the write failure is %q, expected true and %q", event, status.Serving, status.WriteFailure, expected)
		}
	}
	answerHeartbeats := func() {
		for range maxWriteTicks + 1 {
			h.receiveRaftMessage(2, raftMessage{messageType: pb.MsgHeartbeatResp, term: 1})
			h.advanceTicks(1)
		}
	}
	answerHeartbeats()
	requireFailure("an idle period", "")
	if err := h.core.Propose(0, Proposal{Data: []byte{1}}); err != nil {
		t.Fatal(err)
	}
	answerHeartbeats()
	requireFailure("an entry that no follower stores", "no write has completed for 3 s")
	h.receiveRaftMessage(2, raftMessage{messageType: pb.MsgAppResp, term: 1, index: 2})
	h.completeAll()
	h.advanceTicks(1)
	requireFailure("its commit", "")
	h.core.SetDiskFull(true)
	requireFailure("the disk has filled", "the leader's disk is full")
}

func TestHeartbeatHasTheLeadersCommitIndex(t *testing.T) {
	h := electLeader()
	h.sent = nil
	h.advanceTicks(2 * heartbeatTicks)
	heartbeatCount := 0
	for _, message := range h.sent {
		if sent, isRaft := message.(*raftMessage); isRaft && sent.messageType == pb.MsgHeartbeat && ReplicaID(sent.to).Node() == 3 {
			if heartbeatCount++; sent.getLeaderCommitIndex() != 1 {
				t.Errorf("a heartbeat to a follower without entries has the commit index %d, expected 1", sent.getLeaderCommitIndex())
			}
		}
	}
	if heartbeatCount == 0 {
		t.Error("no heartbeat was sent")
	}
}

func TestFollowerReportsItsLag(t *testing.T) {
	h := startCore(3)
	h.finishRecovery(0, Position{})
	requireReason := func(leaderIndex uint64, tickCount int, expected string) {
		t.Helper()
		for range tickCount {
			h.receiveRaftMessage(2, raftMessage{messageType: pb.MsgHeartbeat, term: 1, index: leaderIndex})
			h.advanceTicks(1)
		}
		if reason, isCurrent := h.core.Status().Groups[0].WaitReason, h.core.buildReport().groups[0].current; reason != expected || isCurrent != (expected == "") {
			t.Errorf("wait reason is %q and current is %t, expected %q", reason, isCurrent, expected)
		}
	}
	requireReason(1, 1, "1 entries behind the leader")
	h.appendCommitted(1, []byte("entry"))
	requireReason(1, 1, "")
	requireReason(300, maxLagTicks/2, "")
	h.core.RecordSnapshotFailure(0, errors.New("no space"))
	requireReason(300, maxLagTicks, "299 entries behind the leader: no space")
}
