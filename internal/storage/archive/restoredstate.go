package archive

import (
	"context"
	"io"
	"os"
	"path/filepath"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/protocol"
)

// A restored cluster settles chains as soon as it starts. A backup that continued from the brokers' current snapshot
// would miss those entries, so a restore leaves its own state in the archive. The restore may still be abandoned,
// so that state starts a timeline only once the brokers have shown that they continue from it.
const restoredDirectoryName, restoredRecordName = "restored", "record.json"

// restoredRecord describes the state that the last restore has left.
type restoredRecord struct {
	Snapshot snapshotRecord `json:"snapshot"`
	// Base is the archived state from which the restore has started, or nil if the restore has added events.
	Base *ledger.Position `json:"base,omitempty"`
}

// restoredState is the directory of one shard that has that state. It may be missing.
type restoredState struct{ directory string }

func (s restoredState) getRecordPath() string { return filepath.Join(s.directory, restoredRecordName) }

// store replaces the state by that of recorder.
func (s restoredState) store(recorder *history.Recorder, base *ledger.Position) error {
	if err := s.remove(); err != nil {
		return err
	}
	snapshot := recorder.Snapshot()
	defer snapshot.Release()
	snapshot.RemoveTexts()
	file, err := storeSnapshot(&timeline{directory: s.directory}, snapshot.Position(), func(output io.Writer) error {
		_, err := snapshot.WriteTo(output)
		return err
	})
	if err != nil {
		return err
	}
	return writeCheckedFile(s.getRecordPath(), restoredRecord{file.snapshotRecord, base})
}

func (s restoredState) remove() error { return os.RemoveAll(s.directory) }

// copyRestoredState stores the state of the last restore in a new timeline, and reports whether it has. It does so only if
// source continues from that state. A damaged state is ignored, since the brokers' snapshot can replace it.
func (s *shardFetcher) copyRestoredState(ctx context.Context, source Source) (file snapshotFile, isCopied bool, err error) {
	var record restoredRecord
	if readCheckedFile(s.restored.getRecordPath(), &record) != nil {
		return file, false, nil
	}
	// A later generation is what checkSnapshot accepts as a restore. Its replay of the
	// archive is skipped, because that can outlast the brokers' feed.
	if _, generation := s.entries.findEnd(); s.requiresDescent || record.Snapshot.Position.Generation <= generation {
		return file, false, nil
	}
	if _, _, err := readVerifiedEntries(ctx, source, s.id, record.Snapshot.Position); hasCode(err, protocol.CodeNotFound) {
		return file, false, nil
	} else if err != nil {
		return file, false, err
	}
	next, err := s.prepareTimeline()
	if err != nil {
		return file, false, err
	}
	stored := snapshotFile{&timeline{directory: s.restored.directory}, record.Snapshot}
	copyErr := stored.read(func(input io.Reader) (err error) {
		file, err = copySnapshot(next, stored.Position, input)
		return err
	})
	if copyErr != nil {
		return file, false, os.RemoveAll(next.directory)
	}
	next.startsAtRestore, next.base = true, record.Base
	return file, true, nil
}

// restoreBase is the state of a shard before a restore applies its own entries.
type restoreBase struct {
	position ledger.Position
	// hasEvents is true once those entries have had an event, as a repeated erasure has.
	hasEvents bool
}

// observeBase returns the base of r, which has advanced.
func (r *replayer) observeBase() *restoreBase {
	base := &restoreBase{position: r.state.Position()}
	r.recorder.SetObserver(func(*ledger.Event) { base.hasEvents = true })
	return base
}

// storeRestoredState stores the state that a restore has made of base.
func (r *replayer) storeRestoredState(base *restoreBase) error {
	r.recorder.SetObserver(nil)
	if base.hasEvents || r.state.Position().EntryCount != base.position.EntryCount+1 {
		return r.archive.restored.store(r.recorder, nil)
	}
	return r.archive.restored.store(r.recorder, &base.position)
}

// continuesFrom reports whether f is the state that a restore has made of before, so that no event lies between the two.
func (f snapshotFile) continuesFrom(before ledger.Position) bool {
	return f.timeline.base != nil && *f.timeline.base == before && f.Position.EntryCount == before.EntryCount+1
}
