package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// A snapshot is due after snapshotSpacing times its own size in entries,
	// which bounds both the disk space of snapshots and the time of a restore.
	snapshotSpacing     = 4
	minSnapshotDistance = 1 << 20
)

// indexer replays one shard to maintain its history and snapshots.
type indexer struct {
	*replayer
	// segments is the next value of the catalog's list.
	segments []catalogSegment
	// discarded is the next value of the catalog's Discarded.
	discarded []discardedSegment
	// maxMillis and timeSteps are the next values of the catalog's MaxMillis and TimeSteps.
	maxMillis int64
	timeSteps []timeStep
	// awaitsNotes and fileErrors hold what is known about single files.
	awaitsNotes map[history.Segment]bool
	fileErrors  map[history.Segment]error
	// fetched is the cursor at the last complete fetch of files and notes.
	fetched Cursor
	// notesVersion identifies the items for which the open notes were fetched.
	notesVersion notesVersion
	files        fileChecker
	// damagedPaths holds the snapshots and files of entries that have failed their last check.
	damagedPaths map[string]bool
	// needsRepair is true if a restore needs a damaged file, which a snapshot would replace.
	needsRepair bool
	// erasureCount is the number of erasures that all files of the history reflect.
	erasureCount uint64
	// cleanedTimeline is that of the last call of deleteDiscardedNotes.
	cleanedTimeline uint64
	// snapshotDistance is the replayedSize at which the next snapshot is due.
	snapshotDistance int64
	// spillErrors holds, by index, the spills that the archive lacks.
	spillErrors map[int]error
	payments    paymentLog
	// startTime is when payments began to be summed, or zero if that was at the empty shard.
	startTime time.Time
	// err is the first failure to write a file during a replay.
	err error
}

type notesVersion struct {
	startCount              uint64
	itemCount, erasureCount int
}

// Summarize brings the history up to the archived entries, adds snapshots where they are due, and applies
// w.Retention. A shard that cannot be fetched does not hold back the others. Calls must not be concurrent.
func (w *Writer) Summarize(ctx context.Context, source Source) error {
	if err := w.storeInventories(); err != nil {
		return err
	}
	restartErrors, fetchErrors := make([]error, len(w.shards)), make([]error, len(w.shards))
	err := forEachShard(w.shards, func(shard *shardArchive) error {
		err := w.indexOrRestart(ctx, source, shard)
		if IsClusterFailure(err) {
			restartErrors[shard.id], err = err, nil
		}
		return err
	})
	if err != nil {
		return err
	}
	// A restore starts from the last snapshots, so the entries of other shards
	// that they depend on are archived first.
	fetchErr := w.fetchAllShards(ctx, source, fetchErrors)
	if fetchErr != nil && !IsClusterFailure(fetchErr) {
		return fetchErr
	}
	if err := w.writeDueSnapshots(fetchErr == nil); err != nil {
		return err
	}
	if err := forEachShard(w.shards, func(shard *shardArchive) error { return w.indexEntries(ctx, shard) }); err != nil {
		return err
	}
	if err := w.updateGraphs(); err != nil {
		return err
	}
	err = forEachShard(w.shards, func(shard *shardArchive) error {
		// An idle shard does not write its inventory, which may have been damaged.
		err := errors.Join(restartErrors[shard.id], shard.entries.editInventory(func() {}))
		if fetchErrors[shard.id] == nil {
			err = errors.Join(err, shard.indexer.updateHistory(ctx, source))
		}
		err = errors.Join(err, shard.indexer.applyErasures(), shard.deletePlainNames(w.Logger))
		if shard.indexer.publishFindings(w.Logger); err == nil && w.Retention != 0 {
			err = shard.entries.deleteFilesBefore(time.Now().Add(-w.Retention), shard.indexer.cursor)
		}
		return errors.Join(err, shard.indexer.deleteExpiredNotes())
	})
	return errors.Join(fetchErr, err)
}

