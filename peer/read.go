package peer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

// maxReadAttempts limits how often one read fetches a chunk that the Store loses.
const maxReadAttempts = 3

// ReadChunk returns the verified bytes of a chunk, in buffer if its capacity
// suffices. It blocks until they arrive, ctx ends, or the origin has failed.
//
// A read of a video track, or of an audio track in a title without video, moves
// the play position there, and the Peer reads ahead from it. Other tracks are
// fetched on demand: alternate audio that is not yet due from the same peers, and
// the rest from the origin.
func (p *Peer) ReadChunk(ctx context.Context, id manifest.ChunkID, buffer []byte) ([]byte, Source, error) {
	if p.title.Contains(id) && p.isMainTrack(id.Track) {
		p.moveCursor(id)
	}
	chunk, err := p.title.LoadChunk(ctx, id)
	if err != nil {
		return nil, 0, err
	}
	data := slices.Grow(buffer[:0], chunk.Size)[:chunk.Size]
	defer p.pinChunk(id)()
	for range maxReadAttempts {
		if err := p.waitForChunk(ctx, id); err != nil {
			return nil, 0, err
		}
		if entry, found := p.loadCached(ctx, id, data); found {
			p.recordRead(id)
			return data, entry.source, nil
		}
	}
	return nil, 0, fmt.Errorf("the store lost chunk %d of track %d %d times", id.Index, id.Track, maxReadAttempts)
}

// SetPlayhead reports the play time that the player is showing. A player that
// reads far ahead calls it about once a second, so that its reads can wait for
// peers. Without it, the chunk being read is taken to be due at once.
func (p *Peer) SetPlayhead(playTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if playTime != p.window.playhead || p.window.playheadMovedAt.IsZero() {
		p.window.playheadMovedAt = now
	}
	p.window.playhead, p.window.playheadSetAt = playTime, now
}

func (p *Peer) isMainTrack(track uint16) bool {
	tracks := p.title.Tracks()
	isVideo := func(track manifest.Track) bool { return track.Kind == manifest.Video }
	return isVideo(tracks[track]) || tracks[track].Kind == manifest.Audio && !slices.ContainsFunc(tracks, isVideo)
}

// moveCursor moves the play position to id. After a seek or a change of track,
// the sources are replaced at once, since they were matched by position.
func (p *Peer) moveCursor(id manifest.ChunkID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if jumped := p.window.moveTo(id, &p.title.Tracks()[id.Track], p.getReadAheadLocked(), now); !jumped {
		return
	}
	p.cancelOriginPrefetchLocked()
	p.restartPairingLocked()
	p.announceLocked(now)
	p.updatePairsLocked(now)
}

// waitForChunk returns nil once id has been cached.
func (p *Peer) waitForChunk(ctx context.Context, id manifest.ChunkID) error {
	p.mutex.Lock()
	if p.closed {
		p.mutex.Unlock()
		return ErrClosed
	}
	var result chan error
	if !p.cache.contains(id) {
		result = make(chan error, 1)
		p.waiters[id] = append(p.waiters[id], result)
	}
	p.scheduleLocked(time.Now())
	p.mutex.Unlock()
	if result == nil {
		return nil
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.waiters[id] = slices.DeleteFunc(p.waiters[id], func(waiter chan<- error) bool { return waiter == result })
		if len(p.waiters[id]) == 0 {
			delete(p.waiters, id)
		}
		return ctx.Err()
	}
}

func (p *Peer) wakeWaitersLocked(id manifest.ChunkID, err error) {
	for _, waiter := range p.waiters[id] {
		waiter <- err
	}
	delete(p.waiters, id)
}

// loadCached fills data with a cached chunk. It removes a chunk that the Store
// has lost, or that an earlier process stored and that fails verification.
func (p *Peer) loadCached(ctx context.Context, id manifest.ChunkID, data []byte) (cacheEntry, bool) {
	p.mutex.Lock()
	entry := p.cache.find(id)
	if entry == nil {
		p.mutex.Unlock()
		return cacheEntry{}, false
	}
	snapshot := *entry
	p.mutex.Unlock()

	intact := p.store.get(id, data)
	if intact && snapshot.verified {
		return snapshot, true
	}
	if intact {
		chunk, err := p.title.LoadChunk(ctx, id)
		if err != nil {
			return snapshot, false
		}
		intact = chunk.Size == snapshot.size && chunk.Verify(data) == nil
	}
	if !intact {
		p.store.delete(id)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if intact {
		entry.verified = true
	} else {
		p.cache.remove(id)
	}
	return snapshot, intact
}

func (p *Peer) recordRead(id manifest.ChunkID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cache.markUsed(id)
	if entry := p.cache.find(id); entry != nil && entry.unread {
		entry.unread = false
		p.statistics.ReadBytes += int64(entry.size)
	}
}

// storeChunk caches a verified chunk, and calls finishLocked under the same lock
// acquisition that makes it visible.
func (p *Peer) storeChunk(id manifest.ChunkID, data []byte, source Source, finishLocked func(now time.Time)) {
	p.store.put(id, data)
	p.mutex.Lock()
	now := time.Now()
	if p.cache.insert(cacheEntry{id: id, size: len(data), source: source, unread: true, verified: true}) {
		for _, sink := range p.sinks {
			sink.recordCachedLocked(id)
		}
	}
	evicted := p.evictLocked()
	p.wakeWaitersLocked(id, nil)
	finishLocked(now)
	p.scheduleLocked(now)
	p.mutex.Unlock()
	p.store.delete(evicted...)
}

func (p *Peer) getCacheSizeLocked() int64 {
	return max(cmp.Or(p.settings.CacheSize, DefaultCacheSize)-p.cache.reservedSize, 0)
}

// evictLocked applies the cache size and returns the chunks to delete from the store.
func (p *Peer) evictLocked() []manifest.ChunkID {
	return p.cache.evict(p.getCacheSizeLocked(), func(id manifest.ChunkID) bool {
		return p.window.contains(id) || p.pinCounts[id] > 0
	})
}

// pinChunk exempts id from eviction until the returned function is called.
func (p *Peer) pinChunk(id manifest.ChunkID) (unpin func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pinCounts[id]++
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.pinCounts[id]--; p.pinCounts[id] == 0 {
			delete(p.pinCounts, id)
		}
	}
}
