package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/history"
)

// A restore uses the last timeline. If the archive continued from a snapshot that lacks some of its entries,
// a restore would lose them too. So a snapshot must descend from the archive's end, or from a later restore.

// ErrRolledBack reports a cluster that has lost archived entries without a restore.
var ErrRolledBack = errors.New("the brokers have lost entries that the archive has, as after a rollback of their disks")

// ErrUnverifiedGap reports a gap in the entries that is too long for the brokers' list of writers.
var ErrUnverifiedGap = errors.New("the brokers can no longer show that they have the entries of the archive")

const (
	rollbackRemedy = "Restore the cluster from this archive. To keep the brokers' state instead, stop them, " +
		"import their disks into a new archive with `backup --from-disk`, and restore that"
	// refusalRecheckInterval limits the downloads of a refused shard's snapshot.
	refusalRecheckInterval = time.Minute
)

// refusal is the result of a failed checkSnapshot.
type refusal struct {
	err       error
	checkedAt time.Time
}

// findRecentRefusal returns the error of the shard's last check, or nil if another check is due.
func (s *shardFetcher) findRecentRefusal() error {
	if last := s.refusal.Load(); last != nil && time.Since(last.checkedAt) < refusalRecheckInterval {
		return last.err
	}
	return nil
}

// stateOutline describes the state of a shard, without its tables.
type stateOutline struct {
	lineage ledger.Lineage
	catalog history.Catalog
	spills  []ledger.Spill
	// version is that of the ledger.
	version uint16
	// restoreIDs has the ID of the last restore up to each generation.
	restoreIDs []ledger.RestoreID
}

func buildOutline(recorder *history.Recorder) stateOutline {
	state := recorder.Ledger
	outline := stateOutline{
		lineage: state.Lineage(), catalog: recorder.GetCatalog(), spills: state.ListSpills(), version: state.Version(),
	}
	for generation := range int(outline.lineage.Position.Generation) + 1 {
		outline.restoreIDs = append(outline.restoreIDs, state.FindRestoreID(uint16(generation)))
	}
	return outline
}

// readOutline returns the outline of file.
func (w *Writer) readOutline(shard *shardArchive, file snapshotFile) (stateOutline, error) {
	w.snapshotLoadMutex.Lock()
	defer w.snapshotLoadMutex.Unlock()
	recorder := history.NewRecorder(shard.id, shard.shardCount)
	if err := file.read(recorder.Restore); err != nil {
		return stateOutline{}, err
	}
	return buildOutline(recorder), nil
}

// replayOutline returns the outline of the last state that a restore could reach. The indexer reports any damage.
func (w *Writer) replayOutline(ctx context.Context, shard *shardArchive) (stateOutline, error) {
	w.snapshotLoadMutex.Lock()
	defer w.snapshotLoadMutex.Unlock()
	r := shard.newReplayer(acceptAny)
	if err := r.advance(ctx, nil); err != nil {
		return stateOutline{}, err
	}
	return buildOutline(r.recorder), nil
}

// isRestoredAfter reports whether o results from a restore that archived has not seen. Two restores
// can start the same generation, and one before op.Version3 or an override has no ID.
func (o *stateOutline) isRestoredAfter(archived *stateOutline) bool {
	return o.lineage.Position.Generation > archived.lineage.Position.Generation ||
		!slices.Contains(archived.restoreIDs, o.restoreIDs[len(o.restoreIDs)-1])
}

// contradictsSegments reports whether o lacks the last segment of archived, whose entries have no writer.
// At op.Version4, a restart after a pause starts a segment. Replicas of earlier versions need not agree on theirs.
func (o *stateOutline) contradictsSegments(archived *stateOutline) bool {
	expected, segments := archived.catalog.Open, append(slices.Clip(o.catalog.Closed), o.catalog.Open)
	if archived.version < op.Version4 || segments[0].Start.EntryCount > expected.Start.EntryCount {
		return false
	}
	return !slices.ContainsFunc(segments, func(segment history.Segment) bool {
		hasSameFirstEntry := expected.Start == expected.End || segment.StartMillis == expected.StartMillis
		return segment.Start == expected.Start && hasSameFirstEntry && segment.End.EntryCount >= expected.End.EntryCount
	})
}

// checkSnapshot returns an error unless shard may continue from snapshot. archived is the result of replayOutline.
func (w *Writer) checkSnapshot(shard *shardArchive, archived, snapshot *stateOutline) error {
	if snapshot.isRestoredAfter(archived) && !shard.fetcher.requiresDescent {
		return nil
	}
	// Damage can end the replay before the archive's end.
	end, generation := shard.entries.findEnd()
	position, descent := snapshot.lineage.Position, snapshot.lineage.CheckDescent(archived.lineage)
	isRolledBack := descent == ledger.DescentRefuted || position.Generation < generation || position.EntryCount < end.EntryCount
	lacksWriters := descent == ledger.DescentUnknown && !archived.lineage.HasWriter()
	// Without writers, the evidence disappears once the entry counts pass the archive's, so a refusal is stored.
	err := w.editManifest(func(content *manifest) {
		if lacksWriters && !isRolledBack {
			isRolledBack = content.HasSeenRollback || snapshot.version < archived.version || snapshot.contradictsSegments(archived)
		}
		content.HasSeenRollback = content.HasSeenRollback || isRolledBack
	})
	switch {
	case isRolledBack:
		return errors.Join(err, shard.fetcher.refuseSnapshot(fmt.Errorf(
			"%w: the shard is at entry %d of generation %d, and its history lacks the archive's entry %d of generation %d. %s",
			ErrRolledBack, position.EntryCount, position.Generation, end.EntryCount, generation, rollbackRemedy)))
	case lacksWriters:
		w.Logger.Warn("the archive ends before ledger version 5, so a rollback of all disks during its gap cannot be ruled out",
			"shard", shard.id, "after_entry", end.EntryCount)
	case descent == ledger.DescentUnknown:
		return shard.fetcher.refuseSnapshot(fmt.Errorf(
			"%w: the shard has had %d or more elections since the archive's entry %d. Keep this archive, and back up into a new one",
			ErrUnverifiedGap, ledger.MaxWriterCount, end.EntryCount))
	}
	return err
}

// refuseSnapshot records err and returns it.
func (s *shardFetcher) refuseSnapshot(err error) error {
	s.refusal.Store(&refusal{err: err, checkedAt: time.Now()})
	return err
}

// findFork returns the number of the first timeline after the one with number that starts before its predecessor's
// end, or 0. A second restore of the same generation leaves one. Up to release 0.5, so did an abandoned restore and an accepted rollback.
func (s *entryStore) findFork(number uint64) uint64 {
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