// writeDueSnapshots writes only those that replace a damaged file, unless all shards are fetched.
func (w *Writer) writeDueSnapshots(isFetched bool) error {
	for _, shard := range w.shards {
		i := shard.indexer
		if !i.needsRepair && (!isFetched || i.replayedSize < i.snapshotDistance) {
			continue
		}
		if err := w.editManifest(func(content *manifest) { content.Incomplete = content.Incomplete || !isFetched }); err != nil {
			return err
		}
		if err := i.writeSnapshot(); err != nil {
			return err
		}
	}
	return nil
}

// indexOrRestart starts a new timeline if damage keeps a replay from the end,
// since no restore could reach the entries after it either.
func (w *Writer) indexOrRestart(ctx context.Context, source Source, shard *shardArchive) error {
	end, _ := shard.entries.findEnd()
	if err := w.indexEntries(ctx, shard); err != nil {
		return err
	}
	if shard.indexer.needsRepair = false; shard.indexer.hasReachedEnd(end) {
		shard.indexer.checkStateFiles() // publishFindings reports the damage that remains.
		return w.prepareDeletionOfPlainNames(ctx, shard)
	}
	shard.fetcher.mutex.Lock()
	defer shard.fetcher.mutex.Unlock()
	_, err := w.startTimeline(ctx, source, shard)
	return err
}

// indexEntries replays the new entries, and lists the segments that they close.
func (w *Writer) indexEntries(ctx context.Context, s *shardArchive) error {
	if s.indexer == nil {
		s.indexer = s.newIndexer()
		if w.graphs.cursors != nil {
			s.indexer.payments.after = w.graphs.cursors[s.id]
		} else if cursors := w.getGraphCatalog().Cursors; cursors != nil {
			s.indexer.payments.after = cursors[s.id]
		} else {
			// An archive without graphs may have hours of entries since its snapshots.
			s.indexer.payments.after = s.history.getCatalog().Indexed
			if s.indexer.payments.after != (Cursor{}) {
				s.indexer.startTime = time.Now()
			}
		}
	}
	i := s.indexer
	err := errors.Join(i.advance(ctx, nil), i.err)
	if i.mergeSegments(); err == nil {
		err = i.storeCatalog()
	}
	if err != nil {
		s.indexer = nil
	}
	return err
}

func (s *shardArchive) newIndexer() *indexer {
	stored := s.history.getCatalog()
	i := &indexer{
		segments: stored.Segments, discarded: slices.Clip(stored.Discarded), snapshotDistance: minSnapshotDistance, notesVersion: notesVersion{itemCount: -1},
		awaitsNotes: map[history.Segment]bool{}, fileErrors: map[history.Segment]error{},
		files: fileChecker{}, damagedPaths: map[string]bool{}, maxMillis: stored.MaxMillis, timeSteps: slices.Clip(stored.TimeSteps),
	}
	for _, segment := range stored.Segments {
		i.awaitsNotes[segment.Segment] = segment.AwaitsNotes
	}
	// A downloaded snapshot may be ahead of the catalog.
	i.replayer = s.newReplayer(func(file snapshotFile) bool {
		if file.getCursor().isAfter(stored.Indexed) {
			return false
		}
		if info, err := os.Stat(file.getPath()); err == nil {
			i.snapshotDistance += snapshotSpacing * info.Size()
		}
		return true
	})
	if len(i.damage) > 0 {
		i.snapshotDistance = 0
	}
	i.storeSpills()
	i.raiseMaxMillis(i.recorder.GetCatalog().Open.EndMillis)
	i.recorder.SetObserver(func(event *ledger.Event) {
		i.payments.addEvent(i.cursor, event)
		i.checkEventTime(event)
	})
	i.afterEntry = func() error {
		i.raiseMaxMillis(i.recorder.GetCatalog().Open.EndMillis)
		return nil
	}
	i.recorder.OnClose = func(closed *history.ClosedSegment) {
		awaitsNotes, err := s.notes.deriveFile(closed)
		i.awaitsNotes[closed.Segment], i.err = i.awaitsNotes[closed.Segment] || awaitsNotes, errors.Join(i.err, err)
	}
	// The brokers' history usually supersedes the segment that this closes.
	i.beforeGap = func() {
		if i.onGap = nil; !i.archive.history.getCatalog().Indexed.isAfter(i.cursor) {
			closed := slices.Clone(i.recorder.GetCatalog().Closed)
			i.recorder.CloseSegment()
			i.mergeSegments()
			earlier, timeline := slices.Clone(i.segments), i.cursor.Timeline
			// The state after the gap can lack the erasures of this one, so applyErasures would miss them.
			erasures := slices.Clone(i.recorder.GetCatalog().Erasures)
			i.err = errors.Join(i.err, i.eraseDiscardedNotes())
			i.onGap = func(before, after *ledger.Snapshot) {
				i.addTimeStep(countEntriesBeforeGap(before, closed, i.recorder.GetCatalog()))
				i.raiseMaxMillis(after.Time().UnixMilli())
				i.err = errors.Join(i.err, i.keepDiscardedNotes(earlier, erasures, timeline, before.Position()))
			}
		}
	}
	return i
}

