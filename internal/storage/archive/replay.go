package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/feed"
	"github.com/novellastream/chunkpay/internal/storage/history"
)

var errDeletedDuringReplay = errors.New("the backup's retention has deleted the files that this command had yet to read; repeat the command")

// replayer applies the archived entries of one shard. Where they end before a
// later snapshot, it crosses the gap by loading that snapshot. It continues past
// damage as far as it can, and its user must report that damage.
type replayer struct {
	archive  *shardArchive
	recorder *history.Recorder
	// state is the ledger of recorder.
	state    *ledger.Shard
	timeline *timeline
	// cursor is that of the entry or snapshot being applied, or else of the last one.
	cursor Cursor
	// forkTimeline, unless it is 0, is the number of a timeline that readMore does not enter.
	forkTimeline uint64
	// until, unless it is zero, ends the replay before the first later entry, and at the first gap.
	until time.Time
	// isContinuation is true during onGap if the snapshot is a restore of the state before it, so that no event is missing.
	isContinuation bool
	// pending holds verified records that are not applied yet.
	pending []byte
	// replayedSize counts the bytes of applied entries.
	replayedSize int64
	// damage has one error for each damaged file, and damagedAt what they refer to.
	damage    []error
	damagedAt map[any]bool
	// newSpills holds, by index, the files of the entry being applied.
	newSpills map[int][]byte
	// pendingSpills holds the indexes of those that the backup has yet to derive from its entries.
	pendingSpills map[int]bool
	// beforeGap and onGap, if set, are called on both sides of each gap, and
	// beforeEntry and afterEntry on both sides of each entry.
	beforeEntry func(entry []byte) error
	beforeGap   func()
	onGap       func(before, after *ledger.Snapshot)
	afterEntry  func() error
}

// newReplayer starts at the last intact snapshot that accept accepts, or else at the empty shard.
func (s *shardArchive) newReplayer(accept func(snapshotFile) bool) *replayer {
	r := &replayer{archive: s, recorder: history.NewRecorder(s.id, s.shardCount), damagedAt: map[any]bool{}}
	s.entries.mutex.Lock()
	r.state, r.timeline = r.recorder.Ledger, s.entries.timelines[0]
	s.entries.mutex.Unlock()
	r.damage = appendError(nil, s.entries.inventoryErr)
	for _, file := range slices.Backward(s.entries.listSnapshots()) {
		if accept(file) && r.loadSnapshot(file) {
			break
		}
	}
	return r
}

func acceptAny(snapshotFile) bool { return true }

func acceptNone(snapshotFile) bool { return false }

// addDamage records the result of describe, once for each key.
func (r *replayer) addDamage(key any, describe func() error) {
	if !r.damagedAt[key] {
		r.damagedAt[key], r.damage = true, append(r.damage, describe())
	}
}

// loadSnapshot reports whether file was intact.
func (r *replayer) loadSnapshot(file snapshotFile) bool {
	if r.damagedAt[file] {
		return false
	}
	if err := file.read(r.recorder.Restore); err != nil {
		// A running backup deletes a snapshot that it has superseded, and the entries lead to the same state.
		if !errors.Is(err, fs.ErrNotExist) || r.archive.entries.isStillListed(file) {
			r.addDamage(file, func() error { return err })
		}
		return false
	}
	r.timeline, r.cursor = file.timeline, file.getCursor()
	return true
}

// advance applies entries until the archive ends or, unless frontiers is nil, an
// entry depends on more than frontiers include.
func (r *replayer) advance(ctx context.Context, frontiers []ledger.Frontier) error {
	for {
		if err := r.applyPending(ctx, frontiers); err != nil || r.isBlocked() {
			return err
		}
		if more, err := r.readMore(); err != nil || !more {
			return err
		}
	}
}

