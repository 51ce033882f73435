package archive

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/feed"
)

const (
	timelineNameFormat = "timeline-%06d"
	// snapshotNameFormat holds the entry count, generation and hash of a position.
	snapshotNameFormat = "%020d-%d-%016x.snapshot"
)

// segmentSize is the size of a file of entries. Tests lower it.
var segmentSize int64 = 32 << 20

// entryStore holds the timelines of one shard: its entries, its snapshots, and the inventory that lists them.
type entryStore struct {
	*shardDirectory
	// inventoryErr says why loadInventory had to derive the inventory from the directory.
	inventoryErr error
	// inventoryMutex orders the writes of the inventory, and is taken before mutex.
	inventoryMutex sync.Mutex

	// mutex guards the remaining fields, and the end of each timeline.
	mutex sync.Mutex
	// timelines and snapshots are sorted. timelines is never empty.
	timelines []*timeline
	snapshots []snapshotFile
	// retainedFrom is the state before which retention has deleted the entries.
	retainedFrom Cursor
}

type timeline struct {
	number    uint64
	directory string
	log       *feed.Log
	// end is the last position that was durable. A damaged log ends before it.
	end ledger.Position
	// followsRollback is true if the timeline repeats entry counts of the previous one within a generation.
	// Only releases up to 0.5 added such timelines.
	followsRollback bool
	// startsAtRestore is true if the timeline starts with the state that a restore of this archive has made, so that no entry is missing before it.
	startsAtRestore bool
	// base is then the archived state from which the restore has started, unless the restore has added events.
	base *ledger.Position
}

func (s *entryStore) openTimeline(number uint64) (t *timeline, err error) {
	t = &timeline{number: number, directory: filepath.Join(s.directory, fmt.Sprintf(timelineNameFormat, number))}
	t.log, err = feed.OpenLog(t.directory, feed.LogOptions{SegmentSize: segmentSize})
	return t, err
}

// extend raises the end of t to position.
func (t *timeline) extend(position ledger.Position) {
	if position.EntryCount > t.end.EntryCount {
		t.end = position
	}
}

type snapshotFile struct {
	timeline *timeline
	snapshotRecord
}

func (f snapshotFile) getCursor() Cursor { return Cursor{f.timeline.number, f.Position.EntryCount} }

func (f snapshotFile) getPath() string {
	return filepath.Join(f.timeline.directory, fmt.Sprintf(snapshotNameFormat, f.Position.EntryCount, f.Position.Generation, f.Position.Hash))
}

// isWrittenBefore reports whether the file exists and was written before limit.
func (f snapshotFile) isWrittenBefore(limit time.Time) bool {
	info, err := os.Stat(f.getPath())
	return err == nil && info.ModTime().Before(limit)
}

// read verifies the file's checksum, if it has one, and then passes the file to consume.
func (f snapshotFile) read(consume func(io.Reader) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s is damaged or missing, so the state after entry %d needs the entries before it: %w", f.getPath(), f.Position.EntryCount, err)
		}
	}()
	input, err := os.Open(f.getPath())
	if err != nil {
		return err
	}
	defer input.Close()
	if hasher := xxh3.New(); f.Checksum != 0 {
		if _, err := io.Copy(hasher, input); err != nil || hasher.Sum64() != f.Checksum {
			return errors.Join(err, fmt.Errorf("checksum is %d, expected %d", hasher.Sum64(), f.Checksum))
		}
		if _, err := input.Seek(0, io.SeekStart); err != nil {
			return err
		}
	}
	return consume(input)
}

func (s *entryStore) listSnapshots() []snapshotFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.snapshots)
}

// storeSnapshot writes the snapshot of t at position. It is not part of the archive before addSnapshot.
func storeSnapshot(t *timeline, position ledger.Position, write func(io.Writer) error) (snapshotFile, error) {
	file, hasher := snapshotFile{t, snapshotRecord{Position: position}}, xxh3.New()
	err := writeFile(file.getPath(), func(output io.Writer) error { return write(io.MultiWriter(output, hasher)) })
	file.Checksum = hasher.Sum64()
	return file, err
}

// copySnapshot is storeSnapshot with the content of input.
func copySnapshot(t *timeline, position ledger.Position, input io.Reader) (snapshotFile, error) {
	return storeSnapshot(t, position, func(output io.Writer) error {
		_, err := io.Copy(output, input)
		return err
	})
}

// addSnapshot lists a result of storeSnapshot, and its timeline if that is new.
func (s *entryStore) addSnapshot(file snapshotFile) error {
	t, position := file.timeline, file.Position
	return s.editInventory(func() {
		if !slices.Contains(s.timelines, t) {
			s.timelines = append(s.timelines, t)
		}
		t.extend(position)
		s.snapshots = slices.DeleteFunc(s.snapshots, func(other snapshotFile) bool { return other.getCursor() == file.getCursor() })
		index := len(s.snapshots)
		for index > 0 && s.snapshots[index-1].getCursor().isAfter(file.getCursor()) {
			index--
		}
		s.snapshots = slices.Insert(s.snapshots, index, file)
	})
}

func (s *entryStore) removeSnapshot(file snapshotFile) error {
	err := s.editInventory(func() {
		s.snapshots = slices.DeleteFunc(s.snapshots, func(other snapshotFile) bool { return other == file })
	})
	if err != nil {
		return err
	}
	return os.RemoveAll(file.getPath())
}

// findReadableEnd returns the last timeline, and the last position that it holds.
func (s *entryStore) findReadableEnd() (*timeline, ledger.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := s.timelines[len(s.timelines)-1]
	end := last.log.End()
	for _, snapshot := range s.snapshots {
		if snapshot.timeline == last && snapshot.Position.EntryCount > end.EntryCount {
			end = snapshot.Position
		}
	}
	if end.EntryCount == last.end.EntryCount && end.Hash == last.end.Hash {
		// No checksum covers the generation of a record.
		end = last.end
	}
	return last, end
}

// findEnd returns the last state that the shard's directory must hold.
func (s *entryStore) findEnd() (cursor Cursor, generation uint16) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := s.timelines[len(s.timelines)-1]
	return Cursor{last.number, last.end.EntryCount}, last.end.Generation
}
