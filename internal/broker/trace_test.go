package broker_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestTraceJoinsTheRecordsOfAllBrokers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3, func(*config.Cluster) {})
	payer, payee, stranger := f.createAccount(0), f.createAccount(1), f.createAccount(2)
	closed, redeemed, refused := f.open(payer, payee), f.open(stranger, payee), f.open(payer, payee)
	f.open(payee, payer)
	f.closeChain(payee, closed, 7)
	forged := refused.buildRedemption(5, false)
	forged.Token = refused.Token(4)
	f.redeem(payee, []payword.Redemption{redeemed.buildRedemption(2, false), forged}, protocol.CodeOK, protocol.CodeBadToken)
	f.redeem(stranger, []payword.Redemption{refused.buildRedemption(1, false)}, protocol.CodeForbidden)

	readTrace := func() *admin.Trace {
		selector := adminclient.AccountSelector{Text: payee.id.String(), IsID: true}
		return require(adminclient.ReadAccount[admin.Trace](f.Context(), f.admin, selector, admin.TraceSuffix))(f)
	}
	var trace *admin.Trace
	f.waitUntil("every broker answers", func() bool {
		trace = readTrace()
		return len(trace.MissingBrokers) == 0
	})
	testutil.RequireEqual(t, "count of chains", len(trace.Chains), 3)
	for chain, expected := range map[*openChain]string{closed: "7 of 100 earn 630", redeemed: "2 of 100 earn 180", refused: "0 of 100 earn 0"} {
		terms := chain.commitment.Terms
		found := trace.Chains[slices.IndexFunc(trace.Chains, func(found admin.IncomingChain) bool { return found.Chain == terms.Chain })]
		testutil.RequireEqual(t, "payer", found.Payer, terms.Payer)
		testutil.RequireEqual(t, "tokens", fmt.Sprintf("%d of %d earn %d", found.CreditedCount, found.Length, found.Earned), expected)
		testutil.RequireEqual(t, "closed", found.State == admin.ChainClosed, chain == closed)
	}
	testutil.RequireEqual(t, "presence of a refusal", len(trace.Refusals) > 0, true)
	for _, refusal := range trace.Refusals { // A request whose reply was late has been repeated.
		expected := admin.RefusedRedemption{Time: refusal.Time, Chain: forged.Terms.Chain, Payer: payer.id, Index: 5, Code: protocol.CodeBadToken}
		testutil.RequireEqual(t, "refusal", refusal, expected)
	}

	testutil.RequireNoError(t, f.cluster.Kill(cluster.Broker(2)))
	testutil.RequireEqual(t, "broker 2 is missing", slices.Contains(readTrace().MissingBrokers, 2), true)
}
