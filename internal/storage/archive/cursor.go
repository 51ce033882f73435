package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Cursor orders the states of one shard in an archive.
type Cursor struct{ Timeline, EntryCount uint64 }

func (c Cursor) isAfter(other Cursor) bool {
	return cmp.Or(cmp.Compare(c.Timeline, other.Timeline), cmp.Compare(c.EntryCount, other.EntryCount)) > 0
}

// MarshalText returns TIMELINE-COUNT.
func (c Cursor) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d-%d", c.Timeline, c.EntryCount), nil
}

// UnmarshalText parses TIMELINE-COUNT.
func (c *Cursor) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text)+"\n", "%d-%d\n", &c.Timeline, &c.EntryCount); err != nil {
		return fmt.Errorf("cursor %q is not TIMELINE-COUNT: %w", text, err)
	}
	return nil
}

// EventCursor is the position at which a reader of events resumes. Two copies of an archive that
// continue after a restore have the same Cursor values, so it also identifies the entry.
type EventCursor struct {
	Cursor
	// Hash is that of the shard's position, or 0 in a cursor of a release before 0.5.0.
	Hash uint64
}

// MarshalText returns TIMELINE-COUNT-HASH, or TIMELINE-COUNT if Hash is 0.
func (c EventCursor) MarshalText() ([]byte, error) {
	text, err := c.Cursor.MarshalText()
	if c.Hash != 0 {
		text = fmt.Appendf(text, "-%016x", c.Hash)
	}
	return text, err
}

// UnmarshalText parses both results of MarshalText.
func (c *EventCursor) UnmarshalText(text []byte) error {
	if c.Hash = 0; bytes.Count(text, []byte("-")) < 2 {
		return c.Cursor.UnmarshalText(text)
	}
	if _, err := fmt.Sscanf(string(text)+"\n", "%d-%d-%x\n", &c.Timeline, &c.EntryCount, &c.Hash); err != nil {
		return fmt.Errorf("cursor %q is not TIMELINE-COUNT-HASH: %w", text, err)
	}
	return nil
}

// ErrForeignCursor reports a cursor from entries that the archive has never had.
var ErrForeignCursor = errors.New("the cursor is from another copy of the archive, and a restore has discarded its entry")

// checkCursor refuses a cursor outside its timeline, or in a timeline that does not exist.
func (s *entryStore) checkCursor(cursor Cursor) error {
	last := s.timelines[len(s.timelines)-1]
	for _, t := range s.timelines {
		if t.number == cursor.Timeline && t != last && cursor.EntryCount > t.end.EntryCount {
			return describeForeignCursor(Cursor{t.number, t.end.EntryCount})
		}
	}
	first := slices.IndexFunc(s.snapshots, func(file snapshotFile) bool { return file.timeline.number == cursor.Timeline })
	if cursor.Timeline > 0 && first >= 0 && s.snapshots[first].getCursor().isAfter(cursor) && !s.retainedFrom.isAfter(cursor) {
		return describeForeignCursor(s.findPrecedingEnd(cursor.Timeline))
	}
	if cursor.Timeline > last.number {
		return describeForeignCursor(Cursor{last.number, last.end.EntryCount})
	}
	return nil
}

// findPrecedingEnd returns the end of the timeline before the one with number.
func (s *entryStore) findPrecedingEnd(number uint64) (end Cursor) {
	for _, t := range s.timelines {
		if t.number < number {
			end = Cursor{t.number, t.end.EntryCount}
		}
	}
	return end
}

// foreignCursorError is ErrForeignCursor with the cursor at which its reader can resume.
type foreignCursorError struct{ resume Cursor }

func describeForeignCursor(resume Cursor) error { return &foreignCursorError{resume} }

func (e *foreignCursorError) Error() string {
	return fmt.Sprintf("%v; discard the stored events after the cursor %d-%d, and resume there", ErrForeignCursor, e.resume.Timeline, e.resume.EntryCount)
}

func (*foreignCursorError) Unwrap() error { return ErrForeignCursor }
