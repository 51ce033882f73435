package broker

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/internal/storage/references"
)

// CheckRestoreTargets returns an error if any broker of cluster has data in the
// cluster directory.
func CheckRestoreTargets(cluster *config.Cluster) error {
	for _, node := range cluster.Brokers {
		files, err := os.ReadDir(cluster.DataDirectory(node.ID))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if len(files) > 0 {
			return fmt.Errorf("%s is not empty: stop every broker and move its data directory away first", cluster.DataDirectory(node.ID))
		}
	}
	return nil
}

// replaceFounders makes the listed brokers the founders, and saves any change.
// The original founders may have been removed since.
func replaceFounders(cluster *config.Cluster) error {
	previous := cluster.Broker.Founders
	cluster.Broker.Founders = nil
	cluster.RecordFounders()
	for index := range cluster.Broker.Founders {
		founder := &cluster.Broker.Founders[index]
		founder.Spare = slices.ContainsFunc(previous, func(other config.Founder) bool { return other.ID == founder.ID && other.Spare })
	}
	if slices.Equal(previous, cluster.Broker.Founders) {
		return nil
	}
	return cluster.Save()
}

// FormatRestored creates the disk of every broker of cluster with the state of
// shards and the files in stores and spills, and records these brokers as the founders.
func FormatRestored(cluster *config.Cluster, shards []*history.Recorder, stores []history.Store, spills []references.Store) error {
	if err := replaceFounders(cluster); err != nil {
		return err
	}
	snapshots := make([]*history.Snapshot, len(shards))
	for id, state := range shards {
		snapshots[id] = state.Snapshot()
		defer snapshots[id].Release()
	}
	var formats errgroup.Group
	for _, founder := range cluster.Broker.Founders {
		formats.Go(func() error {
			if err := RemoveRuntimeRecord(cluster, founder.ID); err != nil {
				return err
			}
			var hosted sync.Map
			directory := cluster.DataDirectory(founder.ID)
			err := replica.FormatWithState(directory, replica.NodeID(founder.ID), buildLayout(cluster), func(group replica.GroupID) io.WriterTo {
				hosted.Store(int(group), true)
				return snapshots[group]
			})
			for id, state := range shards {
				if _, isHosted := hosted.Load(id); isHosted && err == nil {
					err = errors.Join(stores[id].CopyTo(shardstate.LocateHistory(directory, uint16(id)), state.GetCatalog()),
						spills[id].CopyTo(shardstate.LocateSpills(directory, uint16(id)), state.Ledger.ListSpills()))
				}
			}
			return err
		})
	}
	return formats.Wait()
}
