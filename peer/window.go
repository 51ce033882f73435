package peer

import (
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
)

const (
	// interestStep is how far the cursor moves before Interest is sent again.
	interestStep = 32
	// maxWindowLength limits the read-ahead in chunks, whatever its play time.
	maxWindowLength = peerwire.MaxWindowLength - interestStep
	// maxBackwardStep is the largest backward move, in chunks, that is not a seek.
	maxBackwardStep = 32
	// pauseTimeout is the time without a read after which playback counts as paused.
	pauseTimeout = 15 * time.Second
	// playheadTimeout is the time after which a value from SetPlayhead is ignored.
	playheadTimeout = time.Minute
)

// window is the range of chunks that the scheduler considers.
type window struct {
	// started is false before the first read of a main track.
	started bool
	// cursor is the chunk most recently read, at readAt.
	cursor manifest.ChunkID
	readAt time.Time
	// Invariant: cursor.Index + length <= the chunk count of the track.
	length uint32
	// chunkDuration is the mean of the track. It is positive once started.
	chunkDuration time.Duration
	// playhead is the value of the last SetPlayhead, at playheadSetAt.
	playhead      time.Duration
	playheadSetAt time.Time
	// playheadMovedAt is when SetPlayhead was first called with the value playhead.
	playheadMovedAt time.Time
}

func (w *window) contains(id manifest.ChunkID) bool {
	return id.Track == w.cursor.Track && id.Index-w.cursor.Index < w.length
}

// moveTo sets the cursor and at most length, and reports whether the cursor jumped out of the window.
func (w *window) moveTo(id manifest.ChunkID, track *manifest.Track, length uint32, now time.Time) (jumped bool) {
	distance := int64(id.Index) - int64(w.cursor.Index)
	isSameTrack := w.started && id.Track == w.cursor.Track
	if isSameTrack && (distance < -maxBackwardStep || distance > int64(w.getNeighbourRadius())) {
		w.playheadSetAt = time.Time{} // It may be from before the seek.
	}
	jumped = !isSameTrack || distance < -maxBackwardStep || distance > int64(w.length)
	w.started, w.cursor, w.readAt = true, id, now
	w.chunkDuration, w.length = computeChunkDuration(track), min(length, track.ChunkCount-id.Index)
	return jumped
}

// computeChunkDuration returns the mean play time of a chunk of track, which is positive.
func computeChunkDuration(track *manifest.Track) time.Duration {
	return max(track.Duration/time.Duration(track.ChunkCount), time.Millisecond)
}

// getNeighbourRadius returns the neighbourhood in chunks.
func (w *window) getNeighbourRadius() uint32 {
	return min(uint32(neighbourhood/max(w.chunkDuration, time.Millisecond))+2, w.length)
}

func (w *window) isPlaying(now time.Time) bool { return w.started && now.Sub(w.readAt) < pauseTimeout }

func (w *window) hasPlayhead(now time.Time) bool { return now.Sub(w.playheadSetAt) < playheadTimeout }

// estimateBlockedPlayhead is estimatePlayhead for a player with a blocked read, and at most limit. A player
// whose playhead has stopped may be waiting for that read, so its deadlines pass as if it had played on.
func (w *window) estimateBlockedPlayhead(limit time.Duration, now time.Time) time.Duration {
	if w.hasPlayhead(now) {
		return min(w.playhead+now.Sub(w.playheadMovedAt), limit)
	}
	return limit
}

// estimatePlayhead returns the play time on screen, given the Start of the chunk
// at the cursor. It assumes that playback has continued since SetPlayhead.
func (w *window) estimatePlayhead(cursorStart time.Duration, now time.Time) time.Duration {
	if w.hasPlayhead(now) {
		return min(w.playhead+now.Sub(w.playheadSetAt), cursorStart)
	}
	return cursorStart
}
