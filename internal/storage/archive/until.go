package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/feed"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
)

// A restore to a time ends each shard before its first later entry. The shards then disagree as those of any
// archive can, and are aligned in the same way. The later entries stay in the archive until their retention ends.

// ErrTimeNotArchived reports a RestoreOptions.Until for which the archive has no state.
var ErrTimeNotArchived = errors.New("the archive has no state at that time")

// Discarded describes the archived entries after RestoreOptions.Until, all of which were acknowledged.
type Discarded struct {
	After time.Time `json:"after"`
	// End is the time of the last entry.
	End        time.Time `json:"end"`
	EntryCount int64     `json:"entry_count"`
	// GapCount counts the spans whose entries the archive lacks. Only their admin writes are listed.
	GapCount int `json:"gap_count"`
	feed.Omissions
	// KeptErasureCount is the number of accounts that were erased later. The restore erases those again that its state has.
	KeptErasureCount int `json:"kept_erasure_count"`

	// erasedAccounts has those accounts, by shard.
	erasedAccounts map[uint16][]payword.AccountID
}

func isEntryUpTo(entry []byte, limit time.Time) (bool, error) {
	timeMillis, err := ledger.ReadEntryTime(entry)
	return timeMillis <= limit.UnixMilli(), err
}

// newReplayerUntil returns a replayer that ends at until, or at the end of the archive if that is zero.
func (s *shardArchive) newReplayerUntil(until time.Time) *replayer {
	if until.IsZero() {
		return s.newReplayer(acceptAny)
	}
	// Only its content has the time of a snapshot.
	for _, file := range slices.Backward(s.entries.listSnapshots()) {
		r := s.newReplayer(func(other snapshotFile) bool { return other == file })
		if r.until = until; r.cursor == file.getCursor() && r.hasStartedBy(until) {
			return r
		}
	}
	r := s.newReplayer(acceptNone)
	r.until = until
	return r
}

// hasStartedBy reports whether the cluster had reached the state of r by limit.
func (r *replayer) hasStartedBy(limit time.Time) bool {
	if !r.state.AwaitsConfirmedTime() {
		return !r.getTime().After(limit)
	}
	// A restored state has the time of the last entry before the restore, and its next entries can keep that time
	// until the brokers' clocks agree. So only the first op.ConfirmTime dates it.
	confirmedTime, found := r.findConfirmedTime()
	return found && !confirmedTime.After(limit)
}

// findConfirmedTime returns the time of the first readable entry with an op.ConfirmTime after the state of r.
func (r *replayer) findConfirmedTime() (confirmedTime time.Time, found bool) {
	var records []byte
	for position := r.state.Position(); ; {
		if len(records) == 0 {
			records, _ = r.timeline.log.Read(position) // A failure leaves no record to parse.
		}
		record, rest, err := feed.ParseRecord(records)
		if err != nil {
			return time.Time{}, false
		}
		entryTime, operations, err := ledger.ListOperations(record.Entry)
		if err != nil {
			return time.Time{}, false
		}
		if slices.ContainsFunc(operations, isTimeConfirmation) {
			return entryTime, true
		}
		position, records = record.Position, rest
	}
}

func isTimeConfirmation(operation ledger.ListedOperation) bool {
	_, isConfirmation := operation.Operation.(*op.ConfirmTime)
	return isConfirmation
}

func (r *replayer) getTime() time.Time { return findEarliestTime([]*ledger.Shard{r.state}) }

// isStoppedByDamage reports, after advance, whether damage has ended the replay before r.until.
func (r *replayer) isStoppedByDamage() bool {
	return !r.until.IsZero() && !r.isBlocked() && len(r.damage) > 0
}

