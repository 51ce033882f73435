package publish

import (
	"fmt"
	"io"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/novellastream/chunkpay/manifest"
)

// maxIndexSize is above the size of the largest valid sidx box.
const maxIndexSize = 1 << 20

// subsegment is an entry of a file's index. Times are in seconds from the start of the file.
type subsegment struct {
	offset, size    int64
	start, duration float64
}

// listSubsegments divides a whole file as its MP4 or WebM index does. A file
// without an index stays whole, so all of it is due at its start.
func (l *Layout) listSubsegments(whole span) (spans []span, err error) {
	file, err := l.directory.openFile(whole.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := io.NewSectionReader(file, 0, whole.size)
	subsegments := readWebMIndex(content, whole.duration.Seconds())
	if subsegments == nil {
		subsegments, err = readMP4Index(content)
	}
	for _, entry := range subsegments {
		isInRange := entry.start >= 0 && entry.duration >= 0 && entry.start+entry.duration <= (manifest.MaxPlayTime-whole.start).Seconds()
		if !isInRange || entry.offset < 0 || entry.size <= 0 || entry.offset > whole.size-entry.size {
			return nil, fmt.Errorf("subsegment %d@%d at %g s is outside the file, which has %d bytes", entry.size, entry.offset, entry.start, whole.size)
		}
		start, duration := time.Duration(entry.start*float64(time.Second)), time.Duration(entry.duration*float64(time.Second))
		spans = append(spans, span{whole.path, entry.offset, entry.size, whole.start + start, duration, whole.source})
	}
	if spans == nil {
		spans = []span{whole}
	}
	return spans, err
}

// readMP4Index reads the top-level sidx boxes. It finds nested ones by position,
// since they are top-level boxes too. It returns nil for a file of another format.
func readMP4Index(content *io.SectionReader) (subsegments []subsegment, err error) {
	var playTime float64
	for offset := int64(0); offset < content.Size(); {
		reader := io.NewSectionReader(content, offset, content.Size()-offset)
		header, err := mp4.DecodeHeader(reader)
		if err != nil || header.Size > uint64(reader.Size()) {
			break
		}
		boxOffset := offset
		if offset += int64(header.Size); header.Name != "sidx" || header.Size > maxIndexSize {
			continue
		}
		box, err := mp4.DecodeSidx(header, uint64(boxOffset), reader)
		if err != nil {
			return nil, err
		}
		index := box.(*mp4.SidxBox)
		if index.Timescale == 0 || index.FirstOffset > manifest.MaxFileSize {
			return nil, fmt.Errorf("sidx box has timescale %d and first offset %d, expected at least 1 and at most %d", index.Timescale, index.FirstOffset, uint64(manifest.MaxFileSize))
		}
		mediaOffset := int64(index.AnchorPoint)
		for _, reference := range index.SidxRefs {
			if reference.ReferenceType != 0 {
				break
			}
			entry := subsegment{mediaOffset, int64(reference.ReferencedSize), playTime, float64(reference.SubSegmentDuration) / float64(index.Timescale)}
			subsegments = append(subsegments, entry)
			playTime, mediaOffset = playTime+entry.duration, mediaOffset+entry.size
			offset = mediaOffset
		}
	}
	return subsegments, nil
}
