package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
)

// Entries and archived snapshots are immutable, so they hold no notes. Those of
// closed segments are in the history files, and those of the open one in the file
// openNotesName, whose content has the same format. Summarize updates both. In between,
// each fetch of entries stores their notes first, in one file of recentNotes.
const openNotesName = "open-notes"

type noteKey struct {
	entryCount uint64
	account    payword.AccountID
	reference  ledger.Reference
}

// itemKey distinguishes the items that share a noteKey, such as a correction and a settlement that continues it in the same entry.
type itemKey struct {
	noteKey
	// index counts the earlier items with the same noteKey.
	index int
}

// listItemsWithKeys yields the items of records that may have a note. records must have whole entries.
func listItemsWithKeys(records []history.Record) iter.Seq2[itemKey, *history.Item] {
	return func(yield func(itemKey, *history.Item) bool) {
		itemCounts := map[noteKey]int{}
		for _, record := range records {
			for index, item := range record.Items {
				if !mayHaveNote(item) {
					continue
				}
				key := noteKey{item.EntryCount, record.Account, item.Reference}
				if !yield(itemKey{key, itemCounts[key]}, &record.Items[index]) {
					return
				}
				itemCounts[key]++
			}
		}
	}
}

// noteIndex holds the notes of the entries of segment.
type noteIndex struct {
	segment history.Segment
	notes   map[noteKey][]byte
	// hasNote is true for the items that have the note of their noteKey.
	hasNote map[itemKey]bool
}

func newNoteIndex(segment history.Segment, records []history.Record) noteIndex {
	index := noteIndex{segment: segment}
	index.addRecords(records)
	return index
}

// addRecords also adds the items that have a reference and no note, since nothing of them is missing.
func (n *noteIndex) addRecords(records []history.Record) {
	if n.notes == nil {
		n.notes, n.hasNote = map[noteKey][]byte{}, map[itemKey]bool{}
	}
	for key, item := range listItemsWithKeys(records) {
		if len(n.notes[key.noteKey]) == 0 {
			n.notes[key.noteKey] = item.Note
		}
		if len(item.Note) > 0 {
			n.hasNote[key] = true
		}
	}
}

func mayHaveNote(item history.Item) bool {
	return len(item.Note) > 0 || item.Reference != ledger.Reference{}
}

func (n *noteIndex) fillNotes(records []history.Record) {
	for key, item := range listItemsWithKeys(records) {
		if item.Note = nil; n.hasNote[key] {
			item.Note = n.notes[key.noteKey]
		}
	}
}

// noteStore holds the notes of one shard that no listed history file has.
type noteStore struct {
	*shardDirectory
	history *historyStore
	entries *entryStore
	// recentNotes holds the notes that Summarize has not fetched yet.
	recentNotes history.Store
	// discardedNotes holds the files of catalog.Discarded.
	discardedNotes history.Store
}

func (s *noteStore) getOpenNotesFile() mutableFile { return mutableFile{s.history, openNotesName} }

func (s *noteStore) readOpenNotes() (noteIndex, error) {
	if s.history.getCatalog().FileRevisions[openNotesName] == 0 {
		return noteIndex{}, nil
	}
	var segment history.Segment
	var records []history.Record
	data, err := s.getOpenNotesFile().readContent()
	if err == nil {
		segment, records, err = history.DecodeFile(data)
	}
	if err != nil {
		return noteIndex{}, fmt.Errorf("%s is damaged or missing, so the text of the last day's references and reasons is lost: %w", s.getOpenNotesFile().getPath(), err)
	}
	return newNoteIndex(segment, records), nil
}

func (s *noteStore) writeOpenNotes(segment history.Segment, records []history.Record) error {
	return s.getOpenNotesFile().writeContent(history.EncodeFile(segment, records), *s.history.getCatalog())
}

// fetchRecentNotes stores the notes that this process has not fetched.
// end is that of the archived entries. current is the leader's position, or nil if no leader has answered.
func (s *shardFetcher) fetchRecentNotes(ctx context.Context, source Source, end ledger.Position, current *ledger.Position) error {
	if s.notesEnd == nil || current != nil && s.notesEnd.Generation != current.Generation {
		s.notesEnd = &end
	}
	for current != nil && s.notesEnd.EntryCount < current.EntryCount {
		data, err := source.ReadRecentItems(ctx, s.id, *s.notesEnd)
		if err != nil {
			return err
		}
		segment, records, err := history.DecodeFile(data)
		records = slices.DeleteFunc(records, func(record history.Record) bool { return !slices.ContainsFunc(record.Items, mayHaveNote) })
		if err == nil && len(records) > 0 {
			err = s.writeRecentNotes(segment, records)
		}
		// If its disks were replaced since the entries were read, the shard may end before current.
		if err != nil || segment.End.EntryCount <= s.notesEnd.EntryCount {
			return err
		}
		s.notesEnd = &segment.End
	}
	return nil
}

