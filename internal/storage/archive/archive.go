// Package archive keeps a cluster's feed and history in a directory, and derives
// from them everything that does not need a running cluster: events, old
// statements, the offline audit and the state for a restore.
//
// Each shard has one or more timelines, and the files of package history. A
// timeline is an unbroken run of entries with snapshots along it. Timeline 0 starts
// at the empty shard. Each later one starts at a snapshot from a broker, because
// the brokers no longer had the entry that was due, or because the shard was
// restored. An inventory and a catalog record what the shard's directory must hold,
// so that a missing or shortened file is detected like a damaged one.
package archive

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/ledger"
)

const (
	manifestName = "archive.json"
	lockName     = "lock"

	// DefaultRetention covers the window of a ring report, and a missed day of events.
	DefaultRetention = 48 * time.Hour
)

// ErrLocked reports that another process is writing to the archive.
var ErrLocked = errors.New("another process is updating the archive")

// manifest is the content of manifestName.
type manifest struct {
	ClusterID  string `json:"cluster_id"`
	ShardCount uint16 `json:"shard_count"`
	// ID is empty until the archive is mirrored.
	ID string `json:"id,omitempty"`
	// HasInventories is false until every shard has its inventory and catalog.
	HasInventories bool `json:"has_inventories"`
	// PredatesRetention marks an archive of format version 1, whose owner was told
	// that nothing is deleted by default.
	PredatesRetention bool `json:"predates_retention"`
	// Retention is the value of [Writer.SetRetention], or nil if that is unknown. It is replaced, never modified.
	Retention *time.Duration `json:"retention,omitempty"`
	// AwaitsFirstFetch is true until every shard has once reached its leader's position.
	AwaitsFirstFetch bool `json:"awaits_first_fetch,omitempty"`
	// Incomplete is true while a snapshot may depend on entries of other shards
	// that are not archived.
	Incomplete bool `json:"incomplete"`
	// HasSeenRollback is true from the refusal of a shard that has gone backwards until the next complete fetch.
	HasSeenRollback bool `json:"has_seen_rollback,omitempty"`
	// RestoredGeneration is the highest generation that a restore has started.
	RestoredGeneration uint16 `json:"restored_generation"`
	// ShardEnds holds a cursor that each shard has reached. It is replaced, never modified.
	ShardEnds *[]Cursor `json:"shard_ends,omitempty"`
	// Graphs is replaced, never modified.
	Graphs *graphCatalog `json:"graphs,omitempty"`
}

// Archive is a view of an archive directory, which another process may extend.
type Archive struct {
	directory string
	manifest  manifest
	shards    []*shardArchive
}

// Open opens an existing archive of the cluster with clusterID for reading.
// Damage within a shard is reported by the methods that read it.
func Open(directory, clusterID string) (*Archive, error) {
	a, err := loadArchive(directory, clusterID)
	if err == nil {
		a.checkFirstFetch()
	}
	return a, err
}

func loadArchive(directory, clusterID string) (*Archive, error) {
	a, err := openManifest(directory, clusterID)
	if err == nil {
		err = forEachShard(a.shards, (*shardArchive).load)
	}
	if err != nil {
		return nil, err
	}
	a.checkShardEnds()
	return a, nil
}

// CheckExists returns an error unless directory has a manifest, or acceptsLoss is
// true and it has shards, for which [OpenWriter] creates a new manifest.
func CheckExists(directory string, acceptsLoss bool) error {
	_, err := os.Stat(filepath.Join(directory, manifestName))
	if _, shardErr := os.Stat(newShardArchive(directory, 0, new(manifest)).directory); err == nil || acceptsLoss && shardErr == nil {
		return nil
	}
	return describeMissingArchive(directory, err)
}

func describeMissingArchive(directory string, err error) error {
	return fmt.Errorf("%s is not an archive; `chunkpay backup` creates one: %w", directory, err)
}

