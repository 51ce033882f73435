package sim

import (
	"context"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

const (
	// A buffer below lowBufferTime is low, except for settlingTime after a start or a seek.
	lowBufferTime = 6 * time.Second
	settlingTime  = 20 * time.Second
)

// player is the video player of a viewer. It decides when to read, and leaves the choice between
// the origin and the uploaders to the peer. Its methods are called one at a time.
type player interface {
	// getInitialBuffer returns the play time that a viewer who is watching at second 0 has read ahead.
	getInitialBuffer() time.Duration
	// play plays from position until ctx or the title ends, and returns the number of bytes that it
	// has read and not played. The time from requestedAt to the first frame counts as start-up. With
	// a zero requestedAt, it continues the playback of an initial viewer.
	play(ctx context.Context, position time.Duration, requestedAt time.Time) (unplayedSize int64)
}

// convertPosition returns the play time of a position of the schedule.
func convertPosition(position uint32) time.Duration {
	return time.Duration(position) * synthetic.ChunkDuration
}

var readBuffers = sync.Pool{New: func() any { return new([manifest.ChunkSize]byte) }}

// readChunk reads a chunk as a decoder would, and checks its bytes.
func (v *viewer) readChunk(ctx context.Context, id manifest.ChunkID) (peer.Source, error) {
	buffer := readBuffers.Get().(*[manifest.ChunkSize]byte)
	defer readBuffers.Put(buffer)
	data, source, err := v.peer.ReadChunk(ctx, id, buffer[:])
	if err == nil && !v.driver.catalog.IsTrackChunk(data, int(v.session.Title), id) {
		v.driver.environment.Recorder.AddViolation(measure.BadChunksPlayed,
			"viewer %d played altered bytes as chunk %d of track %d of title %d", v.session.Index, id.Index, id.Track, v.session.Title)
	}
	return source, err
}

// playbackFigures describes a span of one viewer's watch time.
type playbackFigures struct {
	playedSize, peerSize int64
	// watchTime includes stallTime, and settledTime includes lowBufferTime.
	watchTime, stallTime       time.Duration
	settledTime, lowBufferTime time.Duration
}

func (f playbackFigures) record(recorder *measure.Recorder) {
	// The terms of a ratio must fall in the same second.
	now := time.Now()
	addCount := func(counter measure.Counter, amount int64) {
		if amount > 0 {
			recorder.AddCountAt(now, counter, amount)
		}
	}
	addTime := func(counter measure.Counter, duration time.Duration) {
		addCount(counter, duration.Round(time.Millisecond).Milliseconds())
	}
	addCount(measure.PlayedBytes, f.playedSize)
	addCount(measure.PeerBytes, f.peerSize)
	addTime(measure.WatchMillis, f.watchTime)
	addTime(measure.StallMillis, f.stallTime)
	addTime(measure.SettledMillis, f.settledTime)
	addTime(measure.LowBufferMillis, f.lowBufferTime)
}
