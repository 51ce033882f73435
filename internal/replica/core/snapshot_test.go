package core

import (
	"errors"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// snapshotHost ends each SaveSnapshot with saveErr.
type snapshotHost struct {
	*manualHost
	saveErr error
}

func (h *snapshotHost) SaveSnapshot(_ GroupID, done func(SnapshotFile, error)) {
	h.completions = append(h.completions, func() { done(SnapshotFile{ID: 1}, h.saveErr) })
}

func TestLogIsBoundedWhileSnapshotsFail(t *testing.T) {
	const entrySize = 1 << 10
	h := &snapshotHost{startCore(1), errors.New("no space left on device")}
	h.core.host, h.core.config.SnapshotLogSize = h, 4*entrySize
	h.advanceTicks(electionTicks)
	acceptedCount := 0
	for ; acceptedCount < 100 && h.core.Propose(0, Proposal{Data: make([]byte, entrySize)}) == nil; acceptedCount++ {
		h.advanceTicks(1)
	}
	if acceptedCount < 2*4 || acceptedCount > 2*4*maxLogGrowth {
		t.Errorf("%d entries were accepted without a snapshot, expected about %d", acceptedCount, 4*maxLogGrowth)
	}
	if reason := h.core.Status().Groups[0].WaitReason; !strings.Contains(reason, h.saveErr.Error()) {
		t.Errorf("wait reason is %q, expected it to contain %q", reason, h.saveErr)
	}
	h.saveErr = nil
	h.advanceTicks(2 * snapshotRetryTicks)
	if err := h.core.Propose(0, Proposal{Data: make([]byte, entrySize)}); err != nil {
		t.Errorf("a proposal after a saved snapshot returned %v", err)
	}
}

// A broker that has counted an erasure before it got the replica would not purge the entries again.
func TestEmptyReplicaCannotReplayTheLogBeforeAPurge(t *testing.T) {
	h := &snapshotHost{manualHost: startLeader(t, false)}
	h.core.host = h
	r := h.core.groups[0].replica
	// Node 2 stays silent, so the leader keeps entries for it.
	h.receiveRaftMessage(3, raftMessage{messageType: pb.MsgAppResp, term: 2, index: r.log.lastIndex()})
	h.advanceTicks(1)
	h.core.RequireSnapshots([]uint64{r.log.lastIndex()})
	h.advanceTicks(2)
	r.truncateLog()
	if r.state.Snapshot.Index == 0 || r.leadership == nil {
		t.Fatalf("the replica has the snapshot %+v, and leads: %t", r.state.Snapshot, r.leadership != nil)
	}
	if r.log.base.Index == 0 {
		t.Error("the log still starts at the first entry")
	}
}
