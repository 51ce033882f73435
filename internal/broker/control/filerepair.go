package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/sys/filelimit"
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
			fetcher.unreachableIDs = append(fetcher.unreachableIDs, id)
		}
	}
	if index := fetcher.findSource(fetcher.leader); index > 0 {
		fetcher.sources[0], fetcher.sources[index] = fetcher.sources[index], fetcher.sources[0]
	}
	defer s.UpdateMissingFiles(fetcher.results)
	return errors.Join(
		s.References.Repair(ctx, func(ctx context.Context, index int, checksum uint64) ([]byte, error) {
			name := references.FormatName(index, checksum)
			return fetchFile(ctx, fetcher, name, readSpillMethod, spillName{s.ID, name})
		}),
		s.History.Repair(ctx, func(ctx context.Context, segment history.Segment) ([]byte, error) {
			return fetchFile(ctx, fetcher, segment.FormatName(), readHistorySegmentMethod, shardSegment{s.ID, segment})
		}))
}

// fileFetcher is the state of one round of fetches for one shard.
type fileFetcher struct {
	members *memberDirectory
	// leader is the ID of the broker that serves the shard, or 0.
	leader  uint16
	sources []config.Node
	// unreachableIDs are not asked again in this round, so that each costs one timeout.
	unreachableIDs []uint16
	// results has the name of each file that was not found.
	results map[string]shardstate.FetchResult
}

func (f *fileFetcher) findSource(id uint16) int {
	return slices.IndexFunc(f.sources, func(node config.Node) bool { return node.ID == id })
}

// fetchFile returns the first copy of the file with name that method finds on another broker.
func fetchFile[Argument any](ctx context.Context, f *fileFetcher, name string, method controlMethod[Argument, []byte], argument Argument) ([]byte, error) {
	for _, node := range f.sources {
		if slices.Contains(f.unreachableIDs, node.ID) {
			continue
		}
		if data, err := method.callNode(ctx, f.members, node, argument); err != nil || data == nil {
			f.unreachableIDs = append(f.unreachableIDs, node.ID)
		} else if len(data) > 0 {
			return data, nil
		}
	}
	switch {
	case len(f.unreachableIDs) == 0:
		f.results[name] = shardstate.FetchLost
		return nil, fmt.Errorf("no broker has a copy (%d were asked)", len(f.sources))
	case f.leader == 0 || slices.Contains(f.unreachableIDs, f.leader):
		f.results[name] = shardstate.FetchPending
	default:
		f.results[name] = shardstate.FetchUnreachable
	}
	return nil, fmt.Errorf("brokers %v do not answer, and no other has a copy", f.unreachableIDs)
}

// encodeFileAnswer returns the intact file, an empty slice if this broker has no
// intact copy, or nil if err leaves that unknown.
func encodeFileAnswer(file []byte, err error) []byte {
	switch {
	case filelimit.IsExhausted(err) || errors.Is(err, durable.ErrUnwritten):
		return nil
	case err != nil || file == nil:
		return []byte{}
	}
	return file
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
