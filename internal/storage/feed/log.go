package feed

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/ledger"
)

// SegmentSuffix ends the name of each file of a Log.
const SegmentSuffix = ".entries"

const (
	segmentMagicPrefix = "chunkpay feed "
	segmentMagic       = segmentMagicPrefix + "1\n"
	// segmentNameFormat holds a serial number and the entry count before the first record.
	segmentNameFormat = "%010d-%020d" + SegmentSuffix
	// maxSearchedStarts bounds the start counts that one Read searches. Segments overlap after a
	// fork. Any number of them can share a start count, after failed writes.
	maxSearchedStarts = 3
)

// LogOptions configures a Log.
type LogOptions struct {
	// SegmentSize is the size at which a file is synced and the next one starts.
	SegmentSize int64
	// MaxSize is the total size beyond which the oldest files are deleted, or 0.
	MaxSize int64
	// IsExpendable takes a file of an unknown version for a damaged one. No checksum covers the version.
	IsExpendable bool
}

// Log is a directory of segment files. Each holds a run of consecutive records;
// a gap, a fork or a torn write starts a new one. Its methods are safe for
// concurrent use. Several processes may read a log, but only one may append.
type Log struct {
	directory string
	options   LogOptions

	mutex    sync.Mutex
	segments []segment
	// end is the position after the last valid record, or zero.
	end ledger.Position
	// appendable is true if the last segment ends exactly at end.
	appendable bool
	// file is the last segment, once it has been written to.
	file *os.File
}

type segment struct {
	serial, startCount uint64
	size               int64
}

// OpenLog opens the log in directory. It creates nothing before the first Append.
func OpenLog(directory string, options LogOptions) (*Log, error) {
	l := &Log{directory: directory, options: options}
	files, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		var found segment
		if _, err := fmt.Sscanf(file.Name(), segmentNameFormat, &found.serial, &found.startCount); err != nil {
			continue
		}
		info, err := file.Info()
		if err != nil {
			return nil, err
		}
		found.size = info.Size()
		l.segments = append(l.segments, found)
	}
	for index, candidate := range slices.Backward(l.segments) {
		data, err := l.readSegment(candidate)
		if err != nil {
			return nil, err
		}
		if start, err := findStart(data); err == nil && start.EntryCount == candidate.startCount {
			var size int
			size, l.end = MeasureRun(data, start)
			l.appendable = index == len(l.segments)-1 && size == len(data)
			break
		}
	}
	return l, nil
}

func (l *Log) getPath(s segment) string {
	return filepath.Join(l.directory, fmt.Sprintf(segmentNameFormat, s.serial, s.startCount))
}

// readSegment returns no records for a segment that is deleted or has a damaged header.
func (l *Log) readSegment(s segment) ([]byte, error) {
	data, err := readSegmentFile(l.getPath(s))
	if l.options.IsExpendable && errors.Is(err, ledger.ErrUnsupportedVersion) {
		return nil, nil
	}
	return data, err
}

func readSegmentFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if records, found := bytes.CutPrefix(data, []byte(segmentMagic)); found {
		return records, nil
	}
	var version uint8
	if _, err := fmt.Sscanf(string(data[:min(len(data), 2*len(segmentMagic))]), segmentMagicPrefix+"%d\n", &version); err == nil && version > 1 {
		return nil, fmt.Errorf("%w: %s has feed version %d, expected 1", ledger.ErrUnsupportedVersion, path, version)
	}
	return nil, nil
}

// End returns the position after the last record, or zero if there is none.
func (l *Log) End() ledger.Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.end
}

// Append writes encoded records. They are durable after Sync.
func (l *Log) Append(records []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(records) > 0 {
		start, err := findStart(records)
		if err != nil {
			return err
		}
		size, end := MeasureRun(records, start)
		nextSerial := l.getNextSerialLocked()
		if err := l.writeRunLocked(records[:size], start); err != nil {
			l.appendable = false
			return errors.Join(err, l.deleteUnusedSegmentLocked(nextSerial))
		}
		records, l.end, l.appendable = records[size:], end, true
	}
	return nil
}

func (l *Log) writeRunLocked(run []byte, start ledger.Position) (err error) {
	continues := l.appendable && start.EntryCount == l.end.EntryCount && start.Hash == l.end.Hash
	if !continues || l.segments[len(l.segments)-1].size >= l.options.SegmentSize {
		err = l.startSegmentLocked(start.EntryCount)
	} else if l.file == nil {
		l.file, err = os.OpenFile(l.getPath(l.segments[len(l.segments)-1]), os.O_WRONLY|os.O_APPEND, 0)
	}
	if err != nil {
		return err
	}
	size, err := l.file.Write(run)
	l.segments[len(l.segments)-1].size += int64(size)
	return err
}

