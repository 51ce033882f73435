package diskimport

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/replica/core"
)

// loadShard returns the replica that continues shard, and whether it has every acknowledged write.
// It fails with core.ErrNoSurvivor if the disks have no usable one.
func (d *Disks) loadShard(ctx context.Context, shard uint16) (selected *replay, isComplete bool, err error) {
	stored := make([]core.Write, len(d.disks))
	for index, source := range d.disks {
		stored[index] = source.Groups[shard]
	}
	for {
		selection, err := core.SelectLog(stored)
		if err != nil {
			return nil, false, err
		}
		selected, err := replayLog(ctx, d.disks[selection.DiskIndex], shard, selection.LastIndex)
		if errors.Is(err, core.ErrCorruptSnapshot) {
			slog.Warn("replica is damaged, and counts as lost", "shard", shard, "error", err)
			stored[selection.DiskIndex].State.Replica = core.ReplicaState{}
			continue
		}
		if err == nil {
			selected, err = d.compareReplicas(ctx, shard, stored, selected, selection.IsComplete)
		}
		return selected, selection.IsComplete, err
	}
}

// compareReplicas refuses replicas whose committed entries differ from those of selected. It returns selected or, unless
// that is complete, another replica that has applied more.
func (d *Disks) compareReplicas(ctx context.Context, shard uint16, stored []core.Write, selected *replay, isComplete bool) (*replay, error) {
	first := selected.disk
	for index, source := range d.disks {
		state := stored[index].State.Replica
		if source == first || state.ID == 0 {
			continue
		}
		other, err := replayLog(ctx, source, shard, state.CommitIndex)
		if errors.Is(err, core.ErrCorruptSnapshot) {
			// Its log has still shown that it has nothing more recent.
			slog.Warn("replica is damaged, and is not compared", "shard", shard, "error", err)
			continue
		} else if err != nil {
			return nil, err
		}
		if !isComplete && other.recorder.Ledger.Position().EntryCount > selected.recorder.Ledger.Position().EntryCount {
			selected, other = other, selected
		}
		if selected.contradicts(other.recorder.Ledger.Lineage()) {
			return nil, fmt.Errorf("%s and %s have different histories, as after a rollback of disks; import the disks of only one",
				selected.disk.directory, other.disk.directory)
		}
		if !isComplete {
			// The lost disks may have committed the last entries of either log.
			selected.omitted = append(selected.omitted, other.omitted...)
		}
	}
	return selected, nil
}

// findRestoreID returns the config.Restore.ID under which the broker of r has run. It fails for a disk of another cluster.
func (d *Disks) findRestoreID(r *replay) (string, error) {
	state := r.recorder.Ledger
	stateID := state.FindRestoreID(state.Position().Generation)
	// A restore by a release before 0.5.0 left the configuration without an ID, and an empty replica knows none.
	candidates := []string{d.cluster.Restore.ID, hex.EncodeToString(stateID[:]), ""}
	index := slices.IndexFunc(candidates, func(id string) bool { return d.cluster.HashIdentity(id) == r.disk.ClusterID })
	if index < 0 {
		return "", fmt.Errorf("%s belongs to another cluster than %s", r.disk.directory, d.cluster.ResolvePath(config.FileName))
	}
	return candidates[index], nil
}
