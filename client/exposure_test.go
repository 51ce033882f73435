package client

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestPayeesThatNeverServeLockASixteenthOfTheBalance(t *testing.T) {
	for name, endPair := range map[string]func(*Payer){"open": func(*Payer) {}, "closed": (*Payer).Close, "abandoned": (*Payer).Abandon} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			// The second client knows of the first one's chains only from the balance.
			for session := range byte(2) {
				victim := f.startClient("victim")
				testutil.Must(victim.GetBalance(t.Context()))
				for index := 0; victim.CanFundUnproven(); index++ {
					payer := victim.NewPayer(Candidate{Handle: payword.Handle{Account: payword.AccountID{1, session, byte(index), byte(index >> 8)}}}, nil)
					completeExchange()
					testutil.RequireEqual(t, "commitments", len(payer.TakeCommitments()), 1)
					endPair(payer)
				}
			}
			balance := f.readBalance("victim")
			if limit := (balance.Allowance + balance.Escrow) / 16; balance.Escrow > limit || balance.Escrow < limit/2 {
				t.Errorf("%s pairs: Escrow = %d, expected nearly %d", name, balance.Escrow, limit)
			}
		})
	}
}

func TestOutcomesWaitForAFrame(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		client := f.startClient("alice")
		completeExchange()
		f.takeFrames("alice")
		for index := range byte(2 * protocol.MaxOutcomes) {
			client.ReportOutcome(payword.AccountID{index}, protocol.PairServed)
		}
		advanceTime(30 * time.Second)
		f.requireFrames("alice")
		testutil.RequireEqual(t, "waiting outcomes", len(client.swarm.outcomes), protocol.MaxOutcomes)
		testutil.Must(client.GetBalance(t.Context()))
		f.requireFrames("alice", []protocol.Type{protocol.TypeOutcomes, protocol.TypeGetBalance})
	})
}
