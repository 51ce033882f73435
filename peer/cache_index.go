package peer

import (
	"container/list"
	"sort"

	"github.com/novellastream/chunkpay/manifest"
)

// cacheIndex tracks the contents of a Store in least-recently-used order.
type cacheIndex struct {
	entries map[cacheKey]*list.Element
	// order holds *cacheEntry values, least recently used first.
	order list.List
	// Invariant: size is the sum of the sizes of entries.
	size int64
	// chunkCounts holds the number of entries of each track.
	chunkCounts map[uint16]int
	// reservedSize is the part of the cache size that other Peers use.
	reservedSize int64
}

// cacheKey is a ChunkID without padding, for which maps have a faster path.
type cacheKey uint64

func packID(id manifest.ChunkID) cacheKey { return cacheKey(id.Track)<<32 | cacheKey(id.Index) }

type cacheEntry struct {
	id     manifest.ChunkID
	size   int
	source Source
	// unread is true for a fetched chunk that the player has not read.
	unread bool
	// verified is false for a chunk from Store.List that has not been hashed.
	verified bool
}

func newCacheIndex(stored []StoredChunk) *cacheIndex {
	cache := &cacheIndex{entries: make(map[cacheKey]*list.Element, len(stored)), chunkCounts: make(map[uint16]int)}
	for _, chunk := range stored {
		cache.insert(cacheEntry{id: chunk.ID, size: chunk.Size, source: SourceStore, verified: chunk.Verified})
	}
	return cache
}

func (c *cacheIndex) contains(id manifest.ChunkID) bool { return c.entries[packID(id)] != nil }

// find returns the entry of id, or nil.
func (c *cacheIndex) find(id manifest.ChunkID) *cacheEntry {
	if element := c.entries[packID(id)]; element != nil {
		return element.Value.(*cacheEntry)
	}
	return nil
}

// insert adds entry as the most recently used one, and reports whether its chunk
// was absent.
func (c *cacheIndex) insert(entry cacheEntry) bool {
	if c.contains(entry.id) {
		return false
	}
	c.entries[packID(entry.id)] = c.order.PushBack(&entry)
	c.size += int64(entry.size)
	c.chunkCounts[entry.id.Track]++
	return true
}

// markUsed makes id the most recently used chunk.
func (c *cacheIndex) markUsed(id manifest.ChunkID) {
	if element := c.entries[packID(id)]; element != nil {
		c.order.MoveToBack(element)
	}
}

func (c *cacheIndex) remove(id manifest.ChunkID) {
	if element := c.entries[packID(id)]; element != nil {
		c.size -= int64(c.order.Remove(element).(*cacheEntry).size)
		c.chunkCounts[id.Track]--
		delete(c.entries, packID(id))
	}
}

// evict removes and returns the least recently used chunks that are not pinned,
// until size is at most limit or only pinned ones remain.
func (c *cacheIndex) evict(limit int64, isPinned func(manifest.ChunkID) bool) (evicted []manifest.ChunkID) {
	for element := c.order.Front(); element != nil && c.size > limit; {
		id := element.Value.(*cacheEntry).id
		element = element.Next()
		if !isPinned(id) {
			c.remove(id)
			evicted = append(evicted, id)
		}
	}
	return evicted
}

// measureRun returns the number of consecutive cached chunks before id, and the
// number from id on.
func (c *cacheIndex) measureRun(id manifest.ChunkID) (behind, ahead uint32) {
	for behind < id.Index && c.contains(manifest.ChunkID{Track: id.Track, Index: id.Index - behind - 1}) {
		behind++
	}
	for c.contains(manifest.ChunkID{Track: id.Track, Index: id.Index + ahead}) {
		ahead++
	}
	return behind, ahead
}

// listRanges returns the maximal ranges of cached chunks, in order of track and index.
func (c *cacheIndex) listRanges() (ranges []Range) {
	for _, element := range c.entries {
		if id := element.Value.(*cacheEntry).id; id.Index == 0 || !c.contains(manifest.ChunkID{Track: id.Track, Index: id.Index - 1}) {
			_, count := c.measureRun(id)
			ranges = append(ranges, Range{First: id, Count: count})
		}
	}
	sort.SliceStable(ranges, func(a, b int) bool { return packID(ranges[a].First) < packID(ranges[b].First) })
	return ranges
}