// mergeSegments adds the recorder's closed segments to those of earlier days.
func (i *indexer) mergeSegments() {
	if i.archive.history.getCatalog().Indexed.isAfter(i.cursor) {
		return // damage has ended the replay before the catalog's end
	}
	current := i.recorder.GetCatalog()
	var recent []catalogSegment
	for _, segment := range append(slices.Clip(current.Closed), current.Open) {
		recent = append(recent, catalogSegment{Segment: segment})
	}
	i.segments = slices.DeleteFunc(history.Merge(i.segments, recent), func(segment catalogSegment) bool { return segment.Segment == current.Open })
}

func (i *indexer) storeCatalog() error {
	content := *i.archive.history.getCatalog()
	content.Segments, content.Fetched = slices.Clone(i.segments), new(content.getFetched())
	content.Discarded, content.MaxMillis, content.TimeSteps = slices.Clone(i.discarded), i.maxMillis, slices.Clone(i.timeSteps)
	if i.fetched.isAfter(*content.Fetched) {
		content.Fetched = new(i.fetched)
	}
	if !content.Indexed.isAfter(i.cursor) {
		content.Indexed = i.cursor
	}
	for index := range content.Segments {
		content.Segments[index].AwaitsNotes = i.awaitsNotes[content.Segments[index].Segment]
	}
	return i.archive.history.storeCatalog(&content)
}

// updateHistory fetches the files and notes that entries do not yield.
func (i *indexer) updateHistory(ctx context.Context, source Source) error {
	s, current := i.archive, i.recorder.GetCatalog()
	segments := s.history.getCatalog().listSegments()
	if len(segments) > 0 {
		// Reading one file in each round finds damage while the brokers still have a copy.
		segment := segments[rand.IntN(len(segments))]
		_, i.fileErrors[segment] = s.history.store.Read(segment)
	}
	var fetchErr error
	for _, segment := range segments {
		if !s.history.store.HasFile(segment) {
			_, i.fileErrors[segment] = s.history.store.Read(segment)
		}
		if (i.awaitsNotes[segment] || i.fileErrors[segment] != nil) && slices.Contains(current.Closed, segment) {
			fetchErr = errors.Join(fetchErr, i.fetchFile(ctx, source, segment, current.Erasures))
		}
	}
	if fetchErr == nil {
		s.fetcher.historyTimeline.Store(i.cursor.Timeline)
		fetchErr = i.fetchOpenNotes(ctx, source, &current)
	}
	return errors.Join(fetchErr, i.fetchNames(ctx, source), i.fetchSpills(ctx, source), i.storeCatalog(),
		s.history.store.DeleteOthers(segments, current.Open.Start))
}

