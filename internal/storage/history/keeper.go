package history

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/internal/base/sys/filelimit"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
)

// Keeper is a broker's Recorder with the files of its closed segments. It writes
// them in the background, and replaces those that are missing or damaged.
type Keeper struct {
	*Recorder
	Store Store

	// writeMutex orders the writes to Store, and is taken before queueMutex.
	writeMutex sync.Mutex
	// unwritten holds the segments whose write has failed.
	unwritten []unwrittenSegment
	// verifyCount selects the next file for VerifyNextFile.
	verifyCount int

	queueMutex sync.Mutex
	queue      []*ClosedSegment
	// damaged holds the segments whose file has failed a read.
	damaged map[Segment]bool
}

type unwrittenSegment struct {
	segment Segment
	records []Record
}

// FetchFile returns the file of segment from another replica.
type FetchFile func(ctx context.Context, segment Segment) ([]byte, error)

// NewKeeper returns the empty shard id of shardCount. The caller sets its Store.
func NewKeeper(id, shardCount uint16) *Keeper {
	k := &Keeper{Recorder: NewRecorder(id, shardCount), damaged: map[Segment]bool{}}
	k.OnClose = func(closed *ClosedSegment) {
		k.queueMutex.Lock()
		defer k.queueMutex.Unlock()
		k.queue = append(k.queue, closed)
	}
	return k
}

// Flush makes every closed segment durable. A snapshot must not be stored before
// that, because a restart does not apply its entries again.
func (k *Keeper) Flush() error {
	k.writeMutex.Lock()
	defer k.writeMutex.Unlock()
	k.queueMutex.Lock()
	queue := k.queue
	k.queue = nil
	k.queueMutex.Unlock()
	for _, closed := range queue {
		k.unwritten = append(k.unwritten, unwrittenSegment{closed.Segment, closed.BuildRecords()})
	}
	for len(k.unwritten) > 0 {
		if err := k.Store.Write(k.unwritten[0].segment, k.unwritten[0].records, k.GetCatalog().Erasures); err != nil {
			return err
		}
		k.unwritten = slices.Delete(k.unwritten, 0, 1)
	}
	return nil
}

// ApplyErasures removes the notes of erased accounts from all files, and deletes
// the files that have left the catalog.
func (k *Keeper) ApplyErasures() error {
	catalog := k.GetCatalog()
	if err := k.Flush(); err != nil {
		return err
	}
	k.writeMutex.Lock()
	defer k.writeMutex.Unlock()
	// A file beyond the catalog belongs to entries that a restart is about to apply again.
	return errors.Join(k.Store.DeleteOthers(catalog.Closed, catalog.Open.Start), k.Store.ApplyErasures(catalog.Closed, catalog.Erasures))
}

// DeleteFiles is for a shard that the broker no longer hosts.
func (k *Keeper) DeleteFiles() error {
	k.writeMutex.Lock()
	defer k.writeMutex.Unlock()
	return os.RemoveAll(k.Store.Directory)
}

// ListMissing returns the segments whose file is missing or known to be damaged, newest first.
func (k *Keeper) ListMissing() (missing []Segment, err error) {
	closed := k.GetCatalog().Closed
	err = k.Flush()
	for _, segment := range slices.Backward(closed) {
		k.queueMutex.Lock()
		isDamaged := k.damaged[segment]
		k.queueMutex.Unlock()
		if isDamaged || !k.Store.HasFile(segment) {
			missing = append(missing, segment)
		}
	}
	return missing, err
}

// Repair fetches the files that ListMissing returns.
func (k *Keeper) Repair(ctx context.Context, fetch FetchFile) error {
	missing, firstErr := k.ListMissing()
	for _, segment := range missing {
		if err := k.repairFile(ctx, segment, fetch); firstErr == nil {
			firstErr = err
		}
	}
	return firstErr
}

func (k *Keeper) repairFile(ctx context.Context, segment Segment, fetch FetchFile) error {
	if _, err := k.ReadFile(segment); err == nil || filelimit.IsExhausted(err) {
		return err // the read that marked the file did not fail because of damage
	}
	data, err := fetch(ctx, segment)
	if err != nil {
		return k.Store.describeFailure(segment, err)
	}
	k.writeMutex.Lock()
	defer k.writeMutex.Unlock()
	if err = k.Store.Install(segment, data, k.GetCatalog().Erasures); err == nil {
		k.setDamaged(segment, false)
	}
	return err
}

func (k *Keeper) setDamaged(segment Segment, isDamaged bool) {
	k.queueMutex.Lock()
	defer k.queueMutex.Unlock()
	if delete(k.damaged, segment); isDamaged {
		k.damaged[segment] = true
	}
}

// MarkDamaged returns the segments whose unreadable files caused gaps, and leaves their repair to Repair.
func (k *Keeper) MarkDamaged(gaps []Gap) (segments []Segment) {
	for _, gap := range gaps {
		k.setDamaged(gap.segment, true)
		segments = append(segments, gap.segment)
	}
	return segments
}

// VerifyNextFile reads one file, in rotation, so that Repair replaces a damaged
// one while other replicas are intact. Calls must not be concurrent.
func (k *Keeper) VerifyNextFile() {
	if closed := k.GetCatalog().Closed; len(closed) > 0 {
		k.verifyCount++
		_, _ = k.ReadFile(closed[k.verifyCount%len(closed)]) // marks a damaged file
	}
}

// ReadFile returns the verified file of segment.
func (k *Keeper) ReadFile(segment Segment) ([]byte, error) {
	if err := k.Flush(); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(k.Store.GetPath(segment))
	if err == nil {
		_, err = decodeSegment(segment, data)
	}
	k.setDamaged(segment, err != nil && !errors.Is(err, os.ErrNotExist))
	return data, k.Store.describeFailure(segment, err)
}

// ReadItemsAfter returns, in the format of a file, the items from position to the end of the
// segment with the next entry.
func (k *Keeper) ReadItemsAfter(position ledger.Position) ([]byte, error) {
	open, records := k.listOpenItemsAfter(position)
	for _, segment := range k.GetCatalog().Closed {
		if segment.End.EntryCount > position.EntryCount {
			flushErr := k.Flush()
			records, err := k.Store.Read(segment)
			return EncodeFile(segment, slices.DeleteFunc(records, func(record Record) bool {
				return len(record.Items) == 0 || record.Items[len(record.Items)-1].EntryCount <= position.EntryCount
			})), errors.Join(flushErr, err)
		}
	}
	return EncodeFile(open, records), nil
}

// ReadAccount returns the history of account. It marks the parts whose file it cannot read.
func (k *Keeper) ReadAccount(account payword.AccountID) *AccountHistory {
	catalog, open := k.ReadOpenRecord(account)
	_ = k.Flush() // a failure shows as an unreadable part
	history := &AccountHistory{Total: open.ClosingTotal, Losses: catalog.Losses}
	for _, segment := range catalog.Closed {
		record, err := k.Store.FindRecord(segment, account)
		if record != nil && len(record.Items) > 0 {
			// An erasure reaches the files only a moment after it is acknowledged.
			EraseNotes([]Record{*record}, filterErasures(catalog.Erasures, account))
		}
		part := NewPart(segment, record)
		part.Unreadable = err != nil
		history.Parts = append(history.Parts, part)
	}
	history.Parts = append(history.Parts, NewPart(catalog.Open, open))
	history.limitItems()
	return history
}

func filterErasures(erasures []Erasure, account payword.AccountID) (selected []Erasure) {
	for _, erasure := range erasures {
		if erasure.Account == account {
			selected = append(selected, erasure)
		}
	}
	return selected
}
