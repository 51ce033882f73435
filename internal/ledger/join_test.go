package ledger

import (
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

var joinerAccount = makeAccountID(1)

func newJoinFixture(t *testing.T) *fixture {
	f := newFixture(t, 4)
	f.applyBatch(f.findShard(joinerAccount), func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version3}) })
	f.fundAccount(joinerAccount, payword.Allowance, 1e9)
	return f
}

// applyJoin applies one attempt at request, whose payees and lengths follow from its number.
func (f *fixture) applyJoin(request protocol.Open, attempt, payeeCount int) Result {
	request.Chains = slices.Clone(request.Chains)
	var peers []protocol.PeerID
	for index := range payeeCount {
		request.Chains[index].Payee, request.Chains[index].Length = payword.NewHandle(makeAccountID(10*attempt+index)), uint16(10+attempt)
		peers = append(peers, protocol.PeerID(10*attempt+index))
	}
	return f.applyBatch(f.findShard(joinerAccount), func(b *Batch) { b.OpenAssigned(joinerAccount, &request, protocol.PeerID(attempt), peers) })
}

func buildJoin(session payword.SessionID, sequence uint32) protocol.Open {
	return protocol.Open{Session: session, Sequence: sequence, Chains: make([]protocol.ChainRequest, protocol.MaxChainsPerJoin)}
}

func TestRepeatedJoinGetsThePayeesOfItsFirstAttempt(t *testing.T) {
	expectRowSize[assignmentRow](t, 160)
	for firstCount := range protocol.MaxChainsPerJoin + 1 {
		f := newJoinFixture(t)
		request, otherSession := buildJoin(f.nameSession(), 1), f.nameSession()
		shard := f.shards[f.findShard(joinerAccount)]
		first := f.applyJoin(request, 1, firstCount)
		expectEqual(t, "grants", len(first.Grants), firstCount)
		grants := slices.Clone(first.Grants)
		for sequence := range uint32(100) {
			expectEqual(t, "code of another join", f.applyJoin(buildJoin(otherSession, sequence+1), 2, 1).Code, protocol.CodeOK)
		}
		if count := shard.assignments.rowCount; count > 3 {
			t.Fatalf("two sessions have %d assignments, expected at most 3", count)
		}
		restoreShard(t, shard, encodeSnapshot(t, shard.Snapshot()))
		balance := f.getBalance(joinerAccount)
		for repeatCount := range protocol.MaxChainsPerJoin + 1 {
			repeat := f.applyJoin(request, 3, repeatCount)
			expectEqual(t, "assignment", *repeat.Assignment, *first.Assignment)
			expectEqual(t, "equal grants", slices.Equal(repeat.Grants, grants), true)
		}
		request.Chains[protocol.MaxChainsPerJoin-1].Root[0] = 1
		expectEqual(t, "code with another root", f.applyJoin(request, 3, 1).Code, protocol.CodeConflict)
		expectEqual(t, "balance", f.getBalance(joinerAccount), balance)
		f.expectBalanced()
	}
}
