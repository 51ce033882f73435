package control

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
)

const frozenPollInterval = 2 * time.Second

// publishFrozenAccounts passes the frozen accounts of the shards that the broker leads to the
// gateways, until ctx ends.
func (c *Service) publishFrozenAccounts(ctx context.Context) {
	type version struct{ servingChanges, revision uint64 }
	publisher, published := tracker.NewFrozenPublisher(c.Tracker), make([]version, len(c.Shards))
	for pacing.WaitForAlignedTime(ctx, frozenPollInterval) {
		for _, s := range c.Shards {
			previous, current := published[s.ID], version{s.GetServingChanges(), s.Ledger.FrozenRevision()}
			if published[s.ID] = current; current.servingChanges != previous.servingChanges {
				// Another leader may have published since, so equal pages must be sent again too.
				publisher.WithdrawShard(s.ID)
			}
			if current == previous || !s.IsServing() {
				continue
			}
			if omittedCount := publisher.PublishShard(s.ID, s.ShardCount, s.Ledger.ListFrozen(), c.Clock.Now()); omittedCount > 0 {
				c.Logger.Error("the shard has more frozen accounts than gateways can exclude from swarms", "shard", s.ID, "omitted_count", omittedCount)
			}
		}
		publisher.SendPages()
	}
}
