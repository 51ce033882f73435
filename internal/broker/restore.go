package broker

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica"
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
// shards, and records these brokers as the founders.
func FormatRestored(cluster *config.Cluster, shards []*ledger.Shard) error {
	if err := replaceFounders(cluster); err != nil {
		return err
	}
	snapshots := make([]*ledger.Snapshot, len(shards))
	for id, state := range shards {
		snapshots[id] = state.Snapshot()
		defer snapshots[id].Release()
	}
	getState := func(group replica.GroupID) io.WriterTo { return snapshots[group] }
	var formats errgroup.Group
	for _, founder := range cluster.Broker.Founders {
		formats.Go(func() error {
			if err := RemoveRuntimeRecord(cluster, founder.ID); err != nil {
				return err
			}
			return replica.FormatWithState(cluster.DataDirectory(founder.ID), replica.NodeID(founder.ID), buildLayout(cluster), getState)
		})
	}
	return formats.Wait()
}
