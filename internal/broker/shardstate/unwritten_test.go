package shardstate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/internal/storage/references"
	"github.com/novellastream/chunkpay/payword"
)

// openShardWithUnwrittenFiles returns a shard with a closed segment and a spill, and the path
// of a regular file that keeps it from creating the directory directoryName.
func openShardWithUnwrittenFiles(t *testing.T, directoryName string) (s *Shard, blockingPath string) {
	cluster, dataDirectory := config.NewCluster(), t.TempDir()
	cluster.ShardCount = 1
	s = testutil.Must(OpenAll(cluster, dataDirectory, slog.New(slog.DiscardHandler)))[0]
	t.Cleanup(func() { testutil.RequireNoError(t, s.Spool.Close()) })
	blockingPath = filepath.Join(dataDirectory, directoryName)
	testutil.RequireNoError(t, os.WriteFile(blockingPath, nil, 0o600))
	batch := ledger.NewBatch(1)
	batch.Append(&op.Upgrade{Version: op.Version2})
	for number := 0; len(s.Ledger.ListSpills()) == 0; {
		testutil.RequireNoError(t, s.Apply(uint64(number+1), batch.Finish(time.UnixMilli(1e12), ledger.DefaultTariff()), nil))
		batch = ledger.NewBatch(1)
		for end := number + 4096; number < end; number++ {
			batch.Append(&op.Deposit{Account: payword.AccountID{1}, Reference: op.HashReference(fmt.Sprint(number)), Amount: 1, Class: payword.Cash})
		}
	}
	return s, blockingPath
}

func TestSnapshotWaitsForTheFilesOfItsEntries(t *testing.T) {
	for _, directoryName := range []string{"history", "references"} {
		t.Run(directoryName, func(t *testing.T) {
			s, blockingPath := openShardWithUnwrittenFiles(t, directoryName)
			if _, err := s.Snapshot().WriteTo(io.Discard); err == nil {
				t.Error("a snapshot was written before the files of its entries")
			}
			testutil.RequireNoError(t, os.Remove(blockingPath))
			testutil.Must(s.Snapshot().WriteTo(io.Discard))
			testutil.Must(s.History.Store.Read(s.History.GetCatalog().Closed[0]))
			testutil.Must(s.References.Store.Read(s.Ledger.ListSpills(), 0))
		})
	}
}

func TestUnwrittenHistoryIsNotTakenForLost(t *testing.T) {
	s, _ := openShardWithUnwrittenFiles(t, "history")
	if _, err := s.History.ReadFile(s.History.GetCatalog().Closed[0]); !errors.Is(err, durable.ErrUnwritten) {
		t.Errorf("ReadFile returned %v, expected %v", err, durable.ErrUnwritten)
	}
	err := s.History.Repair(t.Context(), func(context.Context, history.Segment) ([]byte, error) {
		t.Error("Repair looks for a file that is in memory, and would record it as lost")
		return nil, os.ErrNotExist
	})
	testutil.RequireEqual(t, "Repair has failed", err != nil, true)
}

func TestUnwrittenSpillIsNotTakenForLost(t *testing.T) {
	s, _ := openShardWithUnwrittenFiles(t, "references")
	if _, err := s.References.ReadNamedFile(references.FormatName(0, s.Ledger.ListSpills()[0].Checksum)); !errors.Is(err, durable.ErrUnwritten) {
		t.Errorf("ReadNamedFile returned %v, expected %v", err, durable.ErrUnwritten)
	}
	err := s.References.Repair(t.Context(), func(context.Context, int, uint64) ([]byte, error) {
		t.Error("Repair looks for a file that is in memory, and would record it as lost")
		return nil, os.ErrNotExist
	})
	testutil.RequireEqual(t, "Repair has failed", err != nil, true)
}
