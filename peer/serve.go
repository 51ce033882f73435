package peer

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/manifest"
)

// Range is Count consecutive chunks of one track.
type Range struct {
	First manifest.ChunkID
	Count uint32
}

// ListHeldRanges returns the cached ranges of the tracks for which pairs are
// formed, longest first.
func (p *Peer) ListHeldRanges() []Range {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	ranges := slices.DeleteFunc(p.cache.listRanges(), func(held Range) bool { return !p.isMainTrack(held.First.Track) })
	// Each instance of a generic sort would enlarge the web download.
	sort.SliceStable(ranges, func(a, b int) bool { return ranges[a].Count > ranges[b].Count })
	return ranges
}

// StopPlayback ends all downloads until the next ReadChunk. The Peer keeps
// uploading, and announces its longest held range.
func (p *Peer) StopPlayback() {
	var first manifest.ChunkID
	if ranges := p.ListHeldRanges(); len(ranges) > 0 {
		first = ranges[0].First
	}
	p.ServeFrom(first)
}

// ServeFrom is StopPlayback, but announces the held range that contains id.
// Connected downloaders are served from every range.
func (p *Peer) ServeFrom(id manifest.ChunkID) {
	if !p.title.Contains(id) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.announcer.isLeaving = false
	p.stopDownloadsLocked(id)
	p.announcer.announceLocked(time.Now())
	if p.client != nil {
		p.client.FlushAnnounce()
	}
}

// stopDownloadsLocked ends the read-ahead and all sources, and leaves the cursor at id.
func (p *Peer) stopDownloadsLocked(id manifest.ChunkID) {
	p.window.stopAt(id, &p.title.Tracks()[id.Track])
	p.origin.cancelPrefetchLocked()
	p.restartPairingLocked()
}

// stopAt empties the window, with the cursor at id.
func (w *window) stopAt(id manifest.ChunkID, track *manifest.Track) {
	w.moveTo(id, track, 0, time.Time{})
	w.length = 0
}

// Title returns Config.Title.
func (p *Peer) Title() *manifest.Title { return p.title }

// Prefetch caches a chunk from the origin, without moving the play position.
func (p *Peer) Prefetch(ctx context.Context, id manifest.ChunkID) error {
	if _, err := p.title.LoadChunk(ctx, id); err != nil {
		return err
	}
	return p.waitForChunk(ctx, id)
}

// WaitForTicket announces the range at id, and waits until a gateway has confirmed that the login
// may have the title. A Peer without a gateway returns at once.
// It fails if the ticket shows that the Peer may not upload from its network.
func (p *Peer) WaitForTicket(ctx context.Context, id manifest.ChunkID) error {
	if p.client == nil {
		return nil
	}
	for p.ServeFrom(id); ; {
		p.mutex.Lock()
		hasTicket, policy := p.hasTicketLocked(time.Now()), p.credentials.getLocality().Policy
		p.mutex.Unlock()
		if hasTicket && !policy.AllowsUpload() {
			return fmt.Errorf("the policy of the device's network is %v, which forbids uploads", policy)
		}
		if hasTicket {
			return nil
		}
		if err := sleep.For(ctx, tickInterval); err != nil {
			return fmt.Errorf("no gateway has issued a ticket for title %q: %w", p.title.Name(), err)
		}
	}
}

// ReadCached fills buffer, whose length is the size of the chunk, and reports whether
// the chunk was cached.
func (p *Peer) ReadCached(id manifest.ChunkID, buffer []byte) bool {
	_, found := p.cache.loadChunk(p.ctx, id, buffer)
	return found
}

// ReserveCache leaves size bytes of Settings.CacheSize to the device's other Peers,
// from the next chunk on.
func (p *Peer) ReserveCache(size int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cache.reservedSize = size
}

// HasBufferBelow reports whether the Peer is playing, still needs chunks, and holds less
// than playTime ahead.
func (p *Peer) HasBufferBelow(playTime time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	_, isIncomplete := p.cache.findFirstMissingLocked()
	return isIncomplete && p.window.isPlaying(now) && p.cache.measureBufferLocked(now) < playTime
}
