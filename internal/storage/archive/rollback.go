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
// It reports whether the snapshot follows a rollback that w accepts.
func (w *Writer) checkRollback(shard *shardArchive, position ledger.Position) (isRollback bool, err error) {
	end, generation := shard.findEnd()
	if position.Generation > generation {
		return false, nil
	}
	isBehind := position.Generation < generation || position.EntryCount < end.EntryCount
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
	return false, errors.Join(err, fmt.Errorf("%w: the shard is at entry %d of generation %d, and the archive at entry %d of generation %d. "+
		"Restore the cluster from this archive, or give up those entries with `backup --accept-data-loss`. If the cluster has been restored, send the backup its bundle and restart it",
		ErrRolledBack, position.EntryCount, position.Generation, end.EntryCount, generation))
}
