package shardstate

import (
	"log/slog"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
)

func TestRebuiltReplicaForgetsItsCheckpoints(t *testing.T) {
	s := testutil.Must(OpenAll(config.NewCluster(), t.TempDir(), slog.New(slog.DiscardHandler)))[0]
	var hashes [2]uint64
	for index := range hashes {
		s.Reset()
		testutil.RequireNoError(t, s.Apply(1, s.BuildCheckpointEntry(time.UnixMilli(int64(1+index))), nil))
		checkpoint, found := s.Checkpoints.WaitForCheckpoint(t.Context(), 1, time.Now())
		testutil.RequireEqual(t, "presence of the checkpoint", found, true)
		hashes[index] = checkpoint.Hash
	}
	if hashes[0] == hashes[1] {
		t.Errorf("two histories both have the hash %x at index 1, expected the second to replace the first", hashes[0])
	}
}
