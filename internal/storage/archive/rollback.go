package archive

import (
	"errors"
	"fmt"
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/history"
)

// ErrRolledBack reports a cluster that has lost archived entries without a restore or an override.
var ErrRolledBack = errors.New("the brokers have lost entries that the archive has, as after a rollback of their disks")

const rollbackRemedy = "Restore the cluster from this archive, or give up those entries with `backup --accept-data-loss`. If the cluster has been restored, send the backup its bundle and restart it"

// checkRollback refuses to continue shard from a snapshot at position, if that would hide archived
// entries from a restore. The refusal is stored, because the entry counts soon pass the archive's again.
// It reports whether the snapshot follows a rollback that w accepts. isFork is true if its content has shown one.
func (w *Writer) checkRollback(shard *shardArchive, position ledger.Position, isFork bool) (isRollback bool, err error) {
	end, generation := shard.findEnd()
	if position.Generation > generation {
		return false, nil
	}
	isBehind := isFork || position.Generation < generation || position.EntryCount < end.EntryCount
	if _, readable := shard.findReadableEnd(); position.EntryCount == readable.EntryCount && position.Hash != readable.Hash {
		isBehind = true
	}
	err = w.editManifest(func(content *manifest) {
		isRollback = content.FollowedRestoreID == w.RestoreID && (isBehind || content.HasSeenRollback)
		content.HasSeenRollback = content.HasSeenRollback || isRollback
	})
	if !isRollback || w.AcceptsRollback {
		return isRollback, err
	}
	w.refusesRollback.Store(true)
	return false, errors.Join(err, fmt.Errorf("%w: the shard is at entry %d of generation %d, and its history lacks the archive's entry %d of generation %d. %s",
		ErrRolledBack, position.EntryCount, position.Generation, end.EntryCount, generation, rollbackRemedy))
}

// checkFork is checkRollback for the outline of a snapshot, whose shard may have passed the archive's entry count since a rollback.
// The restart after a rollback starts a segment of the history. The segment with the archive's last entry count then
// begins with another entry than the archive has at that count.
func (w *Writer) checkFork(shard *shardArchive, position ledger.Position, outline snapshotOutline) (isRollback bool, err error) {
	last, end := shard.findReadableEnd()
	if end.EntryCount == 0 || end.Generation != position.Generation {
		return false, nil
	}
	// The disks from before an upgrade start no such segment, but a version never falls within one history.
	archived := shard.getCatalog()
	if archived.Indexed.Timeline == last.number && outline.version < archived.LedgerVersion {
		return w.checkRollback(shard, position, true)
	}
	segments := append(slices.Clip(outline.catalog.Closed), outline.catalog.Open)
	index := slices.IndexFunc(segments, func(segment history.Segment) bool {
		return segment.Start.EntryCount < end.EntryCount && end.EntryCount <= segment.End.EntryCount
	})
	if index < 0 {
		return false, nil
	}
	// The first comparison is exact. Retention, a gap or damage may have left only the second, which a clock that steps back could mislead.
	segment, isFork := segments[index], false
	if firstMillis, found := last.findEntryTime(segment.Start.EntryCount + 1); found {
		isFork = segment.StartMillis != firstMillis
	} else if endMillis, found := w.findEndTime(shard, last, end); found {
		isFork = segment.StartMillis > endMillis+history.MaxTimeStep.Milliseconds()
	}
	// A history that is upgraded again lacks the boundary at which the archived one was.
	lacksBoundary := archived.Indexed.Timeline == last.number && segment.Start.EntryCount < archived.OpenStartCount && archived.OpenStartCount < end.EntryCount
	if !isFork && !lacksBoundary {
		return false, nil
	}
	return w.checkRollback(shard, position, true)
}

// findEntryTime returns the time of the entry that ends at entryCount, in Unix milliseconds.
func (t *timeline) findEntryTime(entryCount uint64) (timeMillis int64, found bool) {
	record, path := t.log.FindRecord(entryCount)
	timeMillis, err := ledger.ReadEntryTime(record.Entry)
	return timeMillis, path != "" && err == nil
}

// findEndTime is findEntryTime for the end of t, which may be a snapshot.
func (w *Writer) findEndTime(shard *shardArchive, t *timeline, end ledger.Position) (timeMillis int64, found bool) {
	if timeMillis, found = t.findEntryTime(end.EntryCount); found {
		return timeMillis, true
	}
	for _, file := range shard.listSnapshots() {
		if file.getCursor() == (Cursor{t.number, end.EntryCount}) {
			outline, err := w.readOutline(shard, file) // A replay reports the damage.
			return outline.catalog.Open.EndMillis, err == nil
		}
	}
	return 0, false
}

// findFork returns the number of the first timeline after the one with number that starts before its predecessor's
// end, or 0. An abandoned restore, a second restore of the same generation and an accepted rollback each leave one.
func (s *shardArchive) findFork(number uint64) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, t := range s.timelines[1:] {
		first := slices.IndexFunc(s.snapshots, func(file snapshotFile) bool { return file.timeline == t })
		if t.number <= number || first < 0 {
			continue
		}
		start, end := s.snapshots[first].Position, s.timelines[index].end
		if t.followsRollback || start.Generation < end.Generation || start.Generation == end.Generation && start.EntryCount < end.EntryCount {
			return t.number
		}
	}
	return 0
}
