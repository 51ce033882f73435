package peer

import (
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
// the rest from the origin. Without a playhead, a read of alternate audio also asks
// those peers for a later chunk.
func (p *Peer) ReadChunk(ctx context.Context, id manifest.ChunkID, buffer []byte) ([]byte, Source, error) {
	if p.title.Contains(id) && p.isMainTrack(id.Track) {
		p.moveCursor(id)
	}
	chunk, err := p.title.LoadChunk(ctx, id)
	if err != nil {
		return nil, 0, err
	}
	p.prefetchAudio(chunk)
	data := slices.Grow(buffer[:0], chunk.Size)[:chunk.Size]
	defer p.cache.pinChunk(id)()
	for range maxReadAttempts {
		if err := p.waitForChunk(ctx, id); err != nil {
			return nil, 0, err
		}
		if entry, found := p.cache.loadChunk(ctx, id, data); found {
			p.cache.recordRead(id)
			if entry.source != SourceOrigin {
				p.probeOrigin(chunk)
			}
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

// moveCursor moves the play position to id. After a seek or a change of track,
// the sources are replaced at once, since they were matched by position.
func (p *Peer) moveCursor(id manifest.ChunkID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.handedOver {
		return
	}
	now := time.Now()
	track := &p.title.Tracks()[id.Track]
	if jumped := p.window.moveTo(id, track, p.cache.computeWindowLengthLocked(track), now); !jumped {
		return
	}
	p.origin.cancelPrefetchLocked()
	p.restartPairingLocked()
	p.announcer.announceLocked(now)
	p.downloader.updatePairsLocked(now)
}

// waitForChunk returns nil once id has been cached.
func (p *Peer) waitForChunk(ctx context.Context, id manifest.ChunkID) error {
	p.mutex.Lock()
	if p.closed || p.handedOver {
		p.mutex.Unlock()
		return ErrClosed
	}
	var result chan error
	if !p.cache.contains(id) {
		if result = make(chan error, 1); len(p.cache.waiters[id]) == 0 {
			p.cache.blockedSince[id] = time.Now()
		}
		p.cache.waiters[id] = append(p.cache.waiters[id], result)
	}
	p.scheduler.scheduleLocked(time.Now())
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
		p.cache.waiters[id] = slices.DeleteFunc(p.cache.waiters[id], func(waiter chan<- error) bool { return waiter == result })
		if len(p.cache.waiters[id]) == 0 {
			p.cache.wakeWaitersLocked(id, nil)
		}
		return ctx.Err()
	}
}

// storeChunk caches a verified chunk, and calls finishLocked under the same lock
// acquisition that makes it visible.
func (p *Peer) storeChunk(id manifest.ChunkID, data []byte, source Source, finishLocked func(now time.Time)) {
	p.cache.store.put(id, data)
	p.mutex.Lock()
	now := time.Now()
	if p.cache.insert(cacheEntry{id: id, size: len(data), source: source, unread: true, verified: true}) {
		for _, sink := range p.uploader.sinks {
			sink.recordCachedLocked(id)
		}
	}
	if source == SourcePeer {
		p.downloader.deliveredAt = now
	}
	evicted := p.cache.evictLocked()
	p.cache.wakeWaitersLocked(id, nil)
	finishLocked(now)
	p.scheduler.scheduleLocked(now)
	p.mutex.Unlock()
	p.cache.store.delete(evicted...)
}
