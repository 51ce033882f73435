package feed

import (
	"errors"
	"fmt"
	"sync"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
)

const (
	spoolSegmentSize = 4 << 20
	// writeSize keeps the encoded records in a core's cache until they are written.
	writeSize = 256 << 10
	// maxPendingSize bounds the memory of a spool whose disk hangs.
	maxPendingSize = 64 << 20
)

// Spool is a broker's bounded copy of the recent feed of one shard. Add never
// waits for the disk and never fails: a record that one broker drops is a gap
// that an archive fills from another.
type Spool struct {
	log *Log
	// resumePosition is where the previous process stopped. Entries up to it
	// are applied again after a restart, and are not stored again.
	resumePosition ledger.Position

	// flushMutex orders writes, and is taken before mutex.
	flushMutex sync.Mutex

	mutex        sync.Mutex
	pending      []Record
	pendingSize  int
	droppedCount int
}

// OpenSpool opens the spool in directory, which keeps about maxSize bytes.
func OpenSpool(directory string, maxSize int64) (*Spool, error) {
	log, err := OpenLog(directory, LogOptions{SegmentSize: min(spoolSegmentSize, maxSize/4), MaxSize: maxSize, IsExpendable: true})
	if err != nil {
		return nil, err
	}
	return &Spool{log: log, resumePosition: log.End()}, nil
}

// Add queues record. Its entry must not change afterwards.
func (s *Spool) Add(record Record) {
	// Within one generation, an entry count always names the same entry.
	if record.Position.Generation == s.resumePosition.Generation && record.Position.EntryCount <= s.resumePosition.EntryCount {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pendingSize > maxPendingSize {
		s.droppedCount++
		return
	}
	s.pending, s.pendingSize = append(s.pending, record), s.pendingSize+len(record.Entry)
}

// flushBufferPool lets all spools of a process encode in the same memory.
var flushBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Flush writes the added records to the file system.
func (s *Spool) Flush() error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	s.mutex.Lock()
	records, droppedCount := s.pending, s.droppedCount
	s.pending, s.pendingSize, s.droppedCount = nil, 0, 0
	s.mutex.Unlock()

	buffer := flushBufferPool.Get().(*[]byte)
	defer flushBufferPool.Put(buffer)
	var err error
	for index := 0; index < len(records) && err == nil; {
		for *buffer = (*buffer)[:0]; index < len(records) && len(*buffer) < writeSize; index++ {
			*buffer = codec.Append(*buffer, &records[index])
		}
		err = s.log.Append(*buffer)
	}
	if droppedCount > 0 {
		err = errors.Join(err, fmt.Errorf("dropped %d feed records, because more than %d bytes waited for the disk", droppedCount, maxPendingSize))
	}
	return err
}

// EndSegment keeps later records out of the files of the added ones.
func (s *Spool) EndSegment() error {
	defer s.log.EndSegment()
	return s.Flush()
}

// DeleteThrough is [Log.DeleteThrough].
func (s *Spool) DeleteThrough(entryCount uint64) error {
	return errors.Join(s.Flush(), s.log.DeleteThrough(entryCount))
}

// Sync makes the added records durable.
func (s *Spool) Sync() error { return errors.Join(s.Flush(), s.log.Sync()) }

// Read is [Log.Read] on the flushed records.
func (s *Spool) Read(after ledger.Position) ([]byte, error) { return s.log.Read(after) }

// Close makes the added records durable and closes the files.
func (s *Spool) Close() error { return errors.Join(s.Flush(), s.log.Close()) }
