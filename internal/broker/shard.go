package broker

import (
	"io"
	"log/slog"
	"sync/atomic"

	"github.com/novellastream/chunkpay/internal/feed"
	"github.com/novellastream/chunkpay/internal/ledger"
)

// shard is this broker's copy of one shard. It implements replica.StateMachine.
type shard struct {
	id          uint16
	shardCount  uint16
	ledger      *ledger.Shard
	spool       *feed.Spool
	checkpoints checkpointStore
	// servingChanges counts the changes between serving and not serving. It is
	// odd while this broker serves the shard.
	servingChanges atomic.Uint64
}

func newShard(id, shardCount uint16) *shard {
	return &shard{id: id, shardCount: shardCount, ledger: ledger.NewShard(id, shardCount)}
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
	previousHash := s.ledger.Position().Hash
	if err := s.ledger.Apply(entry, results); err != nil {
		return err
	}
	s.spool.Add(feed.Record{Position: s.ledger.Position(), PreviousHash: previousHash, Entry: ledger.StripTexts(entry)})
	if isCheckpointEntry(entry) {
		appliedIndex, isProposer := proposalContext.(*uint64)
		s.checkpoints.capture(index, s.ledger, isProposer)
		if isProposer {
			*appliedIndex = index
		}
	}
	return nil
}

// Snapshot implements replica.StateMachine.
func (s *shard) Snapshot() io.WriterTo { return singleUseSnapshot{s.ledger.Snapshot(), s.spool} }

// Restore implements replica.StateMachine.
func (s *shard) Restore(snapshot io.Reader) error { return s.ledger.Restore(snapshot) }

// Reset implements replica.StateMachine.
func (s *shard) Reset() { s.ledger.Reset() }

// singleUseSnapshot releases its snapshot once it is written.
type singleUseSnapshot struct {
	snapshot *ledger.Snapshot
	spool    *feed.Spool
}

func (s singleUseSnapshot) WriteTo(writer io.Writer) (int64, error) {
	defer s.snapshot.Release()
	// A restart does not apply the entries in the snapshot again, so the spool
	// must have them. A gap in one spool is no reason to let the log grow.
	if err := s.spool.Sync(); err != nil {
		slog.Error("feed cannot be synced", "error", err)
	}
	return s.snapshot.WriteTo(writer)
}
