// Package archive keeps a cluster's feed in a directory, and derives from it
// everything that does not need a running cluster: events, statements, the
// offline audit and the state for a restore.
//
// The directory holds, for each shard, one or more timelines and one summary
// file for each day. A timeline is an unbroken run of entries with snapshots along
// it. Timeline 0 starts at the empty shard. Each later one starts at a snapshot
// from a broker, because the brokers no longer had the entry that was due, or
// because the shard was restored.
package archive

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/novellastream/chunkpay/internal/durable"
	"github.com/novellastream/chunkpay/internal/feed"
	"github.com/novellastream/chunkpay/internal/ledger"
)

const (
	formatVersion = 1
	manifestName  = "archive.json"
	lockName      = "lock"
	segmentSize   = 32 << 20

	timelineNameFormat = "timeline-%06d"
	// snapshotNameFormat holds the entry count, generation and hash of a position.
	snapshotNameFormat = "%020d-%d-%016x.snapshot"
)

// ErrLocked reports that another process is writing to the archive.
var ErrLocked = errors.New("another process is updating the archive")

// manifest is the content of manifestName.
type manifest struct {
	Version    int    `json:"version"`
	ClusterID  string `json:"cluster_id"`
	ShardCount uint16 `json:"shard_count"`
	// Incomplete is true while a snapshot may depend on entries of other shards
	// that are not archived.
	Incomplete bool `json:"incomplete"`
	// RestoredGeneration is the highest generation that a restore has started.
	RestoredGeneration uint16 `json:"restored_generation"`
}

// Archive is a view of an archive directory, which another process may extend.
type Archive struct {
	directory string
	manifest  manifest
	shards    []*shardArchive
}

// Open opens an existing archive of the cluster with clusterID for reading.
func Open(directory, clusterID string) (*Archive, error) {
	a, err := openManifest(directory, clusterID)
	if err == nil {
		err = forEachShard(a.shards, (*shardArchive).loadTimelines)
	}
	if err != nil {
		return nil, err
	}
	return a, nil
}

// openManifest returns an archive whose timelines are not loaded. Loading them
// verifies the last segment of each.
func openManifest(directory, clusterID string) (*Archive, error) {
	a := &Archive{directory: directory}
	path := filepath.Join(directory, manifestName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not an archive; `chunkpay backup` creates one: %w", directory, err)
	}
	if err == nil {
		err = json.Unmarshal(data, &a.manifest)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", path, err)
	case a.manifest.Version != formatVersion:
		return nil, fmt.Errorf("%w: %s has version %d, expected %d", ledger.ErrUnsupportedVersion, path, a.manifest.Version, formatVersion)
	case a.manifest.ClusterID != clusterID:
		return nil, fmt.Errorf("%s belongs to cluster %q, expected %q", directory, a.manifest.ClusterID, clusterID)
	case a.manifest.ShardCount == 0 || a.manifest.ShardCount > ledger.MaxShardCount:
		return nil, fmt.Errorf("%s has %d shards, expected 1 to %d", path, a.manifest.ShardCount, ledger.MaxShardCount)
	}
	for id := range a.manifest.ShardCount {
		a.shards = append(a.shards, newShardArchive(directory, id, a.manifest.ShardCount))
	}
	return a, nil
}

// Writer is an archive that this process has locked for writing.
type Writer struct {
	*Archive
	// Retention, unless it is 0, makes Summarize delete the entries and snapshots
	// that no state of the last Retention needs.
	Retention time.Duration

	lock *flock.Flock
	// manifestMutex guards Archive.manifest and downloadEventCount.
	manifestMutex sync.Mutex
	// downloadEventCount counts the starts and ends of snapshot downloads.
	downloadEventCount int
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
		err = writeManifest(directory, manifest{Version: formatVersion, ClusterID: clusterID, ShardCount: shardCount})
	}
	w := &Writer{lock: lock}
	if err == nil {
		w.Archive, err = Open(directory, clusterID)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return w, nil
}

// IsLocked reports whether a process is writing to the archive in directory.
func IsLocked(directory string) bool {
	lock := flock.New(filepath.Join(directory, lockName), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	acquired, err := lock.TryRLock()
	return !acquired && err == nil
}

// Close releases the lock.
func (w *Writer) Close() (err error) {
	for _, shard := range w.shards {
		for _, timeline := range shard.timelines {
			err = errors.Join(err, timeline.log.Close())
		}
	}
	return errors.Join(err, w.lock.Close())
}

func writeManifest(directory string, content manifest) error {
	return durable.ReplaceFile(filepath.Join(directory, manifestName), func(output io.Writer) error {
		return json.NewEncoder(output).Encode(content)
	})
}

// editManifest calls edit under manifestMutex, and stores any change.
func (w *Writer) editManifest(edit func(*manifest)) error {
	w.manifestMutex.Lock()
	defer w.manifestMutex.Unlock()
	edited := w.manifest
	if edit(&edited); edited == w.manifest {
		return nil
	}
	if err := writeManifest(w.directory, edited); err != nil {
		return err
	}
	w.manifest = edited
	return nil
}

// Cursor orders the states of one shard in an archive.
type Cursor struct{ Timeline, EntryCount uint64 }

func (c Cursor) isAfter(other Cursor) bool {
	return cmp.Or(cmp.Compare(c.Timeline, other.Timeline), cmp.Compare(c.EntryCount, other.EntryCount)) > 0
}

// MarshalText returns TIMELINE-COUNT.
func (c Cursor) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d-%d", c.Timeline, c.EntryCount), nil
}

