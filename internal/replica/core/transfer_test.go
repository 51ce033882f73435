package core

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// startLeader returns node 1 as the successor of node 2, by a handover or by an election.
func startLeader(t *testing.T, isHandover bool) *manualHost {
	h := startCore(3)
	h.finishRecovery(0, Position{})
	h.receiveRaftMessage(2, raftMessage{messageType: pb.MsgHeartbeat, term: 1})
	if h.completeAll(); isHandover {
		h.receiveRaftMessage(2, raftMessage{messageType: pb.MsgTimeoutNow, term: 1})
	} else {
		h.advanceTicks(2 * electionTicks)
		h.receiveRaftMessage(3, raftMessage{messageType: pb.MsgPreVoteResp, term: 2})
	}
	h.completeAll()
	h.receiveRaftMessage(3, raftMessage{messageType: pb.MsgVoteResp, term: 2})
	if h.completeAll(); h.core.groups[0].getLeadership() == nil {
		t.Fatalf("node 1 does not lead with isHandover=%t", isHandover)
	}
	return h
}

func TestLeaderKnowsWhetherItWasHandedOver(t *testing.T) {
	for _, expected := range []bool{false, true} {
		if actual := startLeader(t, expected).core.WasHandedOver(0); actual != expected {
			t.Errorf("WasHandedOver returned %t, expected %t", actual, expected)
		}
	}
}

func TestStoppingLeaderWaitsForALaggingFollower(t *testing.T) {
	for followerHealth, expected := range map[health]bool{healthy: true, failed: false} {
		h := startLeader(t, false)
		followerReport := h.core.buildReport()
		followerReport.health = followerHealth
		h.core.Receive(3, []Message{followerReport})
		if h.core.BeginShutdown(); h.core.IsHandingOver() != expected {
			t.Errorf("IsHandingOver returned %t with a follower of health %d, expected %t", !expected, followerHealth, expected)
		}
	}
}
