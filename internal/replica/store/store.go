// Package store keeps a node's replication data on disk: one segmented log for
// all groups, one file per snapshot, and the runtime record.
//
// A data directory contains:
//
//	LOCK        held by the running process
//	log/        segments, named by their number
//	snapshots/  files named by their ID
//	damaged/    the last content that failed to load, kept for inspection
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

const (
	lockName      = "LOCK"
	logName       = "log"
	snapshotsName = "snapshots"
	damagedName   = "damaged"
	directoryMode = 0o700
)

// ErrMismatch means that a directory is intact, but belongs to another
// cluster, node or format version.
var ErrMismatch = errors.New("data directory does not match this node")

// Options names a data directory and the node that it must belong to.
type Options struct {
	FS        vfs.FS
	Directory string
	Node      core.NodeID
	Layout    core.Layout
	Logger    *slog.Logger
	// SegmentSize is the size at which the log starts a new file; 0 selects the default.
	SegmentSize int
}

// Store is an open data directory. Write must not be called concurrently with
// itself; the snapshot methods are safe for concurrent use.
type Store struct {
	options Options
	lock    io.Closer
	// segmentReadMutex keeps an obsolete segment in place while VerifySegment reads it, because Windows renames no open file.
	segmentReadMutex sync.Mutex
	log
}

// Format creates the data directory of a founding node. It refuses a directory
// that is not empty. Unless getState is nil, it supplies each hosted group's
// first snapshot.
func Format(options Options, getState func(core.GroupID) io.WriterTo) error {
	if names, err := options.FS.List(options.Directory); err == nil && len(names) > 0 {
		return fmt.Errorf("cannot format %s: the directory is not empty", options.Directory)
	}
	s, _, err := Open(options)
	if err != nil {
		return err
	}
	disk := core.FormatDisk(options.Node, options.Layout)
	for index := range disk.Groups {
		group := &disk.Groups[index]
		if getState == nil || group.State.Replica.ID == 0 {
			continue
		}
		file, err := s.SaveSnapshot(getState(group.Group))
		if err != nil {
			return errors.Join(fmt.Errorf("save the state of group %d: %w", group.Group, err), s.Close())
		}
		// The snapshot stands for entry 1, so an empty replica cannot do without it.
		group.State.Replica = core.ReplicaState{
			ID: group.State.Replica.ID, Term: 1, CommitIndex: 1, LastIndex: 1,
			Snapshot: core.Snapshot{Position: core.Position{Term: 1, Index: 1}, File: file},
		}
	}
	return errors.Join(s.Write(disk.Stamp, disk.Groups), s.Close())
}

// Open opens a data directory and returns its content. A missing directory
// opens as a lost disk. So does a corrupt one, after it is moved aside, unless
// the cluster has no other replica from which to rebuild it.
func Open(options Options) (*Store, core.Disk, error) {
	options.SegmentSize = cmp.Or(options.SegmentSize, defaultSegmentSize)
	s := &Store{options: options}
	if err := options.FS.MkdirAll(options.Directory, directoryMode); err != nil {
		return nil, core.Disk{}, err
	}
	var err error
	if s.lock, err = options.FS.Lock(s.joinPath(lockName)); err != nil {
		return nil, core.Disk{}, fmt.Errorf("lock %s, which another process may be using: %w", options.Directory, err)
	}
	err = s.load()
	if isDamage(err) && options.Layout.ReplicaCount > 1 {
		options.Logger.Error("log is damaged; moving it aside and rebuilding", "directory", s.joinPath(damagedName), "error", err)
		if err = s.quarantineDamagedFiles(); err == nil {
			err = s.load()
		}
	}
	if err == nil {
		// The last segment may end in a torn record, so it is never continued.
		err = s.startSegment()
	}
	if err != nil {
		return nil, core.Disk{}, errors.Join(fmt.Errorf("open %s: %w", options.Directory, err), s.Close())
	}
	return s, s.content.Clone(), nil
}

// isDamage tells bad content from a bad environment, such as a permission
// error or a full disk, which must not cost the node its data.
func isDamage(err error) bool {
	var errno syscall.Errno
	return err != nil && !errors.Is(err, ErrMismatch) && (errors.Is(err, fs.ErrNotExist) || !errors.As(err, &errno))
}

func (s *Store) joinPath(names ...string) string {
	return s.options.FS.PathJoin(append([]string{s.options.Directory}, names...)...)
}

func (s *Store) load() error {
	files := s.options.FS
	if err := errors.Join(files.MkdirAll(s.joinPath(logName), directoryMode), files.MkdirAll(s.joinPath(snapshotsName), directoryMode)); err != nil {
		return err
	}
	if err := s.replayLog(); err != nil {
		return err
	}
	return errors.Join(s.removeUnusedSnapshots(), s.syncDirectory(s.options.Directory), s.syncDirectory(files.PathDir(s.options.Directory)))
}

func (s *Store) quarantineDamagedFiles() error {
	files := s.options.FS
	if err := files.RemoveAll(s.joinPath(damagedName)); err != nil {
		return err
	}
	if err := files.MkdirAll(s.joinPath(damagedName), directoryMode); err != nil {
		return err
	}
	for _, name := range []string{snapshotsName, logName} {
		if err := files.Rename(s.joinPath(name), s.joinPath(damagedName, name)); err != nil && !os.IsNotExist(err) {
			return err
		}
	}
	return nil
}

func (s *Store) syncDirectory(path string) error {
	directory, err := s.options.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// GetFreeSpace returns the bytes available on the store's file system.
func (s *Store) GetFreeSpace() (uint64, error) {
	usage, err := s.options.FS.GetDiskUsage(s.options.Directory)
	return usage.AvailBytes, err
}

// Close releases the directory.
func (s *Store) Close() error { return errors.Join(s.closeSegment(), s.lock.Close()) }
