package broker

import (
	"context"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/protocol"
)

// deliveryShard keeps the viewers' reports.
const deliveryShard = 0

var _ = defineGatewayMethod(wire.MethodReportDeliveries, func(ctx context.Context, b *broker, deliveries []op.Delivery) (struct{}, *protocol.Error) {
	_, failure := b.callShard(ctx, deliveryShard, &op.ReportDeliveries{Deliveries: deliveries})
	return struct{}{}, failure
})

type usageQuery struct {
	Shard             uint16
	FirstDay, LastDay int64
}

// ReadUsage implements adminserver.FeedBackend.
func (b *broker) ReadUsage(ctx context.Context, shard uint16, firstDay, lastDay int64) (*history.Usage, *protocol.Error) {
	return queryLeader(ctx, b, shard, readUsageMethod, usageQuery{shard, firstDay, lastDay})
}

var readUsageMethod = defineControlMethod("ReadUsage", func(_ context.Context, b *broker, query usageQuery) (answer shardAnswer[*history.Usage]) {
	if answer.Failure = b.confirmLeadership(query.Shard); answer.Failure == nil {
		answer.Result = b.shards[query.Shard].history.ReadUsage(query.FirstDay, query.LastDay)
	}
	return answer
})
