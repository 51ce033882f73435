package control

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

const (
	// frozenPollInterval is short because a gateway that has just started defers tickets until it has the pages.
	frozenPollInterval = 200 * time.Millisecond
	// pollsPerRevisionCheck limits how often a ledger is locked, and how often a series of freezes causes its accounts to be listed.
	pollsPerRevisionCheck = 10
)

// newLeadershipCheck returns a tracker.FrozenPublisher.ConfirmLeadership. Each call that returns
// false starts a read, which succeeds only if a majority still follows this broker.
func newLeadershipCheck(shardCount int, read func(replica.GroupID, func(error))) func(uint16, time.Time) bool {
	// confirmedAt holds, for each shard, the start time of its last successful read.
	confirmedAt := make([]atomic.Pointer[time.Time], shardCount)
	return func(shard uint16, since time.Time) bool {
		if last := confirmedAt[shard].Load(); last != nil && !last.Before(since) {
			return true
		}
		startedAt := time.Now()
		read(replica.GroupID(shard), func(err error) {
			if err == nil {
				confirmedAt[shard].Store(&startedAt)
			}
		})
		return false
	}
}

// publishFrozenAccounts passes the frozen accounts of the shards that the broker leads to the
// gateways, until ctx ends.
func (c *Service) publishFrozenAccounts(ctx context.Context) {
	type version struct{ servingChanges, revision uint64 }
	publisher, published := tracker.NewFrozenPublisher(c.Tracker), make([]version, len(c.Shards))
	publisher.ConfirmLeadership = newLeadershipCheck(len(c.Shards), c.Node.Read)
	for pollCount := 0; pacing.WaitForAlignedTime(ctx, frozenPollInterval); pollCount++ {
		for _, s := range c.Shards {
			previous, servingChanges := published[s.ID], s.GetServingChanges()
			if servingChanges == previous.servingChanges && pollCount%pollsPerRevisionCheck != 0 {
				continue
			}
			current := version{servingChanges, s.Ledger.FrozenRevision()}
			if published[s.ID] = current; current.servingChanges != previous.servingChanges {
				// Another leader may have published since, so equal pages must be sent again too.
				publisher.WithdrawShard(s.ID)
			}
			if current == previous || !s.IsServing() {
				continue
			}
			status := s.Ledger.Status()
			position := wire.NewFrozenPosition(status.Generation, status.EntryCount)
			if omittedCount := publisher.PublishShard(s.ID, s.ShardCount, s.Ledger.ListFrozen(), position, c.Clock.Now()); omittedCount > 0 {
				c.Logger.Error("the shard has more frozen accounts than gateways can exclude from swarms", "shard", s.ID, "omitted_count", omittedCount)
			}
		}
		publisher.SendPages()
	}
}
