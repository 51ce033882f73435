package broker

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	historyInterval = time.Second
	// historyRetryInterval follows a round in which a file could not be fetched.
	historyRetryInterval = 10 * time.Second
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
			if restoreCount := s.restoreCount.Load(); time.Now().After(retryAt[s.id]) || restoreCount != s.repairedCount.Load() {
				if repairErr := errors.Join(b.repairSpills(ctx, s), b.repairHistory(ctx, s)); repairErr != nil {
					err, retryAt[s.id] = errors.Join(err, repairErr), time.Now().Add(historyRetryInterval)
				}
				s.repairedCount.Store(restoreCount)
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
			return errors.Join(s.references.DeleteFiles(), s.history.DeleteFiles())
		}
	}
	return s.history.Repair(ctx, func(ctx context.Context, segment history.Segment) ([]byte, error) {
		return fetchFromMembers(ctx, b, readHistorySegmentMethod, shardSegment{s.id, segment})
	})
}

// fetchFromMembers returns the first answer of another broker that is not empty.
func fetchFromMembers[Argument any](ctx context.Context, b *broker, method controlMethod[Argument, []byte], argument Argument) ([]byte, error) {
	for _, node := range b.listMembers() {
		if node.ID != b.id {
			if data, err := method.callNode(ctx, b, node, argument); err == nil && len(data) > 0 {
				return data, nil
			}
		}
	}
	return nil, errors.New("no reachable broker has a copy")
}

// fetchingPrefix starts the wait reason of a replica that lacks files.
const fetchingPrefix = "fetching files from other brokers"

// describeReplicas is the node's status, in which a replica also waits for the files
// that its snapshot refers to. It waits for history files only during the first attempt.
func (b *broker) describeReplicas() replica.Status {
	status := b.node.Status()
	for index := range status.Groups {
		group := &status.Groups[index]
		s := b.shards[group.Group]
		missingCount := int(s.references.CountMissing())
		if s.restoreCount.Load() != s.repairedCount.Load() {
			missingCount = s.countMissingFiles()
		}
		if group.WaitReason == "" && group.Role != roleAbsent && missingCount > 0 {
			group.WaitReason = fmt.Sprintf("%s: %d remain", fetchingPrefix, missingCount)
		}
	}
	return status
}

// countMissingFiles includes a file that cannot be written.
func (s *shard) countMissingFiles() int {
	segments, _ := s.history.ListMissing()
	_, spills, _ := s.references.ListMissing()
	return len(segments) + len(spills)
}

// waitUntilFilesAreFetched delays the removal of the broker id while it is up, since it may have the only copies.
func (b *broker) waitUntilFilesAreFetched(ctx context.Context, id uint16) *protocol.Error {
	isFetching := func(answer controlAnswer[description]) bool {
		return slices.ContainsFunc(answer.result.Replicas.Groups, func(group replica.GroupStatus) bool { return strings.HasPrefix(group.WaitReason, fetchingPrefix) })
	}
	isUp := func(answer controlAnswer[description]) bool { return answer.node.ID == id && answer.err == nil }
	for deadline := time.Now().Add(controlTimeout / 2); ; {
		if answers := b.describeBrokers(ctx); !slices.ContainsFunc(answers, isFetching) || !slices.ContainsFunc(answers, isUp) {
			return nil
		}
		if time.Now().After(deadline) || sleep.For(ctx, historyInterval/4) != nil {
			return protocol.Errorf(protocol.CodeUnavailable, "a replica is still %s, which broker %d may have; repeat once `chunkpay status` shows no wait", fetchingPrefix, id)
		}
	}
}

func (b *broker) hostsReplica(shard uint16) bool {
	return slices.ContainsFunc(b.node.Status().Groups, func(group replica.GroupStatus) bool {
		return uint16(group.Group) == shard && group.Role != roleAbsent
	})
}

var countMissingHistoryMethod = defineControlMethod("CountMissingHistory", func(_ context.Context, b *broker, shard uint16) (answer shardAnswer[int]) {
	if answer.Failure = b.confirmLeadership(shard); answer.Failure == nil {
		answer.Result = b.shards[shard].countMissingFiles()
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
	if file := b.shards[shard].references.ReadNamedFile(name); file != nil {
		return file, nil
	}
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
	options := prometheus.GaugeOpts{Name: metricPrefix + "missing_history_files", Help: "Files of history and references that this broker lacks and has not yet fetched from another."}
	return prometheus.NewGaugeFunc(options, func() (count float64) {
		for _, s := range b.shards {
			count += float64(s.history.CountMissing() + s.references.CountMissing())
		}
		return count
	})
}
