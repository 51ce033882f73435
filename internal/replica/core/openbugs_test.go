package core

import (
	"errors"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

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
