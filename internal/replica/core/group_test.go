package core

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestSurvivorsOfAPromotionElectALeader(t *testing.T) {
	learner := newReplicaID(2, 4)
	promote := func(m *Membership) Membership { return m.withReplica(Replica{ID: learner}) }
	for _, testCase := range []struct {
		name             string
		removalVersion   uint64
		change           func(*Membership) Membership
		isLeaderExpected bool
	}{
		{"third voter", 1, promote, true},
		// Node 3 may not know of its removal, and could elect node 2.
		{"voter removed after the learner was added", 3, promote, false},
		{"removal of the leader", 1, func(m *Membership) Membership { return m.withoutNode(2) }, false},
		{"fourth voter", 0, promote, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			h := startCore(3)
			h.finishRecovery(0, Position{})
			g := h.core.groups[0]
			current := g.membership.withReplica(Replica{ID: learner, Learner: true})
			if testCase.removalVersion != 0 {
				current = current.withoutNode(3)
			}
			current.Version = max(learner.addedInVersion(), testCase.removalVersion)
			g.adoptMembership(current)
			// Leader 2 may commit the change, and loses its disk before it tells anybody.
			next := testCase.change(&current)
			h.receiveRaftMessage(2, raftMessage{messageType: pb.MsgApp, term: 1, entries: []*pb.Entry{{
				Term: new(uint64(1)), Index: new(uint64(1)), Type: pb.EntryConfChangeV2.Enum(),
				Data: testutil.Must(proto.Marshal(&pb.ConfChangeV2{Context: codec.Append(nil, &next)})),
			}}})
			h.advanceTicks(3 * electionTicks)
			for _, messageType := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp} {
				h.core.Receive(4, []Message{&raftMessage{messageType: messageType, term: 2, from: uint64(learner), to: uint64(g.replica.state.ID)}})
				h.completeAll()
			}
			testutil.RequireEqual(t, "node 1 has campaigned", h.hasSent(pb.MsgPreVote), true)
			testutil.RequireEqual(t, "node 1 uses the change", g.membership.Version == next.Version, testCase.isLeaderExpected)
			testutil.RequireEqual(t, "node 1 leads", g.getLeadership() != nil, testCase.isLeaderExpected)
		})
	}
}