func (s *shardFetcher) writeRecentNotes(segment history.Segment, records []history.Record) error {
	if s.observeNotes != nil {
		content := history.EncodeFile(segment, records)
		name := path.Join(fmt.Sprintf(shardNameFormat, s.id), recentNotesName, segment.FormatName())
		s.observeNotes(FileInfo{Path: name, Size: int64(len(content)), ModTime: time.Now()}, content)
	}
	return s.notes.recentNotes.Write(segment, records, nil)
}

// deleteRecentNotes is called once the other files have the notes up to position. A file that
// ends later reflects every erasure up to position.
func (s *shardFetcher) deleteRecentNotes(position ledger.Position) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.notesEnd != nil && s.notesEnd.EntryCount < position.EntryCount {
		s.notesEnd = &position
	}
	return s.notes.recentNotes.DeleteOthers(nil, position)
}

// readUnfiledNotes returns the open notes, and those of the other files that overlap segment.
// The callers report damage of the former, and findFirstLostNote that of the latter.
func (s *noteStore) readUnfiledNotes(segment history.Segment) noteIndex {
	index, _ := s.readOpenNotes()
	s.addRecentNotes(&index, segment)
	// A restore to a time closes a segment early, whose notes are in the file of the whole segment.
	content := s.history.getCatalog()
	for _, listed := range content.Segments {
		if !listed.AwaitsNotes && isLongerSegment(listed.Segment, segment) {
			records, _ := s.history.store.Read(listed.Segment)
			index.addRecords(records)
		}
	}
	for _, discarded := range content.Discarded {
		if isLongerSegment(discarded.Segment, segment) {
			records, _ := s.discardedNotes.Read(discarded.Segment)
			index.addRecords(records)
		}
	}
	return index
}

// isLongerSegment reports whether other starts where segment does, and has all of its entries that can have items.
func isLongerSegment(other, segment history.Segment) bool {
	return other != segment && other.Start == segment.Start && other.End.EntryCount >= findLastItemEntry(segment)
}

func (s *noteStore) addRecentNotes(index *noteIndex, segment history.Segment) {
	for _, recent := range s.recentNotes.ListSegments() {
		if recent.End.EntryCount > segment.Start.EntryCount && recent.Start.EntryCount < segment.End.EntryCount {
			records, _ := s.recentNotes.Read(recent)
			index.addRecords(records)
		}
	}
}

// verifyRecentNotes returns the damage of the files that a running backup has not deleted meanwhile.
func (s *noteStore) verifyRecentNotes() []error {
	names, err := listNames(s.recentNotes.Directory)
	damage := appendError(nil, err)
	for _, name := range slices.DeleteFunc(names, isTemporaryName) {
		path := filepath.Join(s.recentNotes.Directory, name)
		data, err := os.ReadFile(path)
		if err == nil {
			_, _, err = history.DecodeFile(data)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			damage = append(damage, fmt.Errorf("%s is damaged, so the text of the latest references and reasons is lost: %w", path, err))
		}
	}
	return damage
}

// findFirstLostNote returns the time of the first item of records, which belong to
// segment, whose note was never archived.
func (s *noteStore) findFirstLostNote(segment history.Segment, records []history.Record) (first time.Time, found bool) {
	index := s.readUnfiledNotes(segment)
	for _, record := range records {
		for _, item := range record.Items {
			_, isArchived := index.notes[noteKey{item.EntryCount, record.Account, item.Reference}]
			if itemTime := time.UnixMilli(item.TimeMillis).UTC(); mayHaveNote(item) && len(item.Note) == 0 && !isArchived && (!found || itemTime.Before(first)) {
				first, found = itemTime, true
			}
		}
	}
	return first, found
}

// deriveFile writes the file of a segment that a replay has closed, unless it
// exists, and reports whether the new file may lack notes.
func (s *noteStore) deriveFile(closed *history.ClosedSegment) (awaitsNotes bool, err error) {
	if s.history.store.HasFile(closed.Segment) {
		return false, nil
	}
	records := closed.BuildRecords()
	notes := s.readUnfiledNotes(closed.Segment)
	notes.fillNotes(records)
	return closed.HasReferences(), s.history.store.Write(closed.Segment, records, closed.Erasures)
}

// deleteDiscardedNotes deletes the files that are ahead of the replay by their position, and behind it by their time. They
// belong to an abandoned restore or a rollback. An erasure covers the entry counts up to its own, and so would miss them.
func (i *indexer) deleteDiscardedNotes() (err error) {
	s, open := i.archive, i.recorder.GetCatalog().Open
	listed := s.history.getCatalog().listSegments()
	s.fetcher.mutex.Lock()
	defer s.fetcher.mutex.Unlock()
	for _, store := range []history.Store{s.history.store, s.notes.recentNotes} {
		for _, segment := range store.ListSegments() {
			if isOtherHistory := segment.End.EntryCount > open.End.EntryCount || segment.End.Generation > open.End.Generation; isOtherHistory &&
				segment.EndMillis < open.EndMillis && !slices.Contains(listed, segment) {
				err = errors.Join(err, os.Remove(store.GetPath(segment)))
			}
		}
	}
	return err
}
