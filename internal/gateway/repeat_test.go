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
	buildRedeemed := func(second protocol.RedeemResult) protocol.Message {
		return &protocol.Redeemed{Results: []protocol.RedeemResult{{CreditedCount: 1}, second}}
	}
	for name, testCase := range map[string]struct {
		// codes has the outcome of each expected call.
		codes    []protocol.Code
		callTime time.Duration
		reply    protocol.Message
		expected protocol.Code
	}{
		"success":             {[]protocol.Code{ok}, 0, buildRedeemed(protocol.RedeemResult{}), ok},
		"refusal":             {[]protocol.Code{overloaded}, 0, &protocol.Opened{}, overloaded},
		"change of leader":    {[]protocol.Code{unknown, ok}, 400 * time.Millisecond, &protocol.Opened{}, ok},
		"refused repeat":      {[]protocol.Code{unknown, overloaded}, 0, &protocol.Opened{}, unknown},
		"no time to repeat":   {[]protocol.Code{unknown}, router.DefaultTimeout + time.Millisecond, &protocol.Opened{}, unknown},
		"late repeat":         {[]protocol.Code{unknown, ok}, time.Second, &protocol.Opened{}, unknown},
		"credited by repeat":  {[]protocol.Code{unknown, ok}, 0, buildRedeemed(protocol.RedeemResult{CreditedCount: 2}), ok},
		"credited by neither": {[]protocol.Code{unknown, ok}, 0, buildRedeemed(protocol.RedeemResult{}), unknown},
		"closed by the first": {[]protocol.Code{unknown, ok}, 0, buildRedeemed(protocol.RedeemResult{Code: protocol.CodeAlreadyFinal}), unknown},
	} {
		synctest.Test(t, func(t *testing.T) {
			callCount, code := 0, ok
			if failure := repeatUnknownCall(t.Context(), testCase.reply, func(ctx context.Context) (*protocol.Error, <-chan protocol.RawMessage) {
				if callCount++; sleep.For(ctx, testCase.callTime) != nil {
					return protocol.NewError(unknown), nil
				} else if testCase.codes[callCount-1] != ok {
					return protocol.NewError(testCase.codes[callCount-1]), nil
				}
				return nil, nil
			}); failure != nil {
				code = failure.Reason
			}
			testutil.RequireEqual(t, name+": code", code, testCase.expected)
			testutil.RequireEqual(t, name+": call count", callCount, len(testCase.codes))
		})
	}
}

func TestRedemptionTakesTheLateReplyOfAStalledLeader(t *testing.T) {
	credited, refused := protocol.RedeemResult{CreditedCount: 3}, protocol.RedeemResult{Code: protocol.CodeRateLimited}
	for name, testCase := range map[string]struct {
		lateMessage protocol.Message
		delay       time.Duration
		isKnown     bool
	}{
		"credit":            {&protocol.Redeemed{Results: []protocol.RedeemResult{credited, credited}}, time.Second, true},
		"after the timeout": {&protocol.Redeemed{Results: []protocol.RedeemResult{credited, credited}}, router.DefaultTimeout + time.Millisecond, false},
		// The repeat may have credited or closed the second chain.
		"partial refusal": {&protocol.Redeemed{Results: []protocol.RedeemResult{credited, refused}}, 0, false},
		"refusal":         {protocol.NewError(protocol.CodeOverloaded), 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var reply protocol.Redeemed
			lateReply, isFirst := make(chan protocol.RawMessage, 1), true
			defer time.AfterFunc(testCase.delay, func() { lateReply <- protocol.AppendMessage(nil, 1, testCase.lateMessage) }).Stop()
			failure := repeatUnknownCall(t.Context(), &reply, func(context.Context) (*protocol.Error, <-chan protocol.RawMessage) {
				if isFirst {
					isFirst = false
					return protocol.NewError(protocol.CodeUnknown), lateReply
				}
				reply.Results = []protocol.RedeemResult{{Code: protocol.CodeAlreadyFinal}, {}}
				return nil, nil
			})
			if testutil.RequireEqual(t, name+": the outcome is known", failure == nil, testCase.isKnown); testCase.isKnown {
				testutil.RequireEqual(t, name+": results", [2]protocol.RedeemResult(reply.Results), [2]protocol.RedeemResult{credited, credited})
			} else {
				testutil.RequireEqual(t, name+": code", failure.Reason, protocol.CodeUnknown)
			}
		})
	}
}

func TestLateReplyOfACopyThatWasAppliedSecondHidesNoCredit(t *testing.T) {
	for _, repeatCode := range []protocol.Code{protocol.CodeOK, protocol.CodeUnknown} {
		var reply protocol.Redeemed
		lateReply := make(chan protocol.RawMessage, 1)
		failure := repeatUnknownCall(t.Context(), &reply, func(context.Context) (*protocol.Error, <-chan protocol.RawMessage) {
			if len(lateReply) == 0 {
				lateReply <- protocol.AppendMessage(nil, 1, &protocol.Redeemed{Results: make([]protocol.RedeemResult, 2)})
				return protocol.NewError(protocol.CodeUnknown), lateReply
			} else if repeatCode != protocol.CodeOK {
				return protocol.NewError(repeatCode), nil
			}
			reply.Results = []protocol.RedeemResult{{CreditedCount: 4}, {}}
			return nil, nil
		})
		if testutil.RequireEqual(t, "the outcome is known", failure == nil, repeatCode == protocol.CodeOK); failure == nil {
			testutil.RequireEqual(t, "results", [2]protocol.RedeemResult(reply.Results), [2]protocol.RedeemResult{{CreditedCount: 4}, {}})
		}
	}
}

// The leader gives no late reply.
func TestRedemptionSurvivesALeaderThatStallsAfterItsCommit(t *testing.T) {
	var reply protocol.Redeemed
	var violation error
	if failure := repeatUnknownCall(t.Context(), &reply, func(context.Context) (*protocol.Error, <-chan protocol.RawMessage) {
		if reply.Results == nil {
			reply.Results = []protocol.RedeemResult{{Code: protocol.CodeAlreadyFinal}}
			return protocol.NewError(protocol.CodeUnknown), nil
		}
		return nil, nil
	}); failure != nil {
		violation = failure
	}
	testutil.ExpectBug(t, "K23", violation)
}
