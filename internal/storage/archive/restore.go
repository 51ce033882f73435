package archive

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/internal/storage/references"
	"github.com/novellastream/chunkpay/protocol"
)

// ErrDamaged reports an archive that has lost data.
var ErrDamaged = errors.New("the archive is damaged")

// RestoreOptions configures [Writer.Restore].
type RestoreOptions struct {
	// MinGeneration raises the new generation.
	MinGeneration uint16
	// AcceptDataLoss restores what is readable of a damaged archive.
	AcceptDataLoss bool
	// Until, unless it is zero, discards the later entries of each shard, apart from their erasures.
	Until time.Time
	// ConfirmDiscard, if set, receives what Until discards. Its error ends the restore.
	ConfirmDiscard func(*Discarded) error
	// EditMetadata, if set, returns the record that replaces the one of a shard. Its calls are concurrent.
	EditMetadata func(record []byte) ([]byte, error)
}

// Restored is the state from which a restored cluster starts.
type Restored struct {
	Shards []*history.Recorder `json:"-"`
	// Stores has the files that the catalog of each shard lists.
	Stores []history.Store `json:"-"`
	// Spills has the spills of each shard.
	Spills     []references.Store `json:"-"`
	Generation uint16             `json:"generation"`
	// ID is random, and identifies this restore.
	ID string `json:"id"`
	// Time is that of the last restored entry of the shard that ends first.
	Time time.Time `json:"time"`
	// LostAfter is the time up to which every write is restored with its reference and reason. It
	// is before Time if the archive lacks such a text. The amount of the lost writes is unknown.
	LostAfter time.Time `json:"lost_after"`
	// HasOutdatedNames is true if an account name has changed since the archive's copy of the names.
	HasOutdatedNames bool `json:"has_outdated_names"`
	// Damage describes the damaged files that the restore needed.
	Damage []string `json:"damage"`
	// Discarded is nil without RestoreOptions.Until.
	Discarded *Discarded `json:"discarded,omitempty"`
	// WriteOff is the value that payees have redeemed from chains whose payment is lost, less the value that payers
	// have settled for lost redemptions. Audit has the sum of all restores.
	WriteOff int64              `json:"restore_write_off"`
	Audit    ledger.AuditResult `json:"audit"`
}

// Restore rebuilds every shard from its last snapshot and all entries after it, or those up to options.Until,
// aligns the shards, and starts a new generation, in which no lost chain can
// be redeemed. The shards may end at any times. It changes no account.
func (w *Writer) Restore(ctx context.Context, options RestoreOptions) (*Restored, error) {
	w.checkFirstFetch()
	replayers := w.createReplayers(func(shard *shardArchive) *replayer { return shard.newReplayerUntil(options.Until) })
	restored := &Restored{Damage: []string{}}
	var ledgers []*ledger.Shard
	writeErrors := make([]error, len(replayers))
	// replayed holds, by shard, the segments with references that the replay closes.
	replayed := make([][]history.Segment, len(replayers))
	for id, r := range replayers {
		ledgers = append(ledgers, r.state)
		restored.Shards = append(restored.Shards, r.recorder)
		restored.Stores = append(restored.Stores, r.archive.history.store)
		restored.Spills = append(restored.Spills, r.archive.spills.Store)
		r.storeSpills()
		r.recorder.OnClose = func(closed *history.ClosedSegment) {
			_, err := r.archive.notes.deriveFile(closed)
			if writeErrors[id] = errors.Join(writeErrors[id], err); closed.HasReferences() {
				replayed[id] = append(replayed[id], closed.Segment)
			}
		}
	}
	if err := forEachShard(replayers, func(r *replayer) error { return r.advance(ctx, nil) }); err != nil {
		return nil, err
	}
	if err := forEachShard(replayers, (*replayer).reinstateDiscardedFiles); err != nil {
		return nil, err
	}
	newestGeneration := w.manifest.RestoredGeneration
	var bases []*restoreBase
	for _, r := range replayers {
		bases = append(bases, r.observeBase())
		_, generation := r.archive.entries.findEnd()
		newestGeneration = max(newestGeneration, generation)
	}
	restored.Time = findEarliestTime(ledgers)
	restored.LostAfter, restored.HasOutdatedNames = restored.Time, slices.ContainsFunc(replayers, (*replayer).hasOutdatedNames)
	if err := restored.checkDamage(replayers, options.AcceptDataLoss); err != nil {
		return nil, err
	}
	if !options.Until.IsZero() {
		if err := w.prepareDiscard(ctx, replayers, options, restored); err != nil {
			return nil, err
		}
	}
	_ = forEachShard(replayers, func(r *replayer) error { // cannot fail
		ledger.ReclaimReferences(ledgers, r.state, r.readSpillsSince(restored.Time))
		return nil
	})
	for _, shard := range ledgers {
		newestGeneration = max(newestGeneration, slices.Max(shard.Status().CounterpartGenerations))
	}
	if newestGeneration == math.MaxUint16 {
		return nil, fmt.Errorf("the cluster has reached generation %d", newestGeneration)
	}
	restored.Generation = max(newestGeneration+1, options.MinGeneration)
	if err := errors.Join(restored.startGeneration(options.EditMetadata), errors.Join(writeErrors...), forEachShard(replayers, (*replayer).writeSpills)); err != nil {
		return nil, err
	}
	if err := restored.repeatErasures(); err != nil {
		return nil, err
	}
	restored.WriteOff = ledger.AlignShards(ledgers)
	for id, r := range replayers {
		restored.lowerCutoff(r, replayed[id])
	}
	if restored.Audit = auditShards(replayers); !restored.Audit.Balanced {
		failure := fmt.Sprintf("the restored ledger fails its audit: %q", restored.Audit.Violations)
		// The cluster may have had these violations, and its archive would then never restore.
		if !options.AcceptDataLoss {
			return nil, fmt.Errorf("%s. Use another copy of the archive, or repeat with --accept-data-loss", failure)
		}
		restored.Damage = append(restored.Damage, failure)
	}
	if err := forEachShard(replayers, func(r *replayer) error { return r.storeRestoredState(bases[r.archive.id]) }); err != nil {
		return nil, err
	}
	return restored, w.editManifest(func(content *manifest) { content.RestoredGeneration = restored.Generation })
}

