package control

import (
	"context"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/delivery"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// deliveryShard keeps the viewers' reports.
const deliveryShard = 0

// titleFilter sees all reports, because gateways send them to the first broker that they reach.
var titleFilter delivery.TitleFilter

var _ = defineGatewayMethod(wire.MethodReportDeliveries, func(ctx context.Context, c *Service, deliveries []delivery.Delivery) (struct{}, *protocol.Error) {
	if failure := validateDeliveries(deliveries); failure != nil {
		return struct{}{}, failure
	}
	titleFilter.ClearExcessTitles(deliveries, c.Clock.Now())
	request := &op.Request{Operation: delivery.BuildOperation(deliveries)}
	return struct{}{}, c.ReportRouter.Call(ctx, deliveryShard, payword.AccountID{}, request, new(op.Outcome))
})

var _ = defineGatewayMethod(wire.MethodReportPlayback, func(ctx context.Context, c *Service, rows []op.Playback) (struct{}, *protocol.Error) {
	if count := len(delivery.SelectPlaybackBatch(rows)); count < len(rows) {
		return struct{}{}, protocol.Errorf(protocol.CodeTooLarge, "only %d of %d rows fit in %d bytes", count, len(rows), op.MaxPayloadSize)
	}
	request := &op.Request{Operation: &op.ReportPlayback{Rows: rows}}
	return struct{}{}, c.ReportRouter.Call(ctx, deliveryShard, payword.AccountID{}, request, new(op.Outcome))
})

// validateDeliveries clears each invalid title, and refuses deliveries that exceed one operation.
// An invalid title is no reason to refuse, because the gateway would repeat the batch forever.
func validateDeliveries(deliveries []delivery.Delivery) *protocol.Error {
	for index := range deliveries {
		if protocol.ValidateTitle(deliveries[index].Title) != nil {
			deliveries[index].Title = ""
		}
	}
	if count := len(delivery.SelectBatch(deliveries)); count < len(deliveries) {
		return protocol.Errorf(protocol.CodeTooLarge, "only %d of %d deliveries fit in %d bytes", count, len(deliveries), op.MaxPayloadSize)
	}
	return nil
}

type usageQuery struct {
	Shard             uint16
	FirstDay, LastDay int64
}

// ReadUsage implements adminserver.FeedBackend.
func (h *historyReader) ReadUsage(ctx context.Context, shard uint16, firstDay, lastDay int64) (*history.Usage, *protocol.Error) {
	return queryLeader(ctx, h.members, shard, readUsageMethod, usageQuery{shard, firstDay, lastDay})
}

var readUsageMethod = defineControlMethod("ReadUsage", func(_ context.Context, c *Service, query usageQuery) (answer wire.ControlAnswer[*history.Usage]) {
	if answer.Failure = c.local.confirmLeadership(query.Shard); answer.Failure == nil {
		answer.Result = c.Shards[query.Shard].History.ReadUsage(query.FirstDay, query.LastDay)
		answer.Failure = c.Shards[query.Shard].RefuseRepairableGaps(answer.Result.Gaps)
	}
	return answer
})
