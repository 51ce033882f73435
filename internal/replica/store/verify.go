package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"syscall"
)

// ErrDamagedSegment means that a start would not load what was synced to a segment.
var ErrDamagedSegment = errors.New("log segment is damaged or missing")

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
	path := s.getSegmentPath(extent.Number)
	s.segmentReadMutex.Lock()
	content, err := s.readPrefix(path, extent.Size)
	s.segmentReadMutex.Unlock()
	if err != nil {
		return err
	}
	marker := content[:markerSize]
	for rest := content; len(rest) > 0; {
		var found bool
		if _, rest, found = splitRecord(rest, marker); !found {
			return fmt.Errorf("%w: the record of %s at offset %d fails its checksum", ErrDamagedSegment, path, len(content)-len(rest))
		}
	}
	return nil
}

// readPrefix does not report a lack of descriptors or memory as ErrDamagedSegment.
func (s *Store) readPrefix(path string, size int) ([]byte, error) {
	content := make([]byte, size)
	file, err := s.options.FS.Open(path)
	if err == nil {
		_, err = io.ReadFull(file, content)
		_ = file.Close() // the file was only read
	}
	if isDamage(err) || errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %s: %w", ErrDamagedSegment, path, err)
	}
	return content, err
}

// RewriteLog copies the whole log from memory to new segments, so that no start reads segment damagedNumber. It does nothing
// if none would, or during a purge, which replaces the segments too. It must not be concurrent with Write.
func (s *Store) RewriteLog(damagedNumber uint64) (isRewritten bool, err error) {
	if damagedNumber < s.segments[s.reusableCount].number || s.purgeEnd != 0 {
		return false, nil
	}
	// The directory may now hold another ledger, such as a restored one, which a new segment would supersede.
	path := s.getSegmentPath(s.segments[len(s.segments)-1].number)
	if marker, err := s.readPrefix(path, markerSize); err != nil {
		return false, err
	} else if binary.LittleEndian.Uint64(marker) != s.marker {
		return false, fmt.Errorf("%s is no longer the file that this process writes", path)
	}
	if err := s.startSegment(); err != nil {
		return false, err
	}
	copied := s.content.Clone()
	if err := s.Write(copied.Stamp, copied.Groups); err != nil {
		return false, err
	}
	// Only a new header releases the dead segments.
	return true, s.startSegment()
}
