package archive

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/feed"
	"github.com/novellastream/chunkpay/internal/ledger"
)

// replayer applies the archived entries of one shard. Where they end before a
// later snapshot, it crosses the gap by loading that snapshot.
type replayer struct {
	archive  *shardArchive
	state    *ledger.Shard
	timeline *timeline
	// cursor is that of the entry or snapshot being applied, or else of the last one.
	cursor Cursor
	// pending holds verified records that are not applied yet.
	pending []byte
	// replayedSize counts the bytes of applied entries.
	replayedSize int64
	// onGap, if set, receives the states on both sides of each gap.
	onGap func(before, after *ledger.Snapshot)
}

// newReplayer starts at the last snapshot that accept accepts, or else at the empty shard.
func (s *shardArchive) newReplayer(accept func(snapshotFile) bool) (*replayer, error) {
	s.mutex.Lock()
	r := &replayer{archive: s, state: ledger.NewShard(s.id, s.shardCount), timeline: s.timelines[0]}
	s.mutex.Unlock()
	for _, file := range slices.Backward(s.listSnapshots()) {
		if accept(file) {
			return r, r.loadSnapshot(file)
		}
	}
	return r, nil
}

func acceptAny(snapshotFile) bool { return true }

func acceptNone(snapshotFile) bool { return false }

func (r *replayer) loadSnapshot(file snapshotFile) error {
	input, err := os.Open(file.getPath())
	if err != nil {
		return err
	}
	defer input.Close()
	if err := r.state.Restore(input); err != nil {
		return fmt.Errorf("%s: %w", file.getPath(), err)
	}
	r.timeline, r.cursor = file.timeline, file.getCursor()
	return nil
}

// advance applies entries until the archive ends or, unless frontiers is nil, an
// entry depends on more than frontiers include.
func (r *replayer) advance(ctx context.Context, frontiers []ledger.Frontier) error {
	for {
		if err := r.applyPending(ctx, frontiers); err != nil || r.isBlocked() {
			return err
		}
		if more, err := r.readMore(); err != nil || !more {
			return err
		}
	}
}

// advanceFromSource applies the entries that source committed before the call,
// without archiving them.
func (r *replayer) advanceFromSource(ctx context.Context, source Source) error {
	var target *ledger.Position
	for target == nil || r.cursor.EntryCount < target.EntryCount {
		records, current, err := readVerifiedEntries(ctx, source, r.archive.id, r.state.Position())
		if err != nil {
			return err
		}
		target, r.pending = cmp.Or(target, current), records
		if err := r.applyPending(ctx, nil); err != nil {
			return err
		}
	}
	return nil
}

// applyPending is advance on r.pending alone.
func (r *replayer) applyPending(ctx context.Context, frontiers []ledger.Frontier) error {
	for ctx.Err() == nil && len(r.pending) > 0 {
		record, rest, err := feed.ParseRecord(r.pending)
		ready := frontiers == nil
		if err == nil && !ready {
			ready, err = r.state.HasDependencies(record.Entry, frontiers)
		}
		if err == nil && ready {
			r.cursor.EntryCount = record.Position.EntryCount
			err = r.state.Apply(record.Entry, nil)
		}
		if err != nil {
			return fmt.Errorf("entry %d in %s: %w", record.Position.EntryCount, r.timeline.directory, err)
		}
		if !ready {
			return nil
		}
		r.pending, r.replayedSize = rest, r.replayedSize+int64(len(record.Entry))
	}
	return ctx.Err()
}

// isBlocked reports, after advance, whether the next entry lacks its dependencies.
func (r *replayer) isBlocked() bool { return len(r.pending) > 0 }

// applyUnmatched applies the next entry of a blocked replayer.
func (r *replayer) applyUnmatched(reconciler *ledger.Reconciler) error {
	record, rest, err := feed.ParseRecord(r.pending)
	if err != nil {
		return err
	}
	r.pending, r.cursor.EntryCount = rest, record.Position.EntryCount
	return reconciler.ApplyUnmatched(r.state, func() error { return r.state.Apply(record.Entry, nil) })
}

