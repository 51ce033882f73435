package shardstate

import (
	"log/slog"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
)

func TestReplicasComputeTheSameCheckpointAndOnlyTheProposerReports(t *testing.T) {
	const index = 7
	var appliedIndex uint64
	var checkpoints []Checkpoint
	entry := New(0, 1).BuildCheckpointEntry(time.Now())
	for _, proposalContext := range []any{&appliedIndex, nil} {
		s := testutil.Must(OpenAll(config.NewCluster(), t.TempDir(), slog.New(slog.DiscardHandler)))[0]
		testutil.RequireNoError(t, s.Apply(index, entry, proposalContext))
		checkpoint, exists := s.Checkpoints.WaitForCheckpoint(t.Context(), index, time.Now())
		testutil.RequireEqual(t, "checkpoint exists", exists, true)
		testutil.RequireEqual(t, "checkpoint has a report", checkpoint.Report != nil, proposalContext != nil)
		testutil.RequireNoError(t, s.Spool.Close())
		checkpoints = append(checkpoints, checkpoint)
	}
	testutil.RequireEqual(t, "applied index", appliedIndex, index)
	testutil.RequireEqual(t, "hash of the follower", checkpoints[1].Hash, checkpoints[0].Hash)
}

func TestEachPeriodOfServingHasItsOwnCounter(t *testing.T) {
	s := New(0, 1)
	for _, isServing := range []bool{false, true, true, false, true} {
		s.SetServing(isServing)
		testutil.RequireEqual(t, "IsServing", s.IsServing(), isServing)
	}
	testutil.RequireEqual(t, "serving changes", s.GetServingChanges(), 3)
}
