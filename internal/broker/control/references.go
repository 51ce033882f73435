package control

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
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

// referenceIndex maintains and queries the index of old billing references.
type referenceIndex struct {
	brokerID uint16
	logger   *slog.Logger
	node     *replica.Node
	shards   []*shardstate.Shard
	members  *memberDirectory
}

// maintainIndex keeps the reference index current until ctx ends, and then closes it.
func (r *referenceIndex) maintainIndex(ctx context.Context) {
	verifiedAt, lastErrors := time.Now(), make([]string, len(r.shards))
	for delay := time.Duration(0); sleep.For(ctx, delay) == nil; {
		verifies := time.Since(verifiedAt) > spillVerifyInterval
		if delay = indexInterval; verifies {
			verifiedAt = time.Now()
		}
		var updates errgroup.Group
		var hasBacklog atomic.Bool
		updates.SetLimit(concurrentIndexCount)
		for _, s := range r.shards {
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
					r.logger.Warn("reference index is behind", "shard", s.ID, "backlog", backlog, "error", err)
				}
				return ctx.Err()
			})
		}
		if updates.Wait() == nil && hasBacklog.Load() {
			delay = 0
		}
	}
	if err := r.shards[0].References.Index.Close(); err != nil {
		r.logger.Warn("reference index cannot be closed", "error", err)
	}
}

func (r *referenceIndex) newBacklogGauge() prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "unindexed_reference_files", Help: "Files of references that this broker's index lacks."}
	return prometheus.NewGaugeFunc(options, func() (count float64) {
		for _, s := range r.shards {
			count += float64(s.References.CountUnindexed())
		}
		return count
	})
}

type spillName struct {
	Shard uint16
	Name  string
	fileRequest
}

var readSpillMethod = defineControlMethod("ReadSpill", func(_ context.Context, c *Service, request spillName) fileAnswer {
	return request.buildAnswer(c.Shards[request.Shard].References.ReadNamedFile(request.Name))
})

type lookupQuery struct {
	Shard uint16
	Keys  []op.ReferenceKey
}

// lookUpMethod needs no leader, because the ledger checks which spills an answer covers.
var lookUpMethod = defineControlMethod("Recall", func(_ context.Context, c *Service, query lookupQuery) wire.ControlAnswer[[]*op.SpillLookup] {
	return c.references.lookUpLocally(query)
})

func (r *referenceIndex) lookUpLocally(query lookupQuery) (answer wire.ControlAnswer[[]*op.SpillLookup]) {
	s := r.shards[query.Shard]
	if !s.IsServing() && s.Ledger.Position().EntryCount == 0 {
		answer.Failure = protocol.Errorf(protocol.CodeUnavailable, "broker %d has no state of shard %d", r.brokerID, s.ID)
		return answer
	}
	// The ledger refuses an answer that covers too few spills, however often it is repeated.
	if groups := r.node.Status().Groups; !s.IsServing() && len(groups) > 0 && groups[s.ID].WaitReason != "" {
		answer.Failure = protocol.Errorf(protocol.CodeUnavailable, "the replica of shard %d on broker %d waits: %s", s.ID, r.brokerID, groups[s.ID].WaitReason)
		return answer
	}
	lookups := make([]op.SpillLookup, len(query.Keys))
	answer.Result = make([]*op.SpillLookup, len(lookups))
	for index, key := range query.Keys {
		lookups[index].Key, answer.Result[index] = key, &lookups[index]
	}
	if err := s.References.LookUp(answer.Result); err != nil {
		answer.Failure = protocol.Errorf(protocol.CodeUnavailable, "broker %d cannot look up references: %v", r.brokerID, err)
	}
	return answer
}

// lookUpOnAnyReplica asks this broker, then the leader, and then the others.
func (r *referenceIndex) lookUpOnAnyReplica(ctx context.Context, query lookupQuery) ([]*op.SpillLookup, *protocol.Error) {
	local := r.lookUpLocally(query)
	if local.Failure == nil {
		return local.Result, nil
	}
	ids := []uint16{r.members.getLeader(query.Shard)}
	for _, node := range r.members.listMembers() {
		if node.ID != r.brokerID && node.ID != ids[0] {
			ids = append(ids, node.ID)
		}
	}
	for _, id := range ids {
		if answer, failure := lookUpMethod.callBroker(ctx, r.members, id, query, protocol.CodeUnavailable); failure == nil && answer.Failure == nil {
			return answer.Result, nil
		}
	}
	return nil, local.Failure
}

// LookUpReferences implements adminserver.FeedBackend.
func (r *referenceIndex) LookUpReferences(ctx context.Context, requests []router.Request) *protocol.Error {
	queries, targets := make([]lookupQuery, len(r.shards)), make([][]*op.Request, len(r.shards))
	for _, routed := range requests {
		if request, isRequest := routed.Message.(*op.Request); isRequest {
			if key, found := op.FindReferenceKey(request.Operation); found {
				queries[routed.Shard] = lookupQuery{routed.Shard, append(queries[routed.Shard].Keys, key)}
				targets[routed.Shard] = append(targets[routed.Shard], request)
			}
		}
	}
	failures := make([]*protocol.Error, len(r.shards))
	var lookups sync.WaitGroup
	for shard, query := range queries {
		if len(query.Keys) > 0 {
			lookups.Go(func() {
				var lookups []*op.SpillLookup
				lookups, failures[shard] = r.lookUpOnAnyReplica(ctx, query)
				for index, lookup := range lookups {
					targets[shard][index].SpillLookup = lookup
				}
			})
		}
	}
	lookups.Wait()
	return cmp.Or(failures...)
}
