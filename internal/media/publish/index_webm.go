package publish

import (
	"cmp"
	"io"
	"iter"
	"math/bits"
)

// The Matroska element IDs that the index needs (RFC 9559).
const (
	idHeader             = 0x1A45DFA3
	idSegment            = 0x18538067
	idInfo               = 0x1549A966
	idTimestampScale     = 0x2AD7B1
	idCluster            = 0x1F43B675
	idCues               = 0x1C53BB6B
	idCuePoint           = 0xBB
	idCueTime            = 0xB3
	idCueTrackPositions  = 0xB7
	idCueClusterPosition = 0xF1
)

// ebmlElement is the content of an element, as a range of file.
type ebmlElement struct {
	file       io.ReaderAt
	start, end int64
}

// listChildren yields each child with its ID, up to the first that is malformed.
func (e ebmlElement) listChildren() iter.Seq2[uint64, ebmlElement] {
	return func(yield func(uint64, ebmlElement) bool) {
		for offset := e.start; offset < e.end; {
			var header [17]byte
			_, _ = e.file.ReadAt(header[:], offset) // Bytes after the end of the file stay 0.
			idLength := bits.LeadingZeros8(header[0]) + 1
			sizeLength := bits.LeadingZeros8(header[idLength]) + 1
			if idLength > 4 || sizeLength > 8 {
				return
			}
			size := decodeBigEndian(header[idLength:idLength+sizeLength]) &^ (1 << (7 * sizeLength))
			start := offset + int64(idLength+sizeLength)
			offset = min(start+int64(size), e.end)
			if !yield(decodeBigEndian(header[:idLength]), ebmlElement{e.file, start, offset}) {
				return
			}
		}
	}
}

// findChild returns the first child with that ID, or an empty element.
func (e ebmlElement) findChild(id uint64) ebmlElement {
	for childID, child := range e.listChildren() {
		if childID == id {
			return child
		}
	}
	return ebmlElement{file: e.file}
}

func (e ebmlElement) readInteger() uint64 {
	data := make([]byte, min(max(e.end-e.start, 0), 8))
	_, _ = e.file.ReadAt(data, e.start) // Hashing reports a file that cannot be read.
	return decodeBigEndian(data)
}

func decodeBigEndian(data []byte) (value uint64) {
	for _, digit := range data {
		value = value<<8 | uint64(digit)
	}
	return value
}

// readWebMIndex returns the ranges between the cue points of a file that plays
// for seconds. It returns nil for a file of another format.
func readWebMIndex(content *io.SectionReader, seconds float64) (subsegments []subsegment) {
	if (ebmlElement{content, 0, 4}).readInteger() != idHeader {
		return nil
	}
	segment := ebmlElement{content, 0, content.Size()}.findChild(idSegment)
	tickSeconds := float64(cmp.Or(segment.findChild(idInfo).findChild(idTimestampScale).readInteger(), 1e6)) / 1e9
	var mediaEnd int64
	for id, child := range segment.listChildren() {
		if id == idCluster {
			mediaEnd = child.end
		}
	}
	for id, cue := range segment.findChild(idCues).listChildren() {
		offset := segment.start + int64(cue.findChild(idCueTrackPositions).findChild(idCueClusterPosition).readInteger())
		start := float64(cue.findChild(idCueTime).readInteger()) * tickSeconds
		if id != idCuePoint || subsegments != nil && offset <= subsegments[len(subsegments)-1].offset {
			continue
		}
		if subsegments != nil {
			previous := &subsegments[len(subsegments)-1]
			previous.size, previous.duration = offset-previous.offset, max(0, start-previous.start)
		}
		subsegments = append(subsegments, subsegment{offset, mediaEnd - offset, start, max(0, seconds-start)})
	}
	return subsegments
}
