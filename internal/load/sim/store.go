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
	// initial is held from the start.
	initial peer.Range
	altered sync.Map // From manifest.ChunkID to []byte.
}

// MarkTrusted implements peer.TrustedStore.
func (*regeneratingStore) MarkTrusted() {}

func (s *regeneratingStore) Put(id manifest.ChunkID, data []byte) error {
	if !s.catalog.IsTrackChunk(data, s.title, id) {
		s.altered.Store(id, slices.Clone(data))
	}
	return nil
}

func (s *regeneratingStore) Get(id manifest.ChunkID, buffer []byte) bool {
	if data, found := s.altered.Load(id); found {
		copy(buffer, data.([]byte))
	} else {
		s.catalog.AppendTrackChunk(buffer[:0], s.title, id)
	}
	return true
}

func (s *regeneratingStore) Delete(id manifest.ChunkID) { s.altered.Delete(id) }

func (s *regeneratingStore) List() (chunks []peer.StoredChunk) {
	size := s.catalog.GetTrack(s.initial.First.Track).ChunkSize
	for id := s.initial.First; id.Index < s.initial.First.Index+s.initial.Count; id.Index++ {
		chunks = append(chunks, peer.StoredChunk{ID: id, Size: size, Verified: true})
	}
	return chunks
}
