package synthetic

import (
	"bytes"

	"github.com/novellastream/chunkpay/manifest"
)

// IsChunk is IsTrackChunk for track 0.
func (c *Catalog) IsChunk(data []byte, title int, index uint32) bool {
	return c.IsTrackChunk(data, title, manifest.ChunkID{Index: index})
}

// IsTrackChunk reports whether data equals a chunk of a title, without hashing or copying it.
func (c *Catalog) IsTrackChunk(data []byte, title int, id manifest.ChunkID) bool {
	body, suffix := c.getBody(id.Track), buildSuffix(title, id)
	return bytes.HasPrefix(data, body) && bytes.Equal(data[len(body):], suffix[:])
}
