package client

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// startJoiner has the tracker list a filler and then two holders, and asks to fund three.
func (f *fixture) startJoiner() (joiner *Client, holders []Candidate) {
	for _, name := range []string{"filler", "first", "second"} {
		candidate := f.buildCandidate(f.startClient(name))
		candidate.HoldsNext = name != "filler"
		f.update(func() { f.candidates = append(f.candidates, candidate) })
	}
	joiner = f.startClient("joiner")
	f.takeFrames("joiner")
	testutil.RequireNoError(f.t, joiner.Announce(Announce{Title: "title"}))
	joiner.FindAndFundPeers(12, 3)
	return joiner, f.candidates[1:]
}

func TestSearchFundsTheFirstHoldersAndReleasesThoseWithoutAnOffer(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		joiner, holders := f.startJoiner()
		completeExchange()
		testutil.RequireEqual(t, "escrow", f.readBalance("joiner").Escrow, 2*256*testPrice)
		notifyCount := 0
		payer := testutil.Must(joiner.Offer(holders[1], nil, 0, func() { notifyCount++ }))
		completeExchange()
		f.requireFrames("joiner", []protocol.Type{protocol.TypeAnnounce, protocol.TypeFindPeers, protocol.TypeOpenForPeers}, []protocol.Type{protocol.TypeSignal})
		testutil.RequireEqual(t, "notifications", notifyCount, 1)
		testutil.RequireEqual(t, "payee", payer.TakeCommitments()[0].Terms.Payee, holders[1].Handle)
		advanceTime(adoptionTimeout + releaseDelay + time.Minute)
		testutil.RequireEqual(t, "escrow after the release", f.readBalance("joiner").Escrow, 256*testPrice)
	})
}

func TestFirstOpenIsRepeatedWithItsPayeesAfterALostReply(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.interceptNext(1, protocol.TypeOpenForPeers, nil, true)
		joiner, holders := f.startJoiner()
		completeExchange()
		payer := testutil.Must(joiner.Offer(holders[0], nil, 0, nil))
		joiner.Disconnect(time.Second)
		advanceTime(2 * time.Second)
		testutil.RequireEqual(t, "commitments", len(payer.TakeCommitments()), 1)
		testutil.RequireEqual(t, "escrow", f.readBalance("joiner").Escrow, 2*256*testPrice)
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

func TestSuspendReleasesAFirstOpenWhosePayeesAreUnknown(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.update(func() {
			f.intercept = func(message protocol.RawMessage) (_ *Error, dropReply bool) {
				return nil, message.Type() == protocol.TypeFindPeers || message.Type() == protocol.TypeOpenForPeers
			}
		})
		joiner, _ := f.startJoiner()
		completeExchange()
		joiner.Suspend()
		f.requireFrames("joiner", []protocol.Type{protocol.TypeAnnounce, protocol.TypeFindPeers, protocol.TypeOpenForPeers}, []protocol.Type{protocol.TypeReleaseOpen})
	})
}
