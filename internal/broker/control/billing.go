package control

import (
	"context"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// readSnapshot answers from a current snapshot of shard, off the apply goroutine. The broker must lead shard.
func readSnapshot[Result any](l *localShards, shard uint16, read func(*ledger.Snapshot) (Result, *protocol.Error)) (answer wire.ControlAnswer[Result]) {
	var snapshot *ledger.Snapshot
	if snapshot, answer.Failure = l.TakeSnapshot(shard); answer.Failure == nil {
		defer snapshot.Release()
		answer.Result, answer.Failure = read(snapshot)
	}
	return answer
}

// billingReader reads periods, bill credits and escrow from the leader of a shard.
type billingReader struct {
	cluster *config.Cluster
	members *memberDirectory
}

// ReadClosedPeriods implements adminserver.BillingBackend.
func (b *billingReader) ReadClosedPeriods(ctx context.Context, shard uint16) ([]ledger.ClosedPeriod, *protocol.Error) {
	return queryLeader(ctx, b.members, shard, readClosedPeriodsMethod, shard)
}

var readClosedPeriodsMethod = defineControlMethod("ReadClosedPeriods", func(_ context.Context, c *Service, shard uint16) wire.ControlAnswer[[]ledger.ClosedPeriod] {
	return readSnapshot(c.local, shard, func(snapshot *ledger.Snapshot) ([]ledger.ClosedPeriod, *protocol.Error) {
		return snapshot.ClosedPeriods(), nil
	})
})

// ReadBillCredits implements adminserver.BillingBackend.
func (b *billingReader) ReadBillCredits(ctx context.Context, query admin.BillCreditQuery) (*admin.BillCreditPage, *protocol.Error) {
	return queryLeader(ctx, b.members, query.Shard, readBillCreditsMethod, query)
}

var readBillCreditsMethod = defineControlMethod("ReadBillCredits", func(_ context.Context, c *Service, query admin.BillCreditQuery) wire.ControlAnswer[*admin.BillCreditPage] {
	return readSnapshot(c.local, query.Shard, func(snapshot *ledger.Snapshot) (*admin.BillCreditPage, *protocol.Error) {
		credits, nextOffset, err := snapshot.ListBillCredits(query.Period, query.Offset, admin.MaxBillCreditsPerPage)
		if err != nil {
			return nil, protocol.Errorf(protocol.CodeConflict, "%v", err)
		}
		return &admin.BillCreditPage{Credits: append([]ledger.BillCredit{}, credits...), NextOffset: nextOffset}, nil
	})
})

// ReadEscrow implements adminserver.BillingBackend.
func (b *billingReader) ReadEscrow(ctx context.Context, account payword.AccountID) (*admin.Escrow, *protocol.Error) {
	return queryLeader(ctx, b.members, account.Shard(b.cluster.ShardCount), readEscrowMethod, account)
}

var readEscrowMethod = defineControlMethod("ReadEscrow", func(_ context.Context, c *Service, account payword.AccountID) wire.ControlAnswer[*admin.Escrow] {
	return readSnapshot(c.local, account.Shard(c.Cluster.ShardCount), func(snapshot *ledger.Snapshot) (*admin.Escrow, *protocol.Error) {
		balance, chains := snapshot.ReadEscrow(account)
		return &admin.Escrow{ID: account, Balance: balance, Chains: chains}, nil
	})
})
