package control

import (
	"context"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/internal/storage/references"
	"github.com/novellastream/chunkpay/protocol"
)

// ReadIssuance implements adminserver.IssuanceBackend.
func (b *billingReader) ReadIssuance(ctx context.Context, shard uint16) (ledger.Issuance, *protocol.Error) {
	return queryLeader(ctx, b.members, shard, readIssuanceMethod, shard)
}

var readIssuanceMethod = defineControlMethod("ReadIssuance", func(_ context.Context, c *Service, shard uint16) (answer wire.ControlAnswer[ledger.Issuance]) {
	var status ledger.Status
	answer.Failure = c.local.readLinearizably(shard, func(state *ledger.Shard) { status = state.Status() })
	if answer.Failure == nil && status.Version < op.Version5 {
		answer.Failure = protocol.Errorf(protocol.CodeUnavailable, "shard %d is not yet at ledger version %d", shard, op.Version5)
	}
	answer.Result = status.Issuance
	return answer
})

// ReadBatches implements adminserver.IssuanceBackend.
func (b *billingReader) ReadBatches(ctx context.Context, query admin.BatchQuery) ([]ledger.BatchSummary, *protocol.Error) {
	return queryLeader(ctx, b.members, query.Shard, readBatchesMethod, query)
}

var readBatchesMethod = defineControlMethod("ReadBatches", func(_ context.Context, c *Service, query admin.BatchQuery) wire.ControlAnswer[[]ledger.BatchSummary] {
	return readSnapshot(c.local, query.Shard, func(snapshot *ledger.Snapshot) ([]ledger.BatchSummary, *protocol.Error) {
		if len(query.IDs) == 0 {
			return snapshot.ListLatestBatches(admin.MaxListedBatches), nil
		}
		return snapshot.ListBatches(query.IDs), nil
	})
})

// ReadBatchPage implements adminserver.IssuanceBackend.
func (b *billingReader) ReadBatchPage(ctx context.Context, query admin.BatchPageQuery) (ledger.BatchPage, *protocol.Error) {
	return queryLeader(ctx, b.members, query.Shard, readBatchPageMethod, query)
}

var readBatchPageMethod = defineControlMethod("ReadBatchPage", func(_ context.Context, c *Service, query admin.BatchPageQuery) wire.ControlAnswer[ledger.BatchPage] {
	return readSnapshot(c.local, query.Shard, func(snapshot *ledger.Snapshot) (ledger.BatchPage, *protocol.Error) {
		page, err := snapshot.ReadBatchPage(query.ID, query.Offset, func(spills []ledger.Spill, index int) ([]byte, error) {
			return c.Shards[query.Shard].References.ReadNamedFile(references.FormatName(index, spills[index].Checksum))
		})
		if err != nil {
			return page, protocol.Errorf(protocol.CodeUnavailable, "broker %d cannot read the rows of batch %v: %v", c.BrokerID, query.ID, err)
		}
		return page, nil
	})
})
