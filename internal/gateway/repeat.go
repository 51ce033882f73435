package gateway

import (
	"context"
	"slices"

	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/protocol"
)

// ledgerCall has the results of [router.Router.CallWithLateReply].
type ledgerCall func(context.Context) (*protocol.Error, <-chan protocol.RawMessage)

// repeatUnknownCall runs call, which fills reply, and runs it once more within the router's timeout
// if its outcome is unknown, as after a change of leader. Unlike a WebSocket client, an HTTP caller
// may not repeat requests itself. The outcome stays unknown unless one of the replies is true of both calls.
func repeatUnknownCall(ctx context.Context, reply protocol.Message, call ledgerCall) *protocol.Error {
	repeatCtx, cancel := context.WithTimeout(ctx, router.DefaultTimeout)
	defer cancel()
	failure, lateReply := call(ctx)
	if failure == nil || failure.Reason != protocol.CodeUnknown || repeatCtx.Err() != nil {
		return failure
	}
	if repeatFailure, _ := call(repeatCtx); repeatFailure == nil && !mayOmitEarlierCredit(reply) {
		return nil
	}
	if redeemed, isRedeemed := reply.(*protocol.Redeemed); isRedeemed && lateReply != nil && receiveLateRedemption(repeatCtx, lateReply, redeemed) {
		return nil
	}
	return failure
}

// mayOmitEarlierCredit reports whether reply has a redemption that an earlier copy may have credited.
// The ledger keeps no result of a redemption, so its copy credits nothing, or is refused as already_final.
func mayOmitEarlierCredit(reply protocol.Message) bool {
	redeemed, isRedeemed := reply.(*protocol.Redeemed)
	return isRedeemed && slices.ContainsFunc(redeemed.Results, func(result protocol.RedeemResult) bool { return result.CreditedCount == 0 })
}

// receiveLateRedemption decodes the former leader's answer into reply, and reports whether that has accepted
// every redemption. Its entry then precedes all those of its successor, so the repeat has had no effect.
func receiveLateRedemption(ctx context.Context, lateReply <-chan protocol.RawMessage, reply *protocol.Redeemed) bool {
	select {
	case message, isAnswered := <-lateReply:
		*reply = protocol.Redeemed{}
		return isAnswered && message.Decode(reply) == nil &&
			!slices.ContainsFunc(reply.Results, func(result protocol.RedeemResult) bool { return result.Code != protocol.CodeOK })
	case <-ctx.Done():
		return false
	}
}
