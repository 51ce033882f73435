package diskimport

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/replica/core"
	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/internal/storage/feed"
)

// maxSharePerImport limits the shards in memory to this fraction of all. Each is held up to three times: by the selected
// replica, by one that is compared with it, and by the archive. An import thus needs about the memory of a backup.
const maxSharePerImport = 3

// Coverage says how much of a shard the archive has after an import.
type Coverage string

const (
	// CoverageComplete means that a majority of the shard's disks was read. No acknowledged write is then
	// missing, unless a disk is an earlier copy, which nothing on it shows.
	CoverageComplete Coverage = "majority"
	// CoveragePartial means that a minority of its disks was read, up to the last entry that is known to be committed.
	CoveragePartial Coverage = "minority"
	// CoverageArchive means that the archive already had more entries than the disks.
	CoverageArchive Coverage = "archive_is_ahead"
	// CoverageNone means that none of the disks has a usable replica of the shard.
	CoverageNone Coverage = "no_replica"
)

// ShardResult is the result of the import of one shard.
type ShardResult struct {
	Shard    uint16   `json:"shard"`
	Coverage Coverage `json:"coverage"`
	// Directory is the disk whose log was selected, and Time that of the last entry that was read from it.
	Directory string    `json:"directory,omitempty"`
	Time      time.Time `json:"time,omitzero"`
	// IsOfOtherRestore is true if the disks have run under another restore than the configuration names.
	IsOfOtherRestore bool `json:"is_of_other_restore,omitempty"`
	// Omitted describes the entries of the disks that are not known to be committed, and that the archive lacks.
	// Each may or may not have been acknowledged.
	Omitted feed.Omissions `json:"omitted,omitzero"`
}

// Import extends the archive of writer by what the disks have. It can be repeated.
func (d *Disks) Import(ctx context.Context, writer *archive.Writer) ([]ShardResult, error) {
	results := make([]ShardResult, d.cluster.ShardCount)
	imports, ctx := errgroup.WithContext(ctx)
	imports.SetLimit(min(runtime.GOMAXPROCS(0), (len(results)+maxSharePerImport-1)/maxSharePerImport))
	for shard := range d.cluster.ShardCount {
		imports.Go(func() (err error) {
			if results[shard], err = d.importShard(ctx, writer, shard); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	if err := imports.Wait(); err != nil {
		return nil, err
	}
	return results, writer.FinishImport()
}

func (d *Disks) importShard(ctx context.Context, writer *archive.Writer, shard uint16) (ShardResult, error) {
	result := ShardResult{Shard: shard, Coverage: CoverageNone}
	selected, isComplete, err := d.loadShard(ctx, shard)
	if errors.Is(err, core.ErrNoSurvivor) || err == nil && !isComplete && selected.recorder.Ledger.Position().EntryCount == 0 {
		return result, nil
	} else if err != nil {
		return result, err
	}
	restoreID, err := d.findRestoreID(selected)
	if err != nil {
		return result, err
	}
	result.Directory, result.IsOfOtherRestore = selected.disk.directory, restoreID != d.cluster.Restore.ID
	snapshot := selected.recorder.Ledger.Snapshot()
	result.Time = snapshot.Time()
	snapshot.Release()

	lineage := selected.recorder.Ledger.Lineage()
	surplusCount, err := writer.ImportShard(ctx, shard, source{selected, d.disks}, lineage, !result.IsOfOtherRestore)
	if err != nil {
		return result, err
	}
	switch {
	case surplusCount > 0:
		result.Coverage = CoverageArchive
	case isComplete:
		result.Coverage = CoverageComplete
	default:
		result.Coverage = CoveragePartial
	}
	result.Omitted, err = describeOmissions(selected.omitted, lineage.Position.EntryCount+surplusCount)
	return result, err
}