// checkReachedTime returns an error unless the replayers, which have advanced, have the states at their until.
func checkReachedTime(replayers []*replayer) error {
	formatTime := func(value time.Time) string { return value.Format(time.RFC3339Nano) }
	byTime := slices.SortedFunc(slices.Values(replayers), func(a, b *replayer) int { return a.getTime().Compare(b.getTime()) })
	var earliest time.Time
	for _, r := range replayers {
		if retainedFrom := r.archive.entries.retainedFrom; retainedFrom.isAfter(r.cursor) {
			first := r.archive.newReplayer(func(file snapshotFile) bool { return file.getCursor() == retainedFrom }).getTime()
			earliest = slices.MaxFunc([]time.Time{earliest, first}, time.Time.Compare)
		}
	}
	if !earliest.IsZero() {
		return fmt.Errorf("%w: the retention has deleted the entries before %s", ErrTimeNotArchived, formatTime(earliest))
	}
	if !slices.ContainsFunc(replayers, func(r *replayer) bool { return r.cursor != Cursor{} }) {
		return fmt.Errorf("%w: it begins later", ErrTimeNotArchived)
	}
	hasLaterEntries := false
	for _, r := range byTime {
		end, _ := r.archive.entries.findEnd()
		isBeforeGap := !r.isBlocked() && !r.isStoppedByDamage() && end.isAfter(r.cursor)
		if isBeforeGap && r.getTime().UnixMilli() < r.until.UnixMilli() {
			return fmt.Errorf("%w: shard %d has no entries from %s until after it, because the backup or the cluster did not run. "+
				"Choose a time up to that one, or after the gap", ErrTimeNotArchived, r.archive.id, formatTime(r.getTime()))
		}
		hasLaterEntries = hasLaterEntries || end.isAfter(r.cursor)
	}
	if last := byTime[len(byTime)-1]; !hasLaterEntries && last.getTime().UnixMilli() < last.until.UnixMilli() {
		return fmt.Errorf("%w: it ends at %s. Omit --until to restore all of it", ErrTimeNotArchived, formatTime(last.getTime()))
	}
	return checkSameHistory(replayers)
}

// checkSameHistory returns an error unless the states of the replayers descend from the same restore. The shards confirm
// their times independently, so each can select another history where the times before and after a restore overlap.
func checkSameHistory(replayers []*replayer) error {
	first := replayers[0]
	for _, r := range replayers[1:] {
		if r.state.FindRestoreID(math.MaxUint16) != first.state.FindRestoreID(math.MaxUint16) {
			return fmt.Errorf("%w: shards %d and %d are then in different histories, of generations %d and %d, because the cluster "+
				"was resuming after a restore. Choose an earlier or a later time", ErrTimeNotArchived,
				first.archive.id, r.archive.id, first.state.Position().Generation, r.state.Position().Generation)
		}
	}
	return nil
}

