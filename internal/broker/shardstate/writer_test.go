package shardstate

import (
	"log/slog"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// An audit can commit the first entry of a new leader.
func TestCheckpointEntryNamesEachNewWriterOnce(t *testing.T) {
	s := testutil.Must(OpenAll(config.NewCluster(), t.TempDir(), slog.New(slog.DiscardHandler)))[0]
	defer func() { testutil.RequireNoError(t, s.Spool.Close()) }()
	batch := ledger.NewBatch(s.ShardCount)
	batch.Append(&op.Upgrade{Version: op.Version5})
	testutil.RequireNoError(t, s.Apply(1, batch.Finish(time.Now(), ledger.DefaultTariff()), nil))
	writers := map[op.WriterID]bool{}
	for index := uint64(2); index < 5; index++ {
		s.SetServing(true)
		first := s.BuildCheckpointEntry(time.Now())
		testutil.RequireNoError(t, s.Apply(index, first, nil))
		_, exists := s.Checkpoints.WaitForCheckpoint(t.Context(), index, time.Now())
		testutil.RequireEqual(t, "existence of the checkpoint", exists, true)
		testutil.RequireEqual(t, "size of the next entry", len(s.BuildCheckpointEntry(time.Now())), ledger.NewBatch(1).Size())
		writers[s.Ledger.LastWriter()] = true
		s.SetServing(false)
	}
	testutil.RequireEqual(t, "count of writers", len(writers), 3)
}
