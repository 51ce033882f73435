package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
)

// EventGap is the kind of an event that stands for entries that the archive lacks.
// The events of those entries that concern no chain follow it.
const EventGap ledger.EventKind = "gap"

// noteTimeout is how long an entry is withheld while its notes are not archived.
const noteTimeout = 2 * maxSummaryInterval

var errAwaitsNotes = errors.New("the notes of the entry are not archived yet")

// Event is one line of the archive's events.
type Event struct {
	Shard  uint16 `json:"shard"`
	Cursor Cursor `json:"cursor"`
	ledger.Event
	// Chain replaces that of the ledger.Event, which JSON would omit for the cluster's first chain.
	Chain           *payword.ChainID `json:"chain,omitempty"`
	Reference       string           `json:"reference,omitempty"`
	ReferenceDigest string           `json:"reference_digest,omitempty"`
	Reason          string           `json:"reason,omitempty"`
	// HistoryGaps lists the times within an EventGap for which no events follow.
	HistoryGaps []history.Gap `json:"history_gaps,omitempty"`
}

// eventReader adds the notes to the events of a replay.
type eventReader struct {
	*replayer
	after   Cursor
	observe func(*Event)
	// entryEvents holds the events of the entry being applied.
	entryEvents []Event
	// openNotes is the file openNotesName, and closedNotes the history file last read.
	openNotes, closedNotes noteIndex
	// cursorBeforeGap and closedBeforeGap describe the replay before the last gap.
	cursorBeforeGap Cursor
	closedBeforeGap []history.Segment
}

// ReplayShard passes to observe the events of shard that come after the cursor
// after, in order. It continues past damage, and then returns it as an error.
func (a *Archive) ReplayShard(ctx context.Context, shard uint16, after Cursor, observe func(*Event)) error {
	if int(shard) >= len(a.shards) {
		return fmt.Errorf("shard %d is not between 0 and %d", shard, len(a.shards)-1)
	}
	s := a.shards[shard]
	// A running backup lists a closed segment before it replaces the open notes.
	openNotes, notesErr := s.readOpenNotes()
	s.loadCatalog()
	r := &eventReader{after: after, observe: observe, openNotes: openNotes}
	r.replayer = s.newReplayer(func(file snapshotFile) bool { return !file.getCursor().isAfter(after) })
	r.recorder.SetObserver(func(event *ledger.Event) {
		if r.cursor.isAfter(after) {
			r.entryEvents = append(r.entryEvents, Event{Shard: shard, Cursor: r.cursor, Event: *event})
		}
	})
	r.afterEntry, r.onGap = r.emitEntry, r.emitGap
	r.beforeGap = func() { r.cursorBeforeGap, r.closedBeforeGap = r.cursor, slices.Clone(r.recorder.GetCatalog().Closed) }
	err := r.advance(ctx, nil)
	if errors.Is(err, errAwaitsNotes) {
		err = nil
	}
	return errors.Join(appendError(r.damage, s.catalogErr, notesErr, err)...)
}

func (r *eventReader) emitEntry() error {
	for index := range r.entryEvents {
		if event := &r.entryEvents[index]; event.Event.Reference != (ledger.Reference{}) {
			notes := r.findNotes(r.cursor.EntryCount)
			if notes == nil && time.Since(time.UnixMilli(event.TimeMillis)).Abs() < noteTimeout {
				return errAwaitsNotes
			}
			event.setNote(notes[noteKey{r.cursor.EntryCount, event.Account, event.Event.Reference}])
		}
	}
	for index := range r.entryEvents {
		event := &r.entryEvents[index]
		if event.Kind == ledger.EventEscrowed || event.Kind == ledger.EventEarned || event.Kind == ledger.EventSettled {
			event.Chain = &event.Event.Chain
		}
		r.observe(event)
	}
	r.entryEvents = r.entryEvents[:0]
	return nil
}

func (e *Event) setNote(note []byte) {
	attribution := history.NewAttribution(e.Event.Reference, "", note)
	e.Reference, e.ReferenceDigest, e.Reason = attribution.Reference, attribution.ReferenceDigest, attribution.Reason
}

