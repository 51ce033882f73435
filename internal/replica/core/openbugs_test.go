package core

import (
	"errors"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestRebootedReplicaVotesWithOneOtherWhileTheThirdIsDown(t *testing.T) {
	h := startCore(3)
	for range 10 * electionTicks {
		if recovery := h.core.groups[0].replica.recovery; recovery != nil {
			h.core.Receive(2, []Message{&recoveryReply{recoveryRequest: recoveryRequest{nonce: recovery.nonce}, replica: newReplicaID(1, 2)}})
		}
		h.receiveRaftMessage(2, raftMessage{messageType: pb.MsgPreVote, term: 1})
		h.advanceTicks(1)
	}
	var violation error
	if !h.hasSent(pb.MsgPreVoteResp) {
		violation = errors.New(h.core.Status().Groups[0].WaitReason)
	}
	testutil.ExpectBug(t, "K21", violation)
}

func TestSurvivorsOfAPromotionElectALeader(t *testing.T) {
	h := startCore(3)
	h.finishRecovery(0, Position{})
	g, learner := h.core.groups[0], newReplicaID(1, 3)
	g.adoptMembership(g.membership.withReplica(Replica{ID: learner, Learner: true}))
	// Leader 2 commits the promotion of node 3, and loses its disk before it tells anybody.
	promotion := g.membership.withReplica(Replica{ID: learner})
	change := testutil.Must(proto.Marshal(&pb.ConfChangeV2{Context: codec.Append(nil, &promotion)}))
	h.receiveRaftMessage(2, raftMessage{messageType: pb.MsgApp, term: 1, entries: []*pb.Entry{
		{Term: new(uint64(1)), Index: new(uint64(1)), Type: pb.EntryConfChangeV2.Enum(), Data: change},
	}})
	h.advanceTicks(3 * electionTicks)
	testutil.RequireEqual(t, "node 1 has campaigned", h.hasSent(pb.MsgPreVote), true)
	for _, messageType := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp} {
		h.receiveRaftMessage(3, raftMessage{messageType: messageType, term: 2})
		h.completeAll()
	}
	var violation error
	if g.getLeadership() == nil {
		violation = errors.New(h.core.Status().Groups[0].WaitReason)
	}
	testutil.ExpectBug(t, "K22", violation)
}
