package sim

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

const (
	// targetBuffer is the play time below which the player loads the next segment, as maxBufferLength of hls.js.
	targetBuffer = 30 * time.Second
	// playheadInterval is that of a browser's timeupdate event, on which the page reports the playhead.
	playheadInterval = 250 * time.Millisecond
)

// segmentPlayer is the player of a workload with renditions or a network. It uses the peer as the
// npm package does: it keeps a buffer of whole segments, reports its playhead, waits for each chunk
// for as long as the peer expects it from an uploader, and loads the rest from the origin itself.
type segmentPlayer struct {
	*viewer
	origin     shapedSource
	renditions *renditionPlan
}

func (*segmentPlayer) getInitialBuffer() time.Duration { return targetBuffer }

func (p *segmentPlayer) play(ctx context.Context, position time.Duration, requestedAt time.Time) (unplayedSize int64) {
	buffer := p.newBuffer(position, requestedAt.IsZero())
	p.reportPlayhead(buffer)
	var clock sync.WaitGroup
	clock.Go(func() { p.runClock(ctx, buffer) })
	incompleteSize := p.fillBuffer(ctx, buffer, requestedAt)
	clock.Wait()
	figures, bufferedSize := buffer.takeFigures(time.Now())
	figures.record(p.driver.environment.Recorder)
	return bufferedSize + incompleteSize
}

// newBuffer returns the buffer for playback from position. That of an initial viewer is full.
func (p *segmentPlayer) newBuffer(position time.Duration, isInitial bool) *mediaBuffer {
	track, now := p.getTrack(), time.Now()
	titleEnd := track.ComputeStart(track.ChunkCount)
	if !isInitial {
		return newMediaBuffer(track.ComputeStart(track.FindChunk(position)), titleEnd, now.Add(settlingTime))
	}
	buffer := newMediaBuffer(position, titleEnd, now.Add(settlingTime))
	if duration := track.ComputeStart(track.FindChunk(position+targetBuffer)) - position; duration > 0 {
		chunkCount := float64(track.ChunksPerSegment) * float64(duration) / float64(track.SegmentDuration)
		buffer.appendSegment(segment{duration: duration, size: int64(chunkCount * float64(track.ChunkSize))}, now)
	}
	return buffer
}

func (p *segmentPlayer) reportPlayhead(buffer *mediaBuffer) {
	playhead, _ := buffer.getRange(time.Now())
	p.peer.SetPlayhead(playhead)
}

// runClock reports the playhead and records the figures, until ctx ends.
func (p *segmentPlayer) runClock(ctx context.Context, buffer *mediaBuffer) {
	ticker := time.NewTicker(playheadInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		p.reportPlayhead(buffer)
		figures, _ := buffer.takeFigures(time.Now())
		figures.record(p.driver.environment.Recorder)
	}
}

// fillBuffer loads segments until ctx or the title ends. It returns the bytes that it has read of
// a segment that it did not complete.
func (p *segmentPlayer) fillBuffer(ctx context.Context, buffer *mediaBuffer, requestedAt time.Time) (incompleteSize int64) {
	environment := p.driver.environment
	for {
		playhead, end := buffer.getRange(time.Now())
		if end >= buffer.titleEnd || sleep.For(ctx, end-playhead-targetBuffer) != nil {
			return 0
		}
		loaded, err := p.loadSegment(ctx, p.renditions.getTrack(), end)
		if err != nil {
			if sleep.For(ctx, playheadInterval) != nil {
				return loaded.size
			}
			environment.Logger.Warn("read failed", "viewer", p.session.Index, "error", err)
			continue
		}
		p.renditions.recordSegment(loaded.duration)
		if isFirst := buffer.appendSegment(loaded, time.Now()); isFirst && !requestedAt.IsZero() {
			environment.Recorder.AddSample(requestedAt, measure.StartupTime, time.Since(requestedAt))
		}
	}
}

