package client

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestSlowReplyPausesNewPairs(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		var searchCount atomic.Int32
		downloader := f.startClient("downloader", func(config *Config) { config.Handlers.Peers = func([]Candidate) { searchCount.Add(1) } })
		uploader := f.startClient("uploader")
		pair := f.startPair(downloader, uploader)
		f.setReplyDelay(time.Second)
		requireBalanceRead(t, downloader)
		f.setReplyDelay(0)

		_, err := downloader.Offer(f.buildCandidate(uploader), nil, 0, nil)
		requireCode(t, err, protocol.CodeOverloaded)
		refusal, _ := errors.AsType[*Error](err)
		downloader.FindPeers(1)
		// The pause must not delay the next chain of an existing pair.
		pair.transferChunks(250)
		completeExchange()
		pair.transferChunks(50)
		advanceTime(refusal.RetryAfter() - time.Second)
		testutil.RequireEqual(t, "searches during the pause", searchCount.Load(), 0)

		advanceTime(time.Second)
		testutil.RequireEqual(t, "searches after the pause", searchCount.Load(), 1)
		_, err = downloader.Offer(f.buildCandidate(uploader), nil, 0, nil)
		testutil.RequireNoError(t, err)
	})
}

func TestOverdueRequestPausesNewPairs(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		f.startPair(downloader, uploader)
		f.interceptNext(1, protocol.TypeOpen, nil, true)
		_, err := downloader.Offer(f.buildCandidate(uploader), nil, 0, nil)
		testutil.RequireNoError(t, err)
		advanceTime(500 * time.Millisecond)
		_, err = downloader.Offer(f.buildCandidate(uploader), nil, 0, nil)
		requireCode(t, err, protocol.CodeOverloaded)
	})
}

func TestOverloadedReplyPausesNewPairs(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		f.startPair(downloader, uploader)
		f.interceptNext(1, protocol.TypeGetBalance, &Error{Reason: protocol.CodeOverloaded, RetryAfterMillis: 250}, false)
		requireBalanceRead(t, downloader)
		_, err := downloader.Offer(f.buildCandidate(uploader), nil, 0, nil)
		requireCode(t, err, protocol.CodeOverloaded)
	})
}

func TestLongRoundTripAndFirstPairAreNotPaused(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		candidate, joiner := f.buildCandidate(f.startClient("uploader")), f.startClient("joiner")
		f.setReplyDelay(time.Second)
		distant := f.startClient("distant")
		advanceTime(2 * time.Second)
		distant.NewPayer(candidate, nil)
		for _, client := range []*Client{distant, joiner} {
			requireBalanceRead(t, client)
			_, err := client.Offer(candidate, nil, 0, nil)
			testutil.RequireNoError(t, err)
		}
	})
}
