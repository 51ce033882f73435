package references

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/base/parallel"
	"github.com/novellastream/chunkpay/internal/base/sys/filelimit"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// maxLookupBacklog is the number of spills that LookUp indexes itself. With more,
// the caller is better served by another broker.
const maxLookupBacklog = 16

// concurrentWriteCount is the number of tables that spill together.
const concurrentWriteCount = 3

// concurrentFetchCount lets the round trips and the syncs of a repair overlap.
const concurrentFetchCount = 4

// SpillSet maintains the spills of one shard on a broker. Its methods are safe for concurrent use.
type SpillSet struct {
	Store Store
	Index *Index

	shard  uint16
	ledger *ledger.Shard
	// indexMutex orders the additions to Index, and is taken before storeMutex.
	indexMutex sync.Mutex
	// indexedCount is the number of spills that Index had after the last UpdateIndex.
	indexedCount atomic.Uint32
	// storeMutex orders the writes to Store, and guards the next three fields. The writes
	// of one Repair go to different files, and hold it only for reading.
	storeMutex sync.RWMutex
	// stored is the last spill up to which all files are known to exist.
	stored      progress
	verifyCount int
	// unreadable has the checksum of each spill whose last read has failed in the system.
	unreadable map[uint64]bool

	queueMutex sync.Mutex
	// queue holds, by index, the files that are not written yet.
	queue map[int][]byte
}

// FetchFile returns the file of the spill with index and checksum from another broker.
type FetchFile func(ctx context.Context, index int, checksum uint64) ([]byte, error)

// NewSpillSet returns the spills of state, which is shard. The caller sets Store and Index.
func NewSpillSet(shard uint16, state *ledger.Shard) *SpillSet {
	return &SpillSet{shard: shard, ledger: state, queue: map[int][]byte{}, unreadable: map[uint64]bool{}}
}

// AddFile queues the file of a ledger.EventSpilled.
func (s *SpillSet) AddFile(index int, file []byte) {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	s.queue[index] = file
}

// Flush makes the queued files durable. A snapshot must not be stored before that.
func (s *SpillSet) Flush() error {
	if s.isQueueEmpty() {
		return nil
	}
	s.storeMutex.Lock()
	defer s.storeMutex.Unlock()
	s.queueMutex.Lock()
	queue := maps.Clone(s.queue)
	s.queueMutex.Unlock()
	spills := s.ledger.ListSpills()
	// The lookups of an import wait for the files of the last spill, so their syncs overlap.
	var writes errgroup.Group
	writes.SetLimit(concurrentWriteCount)
	for index, file := range queue {
		writes.Go(func() error { return s.writeQueuedFile(spills, index, file) })
	}
	return writes.Wait()
}

func (s *SpillSet) isQueueEmpty() bool {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	return len(s.queue) == 0
}

func (s *SpillSet) writeQueuedFile(spills []ledger.Spill, index int, file []byte) error {
	// The replica may have been reset since.
	if index < len(spills) && ledger.VerifySpill(spills, index, file) == nil {
		if err := s.Store.Write(spills, index, file); err != nil {
			return err
		}
	}
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	delete(s.queue, index)
	return nil
}

// isPrefixOf reports whether p is a spill of the history that spills belong to.
func (p progress) isPrefixOf(spills []ledger.Spill) bool {
	return p.spillCount == 0 || int(p.spillCount) <= len(spills) && spills[p.spillCount-1].Checksum == p.checksum
}

// ListMissing returns the indexes of the spills that have no readable file.
func (s *SpillSet) ListMissing() (spills []ledger.Spill, missing []int, err error) {
	spills = s.ledger.ListSpills()
	err = s.Flush()
	s.storeMutex.Lock()
	defer s.storeMutex.Unlock()
	if !s.stored.isPrefixOf(spills) {
		s.stored = progress{}
	}
	for index := int(s.stored.spillCount); index < len(spills); index++ {
		if s.unreadable[spills[index].Checksum] || s.Store.IsMissing(spills, index) {
			missing = append(missing, index)
		} else if len(missing) == 0 {
			s.stored = progress{uint32(index + 1), spills[index].Checksum}
		}
	}
	return spills, missing, err
}

