package archive

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
)

// Entries and archived snapshots are immutable, so they hold no notes. Those of
// closed segments are in the history files, and those of the open one in the file
// openNotesName, whose content has the same format.
const openNotesName = "open-notes"

type noteKey struct {
	entryCount uint64
	account    payword.AccountID
	reference  ledger.Reference
}

// noteIndex holds the notes of the entries of segment.
type noteIndex struct {
	segment history.Segment
	notes   map[noteKey][]byte
}

func newNoteIndex(segment history.Segment, records []history.Record) noteIndex {
	index := noteIndex{segment, map[noteKey][]byte{}}
	for _, record := range records {
		for _, item := range record.Items {
			if len(item.Note) > 0 {
				index.notes[noteKey{item.EntryCount, record.Account, item.Reference}] = item.Note
			}
		}
	}
	return index
}

func (n *noteIndex) fillNotes(records []history.Record) {
	for _, record := range records {
		for index := range record.Items {
			item := &record.Items[index]
			item.Note = n.notes[noteKey{item.EntryCount, record.Account, item.Reference}]
		}
	}
}

func (s *shardArchive) getOpenNotesFile() mutableFile { return mutableFile{s, openNotesName} }

func (s *shardArchive) readOpenNotes() (noteIndex, error) {
	if s.getCatalog().FileRevisions[openNotesName] == 0 {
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

func (s *shardArchive) writeOpenNotes(segment history.Segment, records []history.Record) error {
	return s.getOpenNotesFile().writeContent(history.EncodeFile(segment, records), *s.getCatalog())
}

// deriveFile writes the file of a segment that a replay has closed, unless it
// exists, and reports whether the new file may lack notes.
func (s *shardArchive) deriveFile(closed *history.ClosedSegment) (awaitsNotes bool, err error) {
	if s.store.HasFile(closed.Segment) {
		return false, nil
	}
	records := closed.BuildRecords()
	notes, _ := s.readOpenNotes() // the callers report its damage
	notes.fillNotes(records)
	return closed.HasReferences(), s.store.Write(closed.Segment, records, closed.Erasures)
}
