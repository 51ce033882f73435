package adminserver

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// IssuanceBackend makes linearizable reads of a shard, on whichever broker leads it.
type IssuanceBackend interface {
	ReadIssuance(ctx context.Context, shard uint16) (ledger.Issuance, *protocol.Error)
	ReadBatches(ctx context.Context, query admin.BatchQuery) ([]ledger.BatchSummary, *protocol.Error)
	ReadBatchPage(ctx context.Context, query admin.BatchPageQuery) (ledger.BatchPage, *protocol.Error)
}

// readEachShard calls read for all shards at once, each until its result is final.
func readEachShard[Result any](ctx context.Context, s *Server, read func(shard uint16) (Result, *protocol.Error)) ([]Result, *protocol.Error) {
	shardCount := s.options.Cluster.ShardCount
	results, failures := make([]Result, shardCount), make([]*protocol.Error, shardCount)
	var reads sync.WaitGroup
	for shard := range shardCount {
		reads.Go(func() {
			results[shard], failures[shard] = retryUntilFinal(ctx, func() (Result, *protocol.Error) { return read(shard) })
		})
	}
	reads.Wait()
	return results, cmp.Or(failures...)
}

func (s *Server) readIssuances(ctx context.Context) ([]ledger.Issuance, *protocol.Error) {
	return readEachShard(ctx, s, func(shard uint16) (ledger.Issuance, *protocol.Error) {
		return s.options.Backend.ReadIssuance(ctx, shard)
	})
}

// readCurrentLimits fails during an upgrade, while a leader may not know the reads of IssuanceBackend.
func (s *Server) readCurrentLimits(ctx context.Context) (op.IssuanceLimits, *protocol.Error) {
	settings, failure := retryUntilFinal(ctx, func() (*admin.Settings, *protocol.Error) { return s.options.Backend.GetSettings(ctx) })
	if failure != nil {
		return op.IssuanceLimits{}, failure
	}
	limits, exist := settings.GetIssuanceLimits()
	if !exist {
		return limits, protocol.Errorf(protocol.CodeUnsupportedVersion, "batches and limits exist only once every broker is upgraded")
	}
	return limits, nil
}

func (s *Server) handleIssuance(request *http.Request, _ *auditRecord) (any, *protocol.Error) {
	limits, failure := s.readCurrentLimits(request.Context())
	if failure != nil {
		return nil, failure
	}
	shards, failure := s.readIssuances(request.Context())
	if failure != nil {
		return nil, failure
	}
	day := slices.MaxFunc(shards, func(a, b ledger.Issuance) int { return cmp.Compare(a.Day, b.Day) }).Day
	issuance := admin.Issuance{IssuanceLimits: limits, DayStart: time.Unix(0, 0).UTC().AddDate(0, 0, int(day))}
	for _, shard := range shards {
		if shard.Day == day {
			issuance.Issued += shard.Issued
			issuance.RefusedCount += shard.RefusedCount
		}
	}
	return issuance, nil
}

// executeWithQuota is executeRequests, and repeats the requests that a shard answers with op.CodeNeedsQuota.
func (s *Server) executeWithQuota(ctx context.Context, requests []shardRequest) ([]protocol.RawMessage, *protocol.Error) {
	replies, failure := s.executeRequests(ctx, requests)
	var pending []int
	for index, reply := range replies {
		if needsQuota(reply) {
			pending = append(pending, index)
		}
	}
	for failure == nil && len(pending) > 0 {
		// The timeout starts again after each attempt that decides a request.
		_, failure = retryUntilFinal(ctx, func() (_ struct{}, failure *protocol.Error) {
			pending, failure = s.repeatWithQuota(ctx, requests, replies, pending)
			return struct{}{}, failure
		})
	}
	return replies, failure
}

func needsQuota(reply protocol.RawMessage) bool {
	return reply.Type() == protocol.TypeError && reply.Decode(new(op.Outcome)).Reason == op.CodeNeedsQuota
}

// repeatWithQuota moves quota to the requests whose indexes are in pending, repeats them, and sets their replies.
// It returns the indexes that still need quota, and fails if those are all of them.
func (s *Server) repeatWithQuota(ctx context.Context, requests []shardRequest, replies []protocol.RawMessage, pending []int) ([]int, *protocol.Error) {
	repeats, demands := make([]shardRequest, len(pending)), make([]int64, s.options.Cluster.ShardCount)
	for offset, index := range pending {
		repeat := requests[index]
		repeats[offset] = repeat
		demands[repeat.shard] = min(demands[repeat.shard]+op.FindRequestedCredit(repeat.request.Operation), ledger.MaxAmount)
	}
	// Concurrent plans are safe, but near the limit each would take the quota that another has just moved.
	s.quotaMutex.Lock()
	defer s.quotaMutex.Unlock()
	if failure := s.moveQuota(ctx, demands); failure != nil {
		return pending, failure
	}
	repeated, failure := s.executeRequests(ctx, repeats)
	if failure != nil {
		return pending, failure
	}
	var rest []int
	for offset, index := range pending {
		replies[index] = repeated[offset]
		if needsQuota(replies[index]) {
			rest = append(rest, index)
		}
	}
	if len(rest) == len(pending) {
		return rest, protocol.Errorf(protocol.CodeUnavailable, "shard %d has not received its part of the daily limit", repeats[0].shard)
	}
	return rest, nil
}

// moveQuota runs one ledger.QuotaPlan. Concurrent deposits or a new day can leave a shard with less than its demand.
func (s *Server) moveQuota(ctx context.Context, demands []int64) *protocol.Error {
	shards, failure := s.readIssuances(ctx)
	if failure != nil {
		return failure
	}
	plan, isConsistent := ledger.PlanQuota(shards, demands)
	if !isConsistent {
		return protocol.Errorf(protocol.CodeUnavailable, "the shards differ in their date or their daily limit")
	}
	loans := make([]shardRequest, len(plan.Loans))
	for index, loan := range plan.Loans {
		loans[index] = shardRequest{loan.Lender, &op.Request{Operation: &loan.LendQuota}}
	}
	replies, failure := s.executeRequests(ctx, loans)
	if failure != nil {
		return failure
	}
	for index, reply := range replies {
		var outcome op.Outcome
		_ = reply.Decode(&outcome) // A refusal lends nothing.
		plan.RecordLoan(plan.Loans[index], outcome.Amount)
	}
	receipts := make([]shardRequest, len(shards))
	for shard := range uint16(len(shards)) {
		receipts[shard] = shardRequest{shard, &op.Request{Operation: plan.BuildReceipt(shard)}}
	}
	_, failure = s.executeRequests(ctx, receipts)
	return failure
}
