package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
)

// EventGap is the kind of an event that stands for entries that the archive lacks.
// The events of those entries that concern no chain follow it.
const EventGap ledger.EventKind = "gap"

// noteTimeout is the time without a write to the archive after which missing notes are an error.
const noteTimeout = 2 * maxSummaryInterval

var errAwaitsNotes = errors.New("the references and reasons of the later events are not archived yet; run `chunkpay backup`")

// Event is one line of the archive's events.
type Event struct {
	Shard  uint16      `json:"shard"`
	Cursor EventCursor `json:"cursor"`
	ledger.Event
	// Chain replaces that of the ledger.Event, which JSON would omit for the cluster's first chain.
	Chain           *payword.ChainID `json:"chain,omitempty"`
	Reference       string           `json:"reference,omitempty"`
	ReferenceDigest string           `json:"reference_digest,omitempty"`
	Reason          string           `json:"reason,omitempty"`
	// HistoryGaps lists the times within an EventGap for which no events follow.
	HistoryGaps []history.Gap `json:"history_gaps,omitempty"`
	// DiscardedAfterEntry is set for an EventGap at which a restore has discarded the shard's entries after that count.
	DiscardedAfterEntry *uint64 `json:"discarded_after_entry,omitempty"`
	// EntryCount is that of the event's entry, also within a gap. For an EventGap, it is that of the last entry which the
	// history after the gap shares with the one before. The events of later entries have been discarded.
	EntryCount uint64 `json:"-"`
	// MaxEarlierMillis is the latest time that the archive has before the event's entry or gap. It exceeds
	// TimeMillis where time has stepped back, as in the entries that the disks of before a restore bring back.
	// Only for AdminEventKinds does it cover the entries that the retention has deleted, in whole seconds.
	MaxEarlierMillis int64 `json:"-"`
}

// eventReader adds the notes to the events of a replay.
type eventReader struct {
	*replayer
	after EventCursor
	// waitsForNotes ends the replay before the first entry whose notes the backup has yet to fetch.
	waitsForNotes bool
	observe       func(*Event)
	// observeEntry, if set, receives each entry after the cursor after, before its events.
	observeEntry func(entry []byte) error
	// afterCursor, if set, receives the cursor of each entry or gap after the cursor after, once its events are observed.
	afterCursor func(EventCursor) error
	// emittedTime is the time of the last entry that has no unobserved events.
	emittedTime time.Time
	// maxMillis is Event.MaxEarlierMillis for the next events.
	maxMillis int64
	// failure ends the replay at a gap.
	failure error
	// entryEvents holds the events of the entry being applied.
	entryEvents []Event
	// openNotes is the file openNotesName, and closedNotes the history file last read.
	openNotes, closedNotes noteIndex
	// notesErr is the damage of openNotes.
	notesErr error
	// discardedNotes is the file of a discardedSegment that was last read.
	discardedNotes noteIndex
	// closedAwaitsNotes is true if closedNotes is from a file that a broker's copy has yet to replace.
	closedAwaitsNotes bool
	// recentNotes holds the notes that no summary has filed yet.
	recentNotes noteIndex
	// cursorBeforeGap and closedBeforeGap describe the replay before the last gap.
	cursorBeforeGap Cursor
	closedBeforeGap []history.Segment
}

// ReplayShard passes to observe the events of shard that come after the cursor after, in order. It continues
// past damage, and then returns it as an error. It ends before an entry whose notes the backup has yet to fetch.
func (a *Archive) ReplayShard(ctx context.Context, shard uint16, after EventCursor, observe func(*Event)) error {
	_, err := a.replayEvents(ctx, shard, &eventReader{after: after, observe: observe, waitsForNotes: true})
	return err
}

// ReplayWholeShard is ReplayShard for every archived entry, also those without their notes. It returns the time of the last one.
func (a *Archive) ReplayWholeShard(ctx context.Context, shard uint16, observe func(*Event)) (end time.Time, err error) {
	return a.replayEvents(ctx, shard, &eventReader{observe: observe})
}

func (a *Archive) replayEvents(ctx context.Context, shard uint16, r *eventReader) (end time.Time, err error) {
	if int(shard) >= len(a.shards) {
		return end, fmt.Errorf("shard %d is not between 0 and %d", shard, len(a.shards)-1)
	}
	if err := r.start(a.shards[shard]); err != nil {
		return end, err
	}
	err = r.advance(ctx, nil)
	return findEarliestTime([]*ledger.Shard{r.state}), r.describeEnd(cmp.Or(r.failure, err))
}

