package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/router"
	"github.com/novellastream/chunkpay/internal/sleep"
	"github.com/novellastream/chunkpay/internal/wire"
)

const (
	// ledgerRetryTimeout is long enough for an election.
	ledgerRetryTimeout = 3 * time.Second
	ledgerRetryDelay   = 100 * time.Millisecond
)

// retryUntilFinal repeats the idempotent attempt while its failure is retryable,
// so that a change of leader fails no request. If it times out after any attempt
// has ended as wire.CodeUnknown, the failure has that code.
func retryUntilFinal[Result any](ctx context.Context, attempt func() (Result, *wire.Error)) (Result, *wire.Error) {
	deadline, outcomeUnknown := time.Now().Add(ledgerRetryTimeout), false
	for {
		result, failure := attempt()
		if failure == nil || !failure.Reason.Retryable() {
			return result, failure
		}
		outcomeUnknown = outcomeUnknown || failure.Reason == wire.CodeUnknown
		if time.Now().After(deadline) || sleep.For(ctx, max(ledgerRetryDelay, failure.RetryAfter())) != nil {
			if outcomeUnknown {
				failure = wire.Errorf(wire.CodeUnknown, "%s", failure.Message)
			}
			return result, failure
		}
	}
}

// callUntilFinal repeats each of the idempotent requests until its reply is an
// acknowledgement or a final refusal.
func (s *Server) callUntilFinal(ctx context.Context, requests []router.Request) ([]wire.RawMessage, *wire.Error) {
	replies, positions := make([]wire.RawMessage, len(requests)), make([]int, len(requests))
	for index := range positions {
		positions[index] = index
	}
	return retryUntilFinal(ctx, func() (_ []wire.RawMessage, failure *wire.Error) {
		var retries []router.Request
		var retryPositions []int
		for index, reply := range s.options.Router.CallAll(requests) {
			if replies[positions[index]] = reply; reply.Type() != wire.TypeError {
				continue
			}
			if refusal := reply.Decode(new(wire.Outcome)); refusal.Reason.Retryable() {
				retries, retryPositions, failure = append(retries, requests[index]), append(retryPositions, positions[index]), refusal
			}
		}
		if requests, positions = retries, retryPositions; failure != nil {
			failure.Message = fmt.Sprintf("shard %d: %s", retries[len(retries)-1].Shard, failure.Message)
			return nil, failure
		}
		return replies, nil
	})
}
