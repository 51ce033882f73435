package settings

import (
	"cmp"

	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// A new cluster has a deposit limit, and an upgraded one has none until its operator sets one. Only a shard without entries
// shows that the cluster is new. So each shard takes the default with its first entry, and the record adopts that of ShardID.

// SelectIssuanceLimits returns the limits that shard should have, from op.Version5.
func (s *Store) SelectIssuanceLimits(shard *shardstate.Shard) op.IssuanceLimits {
	if settings := s.getShardSettings(shard); settings != nil {
		if limits, exist := settings.GetIssuanceLimits(); exist {
			return limits
		}
	}
	return selectInitialLimits(shard.Ledger.Status())
}

func selectInitialLimits(status ledger.Status) op.IssuanceLimits {
	if status.EntryCount == 0 {
		return ledger.DefaultIssuanceLimits()
	}
	return status.Issuance.Limits
}

// adoptLimits gives s the limits that it lacks, from the status of ShardID.
func (s *storedSettings) adoptLimits(status ledger.Status) {
	limits := selectInitialLimits(status)
	s.DepositLimit = cmp.Or(s.DepositLimit, &limits.Deposit)
	s.DailyLimit = cmp.Or(s.DailyLimit, &limits.Daily)
}
