package client

import (
	"bytes"
	"sync"
)

// Store keeps the bytes of one wallet. A Client calls Open, then Save any number
// of times, then Close, never concurrently. A closed Store can be opened again.
type Store interface {
	// Open locks the wallet and returns its contents, or nil if none were ever
	// saved. It returns ErrWalletLocked if another client has it open.
	Open() ([]byte, error)
	// Save replaces the contents atomically and durably. It may keep data.
	Save(data []byte) error
	// Close releases the lock.
	Close() error
}

// UrgentStore is a Store whose Save may not complete once its process is ending.
type UrgentStore interface {
	Store
	// SaveUrgently is called by Client.Suspend, possibly during a Save. It stores data
	// as well as it can without blocking, and must not call the client. Open returns
	// data until a Save that starts later has succeeded.
	SaveUrgently(data []byte)
}

// MemoryStore is a Store that outlives a Client but not the process. The zero
// value is an empty wallet.
type MemoryStore struct {
	mutex  sync.Mutex
	data   []byte
	locked bool
}

// Open implements Store.
func (s *MemoryStore) Open() ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.locked {
		return nil, ErrWalletLocked
	}
	s.locked = true
	return bytes.Clone(s.data), nil
}

// Save implements Store.
func (s *MemoryStore) Save(data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.data = data
	return nil
}

// Close implements Store.
func (s *MemoryStore) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.locked = false
	return nil
}

// Clone returns an unlocked copy of the wallet as it was last saved.
func (s *MemoryStore) Clone() *MemoryStore {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &MemoryStore{data: s.data}
}
