package control

import (
	"context"
	"slices"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// ListFreezes implements adminserver.SupportBackend.
func (h *historyReader) ListFreezes(ctx context.Context, query admin.FreezeQuery) (admin.FreezePage, *protocol.Error) {
	return queryLeader(ctx, h.members, query.Shard, listFreezesMethod, query)
}

var listFreezesMethod = defineControlMethod("ListFreezes", listLocalFreezes)

func listLocalFreezes(_ context.Context, c *Service, query admin.FreezeQuery) (answer wire.ControlAnswer[admin.FreezePage]) {
	if answer.Failure = c.local.confirmLeadership(query.Shard); answer.Failure != nil {
		return answer
	}
	shard, page := c.Shards[query.Shard], &answer.Result
	accounts, _ := shard.Ledger.ListFrozen()
	if query.After != nil {
		index, isListed := slices.BinarySearchFunc(accounts, *query.After, payword.AccountID.Compare)
		if isListed {
			index++
		}
		accounts = accounts[index:]
	}
	if len(accounts) >= query.Limit {
		accounts = accounts[:query.Limit]
		page.Next = &accounts[query.Limit-1]
	}
	movements, gaps := shard.History.FindLastFreezes(accounts)
	answer.Failure = shard.RefuseRepairableGaps(gaps)
	for _, account := range accounts {
		// The account may have been unfrozen since it was listed.
		if last := movements[account]; last.Kind != ledger.EventUnfrozen {
			page.Freezes = append(page.Freezes, admin.FrozenAccount{
				Account: account, FrozenAt: last.Time, Operator: last.Operator, Reason: last.Reason,
			})
		}
	}
	return answer
}
