package peer

import (
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/payword"
)

// Store holds the bytes of cached chunks. The Peer decides what to keep, and
// stores only verified chunks. Implementations are safe for concurrent use.
type Store interface {
	// Put stores data, which it must not retain.
	Put(id ChunkID, data []byte) error
	// Get returns the chunk, or false if it is absent. The result is either a
	// prefix of buffer, which has payword.ChunkSize bytes, or an immutable slice.
	// A Store whose medium can change the bytes, such as a disk, verifies them.
	Get(id ChunkID, buffer []byte) ([]byte, bool)
	Delete(id ChunkID)
	// List returns the chunks that the Store holds when the Peer starts, least
	// recently used first.
	List() []StoredChunk
}

// StoredChunk is an entry of Store.List.
type StoredChunk struct {
	ID   ChunkID
	Size int
}

// memoryStore is the default Store.
type memoryStore struct {
	mutex  sync.Mutex
	chunks map[ChunkID][]byte
}

func newMemoryStore() *memoryStore { return &memoryStore{chunks: make(map[ChunkID][]byte)} }

func (s *memoryStore) Put(id ChunkID, data []byte) error {
	data = slices.Clone(data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.chunks[id] = data
	return nil
}

func (s *memoryStore) Get(id ChunkID, _ []byte) ([]byte, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	data, found := s.chunks[id]
	return data, found
}

func (s *memoryStore) Delete(id ChunkID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.chunks, id)
}

func (*memoryStore) List() []StoredChunk { return nil }

// chunkBuffer has room for any chunk.
type chunkBuffer [payword.ChunkSize]byte

var chunkBuffers = sync.Pool{New: func() any { return new(chunkBuffer) }}

func acquireChunkBuffer() *chunkBuffer { return chunkBuffers.Get().(*chunkBuffer) }

func (b *chunkBuffer) release() { chunkBuffers.Put(b) }
