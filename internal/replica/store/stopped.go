package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

// Stopped is the data directory of a node that does not run. Nothing in it is changed.
type Stopped struct {
	ClusterID uint64
	Node      core.NodeID
	// Groups has one element for each group, with its whole stored log.
	Groups []core.Write

	store *Store
}

// ReadStopped reads the log in directory, which the caller has locked with [LockStopped].
func ReadStopped(directory string) (*Stopped, error) {
	s := &Store{options: Options{FS: vfs.Default, Directory: directory}}
	numbers, err := s.listSegments()
	if err != nil {
		return nil, err
	}
	if len(numbers) == 0 {
		return nil, fmt.Errorf("%s has no segment", s.joinPath(logName))
	}
	last, err := s.parseSegmentFile(slices.Max(numbers))
	if err != nil {
		return nil, err
	}
	header := last.header
	s.options.Node = header.node
	s.options.Layout = core.Layout{ClusterID: header.clusterID, GroupCount: int(header.groupCount)}
	if _, err := s.readLog(numbers); err != nil {
		return nil, err
	}
	// A node that has started without data knows no group before it hears from a peer.
	groups := make([]core.Write, header.groupCount)
	copy(groups, s.content.Groups)
	return &Stopped{ClusterID: header.clusterID, Node: header.node, Groups: groups, store: s}, nil
}

// ReadSnapshot is [Store.ReadSnapshot].
func (s *Stopped) ReadSnapshot(file core.SnapshotFile, consume func(io.Reader) error) error {
	return s.store.ReadSnapshot(file, consume)
}

// LockStopped fails if a node runs on directory, and keeps one from starting until the result is closed. It needs no
// write access. A copy of a data directory may lack the lock file, and no node has then started on it.
func LockStopped(directory string) (io.Closer, error) {
	if _, err := os.Stat(filepath.Join(directory, logName)); err != nil {
		return nil, fmt.Errorf("%s is not the data directory of a broker: %w", directory, err)
	}
	file, err := os.Open(filepath.Join(directory, lockName))
	if errors.Is(err, fs.ErrNotExist) {
		return io.NopCloser(nil), nil
	} else if err != nil {
		return nil, err
	}
	if err := lockForReading(file); err != nil {
		return nil, errors.Join(fmt.Errorf("a broker is running on %s; stop it first: %w", directory, err), file.Close())
	}
	return file, nil
}

// ListLogDirectories returns the names of the subdirectories that ReadStopped and ReadSnapshot read.
func ListLogDirectories() []string { return []string{logName, snapshotsName} }
