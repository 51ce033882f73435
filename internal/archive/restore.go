package archive

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
)

// RestoreOptions configures [Writer.Restore].
type RestoreOptions struct {
	// StopAtCut skips the entries after the last consistent cut, although they
	// were acknowledged. No credit is then left without escrow.
	StopAtCut bool
	// MinGeneration raises the new generation, which must exceed every one that
	// the cluster has had.
	MinGeneration uint16
}

// Restored is the state from which a restored cluster starts.
type Restored struct {
	Shards     []*ledger.Shard `json:"-"`
	Generation uint16          `json:"generation"`
	// Time is that of the last restored entry of the shard that ends first.
	Time time.Time `json:"time"`
	// Consistent is false if a downloaded snapshot may depend on entries that
	// the archive lacks. Such differences between shards cannot be reconciled.
	Consistent bool `json:"consistent"`
	// UnmatchedEntryCount is the number of archived entries after the last
	// consistent cut. They are applied unless RestoreOptions.StopAtCut is set.
	UnmatchedEntryCount uint64 `json:"unmatched_entry_count"`
	ledger.Reconciliation
	Audit ledger.AuditResult `json:"audit"`
}

// Restore rebuilds every shard from its last snapshot and all entries after it,
// reconciles the shards, and starts a new generation, in which no lost chain can
// be redeemed.
func (w *Writer) Restore(ctx context.Context, options RestoreOptions) (*Restored, error) {
	replayers, err := w.newReplayers(acceptAny)
	if err == nil {
		err = advanceToCut(ctx, replayers)
	}
	if err != nil {
		return nil, err
	}
	restored := &Restored{Consistent: !w.manifest.Incomplete}
	newestGeneration := w.manifest.RestoredGeneration
	for _, r := range replayers {
		_, end := r.archive.findEnd()
		restored.UnmatchedEntryCount += end.EntryCount - r.cursor.EntryCount
		restored.Shards = append(restored.Shards, r.state)
		newestGeneration = max(newestGeneration, end.Generation)
	}
	if !options.StopAtCut {
		if err := restored.applyUnmatchedEntries(ctx, replayers); err != nil {
			return nil, err
		}
	}
	ledger.ReclaimReferences(restored.Shards)
	restored.Time = findEarliestTime(restored.Shards)
	for _, shard := range restored.Shards {
		newestGeneration = max(newestGeneration, slices.Max(shard.Status().PeerGenerations))
	}
	if newestGeneration == math.MaxUint16 {
		return nil, fmt.Errorf("the cluster has reached generation %d", newestGeneration)
	}
	restored.Generation = max(newestGeneration+1, options.MinGeneration)
	if err := restored.startGeneration(); err != nil {
		return nil, err
	}
	if restored.Audit = auditShards(replayers); !restored.Audit.Balanced {
		return nil, fmt.Errorf("the restored ledger fails its audit: %q", restored.Audit.Violations)
	}
	return restored, w.editManifest(func(content *manifest) { content.RestoredGeneration = restored.Generation })
}

// applyUnmatchedEntries advances every replayer from the cut to its end, and
// reconciles the shards. It keeps them as close to a cut as it can, so that the
// reconciler holds only the differences, even if one archive ends hours early.
func (r *Restored) applyUnmatchedEntries(ctx context.Context, replayers []*replayer) error {
	reconciler := ledger.NewReconciler(r.Shards)
	for slices.ContainsFunc(replayers, (*replayer).isBlocked) {
		for _, blocked := range replayers {
			if !blocked.isBlocked() {
				continue
			}
			if err := blocked.applyUnmatched(reconciler); err != nil {
				return err
			}
		}
		if err := advanceToCut(ctx, replayers); err != nil {
			return err
		}
	}
	r.Reconciliation = reconciler.Reconcile()
	return nil
}

func findEarliestTime(shards []*ledger.Shard) (earliest time.Time) {
	for id, shard := range shards {
		snapshot := shard.Snapshot()
		if id == 0 || snapshot.Time().Before(earliest) {
			earliest = snapshot.Time()
		}
		snapshot.Release()
	}
	return earliest
}

// startGeneration also delivers all settlement, so that every shard knows which
// chains survived before any shard serves.
func (r *Restored) startGeneration() error {
	batch, results := ledger.NewBatch(uint16(len(r.Shards))), new(ledger.Results)
	applyBatch := func(shard *ledger.Shard) error {
		defer batch.Reset()
		return shard.Apply(batch.Finish(time.Now(), ledger.DefaultTariff()), results)
	}
	incarnation := 1 + rand.Uint32N(ledger.MaxIncarnation)
	for _, shard := range r.Shards {
		if r.Consistent {
			batch.StartConsistentGeneration(r.Generation)
		} else {
			batch.StartGeneration(r.Generation)
		}
		if err := applyBatch(shard); err != nil {
			return err
		}
		shard.SetIncarnation(incarnation)
	}
	for _, source := range r.Shards {
		for id, destination := range r.Shards {
			for {
				message, itemCount := source.AppendSettlement(nil, uint16(id), ledger.Cursor{})
				if itemCount == 0 {
					break
				}
				batch.Deliver(message)
				if err := applyBatch(destination); err != nil {
					return err
				}
				batch.Acknowledge(uint16(id), results.Operations[0].Cursor)
				if err := applyBatch(source); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
