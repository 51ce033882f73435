package archive

import (
	"io"
	"math"
	"os"
	"slices"
	"time"
)

// retentionTolerance is the longest time by which the deletion of files is taken to lag.
const retentionTolerance = time.Hour

// SetRetention sets w.Retention, and stores it for later writers.
func (w *Writer) SetRetention(retention time.Duration) error {
	w.Retention = retention
	return w.editManifest(func(content *manifest) { content.Retention = &retention })
}

// HasRetention is false if the archive keeps everything because its retention is unknown.
func (w *Writer) HasRetention() bool { return w.manifest.Retention != nil }

// exceedsDefaultRetention reports whether the last backup kept files that DefaultRetention would have deleted.
func (s *shardArchive) exceedsDefaultRetention() bool {
	lastUpdate := time.Now()
	if info, err := os.Stat(s.history.getCatalogPath()); err == nil {
		lastUpdate = info.ModTime()
	}
	return slices.ContainsFunc(s.entries.snapshots, func(file snapshotFile) bool {
		return file.getCursor().isAfter(s.entries.retainedFrom) &&
			file.isWrittenBefore(lastUpdate.Add(-DefaultRetention-retentionTolerance))
	})
}

// deleteFilesBefore deletes the entries and snapshots that precede the last snapshot up to
// indexed that was written before limit. It keeps the history, on which statements depend.
func (s *entryStore) deleteFilesBefore(limit time.Time, indexed Cursor) error {
	snapshots := s.listSnapshots()
	for _, oldestKept := range slices.Backward(snapshots) {
		if !oldestKept.getCursor().isAfter(indexed) && oldestKept.isWrittenBefore(limit) && s.canStartAt(oldestKept) {
			return s.deleteFilesPreceding(oldestKept)
		}
	}
	return nil
}

// canStartAt verifies file, because the entries before it are the only other way to its state.
func (s *entryStore) canStartAt(file snapshotFile) bool {
	return s.retainedFrom == file.getCursor() || file.read(func(io.Reader) error { return nil }) == nil
}

func (s *entryStore) deleteFilesPreceding(oldestKept snapshotFile) (err error) {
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

func (s *entryStore) deleteEntriesThrough(cursor Cursor) error {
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
