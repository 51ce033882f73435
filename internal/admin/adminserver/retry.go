package adminserver

import (
	"context"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/api/idempotent"
	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// ledgerRetryTimeout is long enough for an election.
	ledgerRetryTimeout = 3 * time.Second
	ledgerRetryDelay   = 100 * time.Millisecond
)

// retryUntilFinal repeats the idempotent attempt while its failure is retryable,
// so that a change of leader fails no request. If it times out after any attempt
// has ended as protocol.CodeUnknown, the failure has that code.
func retryUntilFinal[Result any](ctx context.Context, attempt func() (Result, *protocol.Error)) (Result, *protocol.Error) {
	return idempotent.Do(ctx, retry.Policy{InitialDelay: ledgerRetryDelay, MaxDelay: ledgerRetryDelay, Timeout: ledgerRetryTimeout}, attempt)
}

// callUntilFinal repeats each of the idempotent requests until its reply is an
// acknowledgement or a final refusal. It sends one window at a time, and each has
// its own ledgerRetryTimeout.
func (s *Server) callUntilFinal(ctx context.Context, requests []router.Request) ([]protocol.RawMessage, *protocol.Error) {
	replies, pending := make([]protocol.RawMessage, len(requests)), make([]int, len(requests))
	for index := range pending {
		pending[index] = index
	}
	for len(pending) > 0 {
		if _, failure := retryUntilFinal(ctx, func() (_ struct{}, failure *protocol.Error) {
			pending, failure = s.callWindow(ctx, requests, replies, pending)
			return struct{}{}, failure
		}); failure != nil {
			return nil, failure
		}
		if len(pending) > 0 && ctx.Err() != nil {
			return nil, protocol.Errorf(protocol.CodeUnknown, "the request was cancelled with %d operations unsent", len(pending))
		}
	}
	return replies, nil
}

// callWindow sends the first of the requests whose indexes are in pending, and sets their replies.
// It returns the indexes that still lack a final reply, in order, and any retryable failure.
func (s *Server) callWindow(ctx context.Context, requests []router.Request, replies []protocol.RawMessage, pending []int) (_ []int, failure *protocol.Error) {
	window := make([]router.Request, min(len(pending), s.window.getSize()))
	for offset := range window {
		window[offset] = requests[pending[offset]]
	}
	if failure := s.options.Backend.LookUpReferences(ctx, window); failure != nil {
		return pending, failure
	}
	startTime := time.Now()
	var retries []int
	for offset, reply := range s.options.Router.CallAll(ctx, window) {
		if replies[pending[offset]] = reply; reply.Type() != protocol.TypeError {
			continue
		}
		if refusal := reply.Decode(new(op.Outcome)); refusal.Reason.Retryable() {
			retries, failure = append(retries, pending[offset]), refusal
		}
	}
	s.window.recordCall(len(window), time.Since(startTime), failure != nil)
	if failure != nil {
		failure.Message = fmt.Sprintf("shard %d: %s", requests[retries[len(retries)-1]].Shard, failure.Message)
	}
	pending = pending[len(window)-len(retries):]
	copy(pending, retries)
	return pending, failure
}

// shardRequest is an operation with the shard that serves it.
type shardRequest struct {
	shard   uint16
	request *op.Request
}

// routeRequest requires an operation with a routing key.
func (s *Server) routeRequest(request *op.Request) shardRequest {
	return shardRequest{request.Operation.RoutingKey().Shard(s.options.Cluster.ShardCount), request}
}

// executeRequests is callUntilFinal for ledger operations. If it fails after
// sending writes, some may have had their effect, so the code is protocol.CodeUnknown.
func (s *Server) executeRequests(ctx context.Context, requests []shardRequest) ([]protocol.RawMessage, *protocol.Error) {
	routed := make([]router.Request, len(requests))
	for index, next := range requests {
		routed[index] = router.Request{Shard: next.shard, Message: next.request}
	}
	replies, failure := s.callUntilFinal(ctx, routed)
	if failure != nil && !requests[0].request.Operation.Definition().IsRead {
		failure = protocol.Errorf(protocol.CodeUnknown, "some operations may have been applied; repeat the request: %s", failure.Message)
	}
	return replies, failure
}
