// Package shardstate holds a broker's copy of a shard: its ledger, and the files and checkpoints
// that applying the log produces.
package shardstate

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"

	"github.com/novellastream/chunkpay/internal/broker/trace"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/storage/feed"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/internal/storage/references"
	"github.com/novellastream/chunkpay/protocol"
)

// Shard is this broker's copy of one shard. It implements replica.StateMachine.
type Shard struct {
	ID         uint16
	ShardCount uint16
	// History applies the entries, and ledger is its ledger, for reading.
	History     *history.DurableRecorder
	Ledger      *ledger.Shard
	References  *references.SpillSet
	Missing     MissingFiles
	Spool       *feed.Spool
	Checkpoints CheckpointStore
	// Trace receives what the broker answers as the leader. All shards of OpenAll share it, and so its memory.
	Trace *trace.Recorder
	// servingChanges counts the changes between serving and not serving. It is
	// odd while this broker serves the shard.
	servingChanges atomic.Uint64
	// writerID is the op.WriterID of the entries that this broker proposes.
	writerID atomic.Uint64
}

// New returns an empty shard without files.
func New(id, shardCount uint16) *Shard {
	recorder := history.NewDurableRecorder(id, shardCount)
	spills := references.NewSpillSet(id, recorder.Ledger)
	recorder.OnSpill = spills.AddFile
	return &Shard{ID: id, ShardCount: shardCount, History: recorder, Ledger: recorder.Ledger, References: spills, Trace: trace.NewRecorder()}
}

// GetServingChanges returns a counter that increases whenever the result of IsServing changes.
func (s *Shard) GetServingChanges() uint64 { return s.servingChanges.Load() }

// IsServing reports whether this broker leads the shard and answers its requests.
func (s *Shard) IsServing() bool { return s.servingChanges.Load()%2 == 1 }

// SetServing reports whether the value changed. Calls must not be concurrent.
func (s *Shard) SetServing(serving bool) bool {
	changed := serving != s.IsServing()
	if changed {
		s.RenewWriterID()
		s.servingChanges.Add(1)
	}
	return changed
}

// Apply implements replica.StateMachine. A proposalContext of type *ledger.Results receives the
// results of entry, and one of type *uint64 the index of a checkpoint entry.
func (s *Shard) Apply(index uint64, entry []byte, proposalContext any) error {
	results, _ := proposalContext.(*ledger.Results)
	previousHash, previousVersion := s.Ledger.Position().Hash, s.Ledger.Version()
	if err := s.History.Apply(entry, results); err != nil {
		return err
	}
	if s.Ledger.Version() != previousVersion {
		// Earlier entries may hold names, so an erasure deletes their files.
		if err := s.Spool.EndSegment(); err != nil {
			slog.Error("feed cannot be written", "shard", s.ID, "error", err)
		}
	}
	s.Spool.Add(feed.Record{Position: s.Ledger.Position(), PreviousHash: previousHash, Entry: ledger.StripTexts(entry)})
	if isCheckpointEntry(entry) {
		appliedIndex, isProposer := proposalContext.(*uint64)
		s.Checkpoints.capture(index, s.History.Recorder, isProposer)
		if isProposer {
			*appliedIndex = index
		}
	}
	return nil
}

// Snapshot implements replica.StateMachine.
func (s *Shard) Snapshot() io.WriterTo { return singleUseSnapshot{s.History.Snapshot(), s} }

// Restore implements replica.StateMachine.
func (s *Shard) Restore(snapshot io.Reader) error {
	defer s.UpdateMissingFiles(nil)
	s.Checkpoints.reset()
	return s.History.Restore(snapshot)
}

// Reset implements replica.StateMachine.
func (s *Shard) Reset() {
	s.Checkpoints.reset()
	s.History.Reset()
	s.UpdateMissingFiles(nil)
}

// singleUseSnapshot releases its snapshot once it is written.
type singleUseSnapshot struct {
	snapshot *history.Snapshot
	shard    *Shard
}

func (s singleUseSnapshot) WriteTo(writer io.Writer) (int64, error) {
	defer s.snapshot.Release()
	// A restart does not apply the entries in the snapshot again, so their files must be durable first.
	// All replicas write the same files, and so their disks tend to fill at the same time.
	if err := errors.Join(s.shard.History.Flush(), s.shard.References.Flush()); err != nil {
		return 0, fmt.Errorf("the history or the references of shard %d are not stored: %w", s.shard.ID, err)
	}
	// A backup that finds a gap in the spools starts again from a snapshot.
	if err := s.shard.Spool.Sync(); err != nil {
		slog.Error("feed cannot be synced", "shard", s.shard.ID, "error", err)
	}
	return s.snapshot.WriteTo(writer)
}

// ClassifyReplicaError returns a refusal only for errors that rule out an effect.
func ClassifyReplicaError(err error) protocol.Code {
	if err == nil {
		return protocol.CodeOK
	}
	if _, isNotLeader := errors.AsType[replica.NotLeaderError](err); isNotLeader || errors.Is(err, replica.ErrStopped) {
		return protocol.CodeNotLeader
	}
	if errors.Is(err, replica.ErrOverloaded) {
		return protocol.CodeOverloaded
	}
	return protocol.CodeUnknown
}
