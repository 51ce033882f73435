package broker_test

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	testShardCount = 4
	testTimeout    = time.Minute
	initialFunds   = 1_000_000
)

// fixture is a cluster of real processes, with a router that has a gateway's certificate.
type fixture struct {
	*testing.T
	cluster *cluster.Cluster
	admin   *adminclient.Client
	router  *router.Router
}

func startFixture(t *testing.T, brokerCount int, configure func(*config.Cluster)) *fixture {
	running := clustertest.Start(t, cluster.Options{BrokerCount: brokerCount, GatewayCount: 1, Configure: func(settings *config.Cluster) {
		settings.ShardCount, settings.ReplicaCount, settings.Broker.BatchWindow = testShardCount, min(brokerCount, 3), time.Millisecond
		if configure != nil {
			configure(settings)
		}
	}})
	f := &fixture{T: t, cluster: running}
	f.admin = require(adminclient.New(running.Config, ""))(f)
	f.router = router.Connect(running.Config, require(mtls.LoadNetwork(running.Config, cluster.Gateway(1)))(f), router.Options{})
	t.Cleanup(f.router.Close)
	f.waitUntil("the router has metadata", func() bool { return f.router.Metadata() != nil })
	return f
}

// run runs a subtest on the same cluster.
func (f *fixture) run(name string, test func(f *fixture)) {
	f.Run(name, func(t *testing.T) { test(&fixture{t, f.cluster, f.admin, f.router}) })
}

// require returns a function that fails the test on err, and otherwise returns value.
func require[Value any](value Value, err error) func(testing.TB) Value {
	return func(t testing.TB) Value {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	testutil.WaitUntil(f, testTimeout, description, condition)
}

// expectCode checks the code of an error from the admin client.
func (f *fixture) expectCode(description string, err error, expected protocol.Code) {
	f.Helper()
	if failure, isFailure := errors.AsType[*protocol.Error](err); (err != nil || expected != protocol.CodeOK) && (!isFailure || failure.Reason != expected) {
		f.Fatalf("%s: error is %v, expected code %v", description, err, expected)
	}
}

// call repeats a request while the cluster is unavailable, and returns its code.
func (f *fixture) call(shard uint16, sender payword.AccountID, request, reply protocol.Message) (code protocol.Code) {
	f.Helper()
	f.waitUntil("the request has a definite outcome", func() bool {
		code = protocol.CodeOK
		if failure := f.router.Call(f.Context(), shard, sender, request, reply); failure != nil {
			code = failure.Reason
		}
		return code != protocol.CodeUnknown && code != protocol.CodeUnavailable && code != protocol.CodeOverloaded
	})
	return code
}

// account is a funded account with a session.
type account struct {
	subject  string
	id       payword.AccountID
	shard    uint16
	session  payword.SessionID
	sequence uint32
}

// createAccount returns an account on shard with initialFunds of cash.
func (f *fixture) createAccount(shard uint16) *account {
	f.Helper()
	a, accountKey := &account{shard: shard}, require(f.cluster.Config.LoadAccountKey())(f)
	for a.subject == "" || a.id.Shard(testShardCount) != shard {
		a.subject = rand.Text()
		a.id = payword.DeriveAccountID(accountKey, a.subject)
	}
	deposit := admin.Deposit{Account: a.subject, Amount: initialFunds, Class: payword.Cash, Reference: a.subject, Disputable: true}
	f.expectCode("deposit", require(f.admin.Deposit(f.Context(), []admin.Deposit{deposit}))(f)[0].Err(), protocol.CodeOK)
	var started protocol.SessionStarted
	if code := f.call(shard, a.id, &protocol.StartSession{}, &started); code != protocol.CodeOK {
		f.Fatalf("session has code %v", code)
	}
	a.session = started.Session
	return a
}

func (f *fixture) readBalance(a *account) (balance protocol.Balance) {
	f.Helper()
	if code := f.call(a.shard, a.id, &protocol.GetBalance{}, &balance); code != protocol.CodeOK {
		f.Fatalf("balance has code %v", code)
	}
	return balance
}

// openChain is a chain of 100 tokens with its commitment.
type openChain struct {
	*payword.Chain
	request    *protocol.Open
	commitment payword.Commitment
}

func buildOpen(payer, payee *account) *openChain {
	payer.sequence++
	chain := payword.NewChain(payword.DeriveSalt(payer.session, payer.sequence, 0), 100)
	return &openChain{Chain: chain, request: &protocol.Open{
		Session: payer.session, Sequence: payer.sequence, UseCash: true,
		Chains: []protocol.ChainRequest{{Payee: payword.NewHandle(payee.id), Root: chain.Root(), Length: chain.Length()}},
	}}
}

func (f *fixture) open(payer, payee *account) *openChain {
	f.Helper()
	chain := buildOpen(payer, payee)
	var opened protocol.Opened
	if code := f.call(payer.shard, payer.id, chain.request, &opened); code != protocol.CodeOK || opened.Results[0].Code != protocol.CodeOK {
		f.Fatalf("open has code %v and results %+v", code, opened.Results)
	}
	chain.commitment = opened.Results[0].Commitment
	f.waitUntil("the commitment verifies with a published key", func() bool {
		return chain.commitment.Verify(f.router.Metadata().Parameters.FindPublicKey(chain.commitment.Terms.KeyID)) == nil
	})
	return chain
}

func (c *openChain) buildRedemption(index uint16, final bool) payword.Redemption {
	return payword.Redemption{Terms: c.commitment.Terms, Anchor: c.commitment.Anchor, Index: index, Token: c.Token(index), Final: final}
}

// redeem checks the code of each redemption.
func (f *fixture) redeem(sender *account, redemptions []payword.Redemption, expected ...protocol.Code) (redeemed protocol.Redeemed) {
	f.Helper()
	shard := redemptions[0].Terms.Chain.PayeeShard
	if code := f.call(shard, sender.id, &protocol.Redeem{Shard: shard, Redemptions: redemptions}, &redeemed); code != protocol.CodeOK {
		f.Fatalf("redeem has code %v", code)
	}
	for index, code := range expected {
		result, refusal := redeemed.Results[index], protocol.RedeemResult{Code: code}
		if code == protocol.CodeAlreadyFinal {
			refusal.CreditedIndex, refusal.WasFinalized = result.CreditedIndex, result.WasFinalized
		}
		if result.Code != code || code != protocol.CodeOK && result != refusal {
			f.Fatalf("redemption %d has result %+v, expected code %v", index, result, code)
		}
	}
	return redeemed
}

// closeChain finalizes chain at index, which must be its first redemption.
func (f *fixture) closeChain(payee *account, chain *openChain, index uint16) {
	f.Helper()
	before := f.readBalance(payee).Earned
	f.redeem(payee, []payword.Redemption{chain.buildRedemption(index, true)})
	terms := chain.commitment.Terms
	if earned, expected := f.readBalance(payee).Earned-before, int64(index)*int64(terms.Price-terms.Fee); earned != expected {
		f.Fatalf("payee earned %d, expected %d", earned, expected)
	}
}

func (f *fixture) expectBalancedAudit() *admin.Audit {
	f.Helper()
	audit := require(f.admin.RunAudit(f.Context()))(f)
	if !audit.Balanced {
		f.Fatalf("audit found violations: %v", audit.Violations)
	}
	return audit
}
