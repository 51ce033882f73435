package peer

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestFailureEndsTheUnprovenPairsThatTheUploaderIntroduced(t *testing.T) {
	now, p := time.Now(), &Peer{environment: environment{ctx: t.Context()}, downloader: new(downloader)}
	p.downloader.planner = pairing.NewPlanner(pairingHost{p}, nil)
	addSource := func(relay *source, tradedCount int) *source {
		plan := &pairing.Pair{Candidate: pairing.Candidate{Ticket: new(protocol.Ticket)}}
		if relay != nil {
			plan.Relay = relay.plan
		}
		s := &source{pair: p.newPair(payword.AccountID{1, byte(len(p.downloader.sources))}, 0, now), plan: plan, introducer: findIntroducer(plan)}
		s.state, s.tradedCount, plan.Link, p.downloader.sources = pairStandby, tradedCount, s, append(p.downloader.sources, s)
		return s
	}
	failed, honest := addSource(nil, protocol.ProofChunkCount), addSource(nil, protocol.ProofChunkCount)
	unproven, proven := addSource(failed, 1), addSource(failed, protocol.ProofChunkCount)
	expectedStates := map[*source]pairState{
		unproven: pairDraining, addSource(unproven, 0): pairDraining,
		proven: pairStandby, addSource(proven, 0): pairStandby, addSource(honest, 0): pairStandby,
	}
	failed.handleOutcomeLocked(errUnanswered, now)
	for s, expected := range expectedStates {
		testutil.RequireEqual(t, "state of the pair with "+s.account.String(), s.state, expected)
	}
}
