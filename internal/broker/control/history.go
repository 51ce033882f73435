package control

import (
	"context"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	lossPollInterval = 20 * time.Millisecond
	lossTimeout      = 3 * time.Second
)

func (b *Service) hostsReplica(shard uint16) bool {
	return slices.ContainsFunc(b.Node.Status().Groups, func(group replica.GroupStatus) bool {
		return uint16(group.Group) == shard && group.Role != roleAbsent
	})
}

// confirmLeadership fails unless the broker leads shard and has applied all that was committed.
func (b *Service) confirmLeadership(shard uint16) *protocol.Error {
	return b.readLinearizably(shard, func(*ledger.Shard) {})
}

type shardSegment struct {
	Shard   uint16
	Segment history.Segment
}

// readHistorySegmentMethod answers as encodeFileAnswer does, whether or not the broker still hosts the shard.
var readHistorySegmentMethod = defineControlMethod("ReadHistorySegment", func(_ context.Context, b *Service, request shardSegment) []byte {
	return encodeFileAnswer(b.Shards[request.Shard].History.ReadFile(request.Segment))
})

// ReadRecentItems implements adminserver.FeedBackend.
func (b *Service) ReadRecentItems(shard uint16, after ledger.Position) ([]byte, error) {
	return b.Shards[shard].History.ReadItemsAfter(after)
}

// ReadHistoryFile implements adminserver.FeedBackend.
func (b *Service) ReadHistoryFile(shard uint16, name string) ([]byte, *protocol.Error) {
	if file, err := b.Shards[shard].References.ReadNamedFile(name); err == nil && file != nil {
		return file, nil
	}
	keeper := b.Shards[shard].History
	notLeading := b.confirmLeadership(shard)
	if name == "" && notLeading == nil {
		return history.EncodeFile(keeper.ListOpenItems()), nil
	}
	for _, segment := range keeper.GetCatalog().Closed {
		if segment.FormatName() == name {
			data, err := keeper.ReadFile(segment)
			if err != nil && b.Shards[shard].Missing.GetResults()[name] == shardstate.FetchLost {
				break
			} else if err != nil {
				return nil, protocol.Errorf(protocol.CodeUnavailable, "broker %d: %v", b.BrokerID, err)
			}
			return data, nil
		}
	}
	if notLeading != nil {
		return nil, notLeading
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "the history of shard %d has no file %q", shard, name)
}

// ReadAccountHistory implements adminserver.FeedBackend.
func (b *Service) ReadAccountHistory(ctx context.Context, account payword.AccountID) (*history.AccountHistory, *protocol.Error) {
	return queryLeader(ctx, b, account.Shard(b.Cluster.ShardCount), readAccountHistoryMethod, account)
}

var readAccountHistoryMethod = defineControlMethod("ReadAccountHistory", func(_ context.Context, b *Service, account payword.AccountID) (answer shardAnswer[*history.AccountHistory]) {
	shard := account.Shard(b.Cluster.ShardCount)
	if answer.Failure = b.confirmLeadership(shard); answer.Failure == nil {
		answer.Result = b.Shards[shard].History.ReadAccount(account)
		answer.Failure = b.Shards[shard].RefuseRepairableGaps(answer.Result.ListUnreadableGaps())
	}
	return answer
})

var listLossesMethod = defineControlMethod("ListLosses", func(_ context.Context, b *Service, shard uint16) []ledger.Loss {
	return append([]ledger.Loss{}, b.Shards[shard].History.GetCatalog().Losses...)
})

// waitForLoss returns the time of the last entry before start on the broker id, or
// the zero time if that broker does not apply start within lossTimeout.
func (b *Service) waitForLoss(ctx context.Context, id uint16, start generationStart) time.Time {
	ctx, cancel := context.WithTimeout(ctx, lossTimeout)
	defer cancel()
	for {
		losses, _ := listLossesMethod.callBroker(ctx, b, id, start.Shard, protocol.CodeUnavailable) // repeated below
		if index := slices.IndexFunc(losses, func(loss ledger.Loss) bool { return loss.Generation == start.Generation }); index >= 0 {
			return losses[index].LostAfter
		}
		if sleep.For(ctx, lossPollInterval) != nil {
			return time.Time{}
		}
	}
}
