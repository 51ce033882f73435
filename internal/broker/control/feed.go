package control

import (
	"context"
	"log/slog"
	"time"

	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/feed"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/protocol"
)

// spoolFlushInterval bounds only memory: a read of the feed flushes first, and a
// restart applies the unflushed entries again.
const spoolFlushInterval = time.Second

// feedReader serves the applied entries and snapshots that a backup copies.
type feedReader struct {
	logger  *slog.Logger
	shards  []*shardstate.Shard
	local   *localShards
	members *memberDirectory
}

// flushSpools runs until ctx ends, and then closes the spools.
func (f *feedReader) flushSpools(ctx context.Context) {
	ticker := time.NewTicker(spoolFlushInterval)
	defer ticker.Stop()
	for write, stopped := (*feed.Spool).Flush, false; !stopped; {
		select {
		case <-ctx.Done():
			write, stopped = (*feed.Spool).Close, true
		case <-ticker.C:
		}
		for _, s := range f.shards {
			if err := write(s.Spool); err != nil {
				f.logger.Error("feed cannot be written", "shard", s.ID, "error", err)
			}
		}
	}
}

// ReadPosition implements adminserver.FeedBackend.
func (f *feedReader) ReadPosition(shard uint16) (position ledger.Position, failure *protocol.Error) {
	failure = f.local.readLinearizably(shard, func(state *ledger.Shard) { position = state.Position() })
	return position, failure
}

// TakeArchiveSnapshot implements adminserver.FeedBackend.
func (f *feedReader) TakeArchiveSnapshot(shard uint16) (snapshot *history.Snapshot, failure *protocol.Error) {
	if failure = f.local.readLinearizably(shard, func(*ledger.Shard) { snapshot = f.shards[shard].History.Snapshot() }); failure == nil {
		snapshot.RemoveTexts()
	}
	return snapshot, failure
}

// ReadSpool implements adminserver.FeedBackend.
func (f *feedReader) ReadSpool(shard uint16, after ledger.Position) ([]byte, error) {
	spool := f.shards[shard].Spool
	if err := spool.Flush(); err != nil {
		return nil, err
	}
	return spool.Read(after)
}

var getAdminAddressMethod = defineControlMethod("GetAdminAddress", func(_ context.Context, c *Service, _ struct{}) string {
	self, _ := c.Cluster.FindNode(c.Network.Identity) // Run has found it
	return self.AdminAddress
})

// ListAdminAddresses implements adminserver.FeedBackend.
func (f *feedReader) ListAdminAddresses(ctx context.Context) (addresses []string) {
	for _, answer := range getAdminAddressMethod.callEach(ctx, f.members, f.members.listMembers(), struct{}{}) {
		if answer.err == nil {
			addresses = append(addresses, answer.result)
		}
	}
	return addresses
}
