package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
)

// ErrOtherHistory reports disks whose entries neither continue the archive nor are part of it.
var ErrOtherHistory = errors.New("the disks and the archive have different histories, as after a rollback or a restore. " +
	"To keep the archive's, restore without the disks. To keep that of the disks, import them into a new archive")

// ImportShard archives one shard from source, whose state has lineage and does not change. If the archive already has
// more entries, it returns their number. isOfCurrentRestore says that source has run under the restore that the
// configuration names. Calls for different shards may be concurrent, and [Writer.FinishImport] must follow.
func (w *Writer) ImportShard(
	ctx context.Context, id uint16, source Source, lineage ledger.Lineage, isOfCurrentRestore bool,
) (surplusCount uint64, err error) {
	shard, position := w.shards[id], lineage.Position
	end, generation := shard.entries.findEnd()
	if position.Generation < generation {
		return 0, fmt.Errorf("the disks are at generation %d, and the archive at %d: %w", position.Generation, generation, ErrOtherHistory)
	}
	if position.Generation == generation && position.EntryCount < end.EntryCount {
		shard.fetcher.currentAsOf.Store(time.Now().UnixNano())
		return end.EntryCount - position.EntryCount, w.checkArchived(ctx, shard, lineage)
	}
	// The snapshot of another restore discards archived entries for good, even if the import then refuses another shard.
	// So only the current restore may replace them, and only by a higher generation, which no shard refuses for its length.
	shard.fetcher.requiresDescent = !isOfCurrentRestore || position.Generation == generation
	// The shards stopped at different times, so an entry may depend on entries that another shard has lost.
	if err := w.editManifest(func(content *manifest) { content.Incomplete = true }); err != nil {
		return 0, err
	}
	err = w.fetchShard(ctx, source, shard)
	if err == nil {
		err = w.importHistory(ctx, source, shard)
	}
	if errors.Is(err, ErrRolledBack) {
		return 0, fmt.Errorf("the disks lack the archive's entry %d: %w", end.EntryCount, ErrOtherHistory)
	} else if err != nil {
		return 0, err
	}
	// The feed of a disk can hold the entries of a history from which that disk was rolled back.
	if _, archived := shard.entries.findReadableEnd(); archived != position {
		return 0, fmt.Errorf("the archive ends at %+v, and the disks at %+v: %w", archived, position, ErrOtherHistory)
	}
	return 0, nil
}

// checkArchived fails if the archive, which has more entries than lineage, is known not to descend from it.
func (w *Writer) checkArchived(ctx context.Context, shard *shardArchive, lineage ledger.Lineage) error {
	last, _ := shard.entries.findReadableEnd()
	record, path := last.log.FindRecord(lineage.Position.EntryCount)
	isRefuted := record.Position.Hash != lineage.Position.Hash
	if path == "" {
		archived, err := w.replayOutline(ctx, shard)
		if err != nil {
			return err
		}
		// After damage, the replay can end before lineage. The restore reports that damage.
		isRefuted = archived.lineage.Position.EntryCount >= lineage.Position.EntryCount &&
			archived.lineage.CheckDescent(lineage) == ledger.DescentRefuted
	}
	if isRefuted {
		return fmt.Errorf("the archive lacks the disks' entry %d: %w", lineage.Position.EntryCount, ErrOtherHistory)
	}
	return nil
}

// importHistory stores the files, notes and names that belong to the archived entries of shard.
func (w *Writer) importHistory(ctx context.Context, source Source, shard *shardArchive) error {
	// The indexer holds the shard's whole state.
	defer func() { shard.indexer = nil }()
	if err := w.indexOrRestart(ctx, source, shard); err != nil {
		return err
	}
	if err := w.indexEntries(ctx, shard); err != nil {
		return err
	}
	if err := shard.indexer.updateHistory(ctx, source); err != nil {
		return err
	}
	if err := shard.indexer.applyErasures(); err != nil {
		return err
	}
	shard.indexer.publishFindings(w.Logger)
	return nil
}

// FinishImport makes a new archive restorable. It fails if neither an import nor a backup has supplied some shard.
func (w *Writer) FinishImport() error {
	index := slices.IndexFunc(w.shards, func(shard *shardArchive) bool { return shard.fetcher.currentAsOf.Load() == 0 })
	if index < 0 {
		return w.storeShardEnds()
	}
	if w.manifest.AwaitsFirstFetch {
		return fmt.Errorf("none of the disks has shard %d, and no backup into %s has finished. Repeat the import with every surviving disk. "+
			"If no other exists, `chunkpay restore --accept-data-loss` gives up what is missing", index, w.directory)
	}
	return nil
}
