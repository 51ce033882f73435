package control

import (
	"context"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// readSnapshot answers from a current snapshot of shard, off the apply goroutine. The broker must lead shard.
func readSnapshot[Result any](c *Service, shard uint16, read func(*ledger.Snapshot) (Result, *protocol.Error)) (answer wire.ControlAnswer[Result]) {
	var snapshot *ledger.Snapshot
	if snapshot, answer.Failure = c.TakeSnapshot(shard); answer.Failure == nil {
		defer snapshot.Release()
		answer.Result, answer.Failure = read(snapshot)
	}
	return answer
}

// ReadClosedPeriods implements adminserver.BillingBackend.
func (c *Service) ReadClosedPeriods(ctx context.Context, shard uint16) ([]ledger.ClosedPeriod, *protocol.Error) {
	return queryLeader(ctx, c, shard, readClosedPeriodsMethod, shard)
}

var readClosedPeriodsMethod = defineControlMethod("ReadClosedPeriods", func(_ context.Context, c *Service, shard uint16) wire.ControlAnswer[[]ledger.ClosedPeriod] {
	return readSnapshot(c, shard, func(snapshot *ledger.Snapshot) ([]ledger.ClosedPeriod, *protocol.Error) {
		return snapshot.ClosedPeriods(), nil
	})
})

// ReadBillCredits implements adminserver.BillingBackend.
func (c *Service) ReadBillCredits(ctx context.Context, query admin.BillCreditQuery) (*admin.BillCreditPage, *protocol.Error) {
	return queryLeader(ctx, c, query.Shard, readBillCreditsMethod, query)
}

var readBillCreditsMethod = defineControlMethod("ReadBillCredits", func(_ context.Context, c *Service, query admin.BillCreditQuery) wire.ControlAnswer[*admin.BillCreditPage] {
	return readSnapshot(c, query.Shard, func(snapshot *ledger.Snapshot) (*admin.BillCreditPage, *protocol.Error) {
		credits, nextOffset, err := snapshot.ListBillCredits(query.Period, query.Offset, admin.MaxBillCreditsPerPage)
		if err != nil {
			return nil, protocol.Errorf(protocol.CodeConflict, "%v", err)
		}
		return &admin.BillCreditPage{Credits: append([]ledger.BillCredit{}, credits...), NextOffset: nextOffset}, nil
	})
})

// ReadEscrow implements adminserver.BillingBackend.
func (c *Service) ReadEscrow(ctx context.Context, account payword.AccountID) (*admin.Escrow, *protocol.Error) {
	return queryLeader(ctx, c, account.Shard(c.Cluster.ShardCount), readEscrowMethod, account)
}

var readEscrowMethod = defineControlMethod("ReadEscrow", func(_ context.Context, c *Service, account payword.AccountID) wire.ControlAnswer[*admin.Escrow] {
	return readSnapshot(c, account.Shard(c.Cluster.ShardCount), func(snapshot *ledger.Snapshot) (*admin.Escrow, *protocol.Error) {
		balance, chains := snapshot.ReadEscrow(account)
		return &admin.Escrow{ID: account, Balance: balance, Chains: chains}, nil
	})
})
