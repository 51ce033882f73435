package shardstate

import (
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/novellastream/chunkpay/internal/broker/trace"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/storage/feed"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/internal/storage/references"
)

// OpenAll returns an empty copy of each shard of cluster, with its files under dataDirectory.
func OpenAll(cluster *config.Cluster, dataDirectory string, logger *slog.Logger) (shards []*Shard, err error) {
	maxSpoolSize := int64(cluster.Broker.FeedRetentionMiB) << 20 / int64(cluster.ShardCount)
	index, recorder := NewIndex(dataDirectory, logger), trace.NewRecorder()
	for id := range cluster.ShardCount {
		s := New(id, cluster.ShardCount)
		s.Trace = recorder
		s.History.Store, s.References.Store, s.References.Index = LocateHistory(dataDirectory, id), LocateSpills(dataDirectory, id), index
		if s.Spool, err = feed.OpenSpool(locateSpool(dataDirectory, id), maxSpoolSize); err != nil {
			return nil, err
		}
		shards = append(shards, s)
	}
	return shards, nil
}

// NewIndex returns the index of the spilled references of all shards.
func NewIndex(dataDirectory string, logger *slog.Logger) *references.Index {
	return references.NewIndex(filepath.Join(dataDirectory, "references", "index"), logger)
}

func formatShardName(id uint16) string { return fmt.Sprintf("shard-%04d", id) }

// ListShardDirectories returns the directories with the feed, the history or the references of a shard.
func ListShardDirectories(dataDirectory string) ([]string, error) {
	names, err := fs.Glob(os.DirFS(dataDirectory), "*/shard-*")
	for index, name := range names {
		names[index] = filepath.Join(dataDirectory, name)
	}
	return names, err
}

func locateSpool(dataDirectory string, shard uint16) string {
	return filepath.Join(dataDirectory, "feed", formatShardName(shard))
}

// OpenSpoolForReading returns the feed of shard on the disk of a stopped broker.
func OpenSpoolForReading(dataDirectory string, shard uint16) (*feed.Log, error) {
	return feed.OpenLog(locateSpool(dataDirectory, shard), feed.LogOptions{IsExpendable: true})
}

// LocateHistory returns the history files of shard.
func LocateHistory(dataDirectory string, shard uint16) history.Store {
	return history.Store{Directory: filepath.Join(dataDirectory, "history", formatShardName(shard))}
}

// LocateSpills returns the spilled references of shard.
func LocateSpills(dataDirectory string, shard uint16) references.Store {
	return references.Store{Directory: filepath.Join(dataDirectory, "references", formatShardName(shard))}
}
