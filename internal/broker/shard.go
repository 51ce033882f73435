package broker

import (
	"errors"
	"io"
	"log/slog"
	"sync/atomic"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/feed"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/internal/storage/references"
)

// shard is this broker's copy of one shard. It implements replica.StateMachine.
type shard struct {
	id         uint16
	shardCount uint16
	// history applies the entries, and ledger is its ledger, for reading.
	history     *history.Keeper
	ledger      *ledger.Shard
	references  *references.Keeper
	missing     missingFiles
	spool       *feed.Spool
	checkpoints checkpointStore
	retirements retirementTable
	quotes      quoteTable
	// servingChanges counts the changes between serving and not serving. It is
	// odd while this broker serves the shard.
	servingChanges atomic.Uint64
}

func newShard(id, shardCount uint16) *shard {
	keeper := history.NewKeeper(id, shardCount)
	spills := references.NewKeeper(id, keeper.Ledger)
	keeper.OnSpill = spills.AddFile
	return &shard{id: id, shardCount: shardCount, history: keeper, ledger: keeper.Ledger, references: spills}
}

func (s *shard) isServing() bool { return s.servingChanges.Load()%2 == 1 }

// setServing reports whether the value changed. Calls must not be concurrent.
func (s *shard) setServing(serving bool) bool {
	changed := serving != s.isServing()
	if changed {
		s.servingChanges.Add(1)
	}
	return changed
}

// Apply implements replica.StateMachine.
func (s *shard) Apply(index uint64, entry []byte, proposalContext any) error {
	var results *ledger.Results
	if p, isProposal := proposalContext.(*proposal); isProposal {
		results = &p.results
	}
	previousHash, previousVersion := s.ledger.Position().Hash, s.ledger.Version()
	if err := s.history.Apply(entry, results); err != nil {
		return err
	}
	if s.ledger.Version() != previousVersion {
		// Earlier entries may hold names, so an erasure deletes their files.
		if err := s.spool.EndSegment(); err != nil {
			slog.Error("feed cannot be written", "shard", s.id, "error", err)
		}
	}
	s.spool.Add(feed.Record{Position: s.ledger.Position(), PreviousHash: previousHash, Entry: ledger.StripTexts(entry)})
	if isCheckpointEntry(entry) {
		appliedIndex, isProposer := proposalContext.(*uint64)
		s.checkpoints.capture(index, s.history.Recorder, isProposer)
		if isProposer {
			*appliedIndex = index
		}
	}
	return nil
}

// Snapshot implements replica.StateMachine.
func (s *shard) Snapshot() io.WriterTo { return singleUseSnapshot{s.history.Snapshot(), s} }

// Restore implements replica.StateMachine.
func (s *shard) Restore(snapshot io.Reader) error {
	defer s.updateMissingFiles(nil)
	return s.history.Restore(snapshot)
}

// Reset implements replica.StateMachine.
func (s *shard) Reset() {
	s.history.Reset()
	s.updateMissingFiles(nil)
}

// singleUseSnapshot releases its snapshot once it is written.
type singleUseSnapshot struct {
	snapshot *history.Snapshot
	shard    *shard
}

func (s singleUseSnapshot) WriteTo(writer io.Writer) (int64, error) {
	defer s.snapshot.Release()
	// A restart does not apply the entries in the snapshot again, so the spool, the
	// history and the spills must have them. Other brokers have these too, so a failure
	// is no reason to let the log grow.
	if err := errors.Join(s.shard.spool.Sync(), s.shard.history.Flush(), s.shard.references.Flush()); err != nil {
		slog.Error("feed, history or references cannot be synced", "error", err)
	}
	return s.snapshot.WriteTo(writer)
}
