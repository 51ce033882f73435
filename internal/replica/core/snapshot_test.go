package core

import (
	"errors"
	"strings"
	"testing"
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
