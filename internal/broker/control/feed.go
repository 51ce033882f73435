package control

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/storage/feed"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/protocol"
)

// spoolFlushInterval bounds only memory: a read of the feed flushes first, and a
// restart applies the unflushed entries again.
const spoolFlushInterval = time.Second

// flushSpools runs until ctx ends, and then closes the spools.
func (c *Service) flushSpools(ctx context.Context) {
	ticker := time.NewTicker(spoolFlushInterval)
	defer ticker.Stop()
	for write, stopped := (*feed.Spool).Flush, false; !stopped; {
		select {
		case <-ctx.Done():
			write, stopped = (*feed.Spool).Close, true
		case <-ticker.C:
		}
		for _, s := range c.Shards {
			if err := write(s.Spool); err != nil {
				c.Logger.Error("feed cannot be written", "shard", s.ID, "error", err)
			}
		}
	}
}

// readLinearizably calls read on the shard's apply goroutine, after a ReadIndex barrier.
func (c *Service) readLinearizably(shard uint16, read func(*ledger.Shard)) *protocol.Error {
	done := make(chan error, 1)
	c.Node.Read(replica.GroupID(shard), func(err error) {
		if err == nil {
			read(c.Shards[shard].Ledger)
		}
		done <- err
	})
	if err := <-done; err != nil {
		return protocol.Errorf(shardstate.ClassifyReplicaError(err), "broker %d: %v", c.BrokerID, err)
	}
	return nil
}

// ReadPosition implements adminserver.FeedBackend.
func (c *Service) ReadPosition(shard uint16) (position ledger.Position, failure *protocol.Error) {
	failure = c.readLinearizably(shard, func(state *ledger.Shard) { position = state.Position() })
	return position, failure
}

// TakeArchiveSnapshot implements adminserver.FeedBackend.
func (c *Service) TakeArchiveSnapshot(shard uint16) (snapshot *history.Snapshot, failure *protocol.Error) {
	if failure = c.readLinearizably(shard, func(*ledger.Shard) { snapshot = c.Shards[shard].History.Snapshot() }); failure == nil {
		snapshot.RemoveTexts()
	}
	return snapshot, failure
}

// TakeSnapshot is a linearizable read. It fails unless the broker leads shard.
func (c *Service) TakeSnapshot(shard uint16) (snapshot *ledger.Snapshot, failure *protocol.Error) {
	failure = c.readLinearizably(shard, func(state *ledger.Shard) { snapshot = state.Snapshot() })
	return snapshot, failure
}

// ReadSpool implements adminserver.FeedBackend.
func (c *Service) ReadSpool(shard uint16, after ledger.Position) ([]byte, error) {
	spool := c.Shards[shard].Spool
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
func (c *Service) ListAdminAddresses(ctx context.Context) (addresses []string) {
	for _, answer := range getAdminAddressMethod.callEach(ctx, c, c.listMembers(), struct{}{}) {
		if answer.err == nil {
			addresses = append(addresses, answer.result)
		}
	}
	return addresses
}
