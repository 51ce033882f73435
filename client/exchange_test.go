package client

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/loadhooks"
	"github.com/novellastream/chunkpay/protocol"
)

// startStandbyPayers returns payers of a downloader whose last frame has just left.
func (f *fixture) startStandbyPayers(count int) (downloader *Client, payers []*Payer) {
	uploader := f.startClient("uploader")
	downloader = f.startClient("downloader")
	testutil.RequireNoError(f.t, downloader.Announce(Announce{Title: "title"}))
	completeExchange()
	f.takeFrames("downloader")
	for range count {
		payers = append(payers, downloader.NewStandbyPayer(f.buildCandidate(uploader), nil))
	}
	return downloader, payers
}

func requireFunded(t *testing.T, payers []*Payer) {
	t.Helper()
	for _, payer := range payers {
		testutil.RequireEqual(t, "commitment count", len(payer.TakeCommitments()), 1)
	}
}

func TestDeferredWorkSharesOnePeriodicFrame(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, payers := f.startStandbyPayers(3)
		advanceTime(20 * time.Second)
		downloader.FindPeersLater(4)
		advanceTime(ExchangeInterval - 21*time.Second)
		f.requireFrames("downloader")
		advanceTime(2 * time.Second)
		f.requireFrames("downloader", []protocol.Type{protocol.TypeFindPeers, protocol.TypeOpen})
		requireFunded(t, payers)

		// With no deferred work, there is no periodic frame.
		advanceTime(ExchangeInterval)
		f.requireFrames("downloader")
	})
}

func TestReleasesAndSeedRequestsWaitForThePeriodicFrame(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, payers := f.startStandbyPayers(1)
		payers[0].RequestFunds(0)
		completeExchange()
		f.takeFrames("downloader")
		payers[0].Close()
		f.interceptNext(1, protocol.TypeFindSeedRange, protocol.NewError(CodeDisabled), false)
		start := time.Now()
		_, err := downloader.FindSeedRange(t.Context(), protocol.FindSeedRange{}, true)
		requireCode(t, err, CodeDisabled)
		testutil.RequireEqual(t, "delay", time.Since(start).Round(time.Second), ExchangeInterval)
		f.requireFrames("downloader", []protocol.Type{protocol.TypeSignal, protocol.TypeFindSeedRange, protocol.TypePackedRedeem})
	})
}

func TestStandbyChainsJoinAnEarlierFrame(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, payers := f.startStandbyPayers(2)
		downloader.RefreshBalance()
		completeExchange()
		f.requireFrames("downloader", []protocol.Type{protocol.TypeGetBalance, protocol.TypeOpen})
		requireFunded(t, payers)
	})
}

func TestLeavingTheSwarmWaitsBrieflyForAnotherFrame(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		viewer, _ := f.startStandbyPayers(0)
		testutil.RequireNoError(t, viewer.Announce(Announce{Title: "title"}))
		completeExchange()
		f.takeFrames("downloader")
		testutil.RequireNoError(t, viewer.Announce(Announce{}))
		advanceTime(withdrawalDelay / 2)
		f.requireFrames("downloader")
		advanceTime(withdrawalDelay)
		f.requireFrames("downloader", []protocol.Type{protocol.TypeAnnounce})
	})
}

func TestRequestFundsOpensEveryStandbyChainWithinItsDelay(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		_, payers := f.startStandbyPayers(3)
		payers[1].RequestFunds(2 * time.Second)
		advanceTime(1900 * time.Millisecond)
		f.requireFrames("downloader")
		advanceTime(200 * time.Millisecond)
		f.requireFrames("downloader", []protocol.Type{protocol.TypeOpen})
		requireFunded(t, payers)

		payers[1].RequestFunds(0)
		completeExchange()
		f.requireFrames("downloader")
	})
}

func TestClosedStandbyPayerOpensNothing(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		_, payers := f.startStandbyPayers(1)
		payers[0].Close()
		advanceTime(2 * ExchangeInterval)
		testutil.RequireEqual(t, "chain count", len(f.Chains), 0)
	})
}

func TestAdvanceExchangeBringsThePeriodicFrameForward(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, payers := f.startStandbyPayers(1)
		loadhooks.AdvanceExchange(downloader, time.Now().Add(10*time.Second))
		advanceTime(11 * time.Second)
		requireFunded(t, payers)
	})
}
