package sim

import (
	"context"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

// startupChunkCount is the number of verified chunks with which playback starts.
const startupChunkCount = 4

var readBuffers = sync.Pool{New: func() any { return new([manifest.ChunkSize]byte) }}

// readChunk reads a chunk as a decoder would, and checks its bytes.
func (v *viewer) readChunk(ctx context.Context, index uint32) (peer.Source, error) {
	buffer := readBuffers.Get().(*[manifest.ChunkSize]byte)
	defer readBuffers.Put(buffer)
	data, source, err := v.peer.ReadChunk(ctx, manifest.ChunkID{Index: index}, buffer[:])
	if err == nil && !v.driver.catalog.IsChunk(data, int(v.session.Title), index) {
		v.driver.environment.Recorder.AddViolation(measure.BadChunksPlayed,
			"viewer %d played altered bytes as chunk %d of title %d", v.session.Index, index, v.session.Title)
	}
	return source, err
}

// play plays from position until ctx or the title ends. If requestedAt is not
// zero, the time from it to the first frame counts as start-up. Once playing, it
// reads each chunk while the previous one is on screen, and a chunk that is not
// there in time stalls the clock.
func (v *viewer) play(ctx context.Context, position uint32, requestedAt time.Time) {
	recorder, chunkCount := v.driver.environment.Recorder, v.driver.catalog.ChunkCount()
	// decoded holds the sources of the chunks from position on that have been read.
	var decoded []peer.Source
	defer func() { v.unplayedCount = len(decoded) }()
	fill := func(count int) bool {
		for len(decoded) < count && position+uint32(len(decoded)) < chunkCount && ctx.Err() == nil {
			if source, err := v.readChunk(ctx, position+uint32(len(decoded))); err == nil {
				decoded = append(decoded, source)
			} else if sleep.For(ctx, synthetic.ChunkDuration) == nil {
				v.driver.environment.Logger.Warn("read failed", "viewer", v.session.Index, "error", err)
			}
		}
		return ctx.Err() == nil
	}

	fill(startupChunkCount)
	dueAt := time.Now()
	if !requestedAt.IsZero() && ctx.Err() == nil {
		recorder.AddSample(requestedAt, measure.StartupTime, dueAt.Sub(requestedAt))
	}
	for len(decoded) > 0 && ctx.Err() == nil {
		// Both terms of the peer share must fall in the same second.
		playedAt := time.Now()
		recorder.AddCountAt(playedAt, measure.PlayedBytes, manifest.ChunkSize)
		recorder.AddCount(measure.WatchMillis, synthetic.ChunkDuration.Milliseconds())
		if decoded[0] == peer.SourcePeer {
			recorder.AddCountAt(playedAt, measure.PeerBytes, manifest.ChunkSize)
		}
		decoded, position = append(decoded[:0], decoded[1:]...), position+1
		dueAt = dueAt.Add(synthetic.ChunkDuration)

		fill(1)
		if stall := time.Since(dueAt); stall > 0 {
			recorder.AddCount(measure.StallMillis, stall.Milliseconds())
			recorder.AddCount(measure.WatchMillis, stall.Milliseconds())
			dueAt = dueAt.Add(stall)
		}
		if sleep.Until(ctx, dueAt) != nil {
			return
		}
	}
}
