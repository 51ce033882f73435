package archive

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger"
)

// namesName is the file with the account names that an export of bill credits needs.
// Entries and snapshots cannot be edited, so they omit them.
const namesName = "names"

func (s *historyStore) getNamesFile() mutableFile { return mutableFile{s, namesName} }

// readNames returns nil if the shard has no names.
func (s *historyStore) readNames() ([]byte, error) {
	if s.getCatalog().NameRevision == 0 {
		return nil, nil
	}
	data, err := s.getNamesFile().readContent()
	if err == nil {
		err = ledger.VerifyNames(data)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged or missing, so exports show account IDs until bill amounts are set again: %w", s.getNamesFile().getPath(), err)
	}
	return data, nil
}

// hasOutdatedNames reports whether the replayed state may have a name that the file lacks.
func (r *replayer) hasOutdatedNames() bool {
	content, revision := r.archive.history.getCatalog(), r.state.Status().NameRevision
	return revision != content.NameRevision || revision > 0 && r.cursor.Timeline != content.NameTimeline
}

func (r *replayer) restoreNames() error {
	data, err := r.archive.history.readNames()
	if data == nil {
		return err
	}
	return r.state.RestoreNames(data)
}

// fetchNames replaces the file after each change of a name, and after damage.
func (i *indexer) fetchNames(ctx context.Context, source Source) error {
	s, revision := i.archive, i.state.Status().NameRevision
	content := *s.history.getCatalog()
	if !i.hasOutdatedNames() && i.checkNames() == nil {
		return nil
	}
	data, err := source.ReadNames(ctx, s.id)
	if err == nil {
		err = ledger.VerifyNames(data)
	}
	if err != nil {
		return fmt.Errorf("fetch the names of shard %d: %w", s.id, err)
	}
	content.NameRevision, content.NameTimeline = revision, i.cursor.Timeline
	return s.history.getNamesFile().writeContent(data, content)
}

// hasErasedPlainNames reports whether an account has been erased, and files remain
// from the time when entries and snapshots held names.
func (s *shardArchive) hasErasedPlainNames() bool {
	end := s.indexer.state.Status().PlainNamesEnd
	if end == 0 || len(s.indexer.recorder.GetCatalog().Erasures) == 0 {
		return false
	}
	s.entries.mutex.Lock()
	defer s.entries.mutex.Unlock()
	return slices.ContainsFunc(s.entries.snapshots, func(file snapshotFile) bool { return file.Position.EntryCount <= end }) ||
		slices.ContainsFunc(s.entries.timelines, func(t *timeline) bool { return t.log.HasEntryBefore(end) })
}

// prepareDeletionOfPlainNames ends the current file of entries, and makes a snapshot after it due.
func (w *Writer) prepareDeletionOfPlainNames(ctx context.Context, s *shardArchive) error {
	if !s.hasErasedPlainNames() {
		return nil
	}
	s.fetcher.mutex.Lock()
	last, _ := s.entries.findReadableEnd()
	last.log.EndSegment()
	s.fetcher.mutex.Unlock()
	s.indexer.snapshotDistance = 0
	return w.indexEntries(ctx, s)
}

// deletePlainNames deletes the files before the first snapshot that leaves no name.
func (s *shardArchive) deletePlainNames(logger *slog.Logger) error {
	for _, file := range s.entries.listSnapshots() {
		if !s.hasErasedPlainNames() || file.getCursor().isAfter(s.indexer.cursor) {
			break
		}
		if file.Position.EntryCount > s.indexer.state.Status().PlainNamesEnd && s.entries.canStartAt(file) {
			logger.Info("deleting entries and snapshots that hold erased names", "shard", s.id, "until_entry", file.Position.EntryCount)
			if err := s.entries.deleteFilesPreceding(file); err != nil {
				return err
			}
		}
	}
	return nil
}
