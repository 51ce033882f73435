package broker

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
)

const frozenPollInterval = 2 * time.Second

// publishFrozenAccounts passes the frozen accounts of the shards that b leads to the
// gateways, until ctx ends.
func (b *broker) publishFrozenAccounts(ctx context.Context) {
	type version struct{ servingChanges, revision uint64 }
	publisher, published := tracker.NewFrozenPublisher(b.tracker), make([]version, len(b.shards))
	for pacing.WaitForAlignedTime(ctx, frozenPollInterval) {
		for _, s := range b.shards {
			previous, current := published[s.id], version{s.servingChanges.Load(), s.ledger.FrozenRevision()}
			if published[s.id] = current; current.servingChanges != previous.servingChanges {
				// Another leader may have published since, so equal pages must be sent again too.
				publisher.WithdrawShard(s.id)
			}
			if current == previous || !s.isServing() {
				continue
			}
			if omittedCount := publisher.PublishShard(s.id, s.shardCount, s.ledger.ListFrozen(), b.clock.Now()); omittedCount > 0 {
				b.logger.Error("the shard has more frozen accounts than gateways can exclude from swarms", "shard", s.id, "omitted_count", omittedCount)
			}
		}
		publisher.SendPages()
	}
}
