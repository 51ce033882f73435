package archive

import (
	"cmp"
	"context"
	"io"
	"os"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
)

const (
	// A snapshot is due after snapshotSpacing times its own size in entries,
	// which bounds both the disk space of snapshots and the time of a restore.
	snapshotSpacing     = 4
	minSnapshotDistance = 1 << 20
)

// indexer replays one shard to maintain its day summaries and snapshots.
type indexer struct {
	*replayer
	// pendingDays holds the movements since the last write, by day number.
	pendingDays map[int64]*pendingDay
	// snapshotDistance is the replayedSize at which the next snapshot is due.
	snapshotDistance int64
	// err is the first failure to read a day's summary during a replay.
	err error
}

type pendingDay struct {
	// stored is the cursor up to which the day's file is complete. A replay
	// starts at a snapshot, which may be earlier.
	stored    Cursor
	movements map[payword.AccountID]*Movements
}

// Summarize brings the day summaries up to the archived entries, adds snapshots
// where they are due, and applies w.Retention. Calls must not be concurrent.
func (w *Writer) Summarize(ctx context.Context, source Source) error {
	err := forEachShard(w.shards, func(shard *shardArchive) error { return shard.updateSummaries(ctx) })
	if err != nil {
		return err
	}
	// A restore starts from the last snapshots, so the entries of other shards
	// that they depend on are archived first.
	if err := w.Fetch(ctx, source); err != nil {
		return err
	}
	for _, shard := range w.shards {
		if shard.indexer.replayedSize >= shard.indexer.snapshotDistance {
			if err := shard.indexer.writeSnapshot(); err != nil {
				return err
			}
		}
		if w.Retention > 0 {
			if err := shard.deleteFilesBefore(time.Now().Add(-w.Retention)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *shardArchive) updateSummaries(ctx context.Context) (err error) {
	defer func() {
		if err != nil {
			s.indexer = nil
		}
	}()
	if s.indexer == nil {
		if s.indexer, err = s.newIndexer(); err != nil {
			return err
		}
	}
	i := s.indexer
	if err := cmp.Or(i.advance(ctx, nil), i.err); err != nil {
		return err
	}
	for day, pending := range i.pendingDays {
		if len(pending.movements) > 0 {
			if err := mergeSummary(s.getSummaryPath(day), i.cursor, pending.movements); err != nil {
				return err
			}
		}
	}
	clear(i.pendingDays)
	return writeSummarizedCursor(s, i.cursor)
}

func (s *shardArchive) newIndexer() (*indexer, error) {
	// A downloaded snapshot may be ahead of the summaries.
	summarized, err := readSummarizedCursor(s)
	if err != nil {
		return nil, err
	}
	i := &indexer{pendingDays: map[int64]*pendingDay{}, snapshotDistance: minSnapshotDistance}
	i.replayer, err = s.newReplayer(func(file snapshotFile) bool {
		if file.getCursor().isAfter(summarized) {
			return false
		}
		if info, err := os.Stat(file.getPath()); err == nil {
			i.snapshotDistance += snapshotSpacing * info.Size()
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	i.state.SetObserver(func(event *ledger.Event) { i.editMovements(event.TimeMillis, event.Account).addEvent(event) })
	i.onGap = i.recordGap
	return i, nil
}

// editMovements returns where to add a movement of the entry being applied.
func (i *indexer) editMovements(timeMillis int64, account payword.AccountID) *Movements {
	day := timeMillis / millisPerDay
	pending := i.pendingDays[day]
	if pending == nil {
		stored, err := readSummaryCursor(i.archive.getSummaryPath(day))
		pending, i.err = &pendingDay{stored, map[payword.AccountID]*Movements{}}, cmp.Or(i.err, err)
		i.pendingDays[day] = pending
	}
	movements := pending.movements[account]
	if movements == nil {
		movements = new(Movements)
		if i.cursor.isAfter(pending.stored) {
			pending.movements[account] = movements
		}
	}
	return movements
}

// recordGap books the change of each balance across a gap as unitemized.
func (i *indexer) recordGap(before, after *ledger.Snapshot) {
	changes := map[payword.AccountID]int64{}
	for account, balance := range before.Balances() {
		changes[account] = -SumBalance(balance)
	}
	for account, balance := range after.Balances() {
		changes[account] += SumBalance(balance)
	}
	for account, change := range changes {
		if change != 0 {
			i.editMovements(after.Time().UnixMilli(), account).Unitemized += change
		}
	}
}

// writeSnapshot also deletes the previous snapshot, unless that is the first of
// its timeline or the last of an earlier day.
func (i *indexer) writeSnapshot() error {
	snapshot := i.state.Snapshot()
	defer snapshot.Release()
	earlier := slices.DeleteFunc(i.archive.listSnapshots(), func(file snapshotFile) bool { return file.timeline != i.timeline })
	file := snapshotFile{i.timeline, snapshot.Position()}
	if slices.Contains(earlier, file) {
		return nil
	}
	err := i.archive.addSnapshot(file, func(output io.Writer) error {
		size, err := snapshot.WriteTo(output)
		i.replayedSize, i.snapshotDistance = 0, minSnapshotDistance+snapshotSpacing*size
		return err
	})
	if err != nil || len(earlier) < 2 {
		return err
	}
	previous := earlier[len(earlier)-1]
	info, err := os.Stat(previous.getPath())
	if err != nil || info.ModTime().UnixMilli()/millisPerDay != time.Now().UnixMilli()/millisPerDay {
		return err
	}
	return i.archive.removeSnapshot(previous)
}
