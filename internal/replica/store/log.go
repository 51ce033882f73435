package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

const (
	defaultSegmentSize = 32 << 20
	paddingWriteSize   = 16 << 10
	// nextSegmentName is the name of a segment until its first records are synced.
	nextSegmentName = "next"
	// maxRetainedBufferSize keeps one large batch from holding memory permanently.
	maxRetainedBufferSize = 16 << 20
)

// segment describes one file of the log.
type segment struct {
	number uint64
	size   int
	// lastIndexes holds, by group, the highest index in this segment that no
	// later write has superseded, or 0.
	lastIndexes []uint64
}

// log is the append-only log of all groups. Every byte is written once, except
// that the entries of a slow group are copied forward to free old segments.
type log struct {
	// content is what the files hold. It shares its entries with the core.
	content core.Disk
	// segments has consecutive numbers, and file is the last of them.
	segments []segment
	// reusableCount is the number of oldest segments that a start would skip.
	reusableCount int
	file          vfs.File
	// fileSize is a lower bound of the size of file.
	fileSize int
	marker   uint64
	buffer   []byte
	// purgeEnd is the first segment after those that a purge is about to delete, or 0.
	purgeEnd uint64
}

func (s *Store) getSegmentPath(number uint64) string {
	return s.joinPath(logName, fmt.Sprintf("%016x", number))
}

// Write stores stamp and writes atomically, with one sync.
func (s *Store) Write(stamp core.Stamp, writes []core.Write) error {
	if s.segments[len(s.segments)-1].size >= s.options.SegmentSize {
		if err := s.startSegment(); err != nil {
			return err
		}
		writes = append(s.listRelocations(), writes...)
	}
	next := batch{stamp, writes}
	s.buffer = appendRecord(s.buffer[:0], s.marker, &next)
	s.trackBatch(&next)
	return s.syncBuffer()
}

func (s *Store) syncBuffer() error {
	last := &s.segments[len(s.segments)-1]
	if _, err := s.file.WriteAt(s.buffer, int64(last.size)); err != nil {
		return err
	}
	if last.size += len(s.buffer); last.size > s.fileSize {
		s.fileSize = last.size
		if err := s.padFile(); err != nil {
			return err
		}
	}
	if cap(s.buffer) > maxRetainedBufferSize {
		s.buffer = nil
	}
	return s.file.SyncData()
}

// padFile follows a small write that grew the file with room for many more,
// because a sync that grows a file also commits the file system's journal.
func (s *Store) padFile() error {
	if len(s.buffer) >= s.options.SegmentSize/128 {
		return nil
	}
	// One large write would get one large folio in Linux's page cache, which
	// every later small write would dirty as a whole.
	zeros := make([]byte, paddingWriteSize)
	for end := s.fileSize + s.options.SegmentSize/32; s.fileSize < end; s.fileSize += len(zeros) {
		if _, err := s.file.WriteAt(zeros, int64(s.fileSize)); err != nil {
			return err
		}
	}
	return nil
}

// trackBatch records that the last segment holds b.
func (l *log) trackBatch(b *batch) {
	for index := range b.writes {
		write := &b.writes[index]
		if write.ReplacesAllEntries() {
			for _, older := range l.segments {
				older.lastIndexes[write.Group] = 0
			}
		}
		if lastIndex := &l.segments[len(l.segments)-1].lastIndexes[write.Group]; len(write.Entries) > 0 {
			*lastIndex = max(*lastIndex, write.State.Replica.LastIndex)
		}
	}
	l.content.Apply(b.stamp, b.writes)
}

func (s *segment) holdsLiveEntries(group *core.Write) bool {
	return s.lastIndexes[group.Group] > group.State.Replica.Snapshot.Index
}

// countDeadSegments returns the number of oldest segments that hold no live
// entry. The last segment always counts as live.
func (l *log) countDeadSegments() int {
	for index := range len(l.segments) - 1 {
		if slices.ContainsFunc(l.content.Groups, func(group core.Write) bool { return l.segments[index].holdsLiveEntries(&group) }) {
			return index
		}
	}
	return max(len(l.segments)-1, 0)
}

