// Package store keeps a node's replication data on disk: one Pebble database
// with the logs of all groups, one file per snapshot, and the runtime record.
//
// A data directory contains:
//
//	LOCK        held by the running process
//	log/        the Pebble database
//	snapshots/  files named by their ID
//	damaged/    the last content that failed to load, kept for inspection
package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

const (
	lockName           = "LOCK"
	logName            = "log"
	snapshotsName      = "snapshots"
	damagedName        = "damaged"
	corruptionMarkName = "CORRUPT"
	directoryMode      = 0o700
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
	// OnFatal receives an error after which the store is unusable. The
	// operation that met the error may never return.
	OnFatal func(error)
}

// Store is an open data directory. Write must not be called concurrently with
// itself; the snapshot methods are safe for concurrent use.
type Store struct {
	options Options
	lock    io.Closer
	db      *pebble.DB
	// groups describes the stored state of each group.
	groups  []storedGroup
	scratch []byte
}

// Format creates the data directory of a founding node. It refuses a directory that is not empty.
func Format(options Options) error {
	if names, err := options.FS.List(options.Directory); err == nil && len(names) > 0 {
		return fmt.Errorf("cannot format %s: the directory is not empty", options.Directory)
	}
	s, _, err := Open(options)
	if err != nil {
		return err
	}
	disk := core.FormatDisk(options.Node, options.Layout)
	return errors.Join(s.Write(disk.Stamp, disk.Groups), s.Close())
}

// Open opens a data directory and returns its content. A missing directory
// opens as a lost disk. So does a corrupt one, after it is moved aside, unless
// the cluster has no other replica from which to rebuild it.
func Open(options Options) (*Store, core.Disk, error) {
	s := &Store{options: options}
	if err := options.FS.MkdirAll(options.Directory, directoryMode); err != nil {
		return nil, core.Disk{}, err
	}
	var err error
	if s.lock, err = options.FS.Lock(s.joinPath(lockName)); err != nil {
		return nil, core.Disk{}, fmt.Errorf("lock %s, which another process may be using: %w", options.Directory, err)
	}
	disk, err := s.load()
	if isDamage(err) && options.Layout.ReplicaCount > 1 {
		options.Logger.Error("log is damaged; moving it aside and rebuilding", "directory", s.joinPath(damagedName), "error", err)
		if err = s.moveAside(); err == nil {
			disk, err = s.load()
		}
	}
	if err != nil {
		return nil, core.Disk{}, errors.Join(fmt.Errorf("open %s: %w", options.Directory, err), s.lock.Close())
	}
	return s, disk, nil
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

func (s *Store) load() (core.Disk, error) {
	if _, err := s.options.FS.Stat(s.joinPath(logName, corruptionMarkName)); err == nil {
		return core.Disk{}, errors.New("the previous process found a corrupt table")
	}
	if err := s.options.FS.MkdirAll(s.joinPath(snapshotsName), directoryMode); err != nil {
		return core.Disk{}, err
	}
	events := &pebbleEvents{store: s}
	var err error
	if s.db, err = pebble.Open(s.joinPath(logName), events.buildOptions()); err != nil {
		return core.Disk{}, err
	}
	disk, err := s.readDisk()
	if err == nil {
		err = s.removeUnusedSnapshots(disk)
	}
	if err == nil {
		err = errors.Join(s.syncDirectory(s.options.Directory), s.syncDirectory(s.options.FS.PathDir(s.options.Directory)))
	}
	if err != nil {
		_ = s.db.Close() // err is the cause that the caller classifies
		return core.Disk{}, err
	}
	events.loaded.Store(true)
	return disk, nil
}

func (s *Store) moveAside() error {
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
func (s *Store) Close() error { return errors.Join(s.db.Close(), s.lock.Close()) }