// Repair fetches the missing files, with concurrent calls of fetch. Calls of Repair must not be concurrent.
func (s *SpillSet) Repair(ctx context.Context, fetch FetchFile) error {
	spills, missing, err := s.ListMissing()
	if err != nil {
		return err // the files that wait for the disk are not lost, even if no other broker has them
	}
	return parallel.ForEach(missing, concurrentFetchCount, func(index int) error { return s.repairFile(ctx, spills, index, fetch) })
}

func (s *SpillSet) repairFile(ctx context.Context, spills []ledger.Spill, index int, fetch FetchFile) error {
	if s.isUnreadable(spills[index]) {
		if _, err := s.readFile(spills, index); err == nil {
			return nil // The failure has passed.
		}
	}
	file, err := fetch(ctx, index, spills[index].Checksum)
	if err == nil {
		err = s.replaceFile(spills, index, file)
	}
	if err != nil {
		return fmt.Errorf("fetch %s: %w", s.Store.getPath(spills, index), err)
	}
	return nil
}

func (s *SpillSet) isUnreadable(spill ledger.Spill) bool {
	s.storeMutex.RLock()
	defer s.storeMutex.RUnlock()
	return s.unreadable[spill.Checksum]
}

func (s *SpillSet) replaceFile(spills []ledger.Spill, index int, file []byte) error {
	if s.isUnreadable(spills[index]) && ledger.VerifySpill(spills, index, file) == nil {
		s.storeMutex.Lock()
		delete(s.unreadable, spills[index].Checksum)
		_ = os.Remove(s.Store.getPath(spills, index)) // Write reports a path that cannot be replaced.
		s.storeMutex.Unlock()
	}
	s.storeMutex.RLock()
	defer s.storeMutex.RUnlock()
	return s.Store.Write(spills, index, file)
}

// readFile sets a damaged file aside, so that Repair replaces it.
func (s *SpillSet) readFile(spills []ledger.Spill, index int) ([]byte, error) {
	// A file is replaced atomically, so only a failure or its end needs the lock.
	if file, err := s.Store.Read(spills, index); err == nil && !s.isUnreadable(spills[index]) {
		return file, nil
	}
	s.storeMutex.Lock()
	defer s.storeMutex.Unlock()
	file, err := s.Store.Read(spills, index)
	delete(s.unreadable, spills[index].Checksum)
	if _, isSystemError := errors.AsType[*os.PathError](err); err != nil && !isSystemError {
		_ = os.Rename(s.Store.getPath(spills, index), s.Store.getPath(spills, index)+".damaged") // the next read tries again
	} else if err != nil && !errors.Is(err, os.ErrNotExist) && !filelimit.IsExhausted(err) {
		// The file stays in place, since the error may pass and no other broker may have a copy.
		s.unreadable[spills[index].Checksum] = true
	}
	if err != nil {
		s.stored = progress{}
	}
	return file, err
}

// ReadNamedFile returns the file with name, also of a shard that has moved away. Its
// receiver verifies it.
func (s *SpillSet) ReadNamedFile(name string) ([]byte, error) {
	if name != filepath.Base(name) || !strings.HasSuffix(name, FileSuffix) {
		return nil, fmt.Errorf("name %q is not that of a spill", name)
	}
	flushErr := s.Flush()
	var index int
	spills := s.ledger.ListSpills()
	if _, err := fmt.Sscanf(name, "%d-", &index); err == nil && index >= 0 && index < len(spills) && name == FormatName(index, spills[index].Checksum) {
		// After damage, the receiver asks another broker.
		file, err := s.readFile(spills, index)
		if err != nil && flushErr != nil {
			return nil, fmt.Errorf("%s: %w: %w", name, durable.ErrUnwritten, flushErr)
		}
		return file, err
	}
	return os.ReadFile(filepath.Join(s.Store.Directory, name))
}