// findNotes returns the notes of the segment with the entry at entryCount, or nil.
func (r *eventReader) findNotes(entryCount uint64) map[noteKey][]byte {
	hasEntry := func(segment history.Segment) bool {
		return segment.Start.EntryCount < entryCount && entryCount <= segment.End.EntryCount
	}
	if hasEntry(r.closedNotes.segment) {
		return r.closedNotes.notes
	}
	for _, segment := range slices.Backward(r.archive.getCatalog().Segments) {
		if hasEntry(segment.Segment) {
			r.closedNotes = newNoteIndex(segment.Segment, r.readRecords(segment.Segment))
			return r.closedNotes.notes
		}
	}
	if entryCount <= r.openNotes.segment.End.EntryCount {
		return r.openNotes.notes
	}
	return nil
}

func (r *eventReader) readRecords(segment history.Segment) []history.Record {
	records, err := r.archive.store.Read(segment)
	if err != nil {
		r.addDamage(segment, func() error { return err })
	}
	return records
}

func (r *eventReader) emitGap(before, after *ledger.Snapshot) {
	if !r.cursor.isAfter(r.after) {
		return
	}
	open, openRecords := r.recorder.ListOpenItems()
	closed := r.recorder.GetCatalog().Closed
	startCount := r.after.EntryCount
	if !r.after.isAfter(r.cursorBeforeGap) {
		startCount = min(before.Position().EntryCount, countSharedEntries(r.closedBeforeGap, closed))
	}
	// The archive deletes the segments that a later restore has discarded.
	listed, endCount := r.archive.getCatalog().listSegments(), r.cursor.EntryCount
	if r.archive.getCatalog().Indexed.Timeline > r.cursor.Timeline && len(closed) > 0 {
		// Brokers forget old segments, and the archive does not.
		recent := slices.DeleteFunc(slices.Clone(listed), func(segment history.Segment) bool { return segment.End.EntryCount <= closed[0].Start.EntryCount })
		endCount = min(endCount, countSharedEntries(closed, recent))
	}
	segments := history.Merge(listed, append(slices.Clip(closed), open))
	event := Event{Shard: r.archive.id, Cursor: r.cursor, Event: ledger.Event{Kind: EventGap, TimeMillis: after.Time().UnixMilli()}}
	for index, segment := range segments {
		gap, found := history.FindGapBefore(segments, index)
		if found && segment.Start.EntryCount > startCount && (index == 0 || segments[index-1].End.EntryCount < endCount) {
			event.HistoryGaps = append(event.HistoryGaps, gap)
		}
	}
	r.observe(&event)
	for _, segment := range segments {
		if segment == open {
			r.emitItems(openRecords, startCount)
		} else if findLastItemEntry(segment) > startCount && segment.Start.EntryCount < endCount {
			r.emitItems(r.readRecords(segment), startCount)
		}
	}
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

// findLastItemEntry returns the count of the last entry of segment that can have
// items. The entry that starts a generation ends a segment, and has none.
func findLastItemEntry(segment history.Segment) uint64 {
	if segment.End.Generation != segment.Start.Generation {
		return segment.End.EntryCount - 1
	}
	return segment.End.EntryCount
}

// emitItems emits the items of the entries after startCount, up to the cursor.
func (r *eventReader) emitItems(records []history.Record, startCount uint64) {
	type countedEvent struct {
		entryCount uint64
		Event
	}
	var events []countedEvent
	for _, record := range records {
		for _, item := range record.Items {
			if item.EntryCount > startCount && item.EntryCount <= r.cursor.EntryCount {
				event := Event{Shard: r.archive.id, Cursor: r.cursor, Event: item.BuildEvent(record.Account)}
				event.setNote(r.findNotes(item.EntryCount)[noteKey{item.EntryCount, record.Account, item.Reference}])
				events = append(events, countedEvent{item.EntryCount, event})
			}
		}
	}
	slices.SortStableFunc(events, func(a, b countedEvent) int { return cmp.Compare(a.entryCount, b.entryCount) })
	for index := range events {
		r.observe(&events[index].Event)
	}
}
