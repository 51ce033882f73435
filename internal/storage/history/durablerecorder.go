package history

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/base/parallel"
	"github.com/novellastream/chunkpay/internal/base/sys/filelimit"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
)

// DurableRecorder is a broker's Recorder with the files of its closed segments. It writes
// them in the background, and replaces those that are missing or damaged.
type DurableRecorder struct {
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

// NewDurableRecorder returns the empty shard id of shardCount. The caller sets its Store.
func NewDurableRecorder(id, shardCount uint16) *DurableRecorder {
	r := &DurableRecorder{Recorder: NewRecorder(id, shardCount), damaged: map[Segment]bool{}}
	r.OnClose = func(closed *ClosedSegment) {
		r.queueMutex.Lock()
		defer r.queueMutex.Unlock()
		r.queue = append(r.queue, closed)
	}
	return r
}

// Flush makes every closed segment durable. A snapshot must not be stored before
// that, because a restart does not apply its entries again.
func (r *DurableRecorder) Flush() error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	r.queueMutex.Lock()
	queue := r.queue
	r.queue = nil
	r.queueMutex.Unlock()
	for _, closed := range queue {
		r.unwritten = append(r.unwritten, unwrittenSegment{closed.Segment, closed.BuildRecords()})
	}
	for len(r.unwritten) > 0 {
		if err := r.Store.Write(r.unwritten[0].segment, r.unwritten[0].records, r.GetCatalog().Erasures); err != nil {
			return err
		}
		r.unwritten = slices.Delete(r.unwritten, 0, 1)
	}
	return nil
}

// ApplyErasures removes the notes of erased accounts from all files, and deletes
// the files that have left the catalog.
func (r *DurableRecorder) ApplyErasures() error {
	catalog := r.GetCatalog()
	if err := r.Flush(); err != nil {
		return err
	}
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	// A file beyond the catalog belongs to entries that a restart is about to apply again.
	return errors.Join(r.Store.DeleteOthers(catalog.Closed, catalog.Open.Start), r.Store.ApplyErasures(catalog.Closed, catalog.Erasures))
}

// DeleteFiles is for a shard that the broker no longer hosts.
func (r *DurableRecorder) DeleteFiles() error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	return os.RemoveAll(r.Store.Directory)
}

// ListMissing returns the segments whose file is missing or known to be damaged, newest first.
func (r *DurableRecorder) ListMissing() (missing []Segment, err error) {
	closed := r.GetCatalog().Closed
	err = r.Flush()
	for _, segment := range slices.Backward(closed) {
		r.queueMutex.Lock()
		isDamaged := r.damaged[segment]
		r.queueMutex.Unlock()
		if isDamaged || !r.Store.HasFile(segment) {
			missing = append(missing, segment)
		}
	}
	return missing, err
}

// concurrentFetchCount lets the transfers of a repair overlap with its writes.
const concurrentFetchCount = 3

// Repair fetches the files that ListMissing returns, with concurrent calls of fetch.
func (r *DurableRecorder) Repair(ctx context.Context, fetch FetchFile) error {
	missing, err := r.ListMissing()
	if err != nil {
		return err // the files that wait for the disk are not lost, even if no other replica has them
	}
	return parallel.ForEach(missing, concurrentFetchCount, func(segment Segment) error { return r.repairFile(ctx, segment, fetch) })
}

func (r *DurableRecorder) repairFile(ctx context.Context, segment Segment, fetch FetchFile) error {
	if _, err := r.ReadFile(segment); err == nil || filelimit.IsExhausted(err) || errors.Is(err, durable.ErrUnwritten) {
		return err // the read that marked the file did not fail because of damage
	}
	data, err := fetch(ctx, segment)
	if err != nil {
		return r.Store.describeFailure(segment, err)
	}
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	if err = r.Store.Install(segment, data, r.GetCatalog().Erasures); err == nil {
		r.setDamaged(segment, false)
	}
	return err
}

func (r *DurableRecorder) setDamaged(segment Segment, isDamaged bool) {
	r.queueMutex.Lock()
	defer r.queueMutex.Unlock()
	if delete(r.damaged, segment); isDamaged {
		r.damaged[segment] = true
	}
}

// MarkDamaged returns the segments whose unreadable files caused gaps, and leaves their repair to Repair.
func (r *DurableRecorder) MarkDamaged(gaps []Gap) (segments []Segment) {
	for _, gap := range gaps {
		r.setDamaged(gap.segment, true)
		segments = append(segments, gap.segment)
	}
	return segments
}

// VerifyNextFile reads one file, in rotation, so that Repair replaces a damaged
// one while other replicas are intact. Calls must not be concurrent.
func (r *DurableRecorder) VerifyNextFile() {
	if closed := r.GetCatalog().Closed; len(closed) > 0 {
		r.verifyCount++
		_, _ = r.ReadFile(closed[r.verifyCount%len(closed)]) // marks a damaged file
	}
}

// ReadFile returns the verified file of segment.
func (r *DurableRecorder) ReadFile(segment Segment) ([]byte, error) {
	flushErr := r.Flush()
	data, err := os.ReadFile(r.Store.GetPath(segment))
	if err != nil && flushErr != nil {
		return nil, fmt.Errorf("%s: %w: %w", segment.FormatName(), durable.ErrUnwritten, flushErr)
	}
	if err == nil {
		err = verifyFile(segment, data)
	}
	r.setDamaged(segment, err != nil && !errors.Is(err, os.ErrNotExist))
	return data, r.Store.describeFailure(segment, err)
}

// ReadItemsAfter returns, in the format of a file, the items from position to the end of the
// segment with the next entry.
func (r *DurableRecorder) ReadItemsAfter(position ledger.Position) ([]byte, error) {
	open, records := r.listOpenItemsAfter(position)
	for _, segment := range r.GetCatalog().Closed {
		if segment.End.EntryCount > position.EntryCount {
			flushErr := r.Flush()
			records, err := r.Store.Read(segment)
			return EncodeFile(segment, slices.DeleteFunc(records, func(record Record) bool {
				return len(record.Items) == 0 || record.Items[len(record.Items)-1].EntryCount <= position.EntryCount
			})), errors.Join(flushErr, err)
		}
	}
	return EncodeFile(open, records), nil
}

// ReadAccount returns the history of account. It marks the parts whose file it cannot read.
func (r *DurableRecorder) ReadAccount(account payword.AccountID) *AccountHistory {
	catalog, open := r.ReadOpenRecord(account)
	_ = r.Flush() // a failure shows as an unreadable part
	history := &AccountHistory{Total: open.ClosingTotal, Losses: catalog.Losses}
	for _, segment := range catalog.Closed {
		record, err := r.Store.FindRecord(segment, account)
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