// VerifyNextFile reads one file, in rotation, so that damage is found while other replicas are intact.
func (s *SpillSet) VerifyNextFile() {
	if spills := s.ledger.ListSpills(); len(spills) > 0 {
		s.storeMutex.Lock()
		s.verifyCount++
		index := s.verifyCount % len(spills)
		s.storeMutex.Unlock()
		_, _ = s.readFile(spills, index) // Repair follows
	}
}

// UpdateIndex adds at most limit spills to the index, and returns how many remain.
func (s *SpillSet) UpdateIndex(limit int) (backlog int, err error) {
	spills := s.ledger.ListSpills()
	if len(spills) == 0 {
		return 0, nil
	}
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	current, err := s.Index.readRows(s.shard, len(spills), nil)
	defer func() { s.indexedCount.Store(current.spillCount) }()
	if err != nil || int(current.spillCount) > len(spills) {
		// After a restart, the replica applies those entries again. For an override, see DiscardLostSpills.
		return 0, err
	}
	if !current.isPrefixOf(spills) {
		current, err = progress{}, s.Index.deleteShard(s.shard)
	}
	var files [][]byte
	next := current
	for err = errors.Join(err, s.Flush()); err == nil && len(files) < limit && int(next.spillCount) < len(spills); {
		var file []byte
		if file, err = s.readFile(spills, int(next.spillCount)); err == nil {
			files, next = append(files, file), progress{next.spillCount + 1, spills[next.spillCount].Checksum}
		}
	}
	if len(files) > 0 {
		if addErr := s.Index.addSpills(s.shard, current, next, files); addErr != nil {
			return len(spills) - int(current.spillCount), addErr
		}
		current = next
	}
	return len(spills) - int(current.spillCount), err
}

// CountUnindexed returns the number of spills that the index lacks, without waiting for an update.
func (s *SpillSet) CountUnindexed() int {
	return max(0, len(s.ledger.ListSpills())-int(s.indexedCount.Load()))
}

// DiscardLostSpills rebuilds the index if it has more spills than the shard, whose
// replica must be current. That happens only on a disk that an override by release 0.5.0 has given up.
func (s *SpillSet) DiscardLostSpills() error {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	spills := s.ledger.ListSpills()
	if len(spills) == 0 {
		return nil
	}
	current, err := s.Index.readRows(s.shard, len(spills), nil)
	if err == nil && int(current.spillCount) > len(spills) {
		err = s.Index.deleteShard(s.shard)
	}
	return err
}

// LookUp completes lookups, which have their keys. Without a spill, it leaves them unchanged.
func (s *SpillSet) LookUp(lookups []*op.SpillLookup) error {
	spillCount := len(s.ledger.ListSpills())
	if spillCount == 0 {
		return nil
	}
	backlog, err := s.UpdateIndex(0)
	if err == nil && backlog > maxLookupBacklog {
		err = fmt.Errorf("the index of shard %d is being rebuilt, and %d files remain", s.shard, backlog)
	}
	if err == nil && backlog > 0 {
		_, err = s.UpdateIndex(maxLookupBacklog)
	}
	if err != nil {
		return err
	}
	current, err := s.Index.readRows(s.shard, spillCount, lookups)
	if err == nil && !current.isPrefixOf(s.ledger.ListSpills()) {
		err = fmt.Errorf("the index of shard %d is ahead of its replica", s.shard)
	}
	return err
}

// DeleteFiles is for a shard that the broker no longer hosts.
func (s *SpillSet) DeleteFiles() error {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	if _, err := os.Stat(s.Store.Directory); err != nil {
		return nil
	}
	s.storeMutex.Lock()
	defer s.storeMutex.Unlock()
	s.stored = progress{}
	return errors.Join(s.Index.deleteShard(s.shard), os.RemoveAll(s.Store.Directory))
}
