package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger"
)

const inventoryName = "inventory.json"

// inventory records the entries and snapshots of a shard. It is written after a
// file is added, and before one is deleted.
type inventory struct {
	Owner        owner            `json:"owner"`
	Timelines    []timelineRecord `json:"timelines"`
	RetainedFrom Cursor           `json:"retained_from"`
}

type timelineRecord struct {
	Number          uint64           `json:"number"`
	End             ledger.Position  `json:"end"`
	Snapshots       []snapshotRecord `json:"snapshots"`
	FollowsRollback bool             `json:"follows_rollback,omitempty"`
	StartsAtRestore bool             `json:"starts_at_restore,omitempty"`
	Base            *ledger.Position `json:"base,omitempty"`
}

type snapshotRecord struct {
	Position ledger.Position `json:"position"`
	// Checksum covers the whole file. It is 0 if the file predates the inventory.
	Checksum uint64 `json:"checksum,string"`
}

func (s *entryStore) getInventoryPath() string { return filepath.Join(s.directory, inventoryName) }

// editInventory calls edit under s.mutex, and stores the result.
func (s *entryStore) editInventory(edit func()) error {
	s.inventoryMutex.Lock()
	defer s.inventoryMutex.Unlock()
	s.mutex.Lock()
	edit()
	content := inventory{Owner: s.getOwner(), RetainedFrom: s.retainedFrom}
	for _, t := range s.timelines {
		record := timelineRecord{Number: t.number, End: t.end, FollowsRollback: t.followsRollback}
		record.StartsAtRestore, record.Base = t.startsAtRestore, t.base
		for _, file := range s.snapshots {
			if file.timeline == t {
				record.Snapshots = append(record.Snapshots, file.snapshotRecord)
			}
		}
		content.Timelines = append(content.Timelines, record)
	}
	s.mutex.Unlock()
	return writeCheckedFile(s.getInventoryPath(), content)
}

// loadInventory verifies the last segment of each timeline. indexed is the catalog's Indexed.
func (s *entryStore) loadInventory(indexed Cursor) error {
	var content inventory
	if err := readCheckedFile(s.getInventoryPath(), &content); err != nil {
		// Every backup has left at least the directory.
		_, directoryErr := os.Stat(s.directory)
		if s.manifest.HasInventories || !errors.Is(err, fs.ErrNotExist) || s.manifest.PredatesRetention && directoryErr != nil {
			s.inventoryErr = fmt.Errorf("%s is damaged or missing, so any part of shard %d may be lost unnoticed: %w", s.getInventoryPath(), s.id, err)
		}
		return s.deriveInventory(indexed)
	}
	if content.Owner != s.getOwner() {
		return s.describeForeignFile(s.getInventoryPath(), content.Owner.String())
	}
	s.retainedFrom = content.RetainedFrom
	for _, record := range content.Timelines {
		t, err := s.openTimeline(record.Number)
		if err != nil {
			return err
		}
		if path := t.log.FindContradiction(record.End); path != "" {
			return s.describeForeignFile(path, "another shard, cluster or restore")
		}
		t.end, t.followsRollback = record.End, record.FollowsRollback
		t.startsAtRestore, t.base = record.StartsAtRestore, record.Base
		t.extend(t.log.End())
		s.timelines = append(s.timelines, t)
		for _, snapshot := range record.Snapshots {
			s.snapshots = append(s.snapshots, snapshotFile{t, snapshot})
		}
	}
	return nil
}

// listNames returns the sorted names in directory, which may be missing.
func listNames(directory string) (names []string, err error) {
	files, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		names = append(names, file.Name())
	}
	return names, err
}

// deriveInventory takes the directory as it is, apart from evidence of more entries.
func (s *entryStore) deriveInventory(indexed Cursor) error {
	names, err := listNames(s.directory)
	if err != nil {
		return err
	}
	numbers := []uint64{0, indexed.Timeline}
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, timelineNameFormat, &number); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		if err := s.deriveTimeline(number, indexed); err != nil {
			return err
		}
	}
	if len(s.snapshots) > 0 && !s.timelines[0].log.HasEntryBefore(1) {
		s.retainedFrom = s.snapshots[0].getCursor()
	}
	return nil
}

