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
	now, p := time.Now(), &Peer{ctx: t.Context()}
	p.planner = pairing.NewPlanner(pairingHost{p}, nil)
	addSource := func(relay *source, tradedCount int) *source {
		plan := &pairing.Pair{Candidate: pairing.Candidate{Ticket: new(protocol.Ticket)}}
		if relay != nil {
			plan.Relay = relay.plan
		}
		s := &source{pair: p.newPair(payword.AccountID{1, byte(len(p.sources))}, 0, now), plan: plan, sponsor: findSponsor(plan)}
		s.state, s.tradedCount, plan.Link, p.sources = pairStandby, tradedCount, s, append(p.sources, s)
		return s
	}
	failed, honest := addSource(nil, protocol.ProofChunkCount), addSource(nil, protocol.ProofChunkCount)
	accomplice, proven := addSource(failed, 1), addSource(failed, protocol.ProofChunkCount)
	expectedStates := map[*source]pairState{
		accomplice: pairDraining, addSource(accomplice, 0): pairDraining,
		proven: pairStandby, addSource(proven, 0): pairStandby, addSource(honest, 0): pairStandby,
	}
	failed.judgeEndLocked(errUnanswered, now)
	for s, expected := range expectedStates {
		testutil.RequireEqual(t, "state of the pair with "+s.account.String(), s.state, expected)
	}
}
