package client

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// startFundedViewers returns count clients, each of which has a funded pair with uploader.
func (f *fixture) startFundedViewers(count int, uploader *Client) []*Client {
	viewers := make([]*Client, count)
	for index := range viewers {
		viewers[index] = f.startClient(fmt.Sprint("viewer-", index))
		f.openChain(viewers[index], uploader)
	}
	return viewers
}

func countConnected(viewers []*Client) (connectedCount int) {
	for _, viewer := range viewers {
		if viewer.Connected() {
			connectedCount++
		}
	}
	return connectedCount
}

func TestReconnectionsAreSpreadOverAPeriod(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		viewers := f.startFundedViewers(300, f.startClient("uploader"))
		for _, viewer := range viewers {
			f.findConn(viewer).Close()
			viewer.FindPeers(1) // A search is background work while a pair is funded.
		}
		for third := 1; third <= 2; third++ {
			advanceTime(ExchangeInterval / 3)
			// The standard deviation is 8.
			if count := countConnected(viewers); count < 100*third-50 || count > 100*third+50 {
				t.Errorf("%d viewers are connected after %d thirds of a period, expected about %d", count, third, 100*third)
			}
		}
		advanceTime(ExchangeInterval/3 + time.Second)
		testutil.RequireEqual(t, "connected viewers", countConnected(viewers), len(viewers))
	})
}

func TestAwaitedWorkReconnectsAtOnce(t *testing.T) {
	for name, startWork := range map[string]func(context.Context, *Client){
		"read":  func(ctx context.Context, viewer *Client) { _, _ = viewer.GetBalance(ctx) },
		"spend": func(ctx context.Context, viewer *Client) { _, _ = viewer.Spend(ctx, protocol.PurposeBill, 1) },
		"seek":  func(_ context.Context, viewer *Client) { viewer.FindAndFundPeers(12, 3) },
		"search without a pair": func(_ context.Context, viewer *Client) {
			viewer.EndPairs()
			viewer.FindPeers(12)
		},
	} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			viewers := f.startFundedViewers(10, f.startClient("uploader"))
			for _, viewer := range viewers {
				f.findConn(viewer).Close()
			}
			advanceTime(time.Second)
			for _, viewer := range viewers {
				go startWork(t.Context(), viewer)
			}
			completeExchange()
			testutil.RequireEqual(t, name+": connected viewers", countConnected(viewers), len(viewers))
		})
	}
}

func TestRefusedRedemptionIsRepeatedOnceInAPeriod(t *testing.T) {
	for code, expectedPromptCount := range map[Code]int{protocol.CodeOverloaded: 1, protocol.CodeUnavailable: 2} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			uploader := f.startClient("uploader")
			f.startPair(f.startClient("downloader"), uploader).transferChunks(10)
			f.interceptNext(math.MaxInt, protocol.TypePackedRedeem, protocol.NewError(code), false)
			f.takeFrames("uploader")
			advanceTime(time.Minute)
			testutil.RequireEqual(t, fmt.Sprint("frames after ", code), len(f.takeFrames("uploader")), expectedPromptCount)
			f.Update(func() { f.Intercept = nil })
			advanceTime(ExchangeInterval)
			testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 10)
			testutil.RequireEqual(t, "dial count", f.countDials(), 2)
		})
	}
}

func TestRefusedRequestsShareTheirRetries(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		// Each abandoned pair leaves one request, and a viewer without a pair awaits its search.
		var pairs []*testPair
		for range 8 {
			pairs = append(pairs, f.startPair(downloader, uploader))
			pairs[len(pairs)-1].transferChunks(1)
		}
		f.Update(func() {
			f.Intercept = func(protocol.RawMessage) (*Error, bool) { return protocol.NewError(protocol.CodeUnavailable), false }
		})
		for _, pair := range pairs {
			pair.payer.Abandon()
		}
		downloader.FindPeers(1)
		advanceTime(5 * time.Minute)
		frameCount := downloader.Stats().FramesSent
		advanceTime(time.Hour)
		// The mean delay is 34 s.
		if count := downloader.Stats().FramesSent - frameCount; count > 130 {
			t.Errorf("%d frames in an hour, expected about 105", count)
		}
	})
}

func TestFlushRepeatsARefusedRedemptionAtOnce(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		uploader := f.startClient("uploader")
		f.startPair(f.startClient("downloader"), uploader).transferChunks(10)
		f.interceptNext(3, protocol.TypePackedRedeem, protocol.NewError(protocol.CodeOverloaded), false)
		advanceTime(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		testutil.RequireNoError(t, uploader.Flush(ctx))
	})
}

func TestUnansweredRedemptionMovesToAnotherGateway(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		uploader := f.startClient("uploader")
		f.startPair(f.startClient("downloader"), uploader).transferChunks(10)
		f.interceptNext(1, protocol.TypePackedRedeem, nil, true)
		advanceTime(time.Minute)
		testutil.RequireEqual(t, "dial count", f.countDials(), 3)
		testutil.RequireEqual(t, "unredeemed tokens", uploader.Stats().UnredeemedTokens, 0)
	})
}
