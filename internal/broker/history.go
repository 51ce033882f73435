package broker

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/history"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/sleep"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	historyInterval = time.Second
	// historyRetryInterval follows a round in which a file could not be fetched.
	historyRetryInterval = 30 * time.Second
	// historyVerifyInterval reads all files of a shard in about a day.
	historyVerifyInterval = 15 * time.Minute
	lossPollInterval      = 20 * time.Millisecond
	lossTimeout           = 3 * time.Second
)

func locateHistory(dataDirectory string, shard uint16) history.Store {
	return history.Store{Directory: filepath.Join(dataDirectory, "history", formatShardName(shard))}
}

// maintainHistory writes, erases, verifies and repairs history files until ctx ends.
func (b *broker) maintainHistory(ctx context.Context) {
	retryAt, verifiedAt := make([]time.Time, len(b.shards)), time.Now()
	for sleep.For(ctx, historyInterval) == nil {
		verifies := time.Since(verifiedAt) > historyVerifyInterval
		if verifies {
			verifiedAt = time.Now()
		}
		for _, s := range b.shards {
			if verifies {
				s.history.VerifyNextFile()
			}
			err := s.history.ApplyErasures()
			if time.Now().After(retryAt[s.id]) {
				if repairErr := b.repairHistory(ctx, s); repairErr != nil {
					err, retryAt[s.id] = errors.Join(err, repairErr), time.Now().Add(historyRetryInterval)
				}
			}
			if err != nil && ctx.Err() == nil {
				b.logger.Error("history is incomplete on this broker", "shard", s.id, "error", err)
			}
		}
	}
}

// repairHistory fetches missing files from any member. It deletes the files of a
// shard that has moved away, once its leader no longer needs them.
func (b *broker) repairHistory(ctx context.Context, s *shard) error {
	if s.ledger.Position().EntryCount == 0 && s.history.Store.Exists() && !b.hostsReplica(s.id) {
		if missingCount, failure := queryLeader(ctx, b, s.id, countMissingHistoryMethod, s.id); failure == nil && missingCount == 0 {
			return s.history.DeleteFiles()
		}
	}
	return s.history.Repair(ctx, func(ctx context.Context, segment history.Segment) ([]byte, error) {
		for _, node := range b.listMembers() {
			if node.ID != b.id {
				if data, err := readHistorySegmentMethod.callNode(ctx, b, node, shardSegment{s.id, segment}); err == nil && len(data) > 0 {
					return data, nil
				}
			}
		}
		return nil, errors.New("no reachable broker has a copy")
	})
}

func (b *broker) hostsReplica(shard uint16) bool {
	return slices.ContainsFunc(b.node.Status().Groups, func(group replica.GroupStatus) bool {
		return uint16(group.Group) == shard && group.Role != roleAbsent
	})
}

var countMissingHistoryMethod = defineControlMethod("CountMissingHistory", func(_ context.Context, b *broker, shard uint16) (answer shardAnswer[int]) {
	if answer.Failure = b.confirmLeadership(shard); answer.Failure == nil {
		missing, _ := b.shards[shard].history.ListMissing() // a file that cannot be written is missing
		answer.Result = len(missing)
	}
	return answer
})

// confirmLeadership fails unless the broker leads shard and has applied all that was committed.
func (b *broker) confirmLeadership(shard uint16) *protocol.Error {
	return b.readLinearizably(shard, func(*ledger.Shard) {})
}

type shardSegment struct {
	Shard   uint16
	Segment history.Segment
}

// readHistorySegmentMethod returns an intact file or nothing, whether or not the broker still hosts the shard.
var readHistorySegmentMethod = defineControlMethod("ReadHistorySegment", func(_ context.Context, b *broker, request shardSegment) []byte {
	data, err := b.shards[request.Shard].history.ReadFile(request.Segment)
	if err != nil {
		return []byte{}
	}
	return data
})

// ReadHistoryFile implements adminserver.FeedBackend.
func (b *broker) ReadHistoryFile(shard uint16, name string) ([]byte, *protocol.Error) {
	keeper := b.shards[shard].history
	notLeading := b.confirmLeadership(shard)
	if name == "" && notLeading == nil {
		return history.EncodeFile(keeper.ListOpenItems()), nil
	}
	for _, segment := range keeper.GetCatalog().Closed {
		if segment.FormatName() == name {
			data, err := keeper.ReadFile(segment)
			if err != nil {
				return nil, protocol.Errorf(protocol.CodeUnavailable, "broker %d: %v", b.id, err)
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
func (b *broker) ReadAccountHistory(ctx context.Context, account payword.AccountID) (*history.AccountHistory, *protocol.Error) {
	return queryLeader(ctx, b, account.Shard(b.cluster.ShardCount), readAccountHistoryMethod, account)
}

var readAccountHistoryMethod = defineControlMethod("ReadAccountHistory", func(_ context.Context, b *broker, account payword.AccountID) (answer shardAnswer[*history.AccountHistory]) {
	shard := account.Shard(b.cluster.ShardCount)
	if answer.Failure = b.confirmLeadership(shard); answer.Failure == nil {
		answer.Result = b.shards[shard].history.ReadAccount(account)
	}
	return answer
})

var listLossesMethod = defineControlMethod("ListLosses", func(_ context.Context, b *broker, shard uint16) []ledger.Loss {
	return append([]ledger.Loss{}, b.shards[shard].history.GetCatalog().Losses...)
})

// waitForLoss returns the time of the last entry before start on the broker id, or
// the zero time if that broker does not apply start within lossTimeout.
func (b *broker) waitForLoss(ctx context.Context, id uint16, start generationStart) time.Time {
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

func (b *broker) newHistoryGauge() prometheus.Collector {
	options := prometheus.GaugeOpts{Name: metricPrefix + "missing_history_files", Help: "History files that this broker lacks and has not yet fetched from another."}
	return prometheus.NewGaugeFunc(options, func() (count float64) {
		for _, s := range b.shards {
			count += float64(s.history.CountMissing())
		}
		return count
	})
}
