package client

import (
	"math"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// startTwoEarningPairs returns an uploader that holds 2 and 3 tokens of two chains.
func startTwoEarningPairs(f *fixture, options ...func(*Config)) (uploader *Client, pay func()) {
	downloader, uploader := f.startClient("downloader"), f.startClient("uploader", options...)
	first, second := f.startPair(downloader, uploader), f.startPair(downloader, uploader)
	pay = func() {
		first.transferChunks(2)
		second.transferChunks(3)
	}
	pay()
	f.takeFrames("uploader")
	return uploader, pay
}

// Even bad_tag concerns only the digest, and must drop no token.
func TestRefusedShortRedeemIsRepeatedWithTags(t *testing.T) {
	for _, code := range []Code{protocol.CodeMalformed, protocol.CodeInvalidArgument, protocol.CodeBadTag} {
		t.Run(code.String(), func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				var events []RedeemEvent
				uploader, pay := startTwoEarningPairs(f, withRedeemLog(&events))
				f.interceptNext(math.MaxInt, protocol.TypeShortRedeem, protocol.NewError(code), false)
				testutil.RequireNoError(t, uploader.Flush(t.Context()))
				pay()
				testutil.RequireNoError(t, uploader.Flush(t.Context()))
				short, packed := []protocol.Type{protocol.TypeShortRedeem}, []protocol.Type{protocol.TypePackedRedeem}
				f.requireFrames("uploader", short, packed, packed)
				testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 10)
				for _, event := range events {
					testutil.RequireEqual(t, "code of an event", event.Code, CodeOK)
				}

				f.interceptNext(0, protocol.TypeShortRedeem, nil, false)
				advanceTime(shortRedeemPause + time.Second)
				pay()
				f.takeFrames("uploader")
				testutil.RequireNoError(t, uploader.Flush(t.Context()))
				f.requireFrames("uploader", short)
			})
		})
	}
}

func TestSuspendSendsTheTags(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		uploader, _ := startTwoEarningPairs(f)
		f.interceptNext(math.MaxInt, protocol.TypeShortRedeem, protocol.NewError(protocol.CodeInvalidArgument), true)
		uploader.Suspend()
		testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 5)
	})
}
