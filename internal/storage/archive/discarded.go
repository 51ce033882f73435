package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/history"
)

// discardedSegment is a segment that a restore, an override or a rollback has removed from the history. Its
// file stays in noteStore.discardedNotes for as long as its entries, because their events need its notes,
// and a restore to a time of that history needs its statements.
type discardedSegment struct {
	history.Segment
	// Timeline is the last one whose history had the segment.
	Timeline uint64 `json:"timeline"`
	// IsWhole is false if the file has only the records with notes, as those of release 0.5 do.
	IsWhole bool `json:"is_whole,omitempty"`
}

// keepDiscardedNotes follows a gap from the state before, whose history had the segments earlier and erasures.
func (i *indexer) keepDiscardedNotes(earlier []catalogSegment, erasures []history.Erasure, timeline uint64, before ledger.Position) (err error) {
	after := i.state.Position()
	if after.Generation == before.Generation && after.EntryCount > before.EntryCount && !i.timeline.followsRollback {
		return nil
	}
	i.mergeSegments()
	for _, segment := range earlier {
		if slices.ContainsFunc(i.segments, func(kept catalogSegment) bool { return kept.Segment == segment.Segment }) {
			continue
		}
		// The events of a damaged file have no notes either way.
		records, readErr := i.archive.history.store.Read(segment.Segment)
		if readErr != nil {
			continue
		}
		// The file may not reflect the last erasures of its own history, which the history after the gap can lack.
		history.EraseNotes(records, erasures)
		// Only a later generation counts the refused erasures.
		i.removeErasedNotes(records, after.Generation <= before.Generation)
		err = errors.Join(err, i.archive.notes.discardedNotes.Write(segment.Segment, records, nil))
		i.discarded = append(i.discarded, discardedSegment{segment.Segment, timeline, true})
	}
	return err
}

// reinstateDiscardedFiles writes the history files that the replayed state lists, and that a later restore has discarded.
func (r *replayer) reinstateDiscardedFiles() (err error) {
	s, current := r.archive, r.recorder.GetCatalog()
	for _, segment := range s.history.getCatalog().Discarded {
		if !segment.IsWhole || !slices.Contains(current.Closed, segment.Segment) || s.history.store.HasFile(segment.Segment) {
			continue
		}
		// After damage, the restore reports the history file as missing.
		if records, readErr := s.notes.discardedNotes.Read(segment.Segment); readErr == nil {
			err = errors.Join(err, s.history.store.Write(segment.Segment, records, current.Erasures))
		}
	}
	return err
}

// removeErasedNotes reports whether it has changed records. Entry counts of two histories are not comparable, so an erasure
// covers all of them. The ledger only counts the erasure of an account that it lacks, so one such refusal covers every account.
// includesUnknown also removes the notes of the accounts that the ledger lacks.
func (i *indexer) removeErasedNotes(records []history.Record, includesUnknown bool) bool {
	var erasures []history.Erasure
	for _, erasure := range i.recorder.GetCatalog().Erasures {
		erasures = append(erasures, history.Erasure{Account: erasure.Account, EntryCount: math.MaxUint64})
	}
	hasRefusal := i.state.Status().ErasureCount > uint64(len(erasures))
	for _, record := range records {
		if _, exists := i.state.FindAccountIndex(record.Account); hasRefusal || includesUnknown && !exists {
			erasures = append(erasures, history.Erasure{Account: record.Account, EntryCount: math.MaxUint64})
		}
	}
	return history.EraseNotes(records, erasures)
}

// eraseDiscardedNotes deletes a damaged file, which may hold erased notes.
func (i *indexer) eraseDiscardedNotes() (err error) {
	store := i.archive.notes.discardedNotes
	for _, segment := range i.discarded {
		records, readErr := store.Read(segment.Segment)
		_, isSystemError := errors.AsType[*fs.PathError](readErr)
		switch {
		case errors.Is(readErr, fs.ErrNotExist):
		case isSystemError:
			err = errors.Join(err, readErr)
		case readErr != nil:
			err = errors.Join(err, os.Remove(store.GetPath(segment.Segment)))
		case i.removeErasedNotes(records, false):
			err = errors.Join(err, store.Write(segment.Segment, records, nil))
		}
	}
	return err
}

// deleteExpiredNotes deletes the discarded notes of the timelines that the retention has deleted, and those that a crash has left unlisted.
func (i *indexer) deleteExpiredNotes() error {
	i.discarded = slices.DeleteFunc(slices.Clone(i.discarded), func(segment discardedSegment) bool {
		return segment.Timeline < i.archive.entries.retainedFrom.Timeline
	})
	if !slices.Equal(i.discarded, i.archive.history.getCatalog().Discarded) {
		if err := i.storeCatalog(); err != nil {
			return err
		}
	}
	var segments []history.Segment
	for _, segment := range i.discarded {
		segments = append(segments, segment.Segment)
	}
	return i.archive.notes.discardedNotes.DeleteOthers(segments, ledger.Position{EntryCount: math.MaxUint64})
}

func (s *noteStore) verifyDiscardedNotes(files fileChecker) (damage []error) {
	for _, segment := range s.history.getCatalog().Discarded {
		damage = appendError(damage, files.checkFile(s.discardedNotes.GetPath(segment.Segment), func() error {
			_, err := s.readDiscardedNotes(segment)
			return err
		}))
	}
	return damage
}

func (s *noteStore) readDiscardedNotes(segment discardedSegment) ([]history.Record, error) {
	records, err := s.discardedNotes.Read(segment.Segment)
	if err != nil && segment.Timeline < s.entries.readRetainedFrom().Timeline {
		return nil, fmt.Errorf("shard %d: %w", s.id, errDeletedDuringReplay)
	} else if err != nil {
		return nil, fmt.Errorf("%s is damaged or missing, so the text of the references and reasons of discarded writes is lost: %w",
			s.discardedNotes.GetPath(segment.Segment), errors.Unwrap(err))
	}
	return records, nil
}

// findDiscardedNote returns the note of an item of the replayed timeline, if a later one has discarded it.
func (r *eventReader) findDiscardedNote(key noteKey) []byte {
	for _, segment := range r.archive.history.getCatalog().Discarded {
		if segment.Timeline < r.cursor.Timeline || key.entryCount <= segment.Start.EntryCount || key.entryCount > segment.End.EntryCount {
			continue
		}
		if r.discardedNotes.segment != segment.Segment {
			records, err := r.archive.notes.readDiscardedNotes(segment)
			if err != nil {
				r.addDamage(segment, func() error { return err })
			}
			r.discardedNotes = newNoteIndex(segment.Segment, records)
		}
		return r.discardedNotes.notes[key]
	}
	return nil
}
