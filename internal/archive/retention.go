package archive

import (
	"io"
	"math"
	"slices"
	"time"
)

// deleteFilesBefore deletes the entries and snapshots that precede the last indexed
// snapshot written before limit. It keeps the history, on which statements depend.
func (s *shardArchive) deleteFilesBefore(limit time.Time) error {
	snapshots := s.listSnapshots()
	for index, oldestKept := range slices.Backward(snapshots) {
		if oldestKept.getCursor().isAfter(s.indexer.cursor) || !oldestKept.isWrittenBefore(limit) {
			continue
		}
		if s.retainedFrom != oldestKept.getCursor() {
			// The entries before it are the only other way to this state.
			if err := oldestKept.read(func(io.Reader) error { return nil }); err != nil {
				continue
			}
			if err := s.editInventory(func() { s.retainedFrom = oldestKept.getCursor() }); err != nil {
				return err
			}
		}
		if err := s.deleteEntriesThrough(oldestKept.getCursor()); err != nil {
			return err
		}
		for _, file := range snapshots[:index] {
			if err := s.removeSnapshot(file); err != nil {
				return err
			}
		}
		break
	}
	return nil
}

func (s *shardArchive) deleteEntriesThrough(cursor Cursor) error {
	s.mutex.Lock()
	timelines := slices.Clone(s.timelines)
	s.mutex.Unlock()
	for _, t := range timelines {
		if t.number == cursor.Timeline {
			return t.log.DeleteThrough(cursor.EntryCount)
		}
		if err := t.log.DeleteThrough(math.MaxUint64); err != nil {
			return err
		}
	}
	return nil
}