// prepareDiscard sets restored.Discarded, and has it confirmed. replayers have advanced to options.Until.
func (w *Writer) prepareDiscard(ctx context.Context, replayers []*replayer, options RestoreOptions, restored *Restored) error {
	if err := checkReachedTime(replayers); err != nil {
		return err
	}
	discarded := &Discarded{After: options.Until.UTC(), erasedAccounts: map[uint16][]payword.AccountID{}}
	restored.Discarded, restored.HasOutdatedNames = discarded, false
	var mutex sync.Mutex
	err := forEachShard(replayers, func(r *replayer) error {
		scan, err := w.scanLaterEntries(ctx, r)
		if err != nil && (!options.AcceptDataLoss || ctx.Err() != nil) {
			return fmt.Errorf("%w, so the later writes and erasures are unknown; to restore without them, pass --accept-data-loss:\n%w", ErrDamaged, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			restored.Damage = append(restored.Damage, err.Error())
		}
		restored.HasOutdatedNames = restored.HasOutdatedNames || r.mayLackNames(scan)
		discarded.addShard(r.archive.id, scan)
		return nil
	})
	if err != nil {
		return err
	}
	slices.SortStableFunc(discarded.AdminWrites, func(a, b feed.OmittedWrite) int {
		return cmp.Or(a.Time.Compare(b.Time), slices.Compare(a.Account[:], b.Account[:]))
	})
	if options.ConfirmDiscard == nil {
		return nil
	}
	return options.ConfirmDiscard(discarded)
}

// mayLackNames reports whether the state of r, which scan follows, may have a name that the archive lacks.
func (r *replayer) mayLackNames(scan *laterEntries) bool {
	if r.state.Status().NameRevision == 0 || !r.hasOutdatedNames() {
		return false
	}
	// The archive has only the names of its end. They include those of an earlier state, unless
	// a restore, an override or a rollback has discarded that state since.
	return !scan.hasCurrentNames || scan.generation != r.state.Position().Generation ||
		r.archive.entries.findFork(r.cursor.Timeline) != 0
}

func (d *Discarded) addShard(id uint16, scan *laterEntries) {
	if scan.end.After(d.End) {
		d.End = scan.end
	}
	d.EntryCount += scan.entryCount
	d.GapCount += scan.gapCount
	d.AdminWrites = append(d.AdminWrites, scan.omissions.AdminWrites...)
	for name, count := range scan.omissions.OperationCounts {
		if d.OperationCounts == nil {
			d.OperationCounts = map[string]int{}
		}
		d.OperationCounts[name] += count
	}
	d.erasedAccounts[id] = slices.Collect(maps.Keys(scan.erasedAccounts))
	d.KeptErasureCount += len(scan.erasedAccounts)
}

// laterEntries describes what one shard has archived after a state.
type laterEntries struct {
	reader     *eventReader
	omissions  feed.Omissions
	entryCount int64
	gapCount   int
	// isInGap is true from a gap until the next entry.
	isInGap        bool
	erasedAccounts map[payword.AccountID]bool
	end            time.Time
	// generation is that of the last state, and hasCurrentNames is true if the archive has the names of that state.
	generation      uint16
	hasCurrentNames bool
}

// scanLaterEntries replays the shard of kept from its state to the end. Its result is valid also after damage.
func (w *Writer) scanLaterEntries(ctx context.Context, kept *replayer) (_ *laterEntries, err error) {
	scan := &laterEntries{erasedAccounts: map[payword.AccountID]bool{}}
	scan.reader = &eventReader{after: EventCursor{Cursor: kept.cursor}, observe: scan.addEvent, observeEntry: scan.addEntry}
	scan.end, err = w.replayEvents(ctx, kept.archive.id, scan.reader)
	if scan.reader.replayer == nil {
		return scan, err
	}
	// The state also lists the erasures of a gap whose history is lost.
	isKept := map[history.Erasure]bool{}
	for _, erasure := range kept.recorder.GetCatalog().Erasures {
		isKept[erasure] = true
	}
	for _, erasure := range scan.reader.recorder.GetCatalog().Erasures {
		if !isKept[erasure] {
			scan.erasedAccounts[erasure.Account] = true
		}
	}
	scan.generation = scan.reader.state.Position().Generation
	scan.hasCurrentNames = !scan.reader.hasOutdatedNames()
	return scan, err
}

func (l *laterEntries) addEntry(entry []byte) error {
	entryTime, operations, err := ledger.ListOperations(entry)
	l.entryCount++
	l.isInGap = false
	for _, operation := range operations {
		if referenced, isReferenced := operation.Operation.(op.Referenced); isReferenced && operation.RoutingKey() != nil {
			operation.Text, _ = l.reader.findNote(noteKey{l.reader.cursor.EntryCount, *operation.RoutingKey(), referenced.GetReference()})
		}
		l.omissions.AddOperation(entryTime, operation)
	}
	return err
}

func (l *laterEntries) addEvent(event *Event) {
	switch event.Kind {
	case EventGap:
		l.gapCount++
		l.isInGap = true
	case ledger.EventErased:
		l.erasedAccounts[event.Account] = true
	default:
	}
	if l.isInGap && slices.Contains(AdminEventKinds, event.Kind) {
		l.omissions.AdminWrites = append(l.omissions.AdminWrites, feed.OmittedWrite{
			Time: time.UnixMilli(event.TimeMillis).UTC(), Operation: string(event.Kind), Account: event.Account, Reference: event.Reference,
		})
	}
}

// repeatErasures applies the discarded erasures. They follow the entry that starts the generation, which can have no items.
func (r *Restored) repeatErasures() (err error) {
	if r.Discarded == nil {
		return nil
	}
	for id, accounts := range r.Discarded.erasedAccounts {
		shard, batch := r.Shards[id], ledger.NewBatch(uint16(len(r.Shards)))
		for _, account := range accounts {
			// A refused erasure would remove the notes of every account from the discarded segments.
			// The backup removes those of an account that the state lacks, in keepDiscardedNotes.
			if _, exists := shard.Ledger.FindAccountIndex(account); exists {
				batch.Append(&op.Erase{Account: account})
			}
		}
		if batch.Len() == 0 {
			continue
		}
		err = errors.Join(err, shard.Apply(batch.Finish(shard.Ledger.ClampTime(time.Time{}), ledger.DefaultTariff()), nil))
	}
	return err
}