// lowerCutoff moves r.LostAfter before the first write of shard that has lost its note.
// replayed lists the segments with references that the restore has closed.
func (r *Restored) lowerCutoff(shard *replayer, replayed []history.Segment) {
	awaitsNotes := map[history.Segment]bool{}
	for _, segment := range replayed {
		awaitsNotes[segment] = true
	}
	for _, listed := range shard.archive.history.getCatalog().Segments {
		awaitsNotes[listed.Segment] = listed.AwaitsNotes
	}
	for _, segment := range shard.recorder.GetCatalog().Closed {
		if !awaitsNotes[segment] {
			continue
		}
		records, _ := shard.archive.history.store.Read(segment) // checkDamage reports a failure
		if first, found := shard.archive.notes.findFirstLostNote(segment, records); found && !first.After(r.LostAfter) {
			r.LostAfter = first.Add(-time.Millisecond)
		}
	}
}

// checkDamage refuses damage that costs entries or history, unless isAccepted.
// Damage that other files made up for is only listed.
func (r *Restored) checkDamage(replayers []*replayer, isAccepted bool) error {
	var mutex sync.Mutex
	var losesEntries, losesHistory bool
	_ = forEachShard(replayers, func(shard *replayer) error { // cannot fail
		s := shard.archive
		_, historyErr := s.notes.readOpenNotes()
		historyErr = errors.Join(historyErr, shard.restoreNames())
		shard.verifySpills(func(index int, err error) {
			shard.state.MarkSpillLost(index)
			historyErr = errors.Join(historyErr, err)
		})
		shard.adoptArchivedSegments()
		for _, segment := range shard.recorder.GetCatalog().Closed {
			_, err := s.history.store.ReadVerified(segment)
			historyErr = errors.Join(historyErr, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		end, _ := s.entries.findEnd()
		losesEntries = losesEntries || !shard.hasReachedEnd(end) && shard.until.IsZero() || shard.isStoppedByDamage() || s.entries.inventoryErr != nil
		losesHistory = losesHistory || historyErr != nil
		for _, err := range appendError(shard.damage, historyErr) {
			r.Damage = append(r.Damage, err.Error())
		}
		return nil
	})
	if isAccepted || !losesEntries && !losesHistory {
		return nil
	}
	loss := "A restore would keep every balance, but not that history"
	if losesEntries {
		loss = "A restore could lose any write after " + r.Time.Format(time.RFC3339)
	}
	const remedy = "Use another copy of the archive, import any surviving disks into a new one, or repeat with --accept-data-loss"
	return fmt.Errorf("%w:\n%s\n%s. %s", ErrDamaged, strings.Join(r.Damage, "\n"), loss, remedy)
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

// startGeneration applies the same entry to every shard, under a new random identity.
func (r *Restored) startGeneration(editMetadata func([]byte) ([]byte, error)) error {
	var restoreID ledger.RestoreID
	_, _ = cryptorand.Read(restoreID[:]) // It cannot fail.
	r.ID = hex.EncodeToString(restoreID[:])
	incarnation := 1 + rand.Uint32N(ledger.MaxIncarnation)
	writer := op.DrawWriterID()
	// The clock of the restoring host is not confirmed, so the entries get the latest time of any shard.
	var entryTime time.Time
	for _, shard := range r.Shards {
		entryTime = shard.Ledger.ClampTime(entryTime)
	}
	return forEachShard(r.Shards, func(shard *history.Recorder) error {
		batch, results := ledger.NewBatch(uint16(len(r.Shards))), new(ledger.Results)
		batch.Append(&op.Upgrade{Version: op.LatestVersion})
		batch.Append(&op.SetWriter{Writer: writer})
		batch.Append(&op.StartGeneration{Generation: r.Generation, IsConsistent: true})
		if stored := shard.Ledger.Read(&op.GetMetadata{}); editMetadata != nil && len(stored.Record) > 0 {
			record, err := editMetadata(stored.Record)
			if err != nil {
				return fmt.Errorf("restore the settings: %w", err)
			}
			batch.Append(&op.SetMetadata{ExpectedVersion: uint64(uint32(stored.Number)), Record: record})
		}
		if err := shard.Apply(batch.Finish(entryTime, ledger.DefaultTariff()), results); err != nil {
			return err
		}
		if index := slices.IndexFunc(results.Operations, func(result ledger.Result) bool { return result.Code != protocol.CodeOK }); index >= 0 {
			return fmt.Errorf("operation %d of the entry that starts generation %d has code %v", index, r.Generation, results.Operations[index].Code)
		}
		shard.Ledger.MarkRestored(restoreID, incarnation)
		return nil
	})
}
