package archive

import (
	"fmt"
	"path/filepath"

	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/internal/storage/references"
)

const historyDirectoryName, recentNotesName = "history", "recent-notes"

// shardDirectory identifies the directory of one shard. It never changes.
type shardDirectory struct {
	id, shardCount uint16
	directory      string
	// manifest is the archive's, as it was when the archive was opened.
	manifest manifest
}

// shardArchive is the part of an archive for one shard. Each kind of file has its own store.
type shardArchive struct {
	*shardDirectory
	entries  *entryStore
	history  *historyStore
	notes    *noteStore
	spills   *spillStore
	restored restoredState

	// The remaining fields are used only by a Writer.
	fetcher *shardFetcher
	// indexer is created by the first update of the history.
	indexer  *indexer
	findings shardFindings
}

func newShardArchive(archiveDirectory string, id uint16, content *manifest) *shardArchive {
	directory := filepath.Join(archiveDirectory, fmt.Sprintf(shardNameFormat, id))
	newStore := func(name string) history.Store { return history.Store{Directory: filepath.Join(directory, name)} }
	shard := &shardDirectory{id: id, shardCount: content.ShardCount, manifest: *content, directory: directory}
	s := &shardArchive{shardDirectory: shard, entries: &entryStore{shardDirectory: shard}}
	s.history = &historyStore{shardDirectory: shard, store: newStore(historyDirectoryName), summaries: &summaryStore{shard}}
	s.notes = &noteStore{
		shardDirectory: shard, history: s.history, entries: s.entries,
		recentNotes: newStore(recentNotesName), discardedNotes: newStore("discarded-notes"),
	}
	s.spills = &spillStore{shard: id, Store: references.Store{Directory: filepath.Join(directory, "references")}}
	s.restored = restoredState{filepath.Join(directory, restoredDirectoryName)}
	s.fetcher = &shardFetcher{shardDirectory: shard, entries: s.entries, notes: s.notes, restored: s.restored}
	return s
}

func (s *shardArchive) load() error {
	s.history.loadCatalog()
	content := s.history.getCatalog()
	s.fetcher.historyTimeline.Store(content.getFetched().Timeline)
	return s.entries.loadInventory(content.Indexed)
}
