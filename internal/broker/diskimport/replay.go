package diskimport

import (
	"context"
	"errors"
	"fmt"

	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica/core"
	"github.com/novellastream/chunkpay/internal/storage/feed"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/internal/storage/references"
)

// replay is the state of one replica, which is rebuilt in memory from its snapshot and its log.
type replay struct {
	disk     disk
	recorder *history.Recorder
	// start is the position of the snapshot, and records has the entries that were applied after it.
	start   ledger.Position
	records []feed.Record
	// omitted has the entries of the log after those.
	omitted []omittedEntry
	// The broker may have stopped before it wrote the files that these entries produce, so they are kept.
	closedSegments map[history.Segment]*history.ClosedSegment
	spillsByName   map[string][]byte
}

// replayLog applies the log of shard on source up to lastIndex, and any later entry that the broker has applied.
// It fails with core.ErrCorruptSnapshot if the replica is unusable.
func replayLog(ctx context.Context, source disk, shard uint16, lastIndex uint64) (*replay, error) {
	stored := &source.Groups[shard]
	r := &replay{
		disk: source, recorder: history.NewRecorder(shard, uint16(len(source.Groups))),
		closedSegments: map[history.Segment]*history.ClosedSegment{}, spillsByName: map[string][]byte{},
	}
	if file := stored.State.Replica.Snapshot.File; file != (core.SnapshotFile{}) {
		if err := source.ReadSnapshot(file, r.recorder.Restore); err != nil {
			return nil, err
		}
	}
	r.start = r.recorder.Ledger.Position()
	taken, later := stored.SplitData(lastIndex)
	if err := r.applyEntries(ctx, taken); err != nil {
		return nil, err
	}
	spool, err := shardstate.OpenSpoolForReading(source.directory, shard)
	if err != nil {
		return nil, err
	}
	appliedCount := countEntriesUntil(later, r.recorder.Ledger.Position(), spool.End())
	for index := appliedCount; index < len(later); index++ {
		r.omitted = append(r.omitted, omittedEntry{r.recorder.Ledger.Position().EntryCount + uint64(index) + 1, later[index]})
	}
	return r, r.applyEntries(ctx, later[:appliedCount])
}

func (r *replay) applyEntries(ctx context.Context, entries [][]byte) error {
	state, newSpills := r.recorder.Ledger, map[int][]byte{}
	r.recorder.OnClose = func(closed *history.ClosedSegment) { r.closedSegments[closed.Segment] = closed }
	r.recorder.OnSpill = func(index int, file []byte) { newSpills[index] = file }
	for _, entry := range entries {
		previous := state.Position()
		if err := errors.Join(ctx.Err(), r.recorder.Apply(entry, nil)); err != nil {
			return fmt.Errorf("apply entry %d of %s: %w", previous.EntryCount+1, r.disk.directory, err)
		}
		r.records = append(r.records, feed.Record{Position: state.Position(), PreviousHash: previous.Hash, Entry: ledger.StripTexts(entry)})
	}
	spills := state.ListSpills()
	for index, file := range newSpills {
		r.spillsByName[references.FormatName(index, spills[index].Checksum)] = file
	}
	return nil
}

// countEntriesUntil returns how many of entries lead from position to applied, or 0 if none do. A broker applies only committed
// entries, and learns of a commit before it stores the index. So the end of its feed proves the commit of its last entries.
func countEntriesUntil(entries [][]byte, position, applied ledger.Position) int {
	for index, entry := range entries {
		position.EntryCount++
		position.Hash = ledger.HashEntry(position.Hash, ledger.StripTexts(entry))
		if position.EntryCount == applied.EntryCount && position.Hash == applied.Hash {
			return index + 1
		}
	}
	return 0
}

// findPosition returns the position after entryCount entries, if that is the snapshot's or a later one of r.
func (r *replay) findPosition(entryCount uint64) (position ledger.Position, found bool) {
	switch {
	case entryCount < r.start.EntryCount || entryCount > r.start.EntryCount+uint64(len(r.records)):
		return position, false
	case entryCount == r.start.EntryCount:
		return r.start, true
	}
	return r.records[entryCount-r.start.EntryCount-1].Position, true
}

// contradicts reports whether r is known to lack an entry of other, which must not have more entries.
func (r *replay) contradicts(other ledger.Lineage) bool {
	// The hashes also decide for the entries before op.Version5, which have no writer.
	if position, found := r.findPosition(other.Position.EntryCount); found {
		return position != other.Position
	}
	return r.recorder.Ledger.Lineage().CheckDescent(other) == ledger.DescentRefuted
}
