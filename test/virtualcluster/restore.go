package virtualcluster

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"os"
	"testing/synctest"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker"
	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/protocol"
)

// ShardBackup is the state of one shard at one time.
type ShardBackup struct {
	position ledger.Position
	snapshot []byte
	events   []ledger.Event
}

// Backup has the state of each shard. A test may combine the shards of several backups, as in an archive whose shards end at different times.
type Backup [ShardCount]ShardBackup

// BackUp returns the current state of every shard.
func (c *Cluster) BackUp() (backup Backup) {
	synctest.Wait()
	for id, shard := range c.shards {
		snapshot := shard.History.Snapshot()
		var encoded bytes.Buffer
		testutil.Must(snapshot.WriteTo(&encoded))
		backup[id] = ShardBackup{position: snapshot.Position(), snapshot: encoded.Bytes(), events: c.ListEvents(shard.ID)}
		snapshot.Release()
	}
	return backup
}

// Restore stops all services, restores the broker from an archive of backup, and starts them again.
// Two restores of one backup start the same generation, as from two copies of an archive and the configuration.
func (c *Cluster) Restore(backup Backup) {
	c.stopServices()
	testutil.RequireNoError(c.t, os.RemoveAll(c.Config.DataDirectory(brokerID)))
	writer := testutil.Must(archive.OpenWriter(c.t.TempDir(), c.Config.ID, ShardCount))
	defer writer.Close()
	writer.Logger = slog.New(slog.DiscardHandler)
	testutil.RequireNoError(c.t, writer.Fetch(c.t.Context(), backupSource{backup: &backup}))

	// The services of the next history get their own configuration, since the stopped ones may still read theirs.
	c.Config = testutil.Must(config.Load(c.Config.Directory))
	restored, err := writer.Restore(c.t.Context(), archive.RestoreOptions{
		AcceptDataLoss: true, // A Backup lacks the files for statements.
		EditMetadata:   func(record []byte) ([]byte, error) { return settings.AdaptToRestore(record, c.Config) },
	})
	testutil.RequireNoError(c.t, err)
	if !restored.Audit.Balanced {
		c.t.Errorf("the restored ledger fails its audit: %q", restored.Audit.Violations)
	}
	restore := config.Restore{Generation: restored.Generation, ID: restored.ID}
	testutil.RequireNoError(c.t, broker.FormatRestored(c.Config, restore, restored.Shards, restored.Stores, restored.Spills))
	c.mutex.Lock()
	for id := range backup {
		c.events[id] = backup[id].events
	}
	c.mutex.Unlock()
	c.startServices()
}

// backupSource is an archive.Source with only the snapshots of a Backup.
type backupSource struct {
	archive.Source
	backup *Backup
}

func (s backupSource) ReadEntries(_ context.Context, shard uint16, after ledger.Position) ([]byte, *ledger.Position, error) {
	if after != s.backup[shard].position {
		return nil, nil, protocol.NewError(protocol.CodeNotFound)
	}
	return nil, &after, nil
}

func (s backupSource) ReadSnapshot(_ context.Context, shard uint16, consume func(ledger.Position, io.Reader) error) error {
	return consume(s.backup[shard].position, bytes.NewReader(s.backup[shard].snapshot))
}

func (backupSource) ReadRecentItems(context.Context, uint16, ledger.Position) ([]byte, error) {
	return nil, protocol.NewError(protocol.CodeNotFound)
}
