package store

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

// maxParallelReads bounds the memory of a replay.
const maxParallelReads = 8

// replayLog loads the live segments into s.content, and deletes the others.
func (s *Store) replayLog() error {
	s.log = log{}
	numbers, err := s.listSegments()
	if err != nil || len(numbers) == 0 {
		return err
	}
	firstNumber, err := s.readLog(numbers)
	if err != nil {
		return err
	}
	for _, number := range numbers {
		if number < firstNumber {
			err = errors.Join(err, s.options.FS.Remove(s.getSegmentPath(number)))
		}
	}
	return errors.Join(err, s.syncSegment(slices.Max(numbers)))
}

// readLog loads the live ones of the segments with numbers into s.content, and returns the number of the first.
func (s *Store) readLog(numbers []uint64) (firstNumber uint64, err error) {
	lastNumber := slices.Max(numbers)
	last, err := s.readSegment(lastNumber)
	if err != nil {
		return 0, err
	}
	firstNumber = last.header.firstNumber
	if lastNumber-firstNumber >= uint64(len(numbers)) {
		return 0, fmt.Errorf("the log has %d segments, expected all from %x through %x", len(numbers), firstNumber, lastNumber)
	}
	parsed := make([]*parsedSegment, lastNumber-firstNumber)
	var readers errgroup.Group
	readers.SetLimit(min(runtime.GOMAXPROCS(0), maxParallelReads))
	for offset := range parsed {
		readers.Go(func() (err error) {
			parsed[offset], err = s.readSegment(firstNumber + uint64(offset))
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return 0, err
	}
	for _, next := range append(parsed, last) {
		if err := s.replaySegment(next); err != nil {
			return 0, fmt.Errorf("%s: %w", s.getSegmentPath(next.header.number), err)
		}
	}
	return firstNumber, s.checkContent()
}

func (s *Store) listSegments() ([]uint64, error) {
	names, err := s.options.FS.List(s.joinPath(logName))
	var numbers []uint64
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 16, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// syncSegment makes durable the last write of a process that was killed before its sync.
func (s *Store) syncSegment(number uint64) error {
	file, err := s.options.FS.OpenReadWrite(s.getSegmentPath(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (s *Store) readFile(path string) ([]byte, error) {
	file, err := s.options.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // the file was only read
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	_, err = io.ReadFull(file, content)
	return content, err
}

func (s *Store) parseSegmentFile(number uint64) (*parsedSegment, error) {
	path := s.getSegmentPath(number)
	content, err := s.readFile(path)
	if err != nil {
		return nil, err
	}
	parsed, err := parseSegment(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// readSegment refuses a segment of another node.
func (s *Store) readSegment(number uint64) (*parsedSegment, error) {
	parsed, err := s.parseSegmentFile(number)
	if err != nil {
		return nil, err
	}
	switch stored, expected := parsed.header, s.buildHeader(); {
	case stored.clusterID != expected.clusterID || stored.node != expected.node || stored.groupCount != expected.groupCount:
		return nil, fmt.Errorf("%w: it holds node %d of cluster %x with %d groups, expected node %d of cluster %x with %d groups",
			ErrMismatch, stored.node, stored.clusterID, stored.groupCount, expected.node, expected.clusterID, expected.groupCount)
	case stored.number != number:
		return nil, fmt.Errorf("%s holds segment %x", s.getSegmentPath(number), stored.number)
	}
	return parsed, nil
}

func (l *log) replaySegment(parsed *parsedSegment) error {
	// The first batch repeats the last stamp before it, which exposes a short predecessor.
	if stamp := parsed.batches[0].stamp; len(l.segments) > 0 && stamp != l.content.Stamp {
		return fmt.Errorf("the segment follows batch %+v, but its predecessor ends with batch %+v", stamp, l.content.Stamp)
	}
	l.segments = append(l.segments, segment{number: parsed.header.number, size: parsed.size, lastIndexes: make([]uint64, parsed.header.groupCount)})
	for index := range parsed.batches {
		next := &parsed.batches[index]
		if slices.ContainsFunc(next.writes, func(write core.Write) bool { return uint16(write.Group) >= parsed.header.groupCount }) {
			return fmt.Errorf("batch %d names a group beyond the count of %d", next.stamp.Sequence, parsed.header.groupCount)
		}
		l.trackBatch(next)
	}
	return nil
}

func (l *log) checkContent() error {
	for _, group := range l.content.Groups {
		if state := &group.State.Replica; uint64(len(group.Entries)) != state.LastIndex-state.Snapshot.Index {
			return fmt.Errorf("group %d has %d entries after index %d, expected all through index %d", group.Group, len(group.Entries), state.Snapshot.Index, state.LastIndex)
		}
	}
	return nil
}
