package archive

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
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
	// Consistent is false if shards may have lost entries that others depend on.
	Consistent bool `json:"consistent"`
	// UnmatchedEntryCount is the number of archived entries after the last
	// consistent cut. They are applied unless RestoreOptions.StopAtCut is set.
	UnmatchedEntryCount uint64 `json:"unmatched_entry_count"`
	// UnfundedCredit is the value that those entries redeemed from chains whose
	// open is not archived, so that no payer is debited.
	UnfundedCredit int64              `json:"unfunded_credit"`
	Audit          ledger.AuditResult `json:"audit"`
}

// Restore rebuilds every shard from its last snapshot and all entries after it,
// and starts a new generation, in which no chain that was lost can be redeemed.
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
		newestGeneration = max(newestGeneration, end.Generation)
	}
	if !options.StopAtCut && slices.ContainsFunc(replayers, func(r *replayer) bool { return len(r.pending) > 0 }) {
		restored.Consistent = false
		if restored.UnfundedCredit, err = applyUnmatchedEntries(ctx, replayers); err != nil {
			return nil, err
		}
	}
	for _, r := range replayers {
		restored.addShard(r.state)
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

// applyUnmatchedEntries advances every replayer to its end, and returns the value
// redeemed on the way from chains that no shard has issued.
func applyUnmatchedEntries(ctx context.Context, replayers []*replayer) (unfundedCredit int64, err error) {
	redeemed := map[payword.ChainID]int64{}
	frontiers := make([]ledger.Frontier, len(replayers))
	for id, r := range replayers {
		r.state.SetObserver(func(event *ledger.Event) {
			if event.Kind == ledger.EventEarned {
				redeemed[event.Chain] += event.Amount + event.Fee
			}
		})
		r.state.RetainOutbox(true)
		if err := r.advance(ctx, nil); err != nil {
			return 0, err
		}
		r.state.RetainOutbox(false)
		r.state.SetObserver(nil)
		frontiers[id] = r.state.Frontier()
	}
	for chain, value := range redeemed {
		if !frontiers[chain.PayerShard].HasIssued(chain) {
			unfundedCredit += value
		}
	}
	return unfundedCredit, nil
}

func (r *Restored) addShard(shard *ledger.Shard) {
	snapshot := shard.Snapshot()
	defer snapshot.Release()
	if len(r.Shards) == 0 || snapshot.Time().Before(r.Time) {
		r.Time = snapshot.Time()
	}
	r.Shards = append(r.Shards, shard)
}

// startGeneration also delivers all settlement, so that every shard knows which
// chains survived before any shard serves.
func (r *Restored) startGeneration() error {
	batch, results := ledger.NewBatch(uint16(len(r.Shards))), new(ledger.Results)
	applyBatch := func(shard *ledger.Shard) error {
		defer batch.Reset()
		return shard.Apply(batch.Finish(time.Now(), ledger.DefaultTariff()), results)
	}
	for _, shard := range r.Shards {
		if r.Consistent {
			batch.StartConsistentGeneration(r.Generation)
		} else {
			batch.StartGeneration(r.Generation)
		}
		if err := applyBatch(shard); err != nil {
			return err
		}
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
