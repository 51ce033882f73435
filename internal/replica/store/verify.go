package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

// directReadAlignment is a multiple of the block size of every device.
const directReadAlignment = 4096

// ErrDamagedFile means that a start would not load what was synced to a segment or a snapshot.
var ErrDamagedFile = errors.New("file is damaged or missing")

// SegmentExtent is the synced part of a segment.
type SegmentExtent struct {
	Number uint64
	Size   int
}

// ListNeededSegments returns the segments that a start would read. It must not be concurrent with Write.
func (s *Store) ListNeededSegments() (extents []SegmentExtent) {
	for _, needed := range s.segments[s.reusableCount:] {
		extents = append(extents, SegmentExtent{needed.number, needed.size})
	}
	return extents
}

// VerifySegment reads extent, and may be concurrent with Write. An obsolete segment can be reported as damaged.
func (s *Store) VerifySegment(extent SegmentExtent) error {
	path, checker := s.getSegmentPath(extent.Number), new(recordChecker)
	s.segmentReadMutex.Lock()
	err := s.copyFromDevice(checker, path, extent.Size)
	s.segmentReadMutex.Unlock()
	if err != nil {
		return err
	}
	if len(checker.unchecked) > 0 {
		offset := extent.Size - len(checker.unchecked)
		return fmt.Errorf("%w: the record of %s at offset %d fails its checksum", ErrDamagedFile, path, offset)
	}
	return nil
}

// recordChecker is an io.Writer that checks the records of one segment, without holding all of it.
type recordChecker struct {
	marker []byte
	// unchecked is the input after the last intact record.
	unchecked []byte
}

func (c *recordChecker) Write(data []byte) (int, error) {
	input := append(c.unchecked, data...)
	if c.marker == nil && len(input) >= markerSize {
		c.marker = bytes.Clone(input[:markerSize])
	}
	rest := input
	for isIntact := true; isIntact; {
		_, rest, isIntact = splitRecord(rest, c.marker)
	}
	c.unchecked = append(input[:0], rest...)
	return len(data), nil
}

// VerifySnapshot reads file. An obsolete one can be reported as damaged.
func (s *Store) VerifySnapshot(file core.SnapshotFile) error {
	path, measured := s.getSnapshotPath(file), &checksumWriter{output: io.Discard}
	err := s.copyFromDevice(measured, path, int(file.Size))
	if err == nil && measured.hasher.Sum64() != file.Checksum {
		return fmt.Errorf("%w: %s has checksum %x, expected %x", ErrDamagedFile, path, measured.hasher.Sum64(), file.Checksum)
	}
	return err
}

// copyFromDevice copies the first size bytes at path to output, which cannot fail. The page cache would
// hide a fault of the device until the next reboot. A lack of descriptors or memory is no ErrDamagedFile.
func (s *Store) copyFromDevice(output io.Writer, path string, size int) (err error) {
	defer func() {
		if isDamage(err) || errors.Is(err, syscall.EIO) {
			err = fmt.Errorf("%w: %s: %w", ErrDamagedFile, path, err)
		}
	}()
	file, err := s.options.FS.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // the file was only read
	bypassPageCache(file)
	buffer := make([]byte, snapshotBufferSize+directReadAlignment)
	buffer = buffer[-uintptr(unsafe.Pointer(&buffer[0]))%directReadAlignment:][:snapshotBufferSize]
	for ; size > 0; size -= len(buffer) {
		readSize, err := file.Read(buffer)
		if err != nil {
			return err
		} else if readSize < min(size, len(buffer)) {
			return io.ErrUnexpectedEOF
		}
		_, _ = output.Write(buffer[:min(size, len(buffer))])
	}
	return nil
}

// checkCurrentSegment fails if the path of the open segment has no file, or one that starts differently.
// The directory may then hold another ledger, such as a restored one, which a new segment would supersede.
func (s *Store) checkCurrentSegment() error {
	path := s.getSegmentPath(s.segments[len(s.segments)-1].number)
	named, err := s.options.FS.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = named.Close() }() // the file was only read
	var markers [2][markerSize]byte
	for index, file := range []vfs.File{s.file, named} {
		_, _ = file.ReadAt(markers[index][:], 0) // Damage has the same effect on both reads of one file.
	}
	if markers[0] != markers[1] {
		return fmt.Errorf("%s is no longer the file that this process writes", path)
	}
	return nil
}

// RewriteLog copies the whole log from memory to new segments, so that no start reads segment damagedNumber. It does nothing
// if none would, or during a purge, which replaces the segments too. It must not be concurrent with Write.
func (s *Store) RewriteLog(damagedNumber uint64) (isRewritten bool, err error) {
	if damagedNumber < s.segments[s.reusableCount].number || s.purgeEnd != 0 {
		return false, nil
	}
	if err := s.checkCurrentSegment(); err != nil {
		return false, err
	}
	if err := s.startSegment(); err != nil {
		return false, err
	}
	copied := s.content.Clone()
	if err := s.Write(copied.Stamp, copied.Groups); err != nil {
		return false, err
	}
	// Only a new header releases the dead segments.
	err = s.startSegment()
	return err == nil, err
}
