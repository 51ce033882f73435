package settings

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// A broker that cannot read from the leader of ShardID takes the newest settings of any broker that it
// reaches. Requiring the read would stop every shard while ShardID is down, when no setting can change.

const (
	// maxCheckAge exceeds the duration of a poll, so only a paused process reaches it.
	maxCheckAge = 10 * time.Second
	// maxConfirmationAge is how long a linearizable read makes a Copy count as current.
	maxConfirmationAge = 2 * pollInterval
	// startupDelay is how long a new process leads a shard before it uses settings that no broker
	// has confirmed. It covers an election of ShardID.
	startupDelay = 3 * time.Second
	// searchInterval limits the calls to other brokers.
	searchInterval = pollInterval / 2
)

// Copy holds the active settings of a broker.
type Copy struct {
	Stamp  uint64
	Record []byte
	// IsConfirmed is true if the broker has just read them from the leader of ShardID.
	IsConfirmed bool
}

// GetCopy returns the zero value until ShardID has been read.
func (s *Store) GetCopy() Copy {
	confirmedAt, settings := s.confirmedAt.Load(), s.active.Load()
	if settings == nil {
		return Copy{}
	}
	return Copy{Stamp: settings.Stamp, Record: settings.record, IsConfirmed: confirmedAt != nil && time.Since(*confirmedAt) < maxConfirmationAge}
}

// IsCurrent reports whether the broker has looked for newer settings since its start, its last pause or its last isolation.
func (s *Store) IsCurrent() bool {
	checkedAt := s.checkedAt.Load()
	return checkedAt != nil && time.Since(*checkedAt) < maxCheckAge
}

func (s *Store) activateLocalCopy() {
	if local := s.Shard.Ledger.Read(&op.GetMetadata{}); len(local.Record) > 0 {
		_ = s.Activate(local.Number, local.Record) // Refresh reports the same error.
	}
}

// fallbackState belongs to Run.
type fallbackState struct {
	searchedAt time.Time
	// idleSince is the time since which the broker has led a shard, and the local copy of ShardID has had entryCount entries.
	idleSince  time.Time
	entryCount uint64
}

// searchOtherCopies follows a failed read that began at startedAt.
func (s *Store) searchOtherCopies(ctx context.Context, fallback *fallbackState, startedAt time.Time) {
	if entryCount := s.Shard.Ledger.Position().EntryCount; entryCount != fallback.entryCount || !s.IsLeader() || fallback.idleSince.IsZero() {
		fallback.idleSince, fallback.entryCount = time.Now(), entryCount
	}
	if time.Since(fallback.searchedAt) < searchInterval {
		return
	}
	fallback.searchedAt = time.Now()
	// A broker that leads no shard may be cut off, and may lead one again before its next poll.
	isLeader, copies := s.IsLeader(), s.ReadCopies(ctx)
	if !isLeader && len(copies) == 0 {
		s.checkedAt.Store(nil)
	}
	isChecked := isLeader && (s.IsCurrent() || time.Since(fallback.idleSince) >= startupDelay)
	for _, other := range copies {
		if (len(other.Record) > 0 || other.IsConfirmed) && s.Activate(other.Stamp, other.Record) == nil {
			isChecked = isChecked || other.IsConfirmed
		}
	}
	if s.activateLocalCopy(); isChecked {
		s.checkedAt.Store(&startedAt)
	}
}