// openManifest returns an archive whose shards are not loaded.
func openManifest(directory, clusterID string) (*Archive, error) {
	a := &Archive{directory: directory}
	path := filepath.Join(directory, manifestName)
	err := readManifest(path, &a.manifest)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, describeMissingArchive(directory, err)
	case err != nil:
		return nil, fmt.Errorf("%s is unusable, so no shard can be read; delete it and run `chunkpay backup`, or `chunkpay restore --accept-data-loss`: %w", path, err)
	case a.manifest.ClusterID != clusterID:
		return nil, fmt.Errorf("%s belongs to cluster %q, expected %q", path, a.manifest.ClusterID, clusterID)
	case a.manifest.ShardCount == 0 || a.manifest.ShardCount > ledger.MaxShardCount:
		return nil, fmt.Errorf("%s has %d shards, expected 1 to %d", path, a.manifest.ShardCount, ledger.MaxShardCount)
	}
	for id := range a.manifest.ShardCount {
		a.shards = append(a.shards, newShardArchive(directory, id, &a.manifest))
	}
	return a, nil
}

// readManifest also reads format version 1, which had no envelope.
func readManifest(path string, content *manifest) error {
	var first struct {
		Version int `json:"version"`
		manifest
	}
	if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &first) != nil || first.Version != 1 {
		return readCheckedFile(path, content)
	}
	*content = first.manifest
	content.PredatesRetention = true
	return nil
}

// Writer is an archive that this process has locked for writing.
type Writer struct {
	*Archive
	// Retention, unless it is 0, makes Summarize delete the entries and snapshots
	// that no state of the last Retention needs. OpenWriter sets the stored value.
	Retention time.Duration
	// Logger receives gaps, damage and failures. OpenWriter sets the default.
	Logger *slog.Logger

	lock *flock.Flock
	// manifestMutex guards Archive.manifest and downloadEventCount.
	manifestMutex sync.Mutex
	// downloadEventCount counts the starts and ends of snapshot downloads.
	downloadEventCount int

	graphs graphBuilder
	// snapshotLoadMutex admits one readOutline or replayOutline at a time, since each takes the memory of its shard.
	snapshotLoadMutex sync.Mutex

	inventoriesMutex     sync.Mutex
	hasStoredInventories bool
}

// OpenWriter locks the archive in directory, and creates it if necessary. It
// returns ErrLocked if another process has locked it.
func OpenWriter(directory, clusterID string, shardCount uint16) (*Writer, error) {
	if err := durable.MakeDirectory(directory); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, lockName))
	if locked, err := lock.TryLock(); !locked {
		return nil, fmt.Errorf("lock %s: %w", directory, cmp.Or(err, ErrLocked))
	}
	_, err := os.Stat(filepath.Join(directory, manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		err = createManifest(directory, clusterID, shardCount)
	}
	w := &Writer{lock: lock, Logger: slog.Default()}
	if err == nil {
		w.Archive, err = loadArchive(directory, clusterID)
	}
	if err == nil {
		err = w.CheckShardCount(shardCount)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	if w.manifest.Retention != nil {
		w.Retention = *w.manifest.Retention
	} else if !w.manifest.PredatesRetention && !slices.ContainsFunc(w.shards, (*shardArchive).exceedsDefaultRetention) {
		// The first change of the manifest stores it.
		w.Retention, w.manifest.Retention = DefaultRetention, new(DefaultRetention)
	}
	return w, nil
}

// Close releases the lock.
func (w *Writer) Close() (err error) {
	for _, shard := range w.shards {
		for _, timeline := range shard.entries.timelines {
			err = errors.Join(err, timeline.log.Close())
		}
	}
	return errors.Join(err, w.lock.Close())
}

// editManifest calls edit under manifestMutex, and stores any change.
func (w *Writer) editManifest(edit func(*manifest)) error {
	w.manifestMutex.Lock()
	defer w.manifestMutex.Unlock()
	edited := w.manifest
	if edit(&edited); edited == w.manifest {
		return nil
	}
	if err := writeCheckedFile(filepath.Join(w.directory, manifestName), edited); err != nil {
		return err
	}
	w.manifest = edited
	return nil
}
