package minting_test

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Gateways are trusted to authenticate viewers, so the brokers ask for no login.
func TestGatewayKeysCanSpendForAnyAccountButCreateNoCredit(t *testing.T) {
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
	if refusal != nil || opened.Results[0].Code != protocol.CodeOK {
		t.Fatalf("the open ended with %v and %+v, but the threat model says that it succeeds", refusal, opened.Results)
	}
	account := testutil.Must(f.admin.GetAccount(f.ctx, "alice"))
	testutil.RequireEqual(t, "cash and escrow", account.Cash+account.Escrow, 1_000_000)
	audit := testutil.Must(f.admin.RunAudit(f.ctx))
	testutil.RequireEqual(t, "balanced audit", audit.Balanced, true)
	testutil.RequireEqual(t, "deposited cash", audit.Totals.Deposited.Cash, 1_000_000)
}