// checkEventCursor makes the checks of after that need no replay.
func (s *shardArchive) checkEventCursor(after EventCursor) error {
	if err := s.entries.checkCursor(after.Cursor); err != nil {
		return errors.Join(s.entries.inventoryErr, err)
	}
	// A cursor with a hash is from an archived entry, so this archive would have to have it.
	if last, _ := s.entries.findEnd(); after.Hash != 0 && after.isAfter(last) {
		return errors.Join(s.entries.inventoryErr, fmt.Errorf("the archive ends at the cursor %d-%d, before the given one; "+
			"the archive is an older copy, or the cursor is from another one and a restore has discarded its entry", last.Timeline, last.EntryCount))
	}
	return nil
}

// loadNotes replaces all notes with the current ones of s.
func (r *eventReader) loadNotes(s *shardArchive) {
	r.recentNotes, r.closedNotes, r.discardedNotes = noteIndex{}, noteIndex{}, noteIndex{}
	// A running backup deletes recent notes after it has replaced the open ones, and that after it has listed a closed segment.
	s.notes.addRecentNotes(&r.recentNotes, history.Segment{End: ledger.Position{EntryCount: math.MaxUint64}})
	r.openNotes, r.notesErr = s.notes.readOpenNotes()
	s.history.loadCatalog()
}

// start loads the last snapshot of s before the cursor r.after.
func (r *eventReader) start(s *shardArchive) error {
	if err := s.checkEventCursor(r.after); err != nil {
		return err
	}
	r.loadNotes(s)
	r.replayer = s.newReplayer(func(file snapshotFile) bool { return !file.getCursor().isAfter(r.after.Cursor) })
	r.recorder.SetObserver(func(event *ledger.Event) {
		if r.cursor.isAfter(r.after.Cursor) {
			r.entryEvents = append(r.entryEvents, Event{Shard: s.id, Event: *event, EntryCount: r.cursor.EntryCount})
		}
	})
	r.beforeEntry = func(entry []byte) error {
		if r.observeEntry == nil || !r.cursor.isAfter(r.after.Cursor) {
			return nil
		}
		return r.observeEntry(entry)
	}
	r.afterEntry, r.onGap = r.emitEntry, r.finishGap
	r.beforeGap = func() { r.cursorBeforeGap, r.closedBeforeGap = r.cursor, slices.Clone(r.recorder.GetCatalog().Closed) }
	if err := r.checkHash(); err != nil {
		return r.describeEnd(err)
	}
	return r.reportCursor()
}

// describeEnd returns the damage, and the error err that has ended the replay, unless a running backup will remove its cause.
func (r *eventReader) describeEnd(err error) error {
	info, statErr := os.Stat(r.archive.entries.getInventoryPath())
	if errors.Is(err, errAwaitsNotes) && statErr == nil && time.Since(info.ModTime()) < noteTimeout {
		err = nil
	}
	return errors.Join(appendError(r.damage, r.archive.history.catalogErr, r.notesErr, err)...)
}

// reportCursor is called once the events up to r.cursor are observed.
func (r *eventReader) reportCursor() error {
	if r.afterCursor == nil {
		return nil
	}
	r.emittedTime = time.UnixMilli(r.recorder.GetCatalog().Open.EndMillis)
	if !r.cursor.isAfter(r.after.Cursor) {
		return nil
	}
	return r.afterCursor(r.getEventCursor())
}

func (r *eventReader) finishGap(before, after *ledger.Snapshot) {
	r.emitGap(before, after)
	if r.failure == nil {
		r.failure = r.reportCursor()
	}
}

func (r *eventReader) getEventCursor() EventCursor {
	return EventCursor{r.cursor, r.state.Position().Hash}
}

// checkHash fails if the replay is at the cursor r.after, and has another entry there.
func (r *eventReader) checkHash() error {
	if r.cursor == r.after.Cursor && r.after.Hash != 0 && r.after != r.getEventCursor() {
		return describeForeignCursor(r.archive.entries.findPrecedingEnd(r.cursor.Timeline))
	}
	return nil
}

