package broker_test

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestOpensThatSpanSignaturesReceiveTheirOwnCommitments(t *testing.T) {
	t.Parallel()
	// chainCount does not divide the 128 commitments of a signature.
	const payerCount, chainCount = 40, 7
	f := startFixture(t, 1, func(*config.Cluster) {})
	payee := f.createAccount(1)
	f.open(f.createAccount(1), payee) // waits for the published key
	var requests []router.Request
	for range payerCount {
		payer := f.createAccount(0)
		open := &protocol.Open{Session: payer.session, Sequence: 1, UseCash: true}
		for position := range uint8(chainCount) {
			chain := payword.NewChain(payword.DeriveSalt(open.Session, open.Sequence, position), 4)
			open.Chains = append(open.Chains, protocol.ChainRequest{Payee: payword.NewHandle(payee.id), Root: chain.Root(), Length: chain.Length()})
		}
		requests = append(requests, router.Request{Shard: payer.shard, Account: payer.id, Message: open})
	}
	replies := make([]protocol.Opened, payerCount)
	f.waitUntil("one batch of all opens is acknowledged", func() bool {
		for index, reply := range f.router.CallAll(t.Context(), requests) {
			if reply.Decode(&replies[index]) != nil {
				return false
			}
		}
		return true
	})
	for index, request := range requests {
		open := request.Message.(*protocol.Open)
		for position, chain := range open.Chains {
			commitment := &replies[index].Results[position].Commitment
			terms := &commitment.Terms
			err := commitment.Verify(f.router.Metadata().Parameters.FindPublicKey(terms.KeyID))
			if err != nil || terms.Payer != request.Account || terms.Payee != chain.Payee || commitment.Anchor.Token != chain.Root ||
				terms.Salt != payword.DeriveSalt(open.Session, open.Sequence, uint8(position)) {
				t.Fatalf("chain %d of open %d has the commitment %+v with error %v, expected a valid one for %+v", position, index, commitment, err, chain)
			}
		}
	}
}
