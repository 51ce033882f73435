package control

import (
	"context"
	"slices"

	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func (c *Service) hostsReplica(shard uint16) bool {
	return slices.ContainsFunc(c.Node.Status().Groups, func(group replica.GroupStatus) bool {
		return uint16(group.Group) == shard && group.Role != roleAbsent
	})
}

// confirmLeadership fails unless the broker leads shard and has applied all that was committed.
func (c *Service) confirmLeadership(shard uint16) *protocol.Error {
	return c.readLinearizably(shard, func(*ledger.Shard) {})
}

type shardSegment struct {
	Shard   uint16
	Segment history.Segment
}

// readHistorySegmentMethod answers as encodeFileAnswer does, whether or not the broker still hosts the shard.
var readHistorySegmentMethod = defineControlMethod("ReadHistorySegment", func(_ context.Context, c *Service, request shardSegment) []byte {
	return encodeFileAnswer(c.Shards[request.Shard].History.ReadFile(request.Segment))
})

// ReadRecentItems implements adminserver.FeedBackend.
func (c *Service) ReadRecentItems(shard uint16, after ledger.Position) ([]byte, error) {
	return c.Shards[shard].History.ReadItemsAfter(after)
}

// ReadHistoryFile implements adminserver.FeedBackend.
func (c *Service) ReadHistoryFile(shard uint16, name string) ([]byte, *protocol.Error) {
	if file, err := c.Shards[shard].References.ReadNamedFile(name); err == nil && file != nil {
		return file, nil
	}
	recorder := c.Shards[shard].History
	notLeading := c.confirmLeadership(shard)
	if name == "" && notLeading == nil {
		return history.EncodeFile(recorder.ListOpenItems()), nil
	}
	for _, segment := range recorder.GetCatalog().Closed {
		if segment.FormatName() == name {
			data, err := recorder.ReadFile(segment)
			if err != nil && c.Shards[shard].Missing.GetResults()[name] == shardstate.FetchLost {
				break
			} else if err != nil {
				return nil, protocol.Errorf(protocol.CodeUnavailable, "broker %d: %v", c.BrokerID, err)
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
func (c *Service) ReadAccountHistory(ctx context.Context, account payword.AccountID) (*history.AccountHistory, *protocol.Error) {
	return queryLeader(ctx, c, account.Shard(c.Cluster.ShardCount), readAccountHistoryMethod, account)
}

var readAccountHistoryMethod = defineControlMethod("ReadAccountHistory", func(_ context.Context, c *Service, account payword.AccountID) (answer wire.ControlAnswer[*history.AccountHistory]) {
	shard := account.Shard(c.Cluster.ShardCount)
	if answer.Failure = c.confirmLeadership(shard); answer.Failure == nil {
		answer.Result = c.Shards[shard].History.ReadAccount(account)
		answer.Failure = c.Shards[shard].RefuseRepairableGaps(answer.Result.ListUnreadableGaps())
	}
	return answer
})