func (r *eventReader) emitEntry() error {
	if err := cmp.Or(r.failure, r.checkHash()); err != nil {
		return err
	}
	for index := range r.entryEvents {
		event := &r.entryEvents[index]
		if event.Cursor = r.getEventCursor(); event.Event.Reference != (ledger.Reference{}) {
			note, isFinal := r.findNote(noteKey{r.cursor.EntryCount, event.Account, event.Event.Reference})
			if !isFinal && r.mayWaitForNotes() {
				return errAwaitsNotes
			}
			event.setNote(note)
		}
	}
	for index := range r.entryEvents {
		event := &r.entryEvents[index]
		if event.Kind == ledger.EventEscrowed || event.Kind == ledger.EventEarned || event.Kind == ledger.EventSettled {
			event.Chain = &event.Event.Chain
		}
		r.emitEvent(event)
	}
	r.entryEvents, r.maxMillis = r.entryEvents[:0], max(r.maxMillis, r.recorder.GetCatalog().Open.EndMillis)
	return r.reportCursor()
}

func (r *eventReader) emitEvent(event *Event) {
	event.MaxEarlierMillis = r.maxMillis
	if slices.Contains(AdminEventKinds, event.Kind) {
		event.MaxEarlierMillis = max(r.maxMillis, r.archive.history.getCatalog().findMaxEarlierMillis(r.cursor, event.EntryCount))
	}
	r.observe(event)
}

func (e *Event) setNote(note []byte) {
	attribution := history.NewAttribution(e.Event.Reference, "", note)
	e.Reference, e.ReferenceDigest, e.Reason = attribution.Reference, attribution.ReferenceDigest, attribution.Reason
}

// mayWaitForNotes is false where no backup will fetch them: in a timeline that the history has left, and in an archive of release 0.2.
func (r *eventReader) mayWaitForNotes() bool {
	s := r.archive
	return r.waitsForNotes && s.manifest.HasInventories && s.history.catalogErr == nil &&
		r.cursor.Timeline >= s.history.getCatalog().Indexed.Timeline
}

// findNote returns the note of an item, and whether the backup has fetched the notes of its entry.
func (r *eventReader) findNote(key noteKey) (note []byte, isFinal bool) {
	if note = r.findDiscardedNote(key); len(note) > 0 {
		return note, true
	}
	hasEntry := func(segment history.Segment) bool {
		return segment.Start.EntryCount < key.entryCount && key.entryCount <= segment.End.EntryCount
	}
	if !hasEntry(r.closedNotes.segment) {
		for _, segment := range slices.Backward(r.archive.history.getCatalog().Segments) {
			if hasEntry(segment.Segment) {
				r.closedNotes, r.closedAwaitsNotes = newNoteIndex(segment.Segment, r.readRecords(segment.Segment)), segment.AwaitsNotes
				break
			}
		}
	}
	switch {
	case hasEntry(r.closedNotes.segment):
		note = r.closedNotes.notes[key]
		if isFinal = len(note) > 0 || !r.closedAwaitsNotes; isFinal {
			return note, true
		}
	case key.entryCount <= r.openNotes.segment.End.EntryCount:
		return r.openNotes.notes[key], true
	}
	note, isFinal = r.recentNotes.notes[key]
	return note, isFinal
}

func (r *eventReader) readRecords(segment history.Segment) []history.Record {
	records, err := r.archive.history.store.Read(segment)
	if err != nil {
		r.addDamage(segment, func() error { return err })
	}
	return records
}

