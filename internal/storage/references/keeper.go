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

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// maxRecallBacklog is the number of spills that Recall indexes itself. With more,
// the caller is better served by another broker.
const maxRecallBacklog = 16

// Keeper maintains the spills of one shard on a broker. Its methods are safe for concurrent use.
type Keeper struct {
	Store Store
	Index *Index

	shard  uint16
	ledger *ledger.Shard
	// indexMutex orders the additions to Index, and is taken before storeMutex.
	indexMutex sync.Mutex
	// storeMutex orders the writes to Store, and guards the next two fields.
	storeMutex sync.Mutex
	// stored is the last spill up to which all files are known to exist.
	stored      progress
	verifyCount int

	queueMutex sync.Mutex
	// queue holds, by index, the files that are not written yet.
	queue map[int][]byte
}

// FetchFile returns the file of the spill with index and checksum from another broker.
type FetchFile func(ctx context.Context, index int, checksum uint64) ([]byte, error)

// NewKeeper returns the keeper of state, which is shard. The caller sets Store and Index.
func NewKeeper(shard uint16, state *ledger.Shard) *Keeper {
	return &Keeper{shard: shard, ledger: state, queue: map[int][]byte{}}
}

// AddFile queues the file of a ledger.EventSpilled.
func (k *Keeper) AddFile(index int, file []byte) {
	k.queueMutex.Lock()
	defer k.queueMutex.Unlock()
	k.queue[index] = file
}

// Flush makes the queued files durable. A snapshot must not be stored before that.
func (k *Keeper) Flush() error {
	k.storeMutex.Lock()
	defer k.storeMutex.Unlock()
	k.queueMutex.Lock()
	queue := maps.Clone(k.queue)
	k.queueMutex.Unlock()
	spills := k.ledger.ListSpills()
	for index, file := range queue {
		// The replica may have been reset since.
		if index < len(spills) && ledger.VerifySpill(spills, index, file) == nil {
			if err := k.Store.Write(spills, index, file); err != nil {
				return err
			}
		}
		k.queueMutex.Lock()
		delete(k.queue, index)
		k.queueMutex.Unlock()
	}
	return nil
}

// isPrefixOf reports whether p is a spill of the history that spills belong to.
func (p progress) isPrefixOf(spills []ledger.Spill) bool {
	return p.spillCount == 0 || int(p.spillCount) <= len(spills) && spills[p.spillCount-1].Checksum == p.checksum
}

// ListMissing returns the indexes of the spills that have no file.
func (k *Keeper) ListMissing() (spills []ledger.Spill, missing []int, err error) {
	spills = k.ledger.ListSpills()
	err = k.Flush()
	k.storeMutex.Lock()
	defer k.storeMutex.Unlock()
	if !k.stored.isPrefixOf(spills) {
		k.stored = progress{}
	}
	for index := int(k.stored.spillCount); index < len(spills); index++ {
		if k.Store.IsMissing(spills, index) {
			missing = append(missing, index)
		} else if len(missing) == 0 {
			k.stored = progress{uint32(index + 1), spills[index].Checksum}
		}
	}
	return spills, missing, err
}

// Repair fetches the missing files.
func (k *Keeper) Repair(ctx context.Context, fetch FetchFile) error {
	spills, missing, firstErr := k.ListMissing()
	for _, index := range missing {
		file, err := fetch(ctx, index, spills[index].Checksum)
		if err == nil {
			k.storeMutex.Lock()
			err = k.Store.Write(spills, index, file)
			k.storeMutex.Unlock()
		}
		if err != nil && firstErr == nil {
			firstErr = fmt.Errorf("fetch %s: %w", k.Store.getPath(spills, index), err)
		}
	}
	return firstErr
}

// readFile sets a damaged file aside, so that Repair replaces it.
func (k *Keeper) readFile(spills []ledger.Spill, index int) ([]byte, error) {
	k.storeMutex.Lock()
	defer k.storeMutex.Unlock()
	file, err := k.Store.Read(spills, index)
	if _, isSystemError := errors.AsType[*os.PathError](err); err != nil && !isSystemError {
		_ = os.Rename(k.Store.getPath(spills, index), k.Store.getPath(spills, index)+".damaged") // the next read tries again
	}
	if err != nil {
		k.stored = progress{}
	}
	return file, err
}

