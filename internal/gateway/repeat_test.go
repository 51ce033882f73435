package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/protocol"
)

func TestUnknownCallIsRepeatedOnlyForATrueReply(t *testing.T) {
	const ok, unknown, overloaded = protocol.CodeOK, protocol.CodeUnknown, protocol.CodeOverloaded
	index := protocol.NewKnownIndex(2)
	buildRedeemed := func(second protocol.RedeemResult) protocol.Message {
		return &protocol.Redeemed{Results: []protocol.RedeemResult{{CreditedCount: 1, CreditedIndex: index}, second}}
	}
	for name, testCase := range map[string]struct {
		// codes has the outcome of each expected call.
		codes    []protocol.Code
		callTime time.Duration
		reply    protocol.Message
		expected protocol.Code
	}{
		"success":                 {[]protocol.Code{ok}, 0, buildRedeemed(protocol.RedeemResult{}), ok},
		"refusal":                 {[]protocol.Code{overloaded}, 0, &protocol.Opened{}, overloaded},
		"change of leader":        {[]protocol.Code{unknown, ok}, 400 * time.Millisecond, &protocol.Opened{}, ok},
		"refused repeat":          {[]protocol.Code{unknown, overloaded}, 0, &protocol.Opened{}, unknown},
		"no time to repeat":       {[]protocol.Code{unknown}, router.DefaultTimeout + time.Millisecond, &protocol.Opened{}, unknown},
		"late repeat":             {[]protocol.Code{unknown, ok}, time.Second, &protocol.Opened{}, unknown},
		"credited by repeat":      {[]protocol.Code{unknown, ok}, 0, buildRedeemed(protocol.RedeemResult{CreditedCount: 2, CreditedIndex: index}), ok},
		"credited by the first":   {[]protocol.Code{unknown, ok}, 0, buildRedeemed(protocol.RedeemResult{CreditedIndex: index}), ok},
		"closed by the first":     {[]protocol.Code{unknown, ok}, 0, buildRedeemed(protocol.RedeemResult{Code: protocol.CodeAlreadyFinal, CreditedIndex: index}), ok},
		"closed without an index": {[]protocol.Code{unknown, ok}, 0, buildRedeemed(protocol.RedeemResult{Code: protocol.CodeAlreadyFinal}), unknown},
		"no credit and no index":  {[]protocol.Code{unknown, ok}, 0, buildRedeemed(protocol.RedeemResult{}), unknown},
		"credit without an index": {[]protocol.Code{unknown, ok}, 0, buildRedeemed(protocol.RedeemResult{CreditedCount: 2}), ok},
		"partly refused repeat":   {[]protocol.Code{unknown, ok}, 0, buildRedeemed(protocol.RedeemResult{Code: protocol.CodeRateLimited}), unknown},
	} {
		synctest.Test(t, func(t *testing.T) {
			callCount, code := 0, ok
			if failure := repeatUnknownCall(t.Context(), testCase.reply, func(ctx context.Context) *protocol.Error {
				if callCount++; sleep.For(ctx, testCase.callTime) != nil {
					return protocol.NewError(unknown)
				} else if testCase.codes[callCount-1] != ok {
					return protocol.NewError(testCase.codes[callCount-1])
				}
				return nil
			}); failure != nil {
				code = failure.Reason
			}
			testutil.RequireEqual(t, name+": code", code, testCase.expected)
			testutil.RequireEqual(t, name+": call count", callCount, len(testCase.codes))
		})
	}
}

func TestRedemptionSurvivesALeaderThatStallsAfterItsCommit(t *testing.T) {
	var reply protocol.Redeemed
	expected, isFirst := protocol.RedeemResult{Code: protocol.CodeAlreadyFinal, CreditedIndex: protocol.NewKnownIndex(5)}, true
	if failure := repeatUnknownCall(t.Context(), &reply, func(context.Context) *protocol.Error {
		if isFirst {
			isFirst = false
			return protocol.NewError(protocol.CodeUnknown)
		}
		reply.Results = []protocol.RedeemResult{expected}
		return nil
	}); failure != nil {
		t.Fatalf("the request failed with %v, expected the reply to its repeat", failure)
	}
	testutil.RequireEqual(t, "result", reply.Results[0], expected)
}
