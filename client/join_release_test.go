package client

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// A payee that goes offline can later finalize only the chains that it has seen.
func TestChainThatASecondJoinReplacesIsReleasedWithTheOffer(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		joiner, holders := f.startJoiner()
		completeExchange()
		joiner.FindAndFundPeers(12, 1)
		completeExchange()
		f.takeFrames("joiner")
		payer := testutil.Must(joiner.Offer(holders[0], nil, 0, nil))
		advanceTime(2 * offerDelay)
		f.requireFrames("joiner", []protocol.Type{protocol.TypeSignal, protocol.TypeSignal})
		testutil.RequireEqual(t, "commitments", len(payer.TakeCommitments()), 1)
		testutil.RequireEqual(t, "funded after the offer", joiner.IsFunded(holders[0]), false)
		testutil.RequireEqual(t, "other holder funded", joiner.IsFunded(holders[1]), true)
	})
}
