package sim

import (
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

// regeneratingStore is a peer.Store that keeps no copy of a correct chunk, since
// the catalog can regenerate it. It does keep an altered one, so a failure of the
// peer's verification would reach the player.
type regeneratingStore struct {
	catalog *synthetic.Catalog
	title   int
	// The chunks in [initialStart, initialEnd) are held from the start.
	initialStart, initialEnd uint32
	altered                  sync.Map // From manifest.ChunkID to []byte.
}

// MarkTrusted implements peer.TrustedStore.
func (*regeneratingStore) MarkTrusted() {}

func (s *regeneratingStore) Put(id manifest.ChunkID, data []byte) error {
	if !s.catalog.IsChunk(data, s.title, id.Index) {
		s.altered.Store(id, slices.Clone(data))
	}
	return nil
}

func (s *regeneratingStore) Get(id manifest.ChunkID, buffer []byte) bool {
	if data, found := s.altered.Load(id); found {
		copy(buffer, data.([]byte))
	} else {
		s.catalog.AppendChunk(buffer[:0], s.title, id.Index)
	}
	return true
}

func (s *regeneratingStore) Delete(id manifest.ChunkID) { s.altered.Delete(id) }

func (s *regeneratingStore) List() (chunks []peer.StoredChunk) {
	for index := s.initialStart; index < s.initialEnd; index++ {
		chunks = append(chunks, peer.StoredChunk{ID: manifest.ChunkID{Index: index}, Size: manifest.ChunkSize, Verified: true})
	}
	return chunks
}
