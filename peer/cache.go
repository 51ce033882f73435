package peer

import "container/list"

// cacheIndex tracks the contents of a Store in least-recently-used order.
type cacheIndex struct {
	entries map[ChunkID]*list.Element
	// order holds *cacheEntry values, least recently used first.
	order list.List
	// Invariant: size is the sum of the sizes of entries.
	size int64
}

type cacheEntry struct {
	id   ChunkID
	size int
	// source is where the chunk came from, or sourceCache once it has been read.
	source chunkSource
}

// chunkSource is the provenance under which Statistics counts a read.
type chunkSource uint8

const (
	sourceCache chunkSource = iota
	sourceOrigin
	sourcePeer
)

func newCacheIndex(stored []StoredChunk) *cacheIndex {
	cache := &cacheIndex{entries: make(map[ChunkID]*list.Element, len(stored))}
	for _, chunk := range stored {
		cache.insert(chunk.ID, chunk.Size, sourceCache)
	}
	return cache
}

func (c *cacheIndex) contains(id ChunkID) bool { return c.entries[id] != nil }

// find returns the entry of id, or nil.
func (c *cacheIndex) find(id ChunkID) *cacheEntry {
	if element := c.entries[id]; element != nil {
		return element.Value.(*cacheEntry)
	}
	return nil
}

// insert adds a chunk and reports whether it was absent.
func (c *cacheIndex) insert(id ChunkID, size int, source chunkSource) bool {
	if c.contains(id) {
		return false
	}
	c.entries[id] = c.order.PushBack(&cacheEntry{id: id, size: size, source: source})
	c.size += int64(size)
	return true
}

// markRead makes id the most recently used chunk, and returns its provenance.
func (c *cacheIndex) markRead(id ChunkID) (source chunkSource) {
	if element := c.entries[id]; element != nil {
		c.order.MoveToBack(element)
		entry := element.Value.(*cacheEntry)
		source, entry.source = entry.source, sourceCache
	}
	return source
}

func (c *cacheIndex) remove(id ChunkID) {
	if element := c.entries[id]; element != nil {
		c.size -= int64(c.order.Remove(element).(*cacheEntry).size)
		delete(c.entries, id)
	}
}

// evict removes and returns the least recently used chunks that are not pinned,
// until size is at most limit or only pinned ones remain.
func (c *cacheIndex) evict(limit int64, isPinned func(ChunkID) bool) (evicted []ChunkID) {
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

// countRunBefore returns the number of consecutive cached chunks before id.
func (c *cacheIndex) countRunBefore(id ChunkID) (count uint32) {
	for count < id.Index && c.contains(ChunkID{id.Rendition, id.Index - count - 1}) {
		count++
	}
	return count
}

// countRunFrom returns the number of consecutive cached chunks that start at id.
func (c *cacheIndex) countRunFrom(id ChunkID) (count uint32) {
	for c.contains(ChunkID{id.Rendition, id.Index + count}) {
		count++
	}
	return count
}
