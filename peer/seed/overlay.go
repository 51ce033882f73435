package seed

import (
	"errors"
	"slices"

	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

// OverlayStore returns the Store for a Peer that is about to play title: store, which
// may be nil, plus the chunks of title that the Seeder holds now. A device thus plays a
// premiere from what it fetched in advance.
func (s *Seeder) OverlayStore(title *manifest.Title, store peer.Store) peer.Store {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	overlay := overlayStore{base: store}
	for _, h := range s.holdings {
		if !h.isClosing() && h.peer.Title().ID() == title.ID() {
			overlay.holders = append(overlay.holders, h.peer)
		}
	}
	if len(overlay.holders) == 0 {
		return store
	}
	return overlay
}

type overlayStore struct {
	// base is nil if the Peer keeps its own chunks in memory.
	base    peer.Store
	holders []*peer.Peer
}

var errNoStore = errors.New("the overlay has no store")

func (o overlayStore) Put(id manifest.ChunkID, data []byte) error {
	if o.base == nil {
		return errNoStore
	}
	return o.base.Put(id, data)
}

func (o overlayStore) Get(id manifest.ChunkID, buffer []byte) bool {
	return slices.ContainsFunc(o.holders, func(holder *peer.Peer) bool { return holder.ReadCached(id, buffer) }) ||
		o.base != nil && o.base.Get(id, buffer)
}

func (o overlayStore) Delete(id manifest.ChunkID) {
	if o.base != nil {
		o.base.Delete(id)
	}
}

// List gives the held chunks last first, so that a small cache evicts the opening last.
func (o overlayStore) List() (chunks []peer.StoredChunk) {
	if o.base != nil {
		chunks = o.base.List()
	}
	for _, holder := range o.holders {
		for _, held := range holder.ListHeldRanges() {
			for offset := held.Count; offset > 0; offset-- {
				id := manifest.ChunkID{Track: held.First.Track, Index: held.First.Index + offset - 1}
				if chunk := holder.Title().PeekChunk(id); chunk != nil {
					chunks = append(chunks, peer.StoredChunk{ID: id, Size: chunk.Size})
				}
			}
		}
	}
	return chunks
}
