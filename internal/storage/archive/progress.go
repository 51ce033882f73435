package archive

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
)

// This file has what a mirror needs to copy an archive while the backup extends it.

// Progress says how far an archive reaches.
type Progress struct {
	// ArchiveID is the result of [Writer.EnsureID].
	ArchiveID string `json:"archive_id"`
	// AsOf is a time before which every committed entry is archived. It is the Unix epoch until each shard has been fetched.
	AsOf   time.Time       `json:"as_of"`
	Shards []ShardProgress `json:"shards"`
}

// ShardProgress is the end of one shard's archive.
type ShardProgress struct {
	Timeline uint64          `json:"timeline"`
	End      ledger.Position `json:"end"`
	// HasHistory is false until the history files of the gap before Timeline have been fetched.
	HasHistory bool `json:"has_history"`
}

// EnsureID gives the archive a random ID, which its copies share, unless it has one.
func (w *Writer) EnsureID() error {
	return w.editManifest(func(content *manifest) {
		if content.ID == "" {
			content.ID = rand.Text()
		}
	})
}

// GetProgress returns the current ends of all shards.
func (w *Writer) GetProgress() Progress {
	w.manifestMutex.Lock()
	progress := Progress{ArchiveID: w.manifest.ID}
	w.manifestMutex.Unlock()
	asOf := int64(math.MaxInt64)
	for _, s := range w.shards {
		asOf = min(asOf, s.fetcher.currentAsOf.Load())
		number, end := s.entries.findDurableEnd()
		hasHistory := s.fetcher.historyTimeline.Load() >= number
		progress.Shards = append(progress.Shards, ShardProgress{number, end, hasHistory})
	}
	progress.AsOf = time.Unix(0, asOf).UTC()
	return progress
}

// CheckDescent returns an error unless the archive is the one that earlier describes, or has grown from it.
func (w *Writer) CheckDescent(earlier Progress) error {
	if current := w.GetProgress(); current.ArchiveID != earlier.ArchiveID || len(current.Shards) != len(earlier.Shards) {
		return fmt.Errorf("%s is archive %q, expected %q", w.directory, current.ArchiveID, earlier.ArchiveID)
	}
	for id, end := range earlier.Shards {
		if !w.shards[id].entries.hasReached(end.Timeline, end.End) {
			return fmt.Errorf("%s lacks entry %d of timeline %d of shard %d", w.directory, end.End.EntryCount, end.Timeline, id)
		}
	}
	return nil
}

// hasReached reports whether the timeline with number has had position, as far as its remaining files show.
func (s *entryStore) hasReached(number uint64, position ledger.Position) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.timelines, func(t *timeline) bool { return t.number == number })
	return index >= 0 && s.timelines[index].end.EntryCount >= position.EntryCount &&
		s.timelines[index].log.FindContradiction(position) == ""
}

// findDurableEnd returns the number of the last timeline, and its last position that has been synced.
func (s *entryStore) findDurableEnd() (number uint64, end ledger.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := s.timelines[len(s.timelines)-1]
	return last.number, last.end
}

// CaptureFiles returns one state of all files, and opens those that needsContent selects.
// The state reaches at least as far as an earlier result of GetProgress.
func (w *Writer) CaptureFiles(ctx context.Context, needsContent func(FileInfo) bool) (*Capture, error) {
	return captureArchive(ctx, w.directory, needsContent)
}

// CaptureEntries is CaptureFiles for the files of entries alone. A copy that has reached copied stays valid if only those grow.
// It returns nil if they do not continue that copy, because a shard has a new timeline or the retention has deleted its next entries.
func (w *Writer) CaptureEntries(copied Progress, needsContent func(FileInfo) bool) (*Capture, error) {
	c := &Capture{directory: w.directory, needsContent: func(file FileInfo) bool { return file.IsAppendOnly() && needsContent(file) }}
	for id, end := range copied.Shards {
		entries := w.shards[id].entries
		err := c.addTree(filepath.Join(fmt.Sprintf(shardNameFormat, id), fmt.Sprintf(timelineNameFormat, end.Timeline)))
		if err != nil || !entries.continuesAt(Cursor{end.Timeline, end.End.EntryCount}) {
			c.Close()
			return nil, err
		}
	}
	return c, nil
}

// continuesAt reports whether every archived state after cursor follows from it by entries that still exist.
func (s *entryStore) continuesAt(cursor Cursor) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.timelines[len(s.timelines)-1].number == cursor.Timeline && !s.retainedFrom.isAfter(cursor)
}

// ObserveRecentNotes passes each later file of recent notes to observe, before its entries are written. Such a file
// can be deleted again within milliseconds, so a capture may miss it. observe must not block.
func (w *Writer) ObserveRecentNotes(observe func(file FileInfo, content []byte)) {
	for _, s := range w.shards {
		s.fetcher.mutex.Lock()
		s.fetcher.observeNotes = observe
		s.fetcher.mutex.Unlock()
	}
}
