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
// may not repeat requests itself. The outcome stays unknown unless the replies tell the effect of both calls.
func repeatUnknownCall(ctx context.Context, reply protocol.Message, call ledgerCall) *protocol.Error {
	repeatCtx, cancel := context.WithTimeout(ctx, router.DefaultTimeout)
	defer cancel()
	failure, lateReply := call(ctx)
	if failure == nil || failure.Reason != protocol.CodeUnknown || repeatCtx.Err() != nil {
		return failure
	}
	repeatFailure, _ := call(repeatCtx)
	if repeatFailure == nil && !mayOmitEarlierCredit(reply) {
		return nil
	}
	redeemed, isRedeemed := reply.(*protocol.Redeemed)
	if !isRedeemed || lateReply == nil {
		return failure
	}
	late := receiveLateRedemption(repeatCtx, lateReply)
	switch {
	case late == nil:
		return failure
	case repeatFailure == nil:
		addRepeatedCredit(late, redeemed)
	case repeatFailure.Reason == protocol.CodeUnknown && mayOmitEarlierCredit(late):
		return failure
	}
	*redeemed = *late
	return nil
}

// mayOmitEarlierCredit reports whether reply has a redemption that an earlier copy may have credited.
// The ledger keeps no result of a redemption, so its copy credits nothing, or is refused as already_final.
func mayOmitEarlierCredit(reply protocol.Message) bool {
	redeemed, isRedeemed := reply.(*protocol.Redeemed)
	return isRedeemed && slices.ContainsFunc(redeemed.Results, func(result protocol.RedeemResult) bool { return result.CreditedCount == 0 })
}

// receiveLateRedemption returns the former leader's answer if that has accepted every redemption, and otherwise nil.
func receiveLateRedemption(ctx context.Context, lateReply <-chan protocol.RawMessage) *protocol.Redeemed {
	select {
	case message, isAnswered := <-lateReply:
		late := new(protocol.Redeemed)
		isRefused := func(result protocol.RedeemResult) bool { return result.Code != protocol.CodeOK }
		if isAnswered && message.Decode(late) == nil && !slices.ContainsFunc(late.Results, isRefused) {
			return late
		}
	case <-ctx.Done():
	}
	return nil
}

// addRepeatedCredit makes late the reply to both copies. Either may have been applied first, since
// the former leader can regain the shard before it reads its copy.
func addRepeatedCredit(late, repeated *protocol.Redeemed) {
	hasCredit := func(result protocol.RedeemResult) bool { return result.CreditedCount > 0 }
	if slices.ContainsFunc(repeated.Results, hasCredit) && !slices.ContainsFunc(late.Results, hasCredit) {
		late.Balance = repeated.Balance // This is the balance just after the credit.
	}
	for index := range min(len(late.Results), len(repeated.Results)) {
		late.Results[index].CreditedCount += repeated.Results[index].CreditedCount
	}
}