func (s *entryStore) deriveTimeline(number uint64, indexed Cursor) error {
	t, err := s.openTimeline(number)
	if err != nil {
		return err
	}
	if err := s.checkEntryOwner(t); err != nil {
		return err
	}
	if t.end = t.log.End(); t.log.HasCorruptTail() {
		t.end = ledger.Position{Generation: t.end.Generation, EntryCount: t.end.EntryCount + 1}
	}
	names, err := listNames(t.directory)
	for _, name := range names {
		var position ledger.Position
		if _, err := fmt.Sscanf(name, snapshotNameFormat, &position.EntryCount, &position.Generation, &position.Hash); err == nil {
			s.snapshots = append(s.snapshots, snapshotFile{t, snapshotRecord{Position: position}})
			t.extend(position)
		}
	}
	if indexed.Timeline == number {
		t.extend(ledger.Position{Generation: t.end.Generation, EntryCount: indexed.EntryCount})
	}
	// A later timeline without content is an interrupted download, or was deleted.
	if number == 0 || t.end.EntryCount > 0 {
		s.timelines = append(s.timelines, t)
	}
	return err
}

// storeInventories writes the inventories and catalogs that load has derived.
func (w *Writer) storeInventories() error {
	w.inventoriesMutex.Lock()
	defer w.inventoriesMutex.Unlock()
	if w.hasStoredInventories {
		return nil
	}
	err := forEachShard(w.shards, func(shard *shardArchive) error {
		if damage := errors.Join(shard.entries.inventoryErr, shard.history.catalogErr); damage != nil {
			w.Logger.Error("archive is damaged; continuing with the files that it has", "error", damage)
		}
		return errors.Join(shard.entries.editInventory(func() {}), shard.history.storeCatalog(shard.history.getCatalog()))
	})
	if err == nil {
		err = w.editManifest(func(content *manifest) { content.HasInventories = true })
	}
	w.hasStoredInventories = err == nil
	return err
}

// storeShardEnds records outside each shard's directory how far its inventory reaches.
func (w *Writer) storeShardEnds() error {
	ends := make([]Cursor, len(w.shards))
	for id, s := range w.shards {
		s.entries.inventoryMutex.Lock()
		ends[id], _ = s.entries.findEnd()
		s.entries.inventoryMutex.Unlock()
	}
	return w.editManifest(func(content *manifest) {
		content.ShardEnds, content.AwaitsFirstFetch = &ends, false
		content.HasSeenRollback = false
	})
}

// checkShardEnds detects a shard directory from an older copy of the archive, which is consistent in itself.
func (a *Archive) checkShardEnds() {
	if a.manifest.ShardEnds == nil || len(*a.manifest.ShardEnds) != len(a.shards) {
		return
	}
	for id, expected := range *a.manifest.ShardEnds {
		s := a.shards[id]
		if end, _ := s.entries.findEnd(); s.entries.inventoryErr == nil && expected.isAfter(end) {
			s.entries.inventoryErr = fmt.Errorf("%s is older than the rest of the archive: it ends at entry %d of timeline %d, "+
				"expected entry %d of timeline %d, so the later writes of shard %d are missing",
				s.directory, end.EntryCount, end.Timeline, expected.EntryCount, expected.Timeline, s.id)
		}
	}
}

// checkFirstFetch detects an archive whose first backup has not finished. Earlier releases
// did not mark that, but every shard of a cluster that has served has an entry.
func (a *Archive) checkFirstFetch() {
	for _, s := range a.shards {
		end, _ := s.entries.findEnd()
		if s.entries.inventoryErr == nil && (a.manifest.AwaitsFirstFetch || a.manifest.ShardEnds == nil && end == Cursor{}) {
			s.entries.inventoryErr = fmt.Errorf("no backup into %s has finished, so any part of shard %d may be missing", s.directory, s.id)
		}
	}
}
