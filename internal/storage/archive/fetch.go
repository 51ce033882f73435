package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/feed"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// shortRoundDuration is about the time from an open to its first redemption.
	shortRoundDuration = 100 * time.Millisecond
	// fetchRetryTimeout is long enough for an election.
	fetchRetryTimeout = 10 * time.Second
	fetchRetryDelay   = 200 * time.Millisecond
)

// Source is a running cluster. adminclient.FeedClient implements it and documents the methods.
type Source interface {
	ReadEntries(ctx context.Context, shard uint16, after ledger.Position) (records []byte, current *ledger.Position, err error)
	ReadSnapshot(ctx context.Context, shard uint16, consume func(ledger.Position, io.Reader) error) error
	ReadHistoryFile(ctx context.Context, shard uint16, segment history.Segment) ([]byte, error)
	ReadSpill(ctx context.Context, shard uint16, name string) ([]byte, error)
	ReadNames(ctx context.Context, shard uint16) ([]byte, error)
	ReadOpenItems(ctx context.Context, shard uint16) ([]byte, error)
	ReadRecentItems(ctx context.Context, shard uint16, after ledger.Position) ([]byte, error)
}

// shardFetcher downloads the entries, recent notes and snapshots of one shard, and knows how current they are.
type shardFetcher struct {
	*shardDirectory
	entries  *entryStore
	notes    *noteStore
	restored restoredState
	// mutex admits one fetch at a time, and guards notesEnd and the writes to noteStore.recentNotes.
	mutex sync.Mutex
	// notesEnd is the position up to which this process has fetched recent notes, or nil.
	notesEnd *ledger.Position
	// observeNotes, which mutex guards too, is the argument of [Writer.ObserveRecentNotes], or nil.
	observeNotes func(FileInfo, []byte)
	// currentAsOf is the start of the last successful fetch, in Unix nanoseconds.
	currentAsOf atomic.Int64
	// refusal is set from a refused snapshot until the next successful fetch. It can be read while the disk hangs.
	refusal atomic.Pointer[refusal]
	// requiresDescent is set by an import that must keep every archived entry, even if a restore has discarded it.
	requiresDescent bool
	// historyTimeline is the number of the last timeline for whose start the history files have been fetched.
	historyTimeline atomic.Uint64
}

// Fetch archives, durably, every entry that was committed before the call.
func (w *Writer) Fetch(ctx context.Context, source Source) error {
	return w.fetchAllShards(ctx, source, make([]error, len(w.shards)))
}

// fetchAllShards is Fetch, and stores the result of each shard in shardErrors.
func (w *Writer) fetchAllShards(ctx context.Context, source Source, shardErrors []error) error {
	// A downloaded snapshot needs one more round, for the entries of other shards
	// that it depends on. The shards end up to a round apart, so rounds also
	// repeat for as long as they are slow and become faster.
	previousDuration := time.Duration(math.MaxInt64)
	for complete, converged := false, false; !complete || !converged; {
		start := time.Now()
		var startCount int
		_ = w.editManifest(func(*manifest) { startCount = w.downloadEventCount }) // changes nothing, so it cannot fail
		err := forEachShard(w.shards, func(shard *shardArchive) error {
			shardErrors[shard.id] = w.fetchShard(ctx, source, shard)
			return shardErrors[shard.id]
		})
		if err != nil {
			return err
		}
		err = w.editManifest(func(content *manifest) {
			complete = w.downloadEventCount == startCount
			content.Incomplete = content.Incomplete && !complete
		})
		if err != nil {
			return err
		}
		duration := time.Since(start)
		converged, previousDuration = duration <= shortRoundDuration || duration > previousDuration/2, duration
	}
	return w.storeShardEnds()
}

// forEachShard calls run concurrently, and returns the first error.
func forEachShard[Shard any](shards []Shard, run func(Shard) error) error {
	var group errgroup.Group
	for _, shard := range shards {
		group.Go(func() error { return run(shard) })
	}
	return group.Wait()
}

func (w *Writer) fetchShard(ctx context.Context, source Source, shard *shardArchive) error {
	if err := w.storeInventories(); err != nil {
		return err
	}
	shard.fetcher.mutex.Lock()
	defer shard.fetcher.mutex.Unlock()
	var target *ledger.Position
	start := time.Now()
	deadline := start.Add(fetchRetryTimeout)
	for {
		policy := retry.Policy{InitialDelay: fetchRetryDelay, MaxDelay: fetchRetryDelay, Timeout: time.Until(deadline)}
		current, err := retry.Do(ctx, policy, func() (*ledger.Position, error) {
			current, err := shard.fetcher.fetchEntries(ctx, source)
			if hasCode(err, protocol.CodeNotFound) {
				current, err = w.startTimeline(ctx, source, shard)
				target = nil
			}
			if !hasCode(err, protocol.CodeUnavailable) {
				err = retry.Permanent(err)
			}
			return current, err
		})
		if err != nil {
			return fmt.Errorf("archive shard %d: %w", shard.id, err)
		} else if current != nil {
			// Followers do not extend the deadline: ticks give them new entries for ever.
			target, deadline = cmp.Or(target, current), time.Now().Add(fetchRetryTimeout)
		}
		if _, end := shard.entries.findReadableEnd(); target != nil && end.EntryCount >= target.EntryCount {
			shard.fetcher.currentAsOf.Store(start.UnixNano())
			shard.fetcher.refusal.Store(nil)
			return nil
		}
	}
}