// listRelocations returns the whole log of each group that keeps the oldest live
// segment in use while it writes at less than half the mean rate. Without this,
// one idle group would make the log grow without bound.
func (l *log) listRelocations() []core.Write {
	live := l.segments[l.countDeadSegments():]
	if len(live) <= 3 || l.purgeEnd != 0 {
		return nil
	}
	totalSize, hostedCount := 0, 0
	for _, s := range live {
		totalSize += s.size
	}
	for _, group := range l.content.Groups {
		if group.State.Replica.ID != 0 {
			hostedCount++
		}
	}
	var relocations []core.Write
	for _, group := range l.content.Groups {
		if !live[0].holdsLiveEntries(&group) {
			continue
		}
		size := 0
		for _, entry := range group.Entries {
			size += len(entry.GetData())
		}
		if 2*size*hostedCount < totalSize {
			group.Entries = slices.Clone(group.Entries)
			relocations = append(relocations, group)
		}
	}
	return relocations
}

// startSegment continues the log in a new segment. It overwrites an obsolete file if
// there is one, because a sync that allocates no blocks needs no journal commit.
func (s *Store) startSegment() error {
	files, nextPath := s.options.FS, s.joinPath(logName, nextSegmentName)
	header := s.buildHeader()
	if len(s.segments) > 0 {
		header.number = s.segments[len(s.segments)-1].number + 1
		header.firstNumber = s.segments[s.countDeadSegments()].number
	}
	err := s.closeSegment()
	if err != nil {
		return err
	}
	if s.fileSize = 0; s.purgeEnd != 0 {
		// A crash may have left a reused file under this name.
		if err := files.RemoveAll(nextPath); err != nil {
			return err
		}
	} else if s.reusableCount > 0 {
		s.segmentReadMutex.Lock()
		err := files.Rename(s.getSegmentPath(s.segments[0].number), nextPath)
		if s.segmentReadMutex.Unlock(); err == nil {
			s.fileSize = s.segments[0].size
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		s.segments = s.segments[1:]
	}
	if s.file, err = files.OpenReadWrite(nextPath, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	checkpoint := batch{stamp: s.content.Stamp}
	for _, group := range s.content.Groups {
		checkpoint.writes = append(checkpoint.writes, core.Write{Group: group.Group, State: group.State})
	}
	s.marker = rand.Uint64() | 1
	s.buffer = appendRecord(appendRecord(s.buffer[:0], s.marker, &header), s.marker, &checkpoint)
	s.segments = append(s.segments, segment{number: header.number, lastIndexes: make([]uint64, header.groupCount)})
	if err := s.syncBuffer(); err != nil {
		return err
	}
	if err := s.publishSegment(nextPath, s.getSegmentPath(header.number)); err != nil {
		return err
	}
	s.reusableCount = int(header.firstNumber - s.segments[0].number)
	return s.removeSurplusSegments()
}

// publishSegment gives the open segment its final name. The file is closed
// meanwhile, because Windows renames no open file.
func (s *Store) publishSegment(temporaryPath, path string) error {
	err := s.closeSegment()
	if err == nil {
		err = s.options.FS.Rename(temporaryPath, path)
	}
	if err == nil {
		s.file, err = s.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	return errors.Join(err, s.syncDirectory(s.joinPath(logName)))
}

// removeSurplusSegments lets the log shrink after a peak, by two files at a time.
func (s *Store) removeSurplusSegments() error {
	for range 2 {
		if s.reusableCount <= len(s.segments)/2 {
			break
		}
		if err := s.removeOldestSegment(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) removeOldestSegment() error {
	s.segmentReadMutex.Lock()
	defer s.segmentReadMutex.Unlock()
	if err := s.options.FS.Remove(s.getSegmentPath(s.segments[0].number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.segments, s.reusableCount = s.segments[1:], s.reusableCount-1
	return nil
}

func (l *log) closeSegment() error {
	file := l.file
	if l.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

func (s *Store) buildHeader() segmentHeader {
	layout := &s.options.Layout
	return segmentHeader{version: formatVersion, clusterID: layout.ClusterID, node: s.options.Node, groupCount: uint16(layout.GroupCount)}
}
