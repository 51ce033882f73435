package adminserver

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// readBatches returns the sums over all shards of what an admin.BatchQuery with ids selects, newest first.
func (s *Server) readBatches(ctx context.Context, ids []op.BatchID) ([]ledger.BatchSummary, *protocol.Error) {
	if _, failure := s.readCurrentLimits(ctx); failure != nil {
		return nil, failure
	}
	shards, failure := readEachShard(ctx, s, func(shard uint16) ([]ledger.BatchSummary, *protocol.Error) {
		return s.options.Backend.ReadBatches(ctx, admin.BatchQuery{Shard: shard, IDs: ids})
	})
	sums := map[op.BatchID]ledger.BatchSummary{}
	for _, part := range slices.Concat(shards...) {
		sum := sums[part.ID]
		sum.AddShard(part)
		sums[part.ID] = sum
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b ledger.BatchSummary) int {
		return cmp.Or(cmp.Compare(b.StartedAtMillis, a.StartedAtMillis), cmp.Compare(a.ID, b.ID))
	}), failure
}

func (s *Server) handleListBatches(request *http.Request, _ *auditRecord) (any, *protocol.Error) {
	latest, failure := s.readBatches(request.Context(), nil)
	if failure != nil || len(latest) == 0 {
		return admin.BatchList{Batches: []ledger.BatchSummary{}}, failure
	}
	// A batch can be among the latest of only some shards, so its sums need a second read.
	var ids []op.BatchID
	for _, batch := range latest[:min(len(latest), admin.MaxListedBatches)] {
		ids = append(ids, batch.ID)
	}
	batches, failure := s.readBatches(request.Context(), ids)
	return admin.BatchList{Batches: batches}, failure
}

func parseBatchID(request *http.Request, record *auditRecord) (id op.BatchID, _ *protocol.Error) {
	if err := id.UnmarshalText([]byte(request.PathValue("id"))); err != nil {
		return 0, protocol.Errorf(protocol.CodeInvalidArgument, "%v", err)
	}
	record.addAttributes("batch", id)
	return id, nil
}

func (s *Server) readBatch(ctx context.Context, id op.BatchID) (*ledger.BatchSummary, *protocol.Error) {
	batches, failure := s.readBatches(ctx, []op.BatchID{id})
	switch {
	case failure != nil:
		return nil, failure
	case len(batches) == 0:
		return nil, protocol.Errorf(protocol.CodeNotFound, "no deposit belongs to batch %v", id)
	}
	return &batches[0], nil
}

func (s *Server) handleGetBatch(request *http.Request, record *auditRecord) (any, *protocol.Error) {
	id, failure := parseBatchID(request, record)
	if failure != nil {
		return nil, failure
	}
	return s.readBatch(request.Context(), id)
}

// cursorFormat has the shard and the offset of the next page.
const cursorFormat = "%d-%d"

func (s *Server) parseReversalCursor(cursor string) (query admin.BatchPageQuery, _ *protocol.Error) {
	if cursor == "" {
		return query, nil
	}
	_, err := fmt.Sscanf(cursor, cursorFormat, &query.Shard, &query.Offset)
	if err != nil || query.Shard >= s.options.Cluster.ShardCount || cursor != fmt.Sprintf(cursorFormat, query.Shard, query.Offset) {
		return query, protocol.Errorf(protocol.CodeInvalidArgument, "cursor %.40q is not the next_cursor of a response", cursor)
	}
	return query, nil
}

// handleReverseBatch reverses pages of rows until it has as many as a bulk request.
func (s *Server) handleReverseBatch(request *http.Request, record *auditRecord) (any, *protocol.Error) {
	var body admin.ReversalRequest
	id, idFailure := parseBatchID(request, record)
	bodyFailure := httpjson.ReadStrictBody(request, admin.MaxBodySize, &body)
	query, cursorFailure := s.parseReversalCursor(body.Cursor)
	if failure := cmp.Or(idFailure, bodyFailure, cursorFailure); failure != nil {
		return nil, failure
	}
	query.ID = id
	record.recordStart("cursor", body.Cursor)
	if failure := s.closeBatch(request, id, body); failure != nil {
		return nil, failure
	}
	reversal, shardCount := new(admin.Reversal), s.options.Cluster.ShardCount
	for query.Shard < shardCount && reversal.RowCount < admin.MaxItemsPerRequest {
		nextOffset, failure := s.reversePage(request.Context(), query, reversal)
		if failure != nil {
			return nil, failure
		}
		query.Offset = nextOffset
		if nextOffset == 0 {
			query.Shard++
		}
	}
	if query.Shard < shardCount {
		reversal.NextCursor = fmt.Sprintf(cursorFormat, query.Shard, query.Offset)
	}
	record.addAttributes("row_count", reversal.RowCount, "amount", reversal.Amount)
	return reversal, nil
}

// closeBatch makes every shard refuse further rows, before the first is reversed. It does nothing in a later call.
func (s *Server) closeBatch(request *http.Request, id op.BatchID, body admin.ReversalRequest) *protocol.Error {
	if body.Cursor != "" {
		return nil
	}
	ctx := request.Context()
	_, failure := s.readBatch(ctx, id)
	if failure == nil || !failure.Reason.Retryable() {
		// A late copy of a refused call must not reverse a batch that has been imported since.
		failure = s.decideCall(ctx, new(identifyCall(request, body, clusterShard)), failure)
	}
	if failure != nil {
		return failure
	}
	requests := make([]shardRequest, s.options.Cluster.ShardCount)
	for shard := range requests {
		requests[shard] = shardRequest{uint16(shard), &op.Request{Operation: &op.CloseBatch{Batch: id}}}
	}
	replies, failure := s.executeRequests(ctx, requests)
	for _, reply := range replies {
		failure = cmp.Or(failure, reply.Decode(new(op.Outcome)))
	}
	return failure
}

// reversePage adds the outcome of the rows that query selects to reversal.
func (s *Server) reversePage(ctx context.Context, query admin.BatchPageQuery, reversal *admin.Reversal) (nextOffset uint32, _ *protocol.Error) {
	page, failure := retryUntilFinal(ctx, func() (ledger.BatchPage, *protocol.Error) { return s.options.Backend.ReadBatchPage(ctx, query) })
	if failure != nil {
		return 0, failure
	}
	requests := make([]shardRequest, len(page.References))
	for index, reference := range page.References {
		requests[index] = shardRequest{query.Shard, &op.Request{Operation: &op.ReverseDeposit{Batch: query.ID, Reference: reference}}}
	}
	replies, failure := s.executeRequests(ctx, requests)
	for _, reply := range replies {
		var outcome op.Outcome
		switch refusal := reply.Decode(&outcome); {
		case refusal == nil:
			result := admin.NewResult(&outcome)
			reversal.Add(&admin.Reversal{
				RowCount: 1, Amount: result.Amount, Pending: result.Pending, Shortfall: result.Shortfall, Skipped: int64(outcome.Number),
			})
		case refusal.Reason == protocol.CodeConflict:
			return 0, protocol.Errorf(protocol.CodeConflict, "the reversal of batch %v has not started; call without a cursor", query.ID)
		}
		// Any other refusal leaves the row out of the batch's reversed_row_count, and must not stop the other rows.
	}
	return page.NextOffset, failure
}
