package control

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// indexInterval follows a round that has left no backlog.
	indexInterval = time.Second
	// A rebuild indexes spillsPerRound files of concurrentIndexCount shards at once, in about 1 GB of memory.
	spillsPerRound, concurrentIndexCount = 96, 4
	// spillVerifyInterval reads the 5,000 spills of a shard after three years in about four days.
	spillVerifyInterval = time.Minute
)

// maintainIndex keeps the reference index current until ctx ends, and then closes it.
func (b *Service) maintainIndex(ctx context.Context) {
	verifiedAt, lastErrors := time.Now(), make([]string, len(b.Shards))
	for delay := time.Duration(0); sleep.For(ctx, delay) == nil; {
		verifies := time.Since(verifiedAt) > spillVerifyInterval
		if delay = indexInterval; verifies {
			verifiedAt = time.Now()
		}
		var updates errgroup.Group
		var hasBacklog atomic.Bool
		updates.SetLimit(concurrentIndexCount)
		for _, s := range b.Shards {
			updates.Go(func() error {
				if verifies {
					s.References.VerifyNextFile()
				}
				backlog, err := s.References.UpdateIndex(spillsPerRound)
				if err == nil && s.IsServing() {
					err = s.References.DiscardLostSpills()
				}
				if err == nil && backlog > 0 {
					hasBacklog.Store(true)
				} else if err != nil && err.Error() != lastErrors[s.ID] {
					lastErrors[s.ID] = err.Error()
					b.Logger.Warn("reference index is behind", "shard", s.ID, "backlog", backlog, "error", err)
				}
				return ctx.Err()
			})
		}
		if updates.Wait() == nil && hasBacklog.Load() {
			delay = 0
		}
	}
	if err := b.Shards[0].References.Index.Close(); err != nil {
		b.Logger.Warn("reference index cannot be closed", "error", err)
	}
}

type spillName struct {
	Shard uint16
	Name  string
}

var readSpillMethod = defineControlMethod("ReadSpill", func(_ context.Context, b *Service, request spillName) []byte {
	return encodeFileAnswer(b.Shards[request.Shard].References.ReadNamedFile(request.Name))
})

type recallQuery struct {
	Shard uint16
	Keys  []op.ReferenceKey
}

// recallMethod needs no leader, because the ledger checks which spills an answer covers.
var recallMethod = defineControlMethod("Recall", func(_ context.Context, b *Service, query recallQuery) shardAnswer[[]*op.Recall] {
	return b.recallLocally(query)
})

func (b *Service) recallLocally(query recallQuery) (answer shardAnswer[[]*op.Recall]) {
	s := b.Shards[query.Shard]
	if !s.IsServing() && s.Ledger.Position().EntryCount == 0 {
		answer.Failure = protocol.Errorf(protocol.CodeUnavailable, "broker %d has no state of shard %d", b.BrokerID, s.ID)
		return answer
	}
	recalls := make([]op.Recall, len(query.Keys))
	answer.Result = make([]*op.Recall, len(recalls))
	for index, key := range query.Keys {
		recalls[index].Key, answer.Result[index] = key, &recalls[index]
	}
	if err := s.References.Recall(answer.Result); err != nil {
		answer.Failure = protocol.Errorf(protocol.CodeUnavailable, "broker %d cannot look up references: %v", b.BrokerID, err)
	}
	return answer
}

// recallFromAnyReplica asks this broker, then the leader, and then the others.
func (b *Service) recallFromAnyReplica(ctx context.Context, query recallQuery) ([]*op.Recall, *protocol.Error) {
	local := b.recallLocally(query)
	if local.Failure == nil {
		return local.Result, nil
	}
	ids := []uint16{b.getLeader(query.Shard)}
	for _, node := range b.listMembers() {
		if node.ID != b.BrokerID && node.ID != ids[0] {
			ids = append(ids, node.ID)
		}
	}
	for _, id := range ids {
		if answer, failure := recallMethod.callBroker(ctx, b, id, query, protocol.CodeUnavailable); failure == nil && answer.Failure == nil {
			return answer.Result, nil
		}
	}
	return nil, local.Failure
}

// RecallReferences implements adminserver.FeedBackend.
func (b *Service) RecallReferences(ctx context.Context, requests []router.Request) *protocol.Error {
	queries, targets := make([]recallQuery, len(b.Shards)), make([][]*op.Request, len(b.Shards))
	for _, routed := range requests {
		if request, isRequest := routed.Message.(*op.Request); isRequest {
			if key, found := op.FindReferenceKey(request.Operation); found {
				queries[routed.Shard] = recallQuery{routed.Shard, append(queries[routed.Shard].Keys, key)}
				targets[routed.Shard] = append(targets[routed.Shard], request)
			}
		}
	}
	failures := make([]*protocol.Error, len(b.Shards))
	var lookups sync.WaitGroup
	for shard, query := range queries {
		if len(query.Keys) > 0 {
			lookups.Go(func() {
				var recalls []*op.Recall
				recalls, failures[shard] = b.recallFromAnyReplica(ctx, query)
				for index, recall := range recalls {
					targets[shard][index].Recall = recall
				}
			})
		}
	}
	lookups.Wait()
	return cmp.Or(failures...)
}