// UnmarshalText parses TIMELINE-COUNT.
func (c *Cursor) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text)+"\n", "%d-%d\n", &c.Timeline, &c.EntryCount); err != nil {
		return fmt.Errorf("cursor %q is not TIMELINE-COUNT: %w", text, err)
	}
	return nil
}

// shardArchive is the part of an archive for one shard.
type shardArchive struct {
	id, shardCount uint16
	directory      string
	// fetchMutex admits one fetch at a time.
	fetchMutex sync.Mutex
	// currentAsOf is the start of the last successful fetch, in Unix nanoseconds.
	currentAsOf atomic.Int64
	// indexer is created by the first update of the summaries.
	indexer *indexer

	// mutex guards the two lists, which are sorted. timelines is never empty.
	mutex     sync.Mutex
	timelines []*timeline
	snapshots []snapshotFile
}

func newShardArchive(archiveDirectory string, id, shardCount uint16) *shardArchive {
	return &shardArchive{id: id, shardCount: shardCount, directory: filepath.Join(archiveDirectory, fmt.Sprintf("shard-%04d", id))}
}

type timeline struct {
	number    uint64
	directory string
	log       *feed.Log
}

type snapshotFile struct {
	timeline *timeline
	position ledger.Position
}

func (f snapshotFile) getCursor() Cursor { return Cursor{f.timeline.number, f.position.EntryCount} }

func (f snapshotFile) getPath() string {
	return filepath.Join(f.timeline.directory, fmt.Sprintf(snapshotNameFormat, f.position.EntryCount, f.position.Generation, f.position.Hash))
}

// isWrittenBefore reports whether the file exists and was written before limit.
func (f snapshotFile) isWrittenBefore(limit time.Time) bool {
	info, err := os.Stat(f.getPath())
	return err == nil && info.ModTime().Before(limit)
}

func (s *shardArchive) openTimeline(number uint64) (t *timeline, err error) {
	t = &timeline{number: number, directory: filepath.Join(s.directory, fmt.Sprintf(timelineNameFormat, number))}
	t.log, err = feed.OpenLog(t.directory, feed.LogOptions{SegmentSize: segmentSize})
	return t, err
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

func (s *shardArchive) loadTimelines() error {
	names, err := listNames(s.directory)
	if err != nil {
		return err
	}
	numbers := []uint64{0}
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, timelineNameFormat, &number); err == nil && number > 0 {
			numbers = append(numbers, number)
		}
	}
	for _, number := range numbers {
		t, err := s.openTimeline(number)
		if err != nil {
			return err
		}
		snapshots, err := t.listSnapshots()
		if err != nil {
			return err
		}
		// A timeline without a snapshot is an interrupted download, or was deleted.
		if number == 0 || len(snapshots) > 0 {
			s.timelines, s.snapshots = append(s.timelines, t), append(s.snapshots, snapshots...)
		}
	}
	return nil
}

func (t *timeline) listSnapshots() (snapshots []snapshotFile, err error) {
	names, err := listNames(t.directory)
	for _, name := range names {
		var position ledger.Position
		if _, err := fmt.Sscanf(name, snapshotNameFormat, &position.EntryCount, &position.Generation, &position.Hash); err == nil {
			snapshots = append(snapshots, snapshotFile{t, position})
		}
	}
	return snapshots, err
}

func (s *shardArchive) listSnapshots() []snapshotFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.snapshots)
}

// addSnapshot writes file, and adds it and, if that is new, its timeline.
func (s *shardArchive) addSnapshot(file snapshotFile, write func(io.Writer) error) error {
	if err := durable.MakeDirectory(file.timeline.directory); err != nil {
		return err
	}
	if err := durable.ReplaceFile(file.getPath(), write); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.timelines, file.timeline) {
		s.timelines = append(s.timelines, file.timeline)
	}
	index := len(s.snapshots)
	for index > 0 && s.snapshots[index-1].getCursor().isAfter(file.getCursor()) {
		index--
	}
	s.snapshots = slices.Insert(s.snapshots, index, file)
	return nil
}

func (s *shardArchive) removeSnapshot(file snapshotFile) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshots = slices.DeleteFunc(s.snapshots, func(other snapshotFile) bool { return other == file })
	return os.Remove(file.getPath())
}

// findEnd returns the last timeline and the last position in it.
func (s *shardArchive) findEnd() (*timeline, ledger.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := s.timelines[len(s.timelines)-1]
	end := last.log.End()
	for _, snapshot := range s.snapshots {
		if snapshot.timeline == last && snapshot.position.EntryCount > end.EntryCount {
			end = snapshot.position
		}
	}
	return last, end
}
