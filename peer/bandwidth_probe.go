package peer

import (
	"context"
	"math"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

// minPaceFactor times the bit rate of a track is the slowest pace of its reads. A player then fills its
// buffer from peers that are faster than the origin, and still chooses no higher rendition.
const minPaceFactor = 1.5

// RecordOriginLoad adds a response that the caller has just received from the origin, in duration, to the estimate.
// It returns the estimate, and the share of duration that the response would have taken without the peers.
func (p *Peer) RecordOriginLoad(byteCount int, duration time.Duration) (estimate Bandwidth, share float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	share = p.origin.bandwidth.recordLoad(originLoad{byteCount: byteCount, duration: duration}, time.Now())
	return p.origin.bandwidth.getEstimate(), share
}

// PlanProbe follows the read of a segment of track that needed no load from the origin. If the estimate is stale and
// could change the rendition, it returns the number of bytes of that segment that the caller should load from the
// origin nevertheless and pass to RecordOriginLoad. Otherwise it returns 0.
func (p *Peer) PlanProbe(track uint16) (byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.planProbeLocked(track, time.Now())
}

func (p *Peer) planProbeLocked(track uint16, now time.Time) int {
	if int(track) >= len(p.title.Tracks()) || !p.isMainTrack(track) {
		return 0
	}
	var renditions renditionRange
	rate := computeByteRate(&p.title.Tracks()[track])
	bottomRate, topRate := p.findRateRangeLocked(now)
	if rate < topRate {
		renditions.topRate = topRate
	}
	renditions.mayFall = rate > bottomRate && p.downloader.isBufferLowLocked(now)
	return p.origin.bandwidth.planProbe(renditions, now)
}

// findRateRangeLocked returns the byte rates of the lowest and the highest rendition that the viewer may play.
func (e *environment) findRateRangeLocked(now time.Time) (bottomRate, topRate float64) {
	tracks := e.title.Tracks()
	bottomRate = math.Inf(1)
	for index := range tracks {
		if e.isMainTrack(uint16(index)) && (!tracks[index].Premium || e.credentials.isEntitledLocked(now)) {
			rate := computeByteRate(&tracks[index])
			bottomRate, topRate = min(bottomRate, rate), max(topRate, rate)
		}
	}
	return bottomRate, topRate
}

func computeByteRate(track *manifest.Track) float64 {
	return float64(track.ByteCount) / max(track.Duration, time.Millisecond).Seconds()
}

// probeOrigin follows the read of a chunk that did not come from the origin, unless the caller loads from there itself.
// A probe that is due loads that chunk and the following ones in the background, and discards them.
func (p *Peer) probeOrigin(read *manifest.Chunk) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closed || p.origin.isExternal || len(p.origin.fetches) > 0 {
		return
	}
	size := p.planProbeLocked(read.ID.Track, time.Now())
	if size == 0 {
		return
	}
	p.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(p.ctx, originTimeout)
		defer cancel()
		startedAt := time.Now()
		if byteCount := p.fetchChunksAtOnce(ctx, read.ID, min(size/manifest.ChunkSize, maxOriginPrefetches)); byteCount > 0 {
			p.AddOriginBytes(int64(byteCount))
			p.RecordOriginLoad(byteCount, time.Since(startedAt))
		}
	})
}

// fetchChunksAtOnce loads up to count chunks from first on, and returns the number of bytes that have arrived.
func (p *Peer) fetchChunksAtOnce(ctx context.Context, first manifest.ChunkID, count int) (byteCount int) {
	sizes := make(chan int)
	for offset := range count {
		go func() {
			var data []byte
			if chunk := p.title.PeekChunk(manifest.ChunkID{Track: first.Track, Index: first.Index + uint32(offset)}); chunk != nil {
				data, _ = p.title.FetchChunk(ctx, chunk, nil) // A failed probe leaves the estimate as it is.
			}
			sizes <- len(data)
		}()
	}
	for range count {
		byteCount += <-sizes
	}
	return byteCount
}

// ComputeReadTime returns the least time in which a player should receive chunk. A player that measures its reads
// would otherwise take the speed of the cache for that of the network, and choose a rendition that the origin cannot
// deliver. It is 0 if the origin is fast enough for every rendition, or the title has only one.
func (p *Peer) ComputeReadTime(chunk *manifest.Chunk) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	bandwidth := &p.origin.bandwidth
	_, topRate := p.findRateRangeLocked(time.Now())
	rate, trackRate := bandwidth.getEstimate().BytesPerSecond, computeByteRate(&p.title.Tracks()[chunk.ID.Track])
	if !p.isMainTrack(chunk.ID.Track) || trackRate >= topRate || bandwidth.meanBytes < reliableSampleSize/2 ||
		rate >= sufficientRateFactor*topRate {
		return 0
	}
	return time.Duration(float64(chunk.Size) / max(rate, minPaceFactor*trackRate) * float64(time.Second))
}
