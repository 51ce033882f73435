// Package diskimport copies what the disks of stopped brokers hold into an archive, from which a restore then
// continues. It changes no disk. See journal/decisions/one-way-to-discard-history.md.
package diskimport

import (
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/localpath"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/replica/store"
)

// disk is the data directory of a stopped broker.
type disk struct {
	*store.Stopped
	directory string
}

// Disks is a set of data directories that belong to different brokers of one cluster and restore.
type Disks struct {
	cluster *config.Cluster
	disks   []disk
	locks   []io.Closer
}

// Open reads the logs in directories. No broker can start on them before Close.
func Open(cluster *config.Cluster, directories []string) (*Disks, error) {
	d := &Disks{cluster: cluster, disks: make([]disk, len(directories))}
	if err := d.readLogs(directories); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Disks) readLogs(directories []string) error {
	for _, directory := range directories {
		lock, err := lockDisk(directory)
		if err != nil {
			return err
		}
		d.locks = append(d.locks, lock)
	}
	var readers errgroup.Group
	for index, directory := range directories {
		readers.Go(func() error {
			stopped, err := store.ReadStopped(directory)
			if err != nil {
				return fmt.Errorf("the log of %s is unreadable, so omit that disk: %w", directory, err)
			}
			d.disks[index] = disk{stopped, directory}
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	return d.checkOwners()
}

func lockDisk(directory string) (io.Closer, error) {
	if err := localpath.Check(directory); err != nil {
		return nil, err
	}
	if err := errors.Join(config.CheckRestoreFinished(directory), checkExportFinished(directory)); err != nil {
		return nil, err
	}
	return store.LockStopped(directory)
}

func (d *Disks) checkOwners() error {
	for index, next := range d.disks {
		if len(next.Groups) != int(d.cluster.ShardCount) {
			return fmt.Errorf("%s has %d shards, but %s has shard_count = %d", next.directory, len(next.Groups), config.FileName, d.cluster.ShardCount)
		}
		for _, earlier := range d.disks[:index] {
			if earlier.ClusterID != next.ClusterID {
				return fmt.Errorf("%s and %s belong to different clusters or restores; import the disks of only one", earlier.directory, next.directory)
			}
			if earlier.Node == next.Node {
				return fmt.Errorf("%s and %s are both disks of broker %d; pass only the later one", earlier.directory, next.directory, next.Node)
			}
		}
	}
	return nil
}

// Close releases the locks.
func (d *Disks) Close() (err error) {
	for _, lock := range d.locks {
		err = errors.Join(err, lock.Close())
	}
	return err
}