// applyPending is advance on r.pending alone.
func (r *replayer) applyPending(ctx context.Context, frontiers []ledger.Frontier) error {
	for ctx.Err() == nil && len(r.pending) > 0 {
		record, rest, err := feed.ParseRecord(r.pending)
		ready := frontiers == nil
		if err == nil && !ready {
			ready, err = r.state.HasDependencies(record.Entry, frontiers)
		}
		if err == nil && ready && !r.until.IsZero() {
			ready, err = isEntryUpTo(record.Entry, r.until)
		}
		if err == nil && ready {
			err = r.applyRecord(&record)
		}
		if err != nil {
			return fmt.Errorf("entry %d in %s: %w", record.Position.EntryCount, r.timeline.directory, err)
		}
		if !ready {
			return nil
		}
		r.pending, r.replayedSize = rest, r.replayedSize+int64(len(record.Entry))
	}
	return ctx.Err()
}

func (r *replayer) applyRecord(record *feed.Record) error {
	r.cursor.EntryCount = record.Position.EntryCount
	if r.beforeEntry != nil {
		if err := r.beforeEntry(record.Entry); err != nil {
			return err
		}
	}
	if err := r.recorder.Apply(record.Entry, nil); err != nil {
		return err
	}
	if record.Position != r.state.Position() {
		// No checksum covers a record's generation, on which a replay does not depend.
		r.addDamage(record.Position, func() error {
			return fmt.Errorf("%s at entry %d, but nothing is lost", r.timeline.log.Locate(r.cursor.EntryCount-1), r.cursor.EntryCount)
		})
	}
	if err := r.writeSpills(); err != nil {
		return err
	}
	if r.cursor == r.archive.history.getCatalog().Summarized {
		// The history continues exactly where the summaries end.
		r.recorder.CloseSegment()
	}
	if r.afterEntry != nil {
		return r.afterEntry()
	}
	return nil
}

// isBlocked reports, after advance, whether the next entry lacks its dependencies, or is later than r.until.
func (r *replayer) isBlocked() bool { return len(r.pending) > 0 }

// readMore fills pending or crosses a gap, and reports whether it did either.
func (r *replayer) readMore() (more bool, err error) {
	// These are read before the log, which a concurrent fetch may extend.
	s := r.archive
	s.entries.mutex.Lock()
	snapshots, endCount := slices.Clone(s.entries.snapshots), r.timeline.end.EntryCount
	isDeleted := s.entries.retainedFrom.isAfter(r.cursor)
	s.entries.mutex.Unlock()
	if r.pending, err = r.timeline.log.Read(r.state.Position()); err != nil || len(r.pending) > 0 {
		return true, err
	}
	stop, log := r.cursor, r.timeline.log
	hasDeletedSnapshot := false
	for _, file := range snapshots {
		if !r.until.IsZero() || r.forkTimeline != 0 && file.timeline.number >= r.forkTimeline {
			break
		}
		if !file.getCursor().isAfter(stop) {
			continue
		}
		if r.crossGap(file) {
			break
		}
		hasDeletedSnapshot = hasDeletedSnapshot || !r.damagedAt[file]
	}
	if hasDeletedSnapshot && r.cursor == stop {
		r.addDamage(stop, func() error { return fmt.Errorf("shard %d: %w", s.id, errDeletedDuringReplay) })
	}
	if r.cursor.Timeline == stop.Timeline && r.cursor != stop {
		endCount = r.cursor.EntryCount
	}
	if endCount > stop.EntryCount && !isDeleted {
		r.addDamage(stop, func() error {
			if s.entries.readRetainedFrom().isAfter(stop) {
				return fmt.Errorf("shard %d: %w", s.id, errDeletedDuringReplay)
			}
			return fmt.Errorf("%s, so entries %d to %d of shard %d cannot be replayed", log.Locate(stop.EntryCount), stop.EntryCount+1, endCount, s.id)
		})
	}
	return r.cursor != stop, nil
}

// crossGap reports whether file was intact.
func (r *replayer) crossGap(file snapshotFile) bool {
	if r.damagedAt[file] {
		return false
	}
	if r.beforeGap != nil {
		r.beforeGap()
	}
	before := r.state.Snapshot()
	defer before.Release()
	if !r.loadSnapshot(file) {
		return false
	}
	if r.onGap != nil {
		r.isContinuation = file.continuesFrom(before.Position())
		after := r.state.Snapshot()
		defer after.Release()
		r.onGap(before, after)
	}
	return true
}

// hasReachedEnd reports, after advance, whether no damage has ended the replay early.
func (r *replayer) hasReachedEnd(end Cursor) bool { return !end.isAfter(r.cursor) }

