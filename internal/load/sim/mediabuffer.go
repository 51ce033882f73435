package sim

import (
	"sync"
	"time"
)

// segment is a part of a title that a player has read.
type segment struct {
	duration time.Duration
	// peerSize is the part of size that came from other viewers.
	size, peerSize int64
}

// mediaBuffer is a player's buffer and clock, like a browser's media element. Playback starts with
// the first segment, and stalls whenever the buffer is empty before the title's end. It is safe
// for concurrent use.
type mediaBuffer struct {
	titleEnd time.Duration
	// settledAt is when a low buffer begins to count.
	settledAt time.Time

	mutex sync.Mutex
	// segments hold what remains to be played from playhead to bufferEnd.
	segments            []segment
	playhead, bufferEnd time.Duration
	// advancedAt is the time of playhead, or zero before playback has started.
	advancedAt time.Time
	// figures covers the time since the last takeFigures.
	figures playbackFigures
}

func newMediaBuffer(position, titleEnd time.Duration, settledAt time.Time) *mediaBuffer {
	return &mediaBuffer{titleEnd: titleEnd, settledAt: settledAt, playhead: position, bufferEnd: position}
}

// appendSegment adds the next segment at now, and reports whether playback starts with it.
func (b *mediaBuffer) appendSegment(next segment, now time.Time) (isFirst bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isFirst = b.advancedAt.IsZero(); isFirst {
		b.advancedAt = now
	}
	b.advanceLocked(now)
	b.segments, b.bufferEnd = append(b.segments, next), b.bufferEnd+next.duration
	return isFirst
}

// getRange returns the buffered play times at now.
func (b *mediaBuffer) getRange(now time.Time) (playhead, end time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advanceLocked(now)
	return b.playhead, b.bufferEnd
}

// takeFigures returns the figures from the last call until now, and the bytes that remain to be played.
func (b *mediaBuffer) takeFigures(now time.Time) (figures playbackFigures, bufferedSize int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advanceLocked(now)
	figures, b.figures = b.figures, playbackFigures{}
	for _, buffered := range b.segments {
		bufferedSize += buffered.size
	}
	return figures, bufferedSize
}

func (b *mediaBuffer) advanceLocked(now time.Time) {
	if b.advancedAt.IsZero() || !now.After(b.advancedAt) {
		return
	}
	buffered, watchTime := b.bufferEnd-b.playhead, now.Sub(b.advancedAt)
	isComplete := b.bufferEnd >= b.titleEnd
	if isComplete {
		watchTime = min(watchTime, buffered)
	}
	playedTime := min(watchTime, buffered)
	settledTime := min(max(b.advancedAt.Add(watchTime).Sub(b.settledAt), 0), watchTime)
	b.figures.watchTime += watchTime
	b.figures.stallTime += watchTime - playedTime
	b.figures.settledTime += settledTime
	if !isComplete {
		// The buffer shrinks in real time, so it is low at the end of the span.
		b.figures.lowBufferTime += min(max(watchTime-(buffered-lowBufferTime), 0), settledTime)
	}
	b.consumeLocked(playedTime)
	b.advancedAt = now
}

// consumeLocked plays duration, which is buffered. A segment's bytes are spread evenly over its play time.
func (b *mediaBuffer) consumeLocked(duration time.Duration) {
	b.playhead += duration
	for duration > 0 {
		first := &b.segments[0]
		step := min(duration, first.duration)
		fraction := float64(step) / float64(first.duration)
		size, peerSize := int64(fraction*float64(first.size)), int64(fraction*float64(first.peerSize))
		b.figures.playedSize += size
		b.figures.peerSize += peerSize
		*first = segment{first.duration - step, first.size - size, first.peerSize - peerSize}
		if first.duration == 0 {
			b.segments = b.segments[1:]
		}
		duration -= step
	}
}
