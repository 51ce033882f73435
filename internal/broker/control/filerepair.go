package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/internal/storage/references"
)

const (
	historyInterval = time.Second
	// lostFileRetryInterval separates the searches for files that no broker had.
	lostFileRetryInterval = 10 * time.Second
	// historyVerifyInterval reads all files of a shard in about a day.
	historyVerifyInterval = 15 * time.Minute
)

// fileRepairer keeps the files of each hosted shard complete, and deletes those of other shards.
type fileRepairer struct {
	brokerID uint16
	cluster  *config.Cluster
	logger   *slog.Logger
	node     *replica.Node
	settings *settings.Store
	shards   []*shardstate.Shard
	local    *localShards
	members  *memberDirectory
}

// maintainHistory writes, erases, verifies and repairs the shards' files until ctx ends.
func (r *fileRepairer) maintainHistory(ctx context.Context) {
	verifiedAt, retriedAt, lastErrors := time.Now(), time.Now(), make([]string, len(r.shards))
	for sleep.For(ctx, historyInterval) == nil {
		verifies, retriesLost := time.Since(verifiedAt) > historyVerifyInterval, time.Since(retriedAt) > lostFileRetryInterval
		if id, isMissing := r.findMissingKey(ctx); isMissing {
			r.node.MarkDegraded(fmt.Sprintf("the file of ledger key %d is missing", id))
		}
		for _, s := range r.shards {
			if verifies {
				s.History.VerifyNextFile()
			}
			err := errors.Join(s.History.ApplyErasures(), r.deleteUnhostedFiles(ctx, s))
			if s.UpdateMissingFiles(nil); retriesLost || s.Missing.CountFiles(shardstate.FetchLost, "") < len(s.Missing.GetResults()) {
				err = errors.Join(err, r.fetchMissingFiles(ctx, s))
			}
			if err != nil && ctx.Err() == nil && err.Error() != lastErrors[s.ID] {
				lastErrors[s.ID] = err.Error()
				r.logger.Error("history is incomplete on this broker", "shard", s.ID, "error", err)
			}
		}
		if verifies {
			verifiedAt = time.Now()
		}
		if retriesLost {
			retriedAt = time.Now()
		}
	}
}

// findMissingKey returns the signing key if the broker lacks it, or else a published key that only other brokers have.
// One that the operator has deleted everywhere must not keep every broker degraded.
func (r *fileRepairer) findMissingKey(ctx context.Context) (id uint16, isMissing bool) {
	active := r.settings.GetActive()
	if active == nil {
		return 0, false
	} else if r.settings.Keys.FindKey(active.KeyID) == nil {
		return active.KeyID, true
	}
	describeOnce := sync.OnceValue(func() []controlAnswer[description] { return r.members.describeBrokers(ctx) })
	for _, key := range active.PublicKeys {
		hasKey := func(answer controlAnswer[description]) bool { return containsKey(answer.result.PublicKeys, key) }
		if r.settings.Keys.FindKey(key.ID) == nil && slices.ContainsFunc(describeOnce(), hasKey) {
			return key.ID, true
		}
	}
	return 0, false
}

func (r *fileRepairer) fetchMissingFiles(ctx context.Context, s *shardstate.Shard) error {
	fetcher := &fileFetcher{members: r.members, leader: r.members.getLeader(s.ID), sources: r.members.listOtherMembers(), results: map[string]shardstate.FetchResult{}}
	// Until the settings are read, the address of a member may be unknown.
	for _, member := range r.node.Status().Members {
		if id := uint16(member.ID); id != r.brokerID && fetcher.findSource(id) < 0 {
			fetcher.markUnreachable(id)
		}
	}
	if index := fetcher.findSource(fetcher.leader); index > 0 {
		fetcher.sources[0], fetcher.sources[index] = fetcher.sources[index], fetcher.sources[0]
	}
	defer s.UpdateMissingFiles(fetcher.results)
	request := fileRequest{AcceptsBinary: true}
	var spillErr error
	var spillRepair sync.WaitGroup
	spillRepair.Go(func() {
		spillErr = s.References.Repair(ctx, func(ctx context.Context, index int, checksum uint64) ([]byte, error) {
			name := references.FormatName(index, checksum)
			return fetchFile(ctx, fetcher, name, readSpillMethod, spillName{s.ID, name, request})
		})
	})
	historyErr := s.History.Repair(ctx, func(ctx context.Context, segment history.Segment) ([]byte, error) {
		return fetchFile(ctx, fetcher, segment.FormatName(), readHistorySegmentMethod, shardSegment{s.ID, segment, request})
	})
	spillRepair.Wait()
	return errors.Join(spillErr, historyErr)
}

// deleteUnhostedFiles deletes the files of a shard that has moved away, once a full
// set of voters needs none of them.
func (r *fileRepairer) deleteUnhostedFiles(ctx context.Context, s *shardstate.Shard) error {
	if !r.local.hasUnhostedFiles(s) {
		return nil
	}
	hasIntactCopy := func(name string) bool {
		file, _ := s.References.ReadNamedFile(name) // nil after an error
		return file != nil || s.History.Store.HasIntactFile(name)
	}
	completeCount := 0
	for _, answer := range listMissingFilesMethod.callEach(ctx, r.members, r.members.listOtherMembers(), s.ID) {
		if answer.err == nil && answer.result.Failure == nil && !slices.ContainsFunc(answer.result.Result, hasIntactCopy) {
			completeCount++
		}
	}
	if completeCount < r.cluster.ReplicaCount || !r.local.hasUnhostedFiles(s) {
		return nil
	}
	return errors.Join(s.References.DeleteFiles(), s.History.DeleteFiles())
}
