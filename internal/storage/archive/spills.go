package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/references"
	"github.com/novellastream/chunkpay/protocol"
)

// claimTimeout is longer than the time from the claim of a reference to its deposit.
const claimTimeout = 5 * time.Minute

// storeSpills makes the replay write the spills that the archive lacks.
func (r *replayer) storeSpills() {
	r.newSpills = map[int][]byte{}
	r.recorder.OnSpill = func(index int, file []byte) { r.newSpills[index] = file }
}

// recordPendingSpills makes the replay fill r.pendingSpills.
func (r *replayer) recordPendingSpills() {
	r.pendingSpills = map[int]bool{}
	r.recorder.OnSpill = func(index int, _ []byte) {
		r.pendingSpills[index] = r.cursor.isAfter(r.archive.history.getCatalog().Indexed)
	}
}

func (r *replayer) writeSpills() (err error) {
	for index, file := range r.newSpills {
		if spills := r.state.ListSpills(); r.archive.spills.IsMissing(spills, index) {
			err = errors.Join(err, r.archive.spills.writeSpill(spills, index, file))
		}
	}
	clear(r.newSpills)
	return err
}

// verifySpills reads every spill of the replayed state, and passes each failure to report.
func (r *replayer) verifySpills(report func(index int, err error)) {
	spills := r.state.ListSpills()
	for index := range spills {
		if _, err := r.archive.spills.Read(spills, index); err != nil {
			report(index, err)
		}
	}
}

// readSpillsSince returns the intact spills whose deposits may have been claimed after cutoff.
func (r *replayer) readSpillsSince(cutoff time.Time) (files [][]byte) {
	spills := r.state.ListSpills()
	for index, spill := range spills {
		if spill.TimeMillis >= cutoff.Add(-claimTimeout).UnixMilli() {
			if file, _ := r.archive.spills.Read(spills, index); file != nil {
				files = append(files, file)
			}
		}
	}
	return files
}

// spillStore holds the spills of one shard.
type spillStore struct {
	references.Store
	shard uint16
	// mutex orders the writes of a fetch and a replay, which may be of the same spill.
	mutex sync.Mutex
}

func (s *spillStore) writeSpill(spills []ledger.Spill, index int, file []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.Write(spills, index, file)
}

// fetchMissingSpills skips only the spills that no broker has. fetchSpills reports those, and asks for them again.
func (s *spillStore) fetchMissingSpills(ctx context.Context, source Source, spills []ledger.Spill) error {
	for index, spill := range spills {
		if !s.IsMissing(spills, index) {
			continue
		}
		file, err := source.ReadSpill(ctx, s.shard, references.FormatName(index, spill.Checksum))
		if err == nil {
			err = s.writeSpill(spills, index, file)
		}
		if err != nil && !hasCode(err, protocol.CodeNotFound) {
			return err
		}
	}
	return nil
}

// fetchSpills replaces missing and damaged spills. It verifies one in each round.
func (i *indexer) fetchSpills(ctx context.Context, source Source) error {
	store, spills, previous := i.archive.spills, i.state.ListSpills(), i.spillErrors
	i.spillErrors = map[int]error{}
	verifiedIndex := rand.IntN(max(len(spills), 1))
	for index, spill := range spills {
		if index != verifiedIndex && previous[index] == nil && !store.IsMissing(spills, index) {
			continue
		}
		if _, damage := store.Read(spills, index); damage != nil {
			file, err := source.ReadSpill(ctx, i.archive.id, references.FormatName(index, spill.Checksum))
			if err == nil {
				err = i.archive.spills.writeSpill(spills, index, file)
			}
			if err != nil {
				i.spillErrors[index] = errors.Join(damage, err)
			}
		}
	}
	return ctx.Err()
}