// applyErasures also covers the files that the catalog does not list, such as those of an abandoned restore.
func (i *indexer) applyErasures() error {
	store, erasures := i.archive.history.store, i.recorder.GetCatalog().Erasures
	segments := i.archive.history.getCatalog().listSegments()
	// An account that only the discarded history had cannot be erased, so a new timeline suffices.
	if i.state.Status().ErasureCount != i.erasureCount || i.cursor.Timeline != i.cleanedTimeline {
		if err := errors.Join(i.deleteDiscardedNotes(), i.eraseDiscardedNotes()); err != nil {
			return err
		}
		i.cleanedTimeline = i.cursor.Timeline
	}
	if i.state.Status().ErasureCount != i.erasureCount {
		segments = append(segments, slices.DeleteFunc(store.ListSegments(), func(segment history.Segment) bool { return slices.Contains(segments, segment) })...)
	}
	err := store.ApplyErasures(segments, erasures)
	if err == nil {
		i.erasureCount = i.state.Status().ErasureCount
	}
	return err
}

func (i *indexer) fetchFile(ctx context.Context, source Source, segment history.Segment, erasures []history.Erasure) error {
	data, err := source.ReadHistoryFile(ctx, i.archive.id, segment)
	if hasCode(err, protocol.CodeNotFound) {
		delete(i.awaitsNotes, segment)
		return nil
	}
	if err == nil {
		err = i.archive.history.store.Install(segment, data, erasures)
	}
	if err != nil {
		return fmt.Errorf("fetch %s: %w", i.archive.history.store.GetPath(segment), err)
	}
	delete(i.awaitsNotes, segment)
	delete(i.fileErrors, segment)
	return nil
}

func (i *indexer) fetchOpenNotes(ctx context.Context, source Source, current *history.Catalog) error {
	version := notesVersion{current.Open.Start.EntryCount, i.recorder.CountOpenItems(), len(current.Erasures)}
	if version == i.notesVersion && i.checkOpenNotes() == nil {
		i.fetched = i.cursor
		return i.archive.fetcher.deleteRecentNotes(current.Open.End)
	}
	segment, records := current.Open, []history.Record(nil)
	if version.itemCount > 0 {
		data, err := source.ReadOpenItems(ctx, i.archive.id)
		if err == nil {
			segment, records, err = history.DecodeFile(data)
		}
		// Brokers without a history have no notes.
		if err != nil && !hasCode(err, protocol.CodeNotFound) {
			return fmt.Errorf("fetch the notes of shard %d: %w", i.archive.id, err)
		}
		if segment.Start.EntryCount >= current.Open.End.EntryCount || segment.End.Generation != current.Open.End.Generation {
			return nil // the brokers have closed or discarded the segment, and the next round files its notes
		}
	}
	if err := i.archive.notes.writeOpenNotes(segment, records); err != nil {
		return err
	}
	i.notesVersion, i.fetched = version, i.cursor
	return i.archive.fetcher.deleteRecentNotes(current.Open.End)
}

// writeSnapshot also deletes the previous snapshot, unless that is the first of
// its timeline or the last of an earlier day.
func (i *indexer) writeSnapshot() error {
	snapshot := i.recorder.Snapshot()
	defer snapshot.Release()
	snapshot.RemoveTexts()
	earlier := slices.DeleteFunc(i.archive.entries.listSnapshots(), func(file snapshotFile) bool {
		return file.timeline != i.timeline || !i.cursor.isAfter(file.getCursor())
	})
	file, err := storeSnapshot(i.timeline, snapshot.Position(), func(output io.Writer) error {
		size, err := snapshot.WriteTo(output)
		i.replayedSize, i.snapshotDistance = 0, minSnapshotDistance+snapshotSpacing*size
		return err
	})
	if err == nil {
		err = i.archive.entries.addSnapshot(file)
	}
	if err != nil || len(earlier) < 2 {
		return err
	}
	previous := earlier[len(earlier)-1]
	if previous.isWrittenBefore(time.Now().UTC().Truncate(24 * time.Hour)) {
		return nil
	}
	return i.archive.entries.removeSnapshot(previous)
}
