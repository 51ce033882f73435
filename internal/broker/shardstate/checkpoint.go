package shardstate

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/history"
)

const (
	// maxCheckpoints limits the checkpoints of a shard that are kept or being computed.
	maxCheckpoints         = 8
	checkpointPollInterval = 2 * time.Millisecond
)

// A checkpoint entry is a log entry with no operation but an op.SetWriter. Every replica that
// applies one hashes its state, so the hashes belong to the same log index.
func isCheckpointEntry(entry []byte) bool { return ledger.IsEmptyEntry(entry) }

// BuildCheckpointEntry returns an entry that makes every replica compute a Checkpoint.
func (s *Shard) BuildCheckpointEntry(now time.Time) []byte {
	batch := ledger.NewBatch(s.ShardCount)
	s.AppendWriter(batch, s.Ledger.Version())
	return batch.Finish(now, ledger.DefaultTariff())
}

// Checkpoint summarizes one replica's state after the entry at Index.
type Checkpoint struct {
	Index uint64
	Hash  uint64
	// Report is set only on the replica that proposed the entry. Equal hashes imply equal reports.
	Report *ledger.Report
}

// CheckpointStore keeps the most recent checkpoints of one shard.
type CheckpointStore struct {
	mutex          sync.Mutex
	computingCount int
	completed      []Checkpoint
	// resetCount tells a checkpoint that was being computed at a reset from later ones.
	resetCount int
}

// reset discards all checkpoints. After an override by release 0.5.0, another entry can have the index of one.
func (s *CheckpointStore) reset() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.completed = nil
	s.resetCount++
}

// capture computes the checkpoint of state in the background. It skips the
// checkpoint if too many are being computed, as when a long log is replayed.
func (s *CheckpointStore) capture(index uint64, state *history.Recorder, includeReport bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.computingCount == maxCheckpoints {
		return
	}
	s.computingCount++
	snapshot, resetCount := state.Snapshot(), s.resetCount
	go func() {
		checkpoint := Checkpoint{Index: index, Hash: snapshot.Hash()}
		if includeReport {
			checkpoint.Report = new(snapshot.Report())
		}
		snapshot.Release()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.computingCount--; resetCount == s.resetCount {
			s.completed = append(s.completed[max(0, len(s.completed)+1-maxCheckpoints):], checkpoint)
		}
	}()
}

// WaitForCheckpoint returns the checkpoint at index. It returns false if ctx
// ends, or if none is being computed at applyDeadline or later.
func (s *CheckpointStore) WaitForCheckpoint(ctx context.Context, index uint64, applyDeadline time.Time) (Checkpoint, bool) {
	for {
		s.mutex.Lock()
		completed, computing := s.completed, s.computingCount > 0
		s.mutex.Unlock()
		if position := slices.IndexFunc(completed, func(c Checkpoint) bool { return c.Index == index }); position >= 0 {
			return completed[position], true
		}
		if ctx.Err() != nil || !computing && time.Now().After(applyDeadline) {
			return Checkpoint{}, false
		}
		time.Sleep(checkpointPollInterval)
	}
}
