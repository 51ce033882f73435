package archive

import (
	"cmp"
	"context"
	"errors"
	"time"
)

// eventFollower reads the events of one shard from an archive that grows. A replay starts at a snapshot,
// so the follower keeps its replay between two views of the archive.
type eventFollower struct {
	// cursor follows the last entry or gap whose events have all been observed.
	cursor  EventCursor
	observe func(*Event)
	// afterCursor is called after each change of cursor. Its error ends the replay.
	afterCursor func() error
	// reader is nil if the next replay starts at a snapshot.
	reader *eventReader
	// isInEntry is true if reader has applied an entry whose notes were not yet archived.
	isInEntry bool
}

// readEvents observes the events that s has after f.cursor. It returns the time of the last entry
// that the replay has passed, which is zero if it has passed none.
func (f *eventFollower) readEvents(ctx context.Context, s *shardArchive) (time.Time, error) {
	var err error
	if !f.attachReader(s) {
		f.reader, f.isInEntry = &eventReader{after: f.cursor, observe: f.observe, waitsForNotes: true, afterCursor: f.setCursor}, false
		if err := f.reader.start(s); err != nil {
			return time.Time{}, err
		}
	} else if f.isInEntry {
		err = f.reader.emitEntry()
	}
	r := f.reader
	if err == nil {
		err = r.advance(ctx, nil)
	}
	f.isInEntry = errors.Is(err, errAwaitsNotes)
	if r.failure != nil {
		f.reader = nil // It has crossed a gap without observing its events.
	}
	return r.emittedTime, r.describeEnd(cmp.Or(r.failure, err))
}

func (f *eventFollower) setCursor(cursor EventCursor) error {
	f.cursor = cursor
	return f.afterCursor()
}

// attachReader moves the replay to s, and reports whether it could. A new timeline follows a gap or a
// restore, where only a replay that starts from the cursor has the checks of that cursor.
func (f *eventFollower) attachReader(s *shardArchive) bool {
	last := s.entries.timelines[len(s.entries.timelines)-1]
	if f.reader == nil || f.reader.cursor.Timeline != last.number {
		return false
	}
	r := f.reader
	r.archive, r.timeline, r.pending = s, last, nil
	r.damage = appendError(nil, s.entries.inventoryErr)
	r.loadNotes(s)
	return true
}
