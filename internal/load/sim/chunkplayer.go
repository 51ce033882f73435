package sim

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

// startupChunkCount is the number of verified chunks with which playback starts.
const startupChunkCount = 4

// chunkPlayer is the player of a workload without renditions and without a network. Its only
// buffer is the peer's read-ahead: once playing, it reads each chunk while the previous one is
// on screen, and a chunk that is not there in time stalls the clock.
type chunkPlayer struct{ *viewer }

func (chunkPlayer) getInitialBuffer() time.Duration { return 0 }

func (p chunkPlayer) play(ctx context.Context, start time.Duration, requestedAt time.Time) (unplayedSize int64) {
	recorder, chunkCount := p.driver.environment.Recorder, p.driver.catalog.ChunkCount()
	position := uint32(start / synthetic.ChunkDuration)
	// decoded holds the sources of the chunks from position on that have been read.
	var decoded []peer.Source
	fill := func(count int) {
		for len(decoded) < count && position+uint32(len(decoded)) < chunkCount && ctx.Err() == nil {
			if source, err := p.readChunk(ctx, manifest.ChunkID{Index: position + uint32(len(decoded))}); err == nil {
				decoded = append(decoded, source)
			} else if sleep.For(ctx, synthetic.ChunkDuration) == nil {
				p.driver.environment.Logger.Warn("read failed", "viewer", p.session.Index, "error", err)
			}
		}
	}

	settledAt := time.Now().Add(settlingTime)
	fill(startupChunkCount)
	dueAt := time.Now()
	if !requestedAt.IsZero() && ctx.Err() == nil {
		recorder.AddSample(requestedAt, measure.StartupTime, dueAt.Sub(requestedAt))
	}
	for len(decoded) > 0 && ctx.Err() == nil {
		isSettled := dueAt.After(settledAt)
		figures := playbackFigures{playedSize: manifest.ChunkSize, watchTime: synthetic.ChunkDuration}
		if decoded[0] == peer.SourcePeer {
			figures.peerSize = manifest.ChunkSize
		}
		if isSettled {
			figures.settledTime = synthetic.ChunkDuration
			if p.peer.HasBufferBelow(lowBufferTime) {
				figures.lowBufferTime = synthetic.ChunkDuration
			}
		}
		figures.record(recorder)
		decoded, position = append(decoded[:0], decoded[1:]...), position+1
		dueAt = dueAt.Add(synthetic.ChunkDuration)

		fill(1)
		if stall := time.Since(dueAt); stall > 0 {
			figures = playbackFigures{watchTime: stall, stallTime: stall}
			if isSettled {
				figures.settledTime, figures.lowBufferTime = stall, stall
			}
			figures.record(recorder)
			dueAt = dueAt.Add(stall)
		}
		_ = sleep.Until(ctx, dueAt) // The loop ends with ctx.
	}
	return int64(len(decoded)) * manifest.ChunkSize
}
