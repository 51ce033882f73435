package archive

import (
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/storage/feed"
)

// recheckInterval is the time after which a file is read again although its size and time are unchanged.
const recheckInterval = time.Hour

// fileChecker remembers which files were intact, because a snapshot is too large to read in each round.
type fileChecker map[string]intactFile

type intactFile struct {
	size                  int64
	modifiedAt, checkedAt time.Time
}

// checkFile returns the result of verify, unless the file at path is known to be intact.
func (c fileChecker) checkFile(path string, verify func() error) error {
	info, statErr := os.Stat(path)
	if known := c[path]; statErr == nil && info.Size() == known.size && info.ModTime().Equal(known.modifiedAt) && time.Since(known.checkedAt) < recheckInterval {
		return nil
	}
	delete(c, path)
	err := verify()
	if err == nil && statErr == nil {
		c[path] = intactFile{info.Size(), info.ModTime(), time.Now()}
	}
	return err
}

// checkNames and checkOpenNotes return the damage of their files.
func (i *indexer) checkNames() error {
	return i.files.checkFile(i.archive.history.getNamesFile().getPath(), func() error {
		_, err := i.archive.history.readNames()
		return err
	})
}

func (i *indexer) checkOpenNotes() error {
	return i.files.checkFile(i.archive.notes.getOpenNotesFile().getPath(), func() error {
		_, err := i.archive.notes.readOpenNotes()
		return err
	})
}

// checkStateFiles looks for every snapshot and file of entries, and verifies those that a restore
// reads. It makes a snapshot due if one of the latter is damaged, since the indexer still has the state.
func (i *indexer) checkStateFiles() (damage []error) {
	s := i.archive
	s.entries.mutex.Lock()
	snapshots, timelines, retainedFrom := slices.Clone(s.entries.snapshots), slices.Clone(s.entries.timelines), s.entries.retainedFrom
	s.entries.mutex.Unlock()
	var restoreStart Cursor
	for index, file := range snapshots {
		isLast := index == len(snapshots)-1
		err := i.checkStateFile(file.getPath(), isLast, func() error { return file.read(func(io.Reader) error { return nil }) })
		if err != nil && isLast {
			i.needsRepair = true
		}
		// The entries from an earlier state of the timeline lead to the same state.
		isRedundant := !isLast && (index > 0 && snapshots[index-1].timeline == file.timeline || file.timeline.number == 0 && retainedFrom == Cursor{})
		if err != nil && (!isRedundant || s.entries.removeSnapshot(file) != nil) {
			damage = append(damage, err)
		}
		restoreStart = file.getCursor()
	}
	for _, t := range timelines {
		for _, span := range t.log.ListSpans() {
			end := Cursor{t.number, span.EndCount}
			if err := i.checkSpan(span, end.isAfter(restoreStart)); err != nil && end.isAfter(retainedFrom) {
				if damage = append(damage, err); end.isAfter(restoreStart) {
					i.needsRepair = true
				}
			}
		}
	}
	return damage
}

// checkStateFile calls verify only if a restore needs the file, or it is missing or was damaged.
func (i *indexer) checkStateFile(path string, isNeeded bool, verify func() error) error {
	if !isNeeded {
		delete(i.files, path)
		if _, err := os.Stat(path); err == nil && !i.damagedPaths[path] {
			return nil
		}
	}
	err := i.files.checkFile(path, verify)
	if delete(i.damagedPaths, path); err != nil {
		i.damagedPaths[path] = true
	}
	return err
}

func (i *indexer) checkSpan(span feed.Span, isNeeded bool) (damage error) {
	for _, path := range slices.Backward(span.Paths) {
		err := i.checkStateFile(path, isNeeded, func() error { return span.Verify(path) })
		if err == nil {
			return nil
		}
		damage = fmt.Errorf("%s is damaged or missing, so entries %d to %d of shard %d cannot be replayed: %w", path, span.StartCount+1, span.EndCount, i.archive.id, err)
	}
	return damage
}
