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
	for _, oldestKept := range slices.Backward(snapshots) {
		if !oldestKept.getCursor().isAfter(s.indexer.cursor) && oldestKept.isWrittenBefore(limit) && s.canStartAt(oldestKept) {
			return s.deleteFilesPreceding(oldestKept)
		}
	}
	return nil
}

// canStartAt verifies file, because the entries before it are the only other way to its state.
func (s *shardArchive) canStartAt(file snapshotFile) bool {
	return s.retainedFrom == file.getCursor() || file.read(func(io.Reader) error { return nil }) == nil
}

func (s *shardArchive) deleteFilesPreceding(oldestKept snapshotFile) (err error) {
	cursor := oldestKept.getCursor()
	if s.retainedFrom != cursor {
		err = s.editInventory(func() { s.retainedFrom = cursor })
	}
	if err == nil {
		err = s.deleteEntriesThrough(cursor)
	}
	for _, file := range s.listSnapshots() {
		if err == nil && cursor.isAfter(file.getCursor()) {
			err = s.removeSnapshot(file)
		}
	}
	return err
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
