package peer

import (
	"context"
	"errors"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

// With Config.ExternalOrigin, the caller loads from the origin what no peer delivers
// in time. A page does so with its player's own loader, which alone knows the URL
// and headers of a segment. The Title's Source then serves only the manifest.

// ErrNeedsOrigin is returned by ReadChunk, with Config.ExternalOrigin, in place of
// a fetch from the origin.
var ErrNeedsOrigin = errors.New("the chunk must be loaded from the origin")

// ReserveChunk keeps the Peer from buying id, which the caller is about to load,
// until AddChunk or ReleaseChunk. It has no effect if id is cached.
func (p *Peer) ReserveChunk(id manifest.ChunkID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.cache.contains(id) {
		return
	}
	p.origin.fetches[id] = func() {}
	if p.window.contains(id) {
		p.origin.fetchedAt = time.Now()
	}
}

// ReleaseChunk ends the reservation of a chunk that the caller did not load.
func (p *Peer) ReleaseChunk(id manifest.ChunkID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.origin.fetches, id)
}

// AddChunk verifies and caches a chunk that the caller has loaded and played, and
// ends its reservation.
func (p *Peer) AddChunk(ctx context.Context, id manifest.ChunkID, data []byte) error {
	chunk, err := p.title.LoadChunk(ctx, id)
	if err == nil {
		err = chunk.Verify(data)
	}
	if err != nil {
		p.ReleaseChunk(id)
		return err
	}
	p.storeChunk(id, data, SourceOrigin, func(now time.Time) {
		delete(p.origin.fetches, id)
		p.origin.addedAt = now
	})
	p.cache.recordRead(id)
	return nil
}

// AddOriginBytes adds bytes that the caller has loaded to Statistics.OriginBytes.
func (p *Peer) AddOriginBytes(byteCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.statistics.OriginBytes += byteCount
}

// WaitForChunk is ReadChunk for a caller that takes the bytes from the Store itself,
// which saves a copy. That Store must have been empty when the Peer started.
func (p *Peer) WaitForChunk(ctx context.Context, id manifest.ChunkID) error {
	chunk, err := p.title.LoadChunk(ctx, id)
	if err != nil {
		return err
	}
	if p.isMainTrack(id.Track) {
		p.moveCursor(id)
	}
	p.prefetchAudio(chunk)
	defer p.cache.pinChunk(id)()
	err = p.waitForChunk(ctx, id)
	if err == nil {
		p.cache.recordRead(id)
	}
	return err
}