func (r *eventReader) emitGap(before, after *ledger.Snapshot) {
	r.maxMillis = max(r.maxMillis, before.Time().UnixMilli())
	defer func() { r.maxMillis = max(r.maxMillis, after.Time().UnixMilli()) }()
	if r.failure = cmp.Or(r.failure, r.checkHash()); r.failure != nil || r.isContinuation || !r.cursor.isAfter(r.after.Cursor) {
		return
	}
	// The items of the gap are in files and notes that the next summary fetches.
	if r.mayWaitForNotes() && r.cursor.isAfter(r.archive.history.getCatalog().getFetched()) {
		r.failure = errAwaitsNotes
		return
	}
	open, openRecords := r.recorder.ListOpenItems()
	closed := r.recorder.GetCatalog().Closed
	startCount := r.after.EntryCount
	if !r.after.isAfter(r.cursorBeforeGap) {
		startCount = countEntriesBeforeGap(before, r.closedBeforeGap, r.recorder.GetCatalog())
	}
	// No segment shows where a rollback diverged, but its entries are later than all that it lost.
	startMillis := int64(math.MaxInt64)
	if r.timeline.followsRollback && !r.after.isAfter(r.cursorBeforeGap) {
		startMillis = before.Time().UnixMilli()
	}
	// The archive deletes the segments that a later restore has discarded.
	listed, endCount := r.archive.history.getCatalog().listSegments(), r.cursor.EntryCount
	if r.archive.history.getCatalog().Indexed.Timeline > r.cursor.Timeline && len(closed) > 0 {
		// Brokers forget old segments, and the archive does not.
		recent := slices.DeleteFunc(slices.Clone(listed), func(segment history.Segment) bool { return segment.End.EntryCount <= closed[0].Start.EntryCount })
		endCount = min(endCount, countSharedEntries(closed, recent))
	}
	segments := history.Merge(listed, append(slices.Clip(closed), open))
	if r.after.isAfter(r.cursorBeforeGap) && r.after.Timeline < r.cursor.Timeline {
		startCount, startMillis = r.archive.findStartOfUnread(r.after.Cursor, r.cursor, segments)
	}
	event := Event{Shard: r.archive.id, Cursor: r.getEventCursor(), Event: ledger.Event{Kind: EventGap, TimeMillis: after.Time().UnixMilli()}, EntryCount: startCount}
	lastRead := r.cursorBeforeGap
	if r.after.isAfter(lastRead) {
		lastRead = r.after.Cursor
	}
	if startCount < lastRead.EntryCount {
		event.DiscardedAfterEntry = &startCount
	}
	for index, segment := range segments {
		gap, found := history.FindGapBefore(segments, index)
		if found && segment.Start.EntryCount > startCount && (index == 0 || segments[index-1].End.EntryCount < endCount) {
			event.HistoryGaps = append(event.HistoryGaps, gap)
		}
	}
	r.emitEvent(&event)
	precedesFork := r.archive.history.getCatalog().Indexed.Timeline > r.cursor.Timeline &&
		r.archive.entries.findFork(r.cursor.Timeline) != 0
	for _, segment := range segments {
		if segment == open {
			r.emitItems(openRecords, startCount, startMillis)
		} else if precedesFork && !slices.Contains(listed, segment) && !r.archive.history.store.HasFile(segment) {
			continue // The fork has discarded it, and the backup has deleted its file.
		} else if (findLastItemEntry(segment) > startCount || segment.EndMillis > startMillis) && segment.Start.EntryCount < endCount {
			r.emitItems(r.readRecords(segment), startCount, startMillis)
		}
	}
}

// countEntriesBeforeGap returns the count of entries that the history after a gap shares with the state before, whose closed segments were closedBefore.
func countEntriesBeforeGap(before *ledger.Snapshot, closedBefore []history.Segment, after history.Catalog) uint64 {
	return min(before.Position().EntryCount, countSharedEntries(closedBefore, after.Closed), countEntriesBeforeAbandonment(closedBefore, append(slices.Clip(after.Closed), after.Open)))
}

// countSharedEntries returns the count of entries after which a restore or an
// override made later differ from earlier, or the maximum if none did.
func countSharedEntries(earlier, later []history.Segment) uint64 {
	for _, segment := range later {
		hasSameEnd := func(other history.Segment) bool { return other.End == segment.End }
		if segment.End.Generation != segment.Start.Generation && !slices.ContainsFunc(earlier, hasSameEnd) {
			return findLastItemEntry(segment)
		}
	}
	return math.MaxUint64
}

// countEntriesBeforeAbandonment is countSharedEntries for a generation that earlier has started and later, which is not empty, never had.
func countEntriesBeforeAbandonment(earlier, later []history.Segment) uint64 {
	return countSharedEntries(later, slices.DeleteFunc(slices.Clone(earlier), func(segment history.Segment) bool {
		return segment.End.EntryCount <= later[0].Start.EntryCount
	}))
}

// findLastItemEntry returns the count of the last entry of segment that can have
// items. The entry that starts a generation ends a segment, and has none.
func findLastItemEntry(segment history.Segment) uint64 {
	if segment.End.Generation != segment.Start.Generation {
		return segment.End.EntryCount - 1
	}
	return segment.End.EntryCount
}

// emitItems emits the items of the entries after startCount or startMillis, up to the cursor.
func (r *eventReader) emitItems(records []history.Record, startCount uint64, startMillis int64) {
	var events []Event
	for _, record := range records {
		for _, item := range record.Items {
			if (item.EntryCount > startCount || item.TimeMillis > startMillis) && item.EntryCount <= r.cursor.EntryCount {
				event := Event{Shard: r.archive.id, Cursor: r.getEventCursor(), Event: item.BuildEvent(record.Account), EntryCount: item.EntryCount}
				note, _ := r.findNote(noteKey{item.EntryCount, record.Account, item.Reference})
				event.setNote(note)
				events = append(events, event)
			}
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.EntryCount, b.EntryCount) })
	for index := range events {
		r.emitEvent(&events[index])
	}
}
