package gateway

import (
	"context"
	"slices"

	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/protocol"
)

// repeatUnknownCall runs call, which fills reply, and runs it once more within the router's timeout
// if its outcome is unknown, as after a change of leader. Unlike a WebSocket client, an HTTP caller
// may not repeat requests itself. The outcome stays unknown unless the repeat tells the effect of both calls.
func repeatUnknownCall(ctx context.Context, reply protocol.Message, call func(context.Context) *protocol.Error) *protocol.Error {
	repeatCtx, cancel := context.WithTimeout(ctx, router.DefaultTimeout)
	defer cancel()
	failure := call(ctx)
	if failure == nil || failure.Reason != protocol.CodeUnknown || repeatCtx.Err() != nil {
		return failure
	}
	if call(repeatCtx) != nil || mayHideEarlierCredit(reply) {
		return failure
	}
	return nil
}

// mayHideEarlierCredit reports whether reply has a result that credits nothing and lacks the credited index, so
// that it omits what an earlier copy has credited. Most refusals lack the index, as do all results of a broker of 0.5.0.
func mayHideEarlierCredit(reply protocol.Message) bool {
	redeemed, isRedeemed := reply.(*protocol.Redeemed)
	return isRedeemed && slices.ContainsFunc(redeemed.Results, func(result protocol.RedeemResult) bool {
		return result.CreditedCount == 0 && !result.CreditedIndex.IsKnown
	})
}
