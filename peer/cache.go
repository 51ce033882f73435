package peer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
)

// chunkCache holds the verified chunks, and the reads that wait for missing ones.
type chunkCache struct {
	env   *environment
	store chunkStore

	*cacheIndex
	// waiters holds the channel that wakes each blocked read of a chunk.
	waiters map[manifest.ChunkID][]chan<- error
	// blockedSince holds when the first of those reads began to wait.
	blockedSince map[manifest.ChunkID]time.Time
	// pinCounts counts the reads in progress of each chunk.
	pinCounts map[manifest.ChunkID]int
}

// newChunkCache indexes the chunks of env.title in backend, which may be nil.
func newChunkCache(env *environment, backend Store) *chunkCache {
	var stored []StoredChunk
	if backend != nil {
		stored = slices.DeleteFunc(backend.List(), func(chunk StoredChunk) bool {
			return !env.title.Contains(chunk.ID) || chunk.Size < 1 || chunk.Size > manifest.ChunkSize
		})
	}
	return &chunkCache{
		env: env, store: chunkStore{backend: backend}, cacheIndex: newCacheIndex(stored),
		waiters: make(map[manifest.ChunkID][]chan<- error), pinCounts: make(map[manifest.ChunkID]int),
		blockedSince: make(map[manifest.ChunkID]time.Time),
	}
}

// hasWaiter reports whether a read is blocked on id. A prefetch is not repeated at
// once, because that would multiply the load on an origin that is failing.
func (c *chunkCache) hasWaiter(id manifest.ChunkID) bool {
	c.env.mutex.Lock()
	defer c.env.mutex.Unlock()
	return len(c.waiters[id]) > 0
}

// describeNeedLocked returns what the Peer plays and lacks.
func (c *chunkCache) describeNeedLocked() peerwire.FindNeighbours {
	missing, _ := c.findFirstMissingLocked()
	return peerwire.FindNeighbours{Position: c.env.window.cursor.Index, NextChunk: missing.Index}
}

func (c *chunkCache) wakeWaitersLocked(id manifest.ChunkID, err error) {
	for _, waiter := range c.waiters[id] {
		waiter <- err
	}
	delete(c.waiters, id)
	delete(c.blockedSince, id)
}

// loadChunk fills data with a cached chunk. It removes a chunk that the Store
// has lost, or whose bytes fail verification.
func (c *chunkCache) loadChunk(ctx context.Context, id manifest.ChunkID, data []byte) (cacheEntry, bool) {
	c.env.mutex.Lock()
	entry := c.find(id)
	if entry == nil {
		c.env.mutex.Unlock()
		return cacheEntry{}, false
	}
	snapshot := *entry
	c.env.mutex.Unlock()

	intact, isTrusted := c.store.get(id, data)
	if intact && isTrusted && snapshot.verified {
		return snapshot, true
	}
	if intact {
		chunk, err := c.env.title.LoadChunk(ctx, id)
		if err != nil {
			return snapshot, false
		}
		intact = chunk.Size == snapshot.size && chunk.Verify(data) == nil
	}
	if !intact {
		c.store.delete(id)
	}
	c.env.mutex.Lock()
	defer c.env.mutex.Unlock()
	if intact {
		entry.verified = true
	} else {
		c.remove(id)
	}
	return snapshot, intact
}

func (c *chunkCache) recordRead(id manifest.ChunkID) {
	c.env.mutex.Lock()
	defer c.env.mutex.Unlock()
	c.markUsed(id)
	if entry := c.find(id); entry != nil && entry.unread {
		entry.unread = false
		c.env.statistics.ReadBytes += int64(entry.size)
	}
}

func (c *chunkCache) getCapacityLocked() int64 {
	return max(cmp.Or(c.env.settings.CacheSize, DefaultCacheSize)-c.reservedSize, 0)
}

// evictLocked applies the cache size and returns the chunks to delete from the store.
func (c *chunkCache) evictLocked() []manifest.ChunkID {
	return c.evict(c.getCapacityLocked(), func(id manifest.ChunkID) bool {
		return c.env.window.contains(id) || c.pinCounts[id] > 0 || c.isPrefetchedAudioLocked(id)
	})
}

// pinChunk exempts id from eviction until the returned function is called.
func (c *chunkCache) pinChunk(id manifest.ChunkID) (unpin func()) {
	c.env.mutex.Lock()
	defer c.env.mutex.Unlock()
	c.pinCounts[id]++
	return func() {
		c.env.mutex.Lock()
		defer c.env.mutex.Unlock()
		if c.pinCounts[id]--; c.pinCounts[id] == 0 {
			delete(c.pinCounts, id)
		}
	}
}

// findFirstMissingLocked returns the first chunk of the window that is not cached.
func (c *chunkCache) findFirstMissingLocked() (id manifest.ChunkID, found bool) {
	for id = c.env.window.cursor; c.env.window.contains(id); id.Index++ {
		if !c.contains(id) {
			return id, true
		}
	}
	return id, false
}

// measureBufferLocked returns the play time from the playhead to the end of the
// consecutive cached chunks.
func (c *chunkCache) measureBufferLocked(now time.Time) time.Duration {
	missing, _ := c.findFirstMissingLocked()
	buffered := time.Duration(missing.Index-c.env.window.cursor.Index) * c.env.window.chunkDuration
	if first := c.env.title.PeekChunk(c.env.window.cursor); first != nil && c.env.window.started {
		buffered += first.Start - c.env.window.estimatePlayhead(first.Start, now)
	}
	return buffered
}

// isStalledLocked reports whether the Peer's own player is waiting for a chunk
// that is due. Uploads then pause, which leaves the link to its requests.
func (c *chunkCache) isStalledLocked(now time.Time) bool {
	return len(c.waiters[c.env.window.cursor]) > 0 && c.measureBufferLocked(now) == 0
}