// ReadNamedFile returns the file with name, also of a shard that has moved away. Its
// receiver verifies it.
func (k *Keeper) ReadNamedFile(name string) ([]byte, error) {
	if name != filepath.Base(name) || !strings.HasSuffix(name, FileSuffix) {
		return nil, fmt.Errorf("name %q is not that of a spill", name)
	}
	_ = k.Flush() // a failure shows as a missing file
	var index int
	spills := k.ledger.ListSpills()
	if _, err := fmt.Sscanf(name, "%d-", &index); err == nil && index >= 0 && index < len(spills) && name == FormatName(index, spills[index].Checksum) {
		// After damage, the receiver asks another broker.
		return k.readFile(spills, index)
	}
	return os.ReadFile(filepath.Join(k.Store.Directory, name))
}

// VerifyNextFile reads one file, in rotation, so that damage is found while other replicas are intact.
func (k *Keeper) VerifyNextFile() {
	if spills := k.ledger.ListSpills(); len(spills) > 0 {
		k.storeMutex.Lock()
		k.verifyCount++
		index := k.verifyCount % len(spills)
		k.storeMutex.Unlock()
		_, _ = k.readFile(spills, index) // Repair follows
	}
}

// UpdateIndex adds at most limit spills to the index, and returns how many remain.
func (k *Keeper) UpdateIndex(limit int) (backlog int, err error) {
	spills := k.ledger.ListSpills()
	if len(spills) == 0 {
		return 0, nil
	}
	k.indexMutex.Lock()
	defer k.indexMutex.Unlock()
	current, err := k.Index.readRows(k.shard, len(spills), nil)
	if err != nil || int(current.spillCount) > len(spills) {
		// After a restart, the replica applies those entries again. For an override, see DiscardLostSpills.
		return 0, err
	}
	if !current.isPrefixOf(spills) {
		current, err = progress{}, k.Index.deleteShard(k.shard)
	}
	var files [][]byte
	next := current
	for err = errors.Join(err, k.Flush()); err == nil && len(files) < limit && int(next.spillCount) < len(spills); {
		var file []byte
		if file, err = k.readFile(spills, int(next.spillCount)); err == nil {
			files, next = append(files, file), progress{next.spillCount + 1, spills[next.spillCount].Checksum}
		}
	}
	if len(files) > 0 {
		if addErr := k.Index.addSpills(k.shard, current, next, files); addErr != nil {
			return len(spills) - int(current.spillCount), addErr
		}
	}
	return len(spills) - int(next.spillCount), err
}

// DiscardLostSpills rebuilds the index if it has more spills than the shard, whose
// replica must be current. That happens only after an override.
func (k *Keeper) DiscardLostSpills() error {
	k.indexMutex.Lock()
	defer k.indexMutex.Unlock()
	spills := k.ledger.ListSpills()
	if len(spills) == 0 {
		return nil
	}
	current, err := k.Index.readRows(k.shard, len(spills), nil)
	if err == nil && int(current.spillCount) > len(spills) {
		err = k.Index.deleteShard(k.shard)
	}
	return err
}

// Recall completes recalls, which have their keys. Without a spill, it leaves them unchanged.
func (k *Keeper) Recall(recalls []*op.Recall) error {
	spillCount := len(k.ledger.ListSpills())
	if spillCount == 0 {
		return nil
	}
	backlog, err := k.UpdateIndex(0)
	if err == nil && backlog > maxRecallBacklog {
		err = fmt.Errorf("the index of shard %d is being rebuilt, and %d files remain", k.shard, backlog)
	}
	if err == nil && backlog > 0 {
		_, err = k.UpdateIndex(maxRecallBacklog)
	}
	if err != nil {
		return err
	}
	current, err := k.Index.readRows(k.shard, spillCount, recalls)
	if err == nil && !current.isPrefixOf(k.ledger.ListSpills()) {
		err = fmt.Errorf("the index of shard %d is ahead of its replica", k.shard)
	}
	return err
}

// DeleteFiles is for a shard that the broker no longer hosts.
func (k *Keeper) DeleteFiles() error {
	k.indexMutex.Lock()
	defer k.indexMutex.Unlock()
	if _, err := os.Stat(k.Store.Directory); err != nil {
		return nil
	}
	k.storeMutex.Lock()
	defer k.storeMutex.Unlock()
	k.stored = progress{}
	return errors.Join(k.Index.deleteShard(k.shard), os.RemoveAll(k.Store.Directory))
}
