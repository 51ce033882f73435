package broker

import (
	"context"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// ShardAnswer is the result of a Control method that reads a snapshot.
type ShardAnswer[Result any] struct {
	Result  Result
	Failure *protocol.Error
}

// queryLeader calls a Control method on the leader of shard.
func queryLeader[Result any](ctx context.Context, b *broker, shard uint16, method string, argument any) (Result, *protocol.Error) {
	var answer ShardAnswer[Result]
	for _, node := range b.listBrokers() {
		if node.ID == uint16(b.node.Leader(replica.GroupID(shard))) {
			if err := b.callBroker(ctx, node, method, argument, &answer); err != nil {
				return answer.Result, protocol.Errorf(protocol.CodeUnavailable, "%s on broker %d: %v", method, node.ID, err)
			}
			return answer.Result, answer.Failure
		}
	}
	return answer.Result, protocol.Errorf(protocol.CodeUnavailable, "shard %d has no known leader", shard)
}

// readSnapshot passes a current snapshot of shard to read, off the apply goroutine.
func (b *broker) readSnapshot(shard uint16, read func(*ledger.Snapshot) *protocol.Error) *protocol.Error {
	snapshot, failure := b.TakeSnapshot(shard)
	if failure != nil {
		return failure
	}
	defer snapshot.Release()
	return read(snapshot)
}

// ReadClosedPeriods implements admin.BillingBackend.
func (b *broker) ReadClosedPeriods(ctx context.Context, shard uint16) ([]ledger.ClosedPeriod, *protocol.Error) {
	return queryLeader[[]ledger.ClosedPeriod](ctx, b, shard, "ReadClosedPeriods", shard)
}

// ReadClosedPeriods must be called on the leader of shard.
func (c *Control) ReadClosedPeriods(shard uint16, answer *ShardAnswer[[]ledger.ClosedPeriod]) error {
	answer.Failure = c.broker.readSnapshot(shard, func(snapshot *ledger.Snapshot) *protocol.Error {
		answer.Result = snapshot.ClosedPeriods()
		return nil
	})
	return nil
}

// ReadBillCredits implements admin.BillingBackend.
func (b *broker) ReadBillCredits(ctx context.Context, query admin.BillCreditQuery) (*admin.BillCreditPage, *protocol.Error) {
	return queryLeader[*admin.BillCreditPage](ctx, b, query.Shard, "ReadBillCredits", query)
}

// ReadBillCredits must be called on the leader of query.Shard.
func (c *Control) ReadBillCredits(query admin.BillCreditQuery, answer *ShardAnswer[*admin.BillCreditPage]) error {
	answer.Failure = c.broker.readSnapshot(query.Shard, func(snapshot *ledger.Snapshot) *protocol.Error {
		credits, nextOffset, err := snapshot.ListBillCredits(query.Period, query.Offset, admin.MaxBillCreditsPerPage)
		if err != nil {
			return protocol.Errorf(protocol.CodeConflict, "%v", err)
		}
		answer.Result = &admin.BillCreditPage{Credits: append([]ledger.BillCredit{}, credits...), NextOffset: nextOffset}
		return nil
	})
	return nil
}

// ReadEscrow implements admin.BillingBackend.
func (b *broker) ReadEscrow(ctx context.Context, account payword.AccountID) (*admin.Escrow, *protocol.Error) {
	return queryLeader[*admin.Escrow](ctx, b, account.Shard(b.cluster.ShardCount), "ReadEscrow", account)
}

// ReadEscrow must be called on the leader of the account's shard.
func (c *Control) ReadEscrow(account payword.AccountID, answer *ShardAnswer[*admin.Escrow]) error {
	answer.Failure = c.broker.readSnapshot(account.Shard(c.broker.cluster.ShardCount), func(snapshot *ledger.Snapshot) *protocol.Error {
		answer.Result = &admin.Escrow{ID: account}
		answer.Result.Balance, answer.Result.Chains = snapshot.ReadEscrow(account)
		return nil
	})
	return nil
}