func (l *Log) getNextSerialLocked() uint64 {
	if len(l.segments) == 0 {
		return 0
	}
	return l.segments[len(l.segments)-1].serial + 1
}

// deleteUnusedSegmentLocked deletes the segment with serial, if a failed write has created it.
func (l *Log) deleteUnusedSegmentLocked(serial uint64) error {
	if l.getNextSerialLocked() != serial+1 {
		return nil
	}
	_ = l.closeLocked() // Its content is discarded.
	last := len(l.segments) - 1
	if err := os.Remove(l.getPath(l.segments[last])); err != nil {
		return err
	}
	l.segments = l.segments[:last]
	return nil
}

func (l *Log) startSegmentLocked(startCount uint64) (err error) {
	next := segment{serial: l.getNextSerialLocked(), startCount: startCount, size: int64(len(segmentMagic))}
	if err := errors.Join(l.closeLocked(), l.deleteOldSegmentsLocked(), durable.MakeDirectory(l.directory)); err != nil {
		return err
	}
	if l.file, err = os.OpenFile(l.getPath(next), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return err
	}
	l.segments = append(l.segments, next)
	_, err = l.file.WriteString(segmentMagic)
	return errors.Join(err, durable.SyncDirectory(l.directory))
}

func (l *Log) deleteOldSegmentsLocked() error {
	var size int64
	for _, s := range l.segments {
		size += s.size
	}
	for l.options.MaxSize > 0 && len(l.segments) > 1 && size+l.options.SegmentSize > l.options.MaxSize {
		size -= l.segments[0].size
		if err := l.deleteFirstSegmentLocked(); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) deleteFirstSegmentLocked() error {
	if err := os.Remove(l.getPath(l.segments[0])); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l.segments = l.segments[1:]
	return nil
}

// EndSegment makes the next Append start a file.
func (l *Log) EndSegment() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appendable = false
}

// DeleteThrough deletes the segments that hold no entry after the first entryCount.
func (l *Log) DeleteThrough(entryCount uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.segments) > 1 && l.segments[1].startCount <= entryCount {
		if err := l.deleteFirstSegmentLocked(); err != nil {
			return err
		}
	}
	if len(l.segments) != 1 || l.end.EntryCount > entryCount {
		return nil
	}
	l.appendable = false
	return errors.Join(l.closeLocked(), l.deleteFirstSegmentLocked())
}

// Read returns verified, consecutive records that follow after, up to the end of
// one segment. It returns none if the log does not hold the next record.
func (l *Log) Read(after ledger.Position) ([]byte, error) {
	for _, candidate := range l.listCandidates(after) {
		data, err := l.readSegment(candidate)
		if err != nil {
			return nil, err
		}
		for {
			record, rest, err := ParseRecord(data)
			if err != nil {
				break
			}
			if record.Follows(after) {
				size, _ := MeasureRun(data, after)
				return data[:size], nil
			}
			data = rest
		}
	}
	return nil, nil
}

// HasEntryBefore reports whether a file starts before the entry after entryCount.
func (l *Log) HasEntryBefore(entryCount uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.segments) > 0 && l.segments[0].startCount < entryCount
}

// listCandidates returns the newest segments that start at or before after.
func (l *Log) listCandidates(after ledger.Position) (candidates []segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if after.EntryCount == l.end.EntryCount && after.Hash == l.end.Hash {
		return nil
	}
	searchedCount := 0
	for _, s := range slices.Backward(l.segments) {
		if s.startCount > after.EntryCount {
			continue
		}
		if len(candidates) == 0 || s.startCount != candidates[len(candidates)-1].startCount {
			if searchedCount++; searchedCount > maxSearchedStarts {
				break
			}
		}
		candidates = append(candidates, s)
	}
	return candidates
}

// Sync makes the appended records durable.
func (l *Log) Sync() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.file == nil {
		return nil
	}
	return l.file.Sync()
}

// Close syncs and closes the last segment. A later Append opens it again.
func (l *Log) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.closeLocked()
}

func (l *Log) closeLocked() error {
	if l.file == nil {
		return nil
	}
	file := l.file
	l.file = nil
	err := file.Sync()
	dropCachedPages(file)
	return errors.Join(err, file.Close())
}