func (a *Archive) newReplayers(accept func(snapshotFile) bool) []*replayer {
	return a.createReplayers(func(shard *shardArchive) *replayer { return shard.newReplayer(accept) })
}

// createReplayers calls create for all shards concurrently.
func (a *Archive) createReplayers(create func(*shardArchive) *replayer) []*replayer {
	replayers := make([]*replayer, len(a.shards))
	var loads sync.WaitGroup
	for _, shard := range a.shards {
		loads.Go(func() { replayers[shard.id] = create(shard) })
	}
	loads.Wait()
	return replayers
}

// advanceToCut advances the replayers of all shards, concurrently, to the last
// consistent cut: no shard has then applied an entry whose cause another lacks.
// The frontiers on the two sides of a fork are not comparable, so all shards cross it together.
func advanceToCut(ctx context.Context, replayers []*replayer) error {
	for {
		for _, r := range replayers {
			r.forkTimeline = r.archive.entries.findFork(r.cursor.Timeline)
		}
		if err := advanceToCutBeforeFork(ctx, replayers); err != nil {
			return err
		}
		var hasCrossed atomic.Bool
		err := forEachShard(replayers, func(r *replayer) error {
			if r.forkTimeline == 0 {
				return nil
			}
			// The fork discards the remaining entries, also those whose causes are not archived.
			if err := r.advance(ctx, nil); err != nil {
				return err
			}
			r.forkTimeline = 0
			more, err := r.readMore()
			if more {
				hasCrossed.Store(true)
			}
			return err
		})
		if err != nil || !hasCrossed.Load() {
			return err
		}
	}
}

func advanceToCutBeforeFork(ctx context.Context, replayers []*replayer) error {
	frontiers := make([]ledger.Frontier, len(replayers))
	for {
		for id, r := range replayers {
			frontiers[id] = r.state.Frontier()
		}
		var advanced atomic.Bool
		err := forEachShard(replayers, func(r *replayer) error {
			start := r.cursor
			err := r.advance(ctx, frontiers)
			if r.cursor != start {
				advanced.Store(true)
			}
			return err
		})
		if err != nil || !advanced.Load() {
			return err
		}
	}
}

// replayPayments adds to payments the events of all shards from payments.Since on, each after the
// events that caused it, and sets the span that they cover. It reports damage at the end.
func (a *Archive) replayPayments(ctx context.Context, payments *Payments) error {
	since := payments.Since
	replayers := a.newReplayers(func(file snapshotFile) bool { return file.isWrittenBefore(since) })
	var mutex sync.Mutex
	var ledgers []*ledger.Shard
	for _, r := range replayers {
		ledgers = append(ledgers, r.state)
		r.recorder.SetObserver(func(event *ledger.Event) {
			if event.TimeMillis >= since.UnixMilli() {
				mutex.Lock()
				defer mutex.Unlock()
				payments.AddEvent(event)
			}
		})
		r.onGap = func(_, after *ledger.Snapshot) {
			mutex.Lock()
			defer mutex.Unlock()
			if r.cursor == r.archive.entries.retainedFrom && after.Time().After(payments.Since) {
				payments.Since = after.Time()
			}
		}
	}
	err := advanceToCut(ctx, replayers)
	for _, r := range replayers {
		err = errors.Join(err, errors.Join(r.damage...))
	}
	payments.Until = findEarliestTime(ledgers)
	if start, found := findStartIfAnyIsEmpty(replayers); found {
		payments.Until = start
	}
	return err
}

// findStartIfAnyIsEmpty returns the time of the first entry, if some replayers have had entries and others none. A
// shard has its first entry within a second of serving, so one without entries is archived up to the start of the cluster.
func findStartIfAnyIsEmpty(replayers []*replayer) (start time.Time, found bool) {
	var startMillis []int64
	for _, r := range replayers {
		if catalog := r.recorder.GetCatalog(); r.state.Position().EntryCount > 0 {
			startMillis = append(startMillis, append(slices.Clip(catalog.Closed), catalog.Open)[0].StartMillis)
		}
	}
	if len(startMillis) == 0 || len(startMillis) == len(replayers) {
		return start, false
	}
	return time.UnixMilli(slices.Min(startMillis)).UTC(), true
}
