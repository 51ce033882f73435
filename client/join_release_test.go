package client

import (
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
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

func TestRecoveredJoinIsReleasedBeforeTheNextOpen(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.interceptNext(1, protocol.TypeJoin, nil, true)
		joiner, holders := f.startJoiner()
		completeExchange()
		f.Update(func() { f.ReplyDelay = time.Second })
		f.takeFrames("joiner")
		joiner.Disconnect(0)
		advanceTime(3 * time.Second / 2)
		testutil.RequireEqual(t, "funded", joiner.IsFunded(holders[0]), false)
		payer := joiner.NewPayer(holders[0], nil)
		completeExchange()
		var releaseCount int
		for _, frame := range f.takeFrames("joiner") {
			testutil.RequireEqual(t, "an open before the release's reply", slices.Contains(frame.ListTypes(), protocol.TypeOpen), false)
			for _, message := range frame.Messages {
				if message.Type() == protocol.TypeJoin && fakeservice.DecodeMessage[protocol.Join](message).Release {
					releaseCount++
				}
			}
		}
		testutil.RequireEqual(t, "joins with Release", releaseCount, 1)
		advanceTime(time.Minute)
		testutil.RequireEqual(t, "commitments", len(payer.TakeCommitments()), 1)
	})
}
