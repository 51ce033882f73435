package archive

import (
	"errors"
	"fmt"

	"github.com/novellastream/chunkpay/internal/ledger"
)

// ErrRolledBack reports a cluster that has lost archived entries without a restore or an override.
var ErrRolledBack = errors.New("the brokers have lost entries that the archive has, as after a rollback of their disks")

// checkRollback refuses to continue shard from a snapshot at position, if that would hide archived
// entries from a restore. The refusal is stored, because the entry counts soon pass the archive's again.
func (w *Writer) checkRollback(shard *shardArchive, position ledger.Position) error {
	end, generation := shard.findEnd()
	if w.AcceptsRollback || position.Generation > generation {
		return nil
	}
	isRefused, isBehind := false, position.Generation < generation || position.EntryCount < end.EntryCount
	if _, readable := shard.findReadableEnd(); position.EntryCount == readable.EntryCount && position.Hash != readable.Hash {
		isBehind = true
	}
	err := w.editManifest(func(content *manifest) {
		isRefused = content.FollowedRestoreID == w.RestoreID && (isBehind || content.HasSeenRollback)
		content.HasSeenRollback = content.HasSeenRollback || isRefused
	})
	if !isRefused {
		return err
	}
	return errors.Join(err, fmt.Errorf("%w: the shard is at entry %d of generation %d, and the archive at entry %d of generation %d. "+
		"Restore the cluster from this archive, or give up those entries with `backup --accept-data-loss`. If the cluster has been restored, send the backup its bundle and restart it",
		ErrRolledBack, position.EntryCount, position.Generation, end.EntryCount, generation))
}