// loadSegment reads the segment at start. After an error, the result has the bytes read until then.
func (p *segmentPlayer) loadSegment(ctx context.Context, trackIndex uint16, start time.Duration) (loaded segment, err error) {
	track := p.driver.catalog.GetTrack(trackIndex)
	loaded.duration = track.SegmentDuration
	id := manifest.ChunkID{Track: trackIndex, Index: track.FindChunk(start)}
	for end := id.Index + track.ChunksPerSegment; id.Index < end; id.Index++ {
		err := p.appendChunk(ctx, &loaded, id)
		if errors.Is(err, peer.ErrNeedsOrigin) {
			err = p.completeSegment(ctx, &loaded, peer.Range{First: id, Count: end - id.Index})
			return loaded, err
		}
		if err != nil {
			return loaded, err
		}
	}
	if probeSize := min(p.peer.PlanProbe(trackIndex), int(loaded.size)); probeSize > 0 {
		err = p.waitForOrigin(ctx, probeSize)
	}
	return loaded, err
}

// waitForOrigin takes the time of a response of size bytes, which is a sample of the origin's bandwidth.
func (p *segmentPlayer) waitForOrigin(ctx context.Context, size int) error {
	startedAt := time.Now()
	err := p.origin.waitForRange(ctx, size)
	if err == nil {
		p.peer.RecordOriginLoad(size, time.Since(startedAt))
	}
	return err
}

// appendChunk waits for a chunk of the peer, and adds it to loaded.
func (p *segmentPlayer) appendChunk(ctx context.Context, loaded *segment, id manifest.ChunkID) error {
	source, err := p.readChunk(ctx, id)
	if err != nil {
		return err
	}
	size := int64(p.driver.catalog.GetTrack(id.Track).ChunkSize)
	loaded.size += size
	if source == peer.SourcePeer {
		loaded.peerSize += size
	}
	return nil
}

// completeSegment adds the rest of a segment to loaded. The player needs the whole segment, so after
// the first miss the origin sends all that is missing, with one request for each run of chunks.
func (p *segmentPlayer) completeSegment(ctx context.Context, loaded *segment, rest peer.Range) error {
	missingRuns, cached := p.reserveMissingChunks(rest)
	for index, run := range missingRuns {
		if err := p.loadRun(ctx, loaded, run); err != nil {
			for _, abandoned := range missingRuns[index:] {
				p.releaseChunks(abandoned)
			}
			return err
		}
	}
	for _, id := range cached {
		if err := p.appendChunk(ctx, loaded, id); err != nil {
			return err
		}
	}
	return nil
}

func (p *segmentPlayer) reserveMissingChunks(chunks peer.Range) (missingRuns []peer.Range, cached []manifest.ChunkID) {
	buffer := readBuffers.Get().(*[manifest.ChunkSize]byte)
	defer readBuffers.Put(buffer)
	data, isInRun := buffer[:p.driver.catalog.GetTrack(chunks.First.Track).ChunkSize], false
	for id := chunks.First; id.Index < chunks.First.Index+chunks.Count; id.Index++ {
		p.peer.ReserveChunk(id)
		switch {
		case p.peer.ReadCached(id, data):
			cached, isInRun = append(cached, id), false
		case isInRun:
			missingRuns[len(missingRuns)-1].Count++
		default:
			missingRuns, isInRun = append(missingRuns, peer.Range{First: id, Count: 1}), true
		}
	}
	return missingRuns, cached
}

func (p *segmentPlayer) releaseChunks(chunks peer.Range) {
	for id := chunks.First; id.Index < chunks.First.Index+chunks.Count; id.Index++ {
		p.peer.ReleaseChunk(id)
	}
}

// loadRun loads consecutive chunks from the origin, and passes them to the peer, which verifies them.
func (p *segmentPlayer) loadRun(ctx context.Context, loaded *segment, run peer.Range) error {
	chunkSize := p.driver.catalog.GetTrack(run.First.Track).ChunkSize
	if err := p.waitForOrigin(ctx, int(run.Count)*chunkSize); err != nil {
		return err
	}
	buffer := readBuffers.Get().(*[manifest.ChunkSize]byte)
	defer readBuffers.Put(buffer)
	data, path := buffer[:chunkSize], synthetic.FormatMediaPath(run.First.Track)
	for id := run.First; id.Index < run.First.Index+run.Count; id.Index++ {
		if _, err := p.origin.origin.ReadRange(ctx, path, int64(id.Index)*int64(chunkSize), data); err != nil {
			return err
		}
		p.peer.AddOriginBytes(int64(chunkSize))
		if err := p.peer.AddChunk(ctx, id, data); err != nil {
			return err
		}
		loaded.size += int64(chunkSize)
		// Hashing a whole segment takes milliseconds, for which other viewers' messages would wait.
		runtime.Gosched()
	}
	return nil
}
