package synthetic

import (
	"bytes"

	"github.com/novellastream/chunkpay/manifest"
)

// IsChunk reports whether data equals the chunk at index of a title, without
// hashing or copying it.
func (c *Catalog) IsChunk(data []byte, title int, index uint32) bool {
	suffix := buildSuffix(title, index)
	return len(data) == manifest.ChunkSize && bytes.Equal(data[:bodySize], c.body) && bytes.Equal(data[bodySize:], suffix[:])
}