func hasCode(err error, codes ...protocol.Code) bool {
	failure, isFailure := errors.AsType[*protocol.Error](err)
	return isFailure && slices.Contains(codes, failure.Reason)
}

// fetchEntries makes one request, and returns the shard's position if the leader answered.
func (s *shardFetcher) fetchEntries(ctx context.Context, source Source) (*ledger.Position, error) {
	timeline, end := s.entries.findReadableEnd()
	records, current, err := readVerifiedEntries(ctx, source, s.id, end)
	if err != nil {
		return nil, err
	}
	// Entries never wait for their notes. A later fetch stores those that this one misses,
	// and until then a restore lowers its cutoff.
	if _ = s.fetchRecentNotes(ctx, source, end, current); len(records) == 0 {
		return current, nil
	}
	if err := errors.Join(timeline.log.Append(records), timeline.log.Sync()); err != nil {
		return nil, err
	}
	return current, s.entries.editInventory(func() { timeline.extend(timeline.log.End()) })
}

// readVerifiedEntries is source.ReadEntries, but fails unless all records continue the hash chain from after.
func readVerifiedEntries(ctx context.Context, source Source, shard uint16, after ledger.Position) ([]byte, *ledger.Position, error) {
	records, current, err := source.ReadEntries(ctx, shard, after)
	if size, _ := feed.MeasureRun(records, after); err == nil && size != len(records) {
		return nil, nil, fmt.Errorf("only %d of %d received bytes are valid records after entry %d", size, len(records), after.EntryCount)
	}
	return records, current, err
}

// startTimeline continues from the state of the last restore, or else downloads a snapshot, and returns its position.
func (w *Writer) startTimeline(ctx context.Context, source Source, shard *shardArchive) (*ledger.Position, error) {
	if err := shard.fetcher.findRecentRefusal(); err != nil {
		return nil, err
	}
	if file, isCopied, err := shard.fetcher.copyRestoredState(ctx, source); err != nil {
		return nil, err
	} else if isCopied {
		return &file.Position, w.addTimeline(shard, file)
	}
	// The replay precedes the download, because the brokers keep the entries after a snapshot only briefly.
	archived, err := w.replayOutline(ctx, shard)
	if err != nil {
		return nil, err
	}
	file, err := shard.fetcher.downloadSnapshot(ctx, source)
	if err != nil {
		return nil, err
	}
	outline, err := w.readOutline(shard, file)
	if err == nil {
		err = w.checkSnapshot(shard, &archived, &outline)
	}
	if err == nil {
		// A restore starts from the last listed snapshot, and would credit the deposits of a missing spill again.
		err = shard.spills.fetchMissingSpills(ctx, source, outline.spills)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(file.timeline.directory))
	}
	return &file.Position, w.addTimeline(shard, file)
}

// prepareTimeline returns the empty timeline after the last one. It is not part of the archive before addTimeline.
func (s *shardFetcher) prepareTimeline() (*timeline, error) {
	last, _ := s.entries.findReadableEnd()
	next, err := s.entries.openTimeline(last.number + 1)
	if err != nil {
		return nil, err
	}
	// An interrupted download may have left a snapshot that is not listed.
	return next, os.RemoveAll(next.directory)
}

// downloadSnapshot stores the leader's snapshot in a new timeline.
func (s *shardFetcher) downloadSnapshot(ctx context.Context, source Source) (file snapshotFile, err error) {
	next, err := s.prepareTimeline()
	if err != nil {
		return file, err
	}
	err = source.ReadSnapshot(ctx, s.id, func(position ledger.Position, input io.Reader) (err error) {
		file, err = copySnapshot(next, position, input)
		return err
	})
	if err != nil {
		return file, errors.Join(err, os.RemoveAll(next.directory))
	}
	return file, nil
}

// addTimeline makes shard continue from a result of downloadSnapshot or copyRestoredState.
func (w *Writer) addTimeline(shard *shardArchive, file snapshotFile) error {
	markIncomplete := func(content *manifest) { content.Incomplete, w.downloadEventCount = true, w.downloadEventCount+1 }
	if err := w.editManifest(markIncomplete); err != nil {
		return err
	}
	_, end := shard.entries.findReadableEnd()
	err := shard.entries.addSnapshot(file)
	if err == nil {
		err = shard.restored.remove()
	}
	if err == nil && !file.timeline.startsAtRestore {
		w.Logger.Warn("archive has a gap in its entries, and continues from a snapshot; statements come from the brokers' history",
			"shard", shard.id, "after_entry", end.EntryCount, "until_entry", file.Position.EntryCount, "generation", file.Position.Generation)
	}
	return errors.Join(err, w.editManifest(markIncomplete))
}
