package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

// startJoiner has the tracker list a filler and then two holders, and asks to fund three.
func (f *fixture) startJoiner() (joiner *Client, holders []Candidate) {
	for _, name := range []string{"filler", "first", "second"} {
		candidate := f.buildCandidate(f.startClient(name))
		candidate.HoldsNext = name != "filler"
		f.Update(func() { f.Candidates = append(f.Candidates, candidate) })
	}
	joiner = f.startClient("joiner")
	f.takeFrames("joiner")
	testutil.RequireNoError(f.t, joiner.Announce(Announce{Title: "title"}))
	joiner.FindAndFundPeers(12, 3)
	return joiner, f.Candidates[1:]
}

func TestSearchFundsTheFirstHoldersAndReleasesThoseWithoutAnOffer(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		joiner, holders := f.startJoiner()
		completeExchange()
		testutil.RequireEqual(t, "escrow", f.readBalance("joiner").Escrow, 2*256*testPrice)
		notifyCount := 0
		payer := testutil.Must(joiner.Offer(holders[1], nil, 0, func() { notifyCount++ }))
		advanceTime(2 * offerDelay)
		f.requireFrames("joiner", []protocol.Type{protocol.TypeAnnounce, protocol.TypeJoin}, []protocol.Type{protocol.TypeSignal})
		testutil.RequireEqual(t, "notifications", notifyCount, 1)
		testutil.RequireEqual(t, "payee", payer.TakeCommitments()[0].Terms.Payee, holders[1].Handle)
		advanceTime(ExchangeInterval + 2*time.Minute)
		testutil.RequireEqual(t, "escrow after the release", f.readBalance("joiner").Escrow, 256*testPrice)
	})
}

func TestSurgeDelaysTheCandidatesButNotTheCommitment(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		holder := f.buildCandidate(f.startClient("holder"))
		holder.HoldsNext = true
		f.Update(func() { f.Candidates, f.PairingDelayMillis = []Candidate{holder}, 30_000 })
		var replyCount, openCount atomic.Int32
		joiner := f.startClient("joiner", func(config *Config) {
			config.Handlers.Peers = func([]Candidate) { replyCount.Add(1) }
			config.Observer.Open = func(OpenEvent) { openCount.Add(1) }
		})
		joiner.FindAndFundPeers(12, 3)
		completeExchange()
		testutil.RequireEqual(t, "commitments", openCount.Load(), 1)
		f.takeFrames("joiner")
		joiner.FindPeers(12)
		advanceTime(29 * time.Second)
		f.requireFrames("joiner")
		testutil.RequireEqual(t, "replies during the delay", replyCount.Load(), 0)
		requireBalanceRead(t, joiner) // This frame would release a chain that had timed out.
		advanceTime(time.Second)
		testutil.RequireEqual(t, "replies", replyCount.Load(), 1)
		testutil.RequireEqual(t, "IsFunded", joiner.IsFunded(holder), true)
	})
}

func TestJoinWithALostReplyIsRepeatedAndReleased(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.interceptNext(1, protocol.TypeJoin, nil, true)
		joiner, holders := f.startJoiner()
		completeExchange()
		testutil.RequireEqual(t, "escrow", f.readBalance("joiner").Escrow, 2*256*testPrice)
		joiner.Disconnect(time.Second)
		advanceTime(2 * time.Second)
		testutil.RequireEqual(t, "funded", joiner.IsFunded(holders[0]), false)
		advanceTime(ExchangeInterval + time.Minute)
		testutil.RequireEqual(t, "escrow after the release", f.readBalance("joiner").Escrow, 0)
	})
}

func TestOffersOfAJoinShareOneFrame(t *testing.T) {
	runSimulated(t, func(_ *testing.T, f *fixture) {
		joiner, holders := f.startJoiner()
		completeExchange()
		f.takeFrames("joiner")
		testutil.Must(joiner.Offer(holders[0], nil, 0, nil))
		advanceTime(offerDelay / 2)
		testutil.Must(joiner.Offer(holders[1], nil, 0, nil))
		completeExchange()
		f.requireFrames("joiner", []protocol.Type{protocol.TypeSignal, protocol.TypeSignal})
	})
}

func TestSeekIsFundedWithItsSearch(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		joiner, holders := f.startJoiner()
		completeExchange()
		testutil.Must(joiner.Offer(holders[0], nil, 0, nil))
		advanceTime(2 * offerDelay)
		testutil.RequireEqual(t, "funded after the offer", joiner.IsFunded(holders[0]), false)
		f.takeFrames("joiner")
		joiner.FindAndFundPeers(12, 3)
		completeExchange()
		f.requireFrames("joiner", []protocol.Type{protocol.TypeJoin})
		testutil.RequireEqual(t, "funded", joiner.IsFunded(holders[0]), true)
	})
}

func TestRefusedJoinBecomesASearch(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.interceptNext(1, protocol.TypeJoin, protocol.NewError(protocol.CodeUnsupportedVersion), false)
		joiner, holders := f.startJoiner()
		completeExchange()
		f.requireFrames("joiner", []protocol.Type{protocol.TypeAnnounce, protocol.TypeJoin}, []protocol.Type{protocol.TypeFindPeers})
		payer := testutil.Must(joiner.Offer(holders[0], nil, 0, nil))
		completeExchange()
		testutil.RequireEqual(t, "commitments", len(payer.TakeCommitments()), 1)
	})
}

func TestSearchWithoutHoldersLeavesLaterOpensUnaffected(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		joiner := f.startClient("joiner")
		testutil.RequireNoError(t, joiner.Announce(Announce{Title: "title"}))
		joiner.FindAndFundPeers(12, 3)
		completeExchange()
		testutil.RequireEqual(t, "escrow", f.readBalance("joiner").Escrow, 0)
		f.takeFrames("joiner")
		f.openChain(joiner, f.startClient("uploader"))
		f.requireFrames("joiner", []protocol.Type{protocol.TypeOpen})
	})
}

func TestSuspendReleasesAnUnansweredJoin(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.interceptNext(1, protocol.TypeJoin, nil, true)
		joiner, _ := f.startJoiner()
		completeExchange()
		f.takeFrames("joiner")
		joiner.Suspend()
		testutil.RequireEqual(t, "release", fakeservice.DecodeMessage[protocol.Join](f.takeFrames("joiner")[0].Messages[0]).Release, true)
	})
}
