package synthetic

import (
	"fmt"
	"hash"
	"math"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

// SegmentDuration is the play time of a segment of a rendition.
const SegmentDuration = 4 * time.Second

// Track is the layout of one video track, which all titles of a catalog share. As in a published
// title, a segment is cut into equal chunks, and each of them has the segment's start and duration.
type Track struct {
	ChunkSize       int
	ChunkCount      uint32
	SegmentDuration time.Duration
	// ChunksPerSegment divides ChunkCount.
	ChunksPerSegment uint32

	// bodyHash has hashed what precedes a chunk's suffix.
	bodyHash hash.Cloner
}

// FindChunk returns the index of the first chunk of the segment at playTime, or ChunkCount after the end.
func (t *Track) FindChunk(playTime time.Duration) uint32 {
	return uint32(min(int64(playTime/t.SegmentDuration)*int64(t.ChunksPerSegment), int64(t.ChunkCount)))
}

// ComputeStart returns the play time at which the segment of the chunk at index starts.
func (t *Track) ComputeStart(index uint32) time.Duration {
	return time.Duration(index/t.ChunksPerSegment) * t.SegmentDuration
}

func (t *Track) getFileSize() int64 { return int64(t.ChunkCount) * int64(t.ChunkSize) }

// buildRenditionTrack returns a track of bitsPerSecond that lasts at least duration.
func buildRenditionTrack(bitsPerSecond float64, duration time.Duration) (Track, error) {
	const maxChunkCount = manifest.MaxTrackPages * manifest.PageLength
	segmentSize := bitsPerSecond / 8 * SegmentDuration.Seconds()
	chunksPerSegment := math.Ceil(segmentSize / manifest.ChunkSize)
	chunkCount := chunksPerSegment * math.Ceil(float64(duration)/float64(SegmentDuration))
	if !(segmentSize > suffixSize && chunkCount >= 1 && chunkCount <= maxChunkCount) {
		return Track{}, fmt.Errorf("a rendition of %v bit/s for %v has %v chunks, expected 1 to %d of more than %d bytes",
			bitsPerSecond, duration, chunkCount, maxChunkCount, suffixSize)
	}
	return Track{
		ChunkSize: int(segmentSize / chunksPerSegment), ChunkCount: uint32(chunkCount),
		SegmentDuration: SegmentDuration, ChunksPerSegment: uint32(chunksPerSegment),
	}, nil
}

// FormatMediaPath returns the name of a track's one media file.
func FormatMediaPath(track uint16) string {
	if track == 0 {
		return MediaPath
	}
	return fmt.Sprintf("media-%d.bin", track)
}
