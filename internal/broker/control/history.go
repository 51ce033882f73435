package control

import (
	"context"

	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

type shardSegment struct {
	Shard   uint16
	Segment history.Segment
	fileRequest
}

// readHistorySegmentMethod answers whether or not the broker still hosts the shard.
var readHistorySegmentMethod = defineControlMethod("ReadHistorySegment", func(_ context.Context, c *Service, request shardSegment) fileAnswer {
	return request.buildAnswer(c.Shards[request.Shard].History.ReadFile(request.Segment))
})

// historyReader serves the history of accounts and of usage, and its files.
type historyReader struct {
	brokerID uint16
	cluster  *config.Cluster
	shards   []*shardstate.Shard
	local    *localShards
	members  *memberDirectory
}

// ReadRecentItems implements adminserver.FeedBackend.
func (h *historyReader) ReadRecentItems(shard uint16, after ledger.Position) ([]byte, error) {
	return h.shards[shard].History.ReadItemsAfter(after)
}

// ReadHistoryFile implements adminserver.FeedBackend.
func (h *historyReader) ReadHistoryFile(shard uint16, name string) ([]byte, *protocol.Error) {
	if file, err := h.shards[shard].References.ReadNamedFile(name); err == nil && file != nil {
		return file, nil
	}
	recorder := h.shards[shard].History
	notLeading := h.local.confirmLeadership(shard)
	if name == "" && notLeading == nil {
		return history.EncodeFile(recorder.ListOpenItems()), nil
	}
	for _, segment := range recorder.GetCatalog().Closed {
		if segment.FormatName() == name {
			data, err := recorder.ReadFile(segment)
			if err != nil && h.shards[shard].Missing.GetResults()[name] == shardstate.FetchLost {
				break
			} else if err != nil {
				return nil, protocol.Errorf(protocol.CodeUnavailable, "broker %d: %v", h.brokerID, err)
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
func (h *historyReader) ReadAccountHistory(ctx context.Context, account payword.AccountID) (*history.AccountHistory, *protocol.Error) {
	return queryLeader(ctx, h.members, account.Shard(h.cluster.ShardCount), readAccountHistoryMethod, account)
}

var readAccountHistoryMethod = defineControlMethod("ReadAccountHistory", func(_ context.Context, c *Service, account payword.AccountID) (answer wire.ControlAnswer[*history.AccountHistory]) {
	shard := account.Shard(c.Cluster.ShardCount)
	if answer.Failure = c.local.confirmLeadership(shard); answer.Failure == nil {
		answer.Result = c.Shards[shard].History.ReadAccount(account)
		answer.Failure = c.Shards[shard].RefuseRepairableGaps(answer.Result.ListUnreadableGaps())
	}
	return answer
})
