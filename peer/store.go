package peer

import (
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
)

// Store holds the bytes of one title's cached chunks. The Peer decides what to
// keep, and stores only verified chunks. Implementations are safe for concurrent
// use.
type Store interface {
	// Put stores data, which it must not retain.
	Put(id manifest.ChunkID, data []byte) error
	// Get fills buffer, whose length is the size of the chunk, and reports
	// whether the chunk is present.
	Get(id manifest.ChunkID, buffer []byte) bool
	Delete(id manifest.ChunkID)
	// List returns the chunks that the Store holds when the Peer starts, least
	// recently used first.
	List() []StoredChunk
}

// TrustedStore is a Store whose bytes nothing else can change, as in memory. The Peer hashes
// its chunks only once, and those of any other Store at each read.
type TrustedStore interface {
	Store
	// MarkTrusted is never called.
	MarkTrusted()
}

// StoredChunk is an entry of Store.List.
type StoredChunk struct {
	ID   manifest.ChunkID
	Size int
	// Verified asserts that the bytes match the manifest. Otherwise the Peer hashes
	// them before their first use. It counts only for a TrustedStore.
	Verified bool
}

// chunkStore keeps chunks in an optional Store, and in memory if there is none
// or if it fails, so that a full disk does not interrupt playback.
type chunkStore struct {
	backend Store
	memory  sync.Map // From manifest.ChunkID to an immutable []byte.
}

func (s *chunkStore) put(id manifest.ChunkID, data []byte) {
	if s.backend == nil || s.backend.Put(id, data) != nil {
		s.memory.Store(id, slices.Clone(data))
	}
}

// get fills buffer. isTrusted is false if the bytes may have changed since they were stored.
func (s *chunkStore) get(id manifest.ChunkID, buffer []byte) (found, isTrusted bool) {
	if data, found := s.memory.Load(id); found {
		copy(buffer, data.([]byte))
		return true, true
	}
	_, isTrusted = s.backend.(TrustedStore)
	return s.backend != nil && s.backend.Get(id, buffer), isTrusted
}

func (s *chunkStore) delete(ids ...manifest.ChunkID) {
	for _, id := range ids {
		if s.memory.Delete(id); s.backend != nil {
			s.backend.Delete(id)
		}
	}
}

// chunkBuffer has room for any chunk, preceded by the header of its first piece.
type chunkBuffer [peerwire.PieceHeaderSize + manifest.ChunkSize]byte

var chunkBuffers = sync.Pool{New: func() any { return new(chunkBuffer) }}

func acquireChunkBuffer() *chunkBuffer { return chunkBuffers.Get().(*chunkBuffer) }

func (b *chunkBuffer) release() { chunkBuffers.Put(b) }

// getData returns the part of the buffer that holds a chunk of the given size.
func (b *chunkBuffer) getData(size int) []byte { return b[peerwire.PieceHeaderSize:][:size] }
