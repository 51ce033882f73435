package minting_test

import (
	"errors"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/cluster"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestGatewayCannotSpendWithoutALogin(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{})
	testutil.Must(f.runCommand("deposit", "alice", "1000000"))
	gateway, session := f.connectRouter(gatewayIdentity, 0), payword.NewClientSession()
	chain := protocol.ChainRequest{Payee: payword.NewHandle(f.deriveAccountID("mallory")), Root: payword.NewChain(payword.DeriveSalt(session, 1, 0), 16).Root(), Length: 16}
	request := &protocol.Open{Session: session, Sequence: 1, UseCash: true, Chains: []protocol.ChainRequest{chain}}
	var opened protocol.Opened
	refusal := gateway.Call(f.ctx, 0, f.deriveAccountID("alice"), request, &opened)
	for refusal != nil && refusal.Reason.Retryable() {
		testutil.RequireNoError(t, f.ctx.Err())
		refusal = gateway.Call(f.ctx, 0, f.deriveAccountID("alice"), request, &opened)
	}
	var violation error
	if refusal == nil && opened.Results[0].Code == protocol.CodeOK {
		violation = errors.New("a gateway's keys have opened a chain with the cash of an account that has never logged in")
	}
	testutil.ExpectBug(t, "K29", violation)
}
