package peer

import (
	"cmp"
	"slices"
	"time"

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
	slices.SortStableFunc(ranges, func(a, b Range) int { return cmp.Compare(b.Count, a.Count) })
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
	now := time.Now()
	p.window.stopAt(id, &p.title.Tracks()[id.Track])
	p.cancelOriginPrefetchLocked()
	for _, source := range p.sources {
		source.stoppedBySeek = true
		source.stopLocked(now)
	}
	p.discovery.restart()
	p.announceLocked(now)
	if p.client != nil {
		p.client.FlushAnnounce()
	}
}

// stopAt empties the window, with the cursor at id.
func (w *window) stopAt(id manifest.ChunkID, track *manifest.Track) {
	w.moveTo(id, track, 0, time.Time{})
	w.length = 0
}