// readMore fills pending or crosses a gap, and reports whether it did either.
func (r *replayer) readMore() (more bool, err error) {
	// Both are read before the log, which a concurrent fetch may extend.
	snapshots, end := r.archive.listSnapshots(), r.timeline.log.End()
	if r.pending, err = r.timeline.log.Read(r.state.Position()); err != nil || len(r.pending) > 0 {
		return true, err
	}
	if index := slices.IndexFunc(snapshots, func(file snapshotFile) bool { return file.getCursor().isAfter(r.cursor) }); index >= 0 {
		return true, r.crossGap(snapshots[index])
	}
	if end.EntryCount > r.cursor.EntryCount {
		return false, fmt.Errorf("entry %d in %s is damaged or missing; delete the .entries files from the one that holds it on, and back up again",
			r.cursor.EntryCount+1, r.timeline.directory)
	}
	return false, nil
}

func (r *replayer) crossGap(file snapshotFile) error {
	before := r.state.Snapshot()
	defer before.Release()
	if err := r.loadSnapshot(file); err != nil || r.onGap == nil {
		return err
	}
	after := r.state.Snapshot()
	defer after.Release()
	r.onGap(before, after)
	return nil
}

func (a *Archive) newReplayers(accept func(snapshotFile) bool) ([]*replayer, error) {
	replayers := make([]*replayer, len(a.shards))
	return replayers, forEachShard(a.shards, func(shard *shardArchive) (err error) {
		replayers[shard.id], err = shard.newReplayer(accept)
		return err
	})
}

// advanceToCut advances the replayers of all shards, concurrently, to the last
// consistent cut: no shard has then applied an entry whose cause another lacks.
func advanceToCut(ctx context.Context, replayers []*replayer) error {
	frontiers := make([]ledger.Frontier, len(replayers))
	for {
		for id, r := range replayers {
			frontiers[id] = r.state.Frontier()
		}
		var advanced atomic.Bool
		err := forEachShard(replayers, func(r *replayer) error {
			start := r.cursor
			err := r.advance(ctx, frontiers)
			if r.cursor != start {
				advanced.Store(true)
			}
			return err
		})
		if err != nil || !advanced.Load() {
			return err
		}
	}
}

// ReplayCluster passes to observe the events of all shards from since on, one
// at a time, each after the events that caused it.
func (a *Archive) ReplayCluster(ctx context.Context, since time.Time, observe func(*ledger.Event)) error {
	replayers, err := a.newReplayers(func(file snapshotFile) bool { return file.isWrittenBefore(since) })
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	for _, r := range replayers {
		r.state.SetObserver(func(event *ledger.Event) {
			if event.TimeMillis >= since.UnixMilli() {
				mutex.Lock()
				defer mutex.Unlock()
				observe(event)
			}
		})
	}
	return advanceToCut(ctx, replayers)
}

// EventGap is the kind of an event that stands for entries that the archive lacks.
const EventGap ledger.EventKind = "gap"

// ReplayShard passes to observe the events of shard that come after the cursor
// after, in order, each with the cursor of its entry.
func (a *Archive) ReplayShard(ctx context.Context, shard uint16, after Cursor, observe func(Cursor, *ledger.Event)) error {
	if int(shard) >= len(a.shards) {
		return fmt.Errorf("shard %d is not between 0 and %d", shard, len(a.shards)-1)
	}
	r, err := a.shards[shard].newReplayer(func(file snapshotFile) bool { return !file.getCursor().isAfter(after) })
	if err != nil {
		return err
	}
	emitEvent := func(event *ledger.Event) {
		if r.cursor.isAfter(after) {
			observe(r.cursor, event)
		}
	}
	r.state.SetObserver(emitEvent)
	r.onGap = func(_, next *ledger.Snapshot) {
		emitEvent(&ledger.Event{Kind: EventGap, TimeMillis: next.Time().UnixMilli()})
	}
	return r.advance(ctx, nil)
}
