package broker

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/internal/storage/references"
)

// CheckRestoreTargets returns an error if any broker of cluster has data in the
// cluster directory, other than that of an unfinished restore.
func CheckRestoreTargets(cluster *config.Cluster) error {
	for _, node := range cluster.Brokers {
		files, err := os.ReadDir(cluster.DataDirectory(node.ID))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if len(files) > 0 && !slices.ContainsFunc(files, func(file fs.DirEntry) bool { return file.Name() == config.RestoreStagingName }) {
			return fmt.Errorf("%s is not empty: stop every broker and move its data directory away first", cluster.DataDirectory(node.ID))
		}
	}
	return nil
}

// replaceFounders makes the listed brokers the founders.
// The original founders may have been removed since.
func replaceFounders(cluster *config.Cluster) {
	previous := cluster.Broker.Founders
	cluster.Broker.Founders = nil
	cluster.RecordFounders()
	for index := range cluster.Broker.Founders {
		founder := &cluster.Broker.Founders[index]
		founder.Spare = slices.ContainsFunc(previous, func(other config.Founder) bool { return other.ID == founder.ID && other.Spare })
	}
}

// FormatRestored creates the disk of every broker of cluster with the state of shards and the files in stores and
// spills. It then saves restore, and these brokers as the founders, in the configuration. No disk starts before that.
func FormatRestored(cluster *config.Cluster, restore config.Restore, shards []*history.Recorder, stores []history.Store, spills []references.Store) error {
	if err := CheckRestoreTargets(cluster); err != nil {
		return err
	}
	replaceFounders(cluster)
	for _, founder := range cluster.Broker.Founders {
		if err := errors.Join(RemoveRuntimeRecord(cluster, founder.ID), prepareRestoredDisk(cluster.DataDirectory(founder.ID))); err != nil {
			return err
		}
	}
	cluster.SetRestore(restore)
	snapshots := make([]*history.Snapshot, len(shards))
	for id, state := range shards {
		snapshots[id] = state.Snapshot()
		defer snapshots[id].Release()
	}
	var formats errgroup.Group
	for _, founder := range cluster.Broker.Founders {
		formats.Go(func() error {
			var hosted sync.Map
			directory := cluster.DataDirectory(founder.ID)
			staging := filepath.Join(directory, config.RestoreStagingName)
			err := replica.FormatWithState(staging, replica.NodeID(founder.ID), buildLayout(cluster), func(group replica.GroupID) io.WriterTo {
				hosted.Store(int(group), true)
				return snapshots[group]
			})
			if err != nil {
				return err
			}
			index := shardstate.NewIndex(directory, slog.Default())
			var copies errgroup.Group
			copies.SetLimit(max(1, runtime.GOMAXPROCS(0)/len(cluster.Broker.Founders)))
			for id, state := range shards {
				if _, isHosted := hosted.Load(id); isHosted {
					copies.Go(func() error { return copyShardFiles(directory, index, uint16(id), state, stores[id], spills[id]) })
				}
			}
			if err := errors.Join(copies.Wait(), index.Close()); err != nil {
				return err
			}
			return errors.Join(moveContent(staging, directory), durable.WriteFile(filepath.Join(directory, restoreIDName), []byte(restore.ID)))
		})
	}
	if err := formats.Wait(); err != nil {
		return err
	}
	if err := cluster.Save(); err != nil {
		return err
	}
	if hasFinished, err := FinishRestore(cluster); !hasFinished || err != nil {
		return errors.Join(err, errors.New("the restored disks are not all complete"))
	}
	return nil
}

// copyShardFiles copies the history and the spills of shard into dataDirectory, and adds the spills to index.
func copyShardFiles(dataDirectory string, index *references.Index, shard uint16, state *history.Recorder, store history.Store, spills references.Store) error {
	if err := store.CopyTo(shardstate.LocateHistory(dataDirectory, shard), state.GetCatalog()); err != nil {
		return err
	}
	if err := spills.CopyTo(shardstate.LocateSpills(dataDirectory, shard), state.Ledger.ListSpills()); err != nil {
		return err
	}
	return indexSpills(index, dataDirectory, shard, state.Ledger)
}

// restoreIDName is the file in which a complete restored disk has its config.Restore.ID.
const restoreIDName = "restore-id"

// FinishRestore releases the disks of the restore that the configuration records, if all are complete.
// It reports whether any was still refused. Some may be in use by then, so they must not be created again.
func FinishRestore(cluster *config.Cluster) (hasFinished bool, err error) {
	for _, node := range cluster.Brokers {
		if id, err := os.ReadFile(filepath.Join(cluster.DataDirectory(node.ID), restoreIDName)); err != nil || string(id) != cluster.Restore.ID {
			return false, nil
		}
	}
	for _, node := range cluster.Brokers {
		if directory := cluster.DataDirectory(node.ID); config.CheckRestoreFinished(directory) != nil {
			hasFinished, err = true, errors.Join(err, os.Remove(filepath.Join(directory, config.RestoreStagingName)), durable.SyncDirectory(directory))
		}
	}
	return hasFinished, err
}

// spillsPerBatch bounds the memory of indexSpills.
const spillsPerBatch = 96

// indexSpills adds the spills of shard in dataDirectory to index. After a restore no
// broker has an index, so all deposits would be refused until one has built it.
func indexSpills(index *references.Index, dataDirectory string, shard uint16, state *ledger.Shard) (err error) {
	spills := references.NewSpillSet(shard, state)
	spills.Store, spills.Index = shardstate.LocateSpills(dataDirectory, shard), index
	for backlog := 1; backlog > 0 && err == nil; {
		backlog, err = spills.UpdateIndex(spillsPerBatch)
	}
	return err
}

// prepareRestoredDisk leaves directory with only an empty staging directory. The latter is
// inside it, because directory may be a mount point, and exists throughout.
func prepareRestoredDisk(directory string) error {
	staging := filepath.Join(directory, config.RestoreStagingName)
	err := durable.MakeDirectory(staging)
	for _, parent := range []string{staging, directory} {
		files, listErr := os.ReadDir(parent)
		err = errors.Join(err, listErr)
		for _, file := range files {
			if path := filepath.Join(parent, file.Name()); path != staging {
				err = errors.Join(err, os.RemoveAll(path))
			}
		}
	}
	return err
}

func moveContent(source, destination string) error {
	files, err := os.ReadDir(source)
	for _, file := range files {
		err = errors.Join(err, os.Rename(filepath.Join(source, file.Name()), filepath.Join(destination, file.Name())))
	}
	return errors.Join(err, durable.SyncDirectory(destination))
}
