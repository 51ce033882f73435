// Package process_test checks the promises about money with the shipped client
// against clusters of real broker and gateway processes.
package process_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	price, fee = 100, 10
	// earning is what a payee receives for one token.
	earning      = price - fee
	ampleFunds   = 1_000_000 * price
	gatewayCount = 2
	testTimeout  = 3 * time.Minute
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

// harness is one test's view of a cluster.
type harness struct {
	*cluster.Cluster
	t         *testing.T
	ctx       context.Context
	admin     *adminclient.Client
	issuer    *auth.Issuer
	viewerTLS *tls.Config
}

func startCluster(t *testing.T) *harness {
	t.Helper()
	return startClusterWith(t, cluster.Options{GatewayCount: gatewayCount, Configure: func(settings *config.Cluster) {
		settings.ShardCount = 4
		settings.Payments.Price, settings.Payments.Fee = price, fee
		settings.Gateway.LedgerRequests = config.Rate{PerMinute: 60_000, Burst: 1000}
		settings.Broker.AccountRequestRate = 250_000
	}})
}

func startOneShard(t *testing.T) *harness {
	return startClusterWith(t, cluster.Options{GatewayCount: gatewayCount, Configure: func(settings *config.Cluster) {
		settings.ShardCount = 1
		settings.Payments.Price, settings.Payments.Fee = price, fee
	}})
}

func startClusterWith(t *testing.T, options cluster.Options) *harness {
	t.Helper()
	h := &harness{Cluster: clustertest.Start(t, options)}
	var err error
	h.admin, err = adminclient.New(h.Config, "")
	testutil.RequireNoError(t, err)
	h.issuer, err = h.Config.LoadLoginIssuer()
	testutil.RequireNoError(t, err)
	h.viewerTLS, err = h.Config.LoadViewerTLS()
	testutil.RequireNoError(t, err)
	return h.bindTest(t)
}

func (h *harness) bindTest(t *testing.T) *harness {
	bound := *h
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	bound.t, bound.ctx = t, ctx
	return &bound
}

// runSubtest runs test on the same cluster.
func (h *harness) runSubtest(name string, test func(t *testing.T, h *harness)) {
	h.t.Run(name, func(t *testing.T) { test(t, h.bindTest(t)) })
}

// createAccount returns the subject of a new account with a deposit of amount.
func (h *harness) createAccount(class payword.Class, amount int64) string {
	h.t.Helper()
	subject := "viewer-" + rand.Text()
	if amount > 0 {
		results, err := h.admin.Deposit(h.ctx, []admin.Deposit{{Account: subject, Amount: amount, Class: class, Reference: subject}})
		testutil.RequireNoError(h.t, err)
		testutil.RequireNoError(h.t, results[0].Err())
	}
	return subject
}

func (h *harness) issueToken(subject string, lifetime time.Duration) string {
	h.t.Helper()
	token, err := h.issuer.IssueToken(subject, lifetime, auth.Claims{})
	testutil.RequireNoError(h.t, err)
	return token
}

// device is a client that is connected to one gateway.
type device struct {
	*client.Client
	subject string
}

func (h *harness) connectDevice(subject string, gatewayIndex int, changes ...func(*client.Config)) device {
	h.t.Helper()
	settings := client.Config{
		Directory: client.StaticGateways(h.Config.Gateways[gatewayIndex%gatewayCount].Address),
		Login:     client.StaticLogin(h.issueToken(subject, time.Hour)),
		Dialer:    &client.TLSDialer{TLS: h.viewerTLS},
	}
	for _, change := range changes {
		change(&settings)
	}
	started, err := client.New(settings)
	testutil.RequireNoError(h.t, err)
	h.t.Cleanup(started.Abort)
	testutil.RequireNoError(h.t, started.WaitConnected(h.ctx))
	return device{started, subject}
}

// connectPair returns a funded payer and a payee with no funds, on one gateway.
func (h *harness) connectPair() (payer, payee device) {
	return h.connectDevice(h.createAccount(payword.Allowance, ampleFunds), 0), h.connectDevice(h.createAccount(payword.Cash, 0), 0)
}

func (h *harness) readBalance(owner device) client.Balance {
	h.t.Helper()
	balance, err := owner.GetBalance(h.ctx)
	testutil.RequireNoError(h.t, err)
	return balance
}

func (h *harness) startSession(owner device) payword.SessionID {
	h.t.Helper()
	var started protocol.SessionStarted
	testutil.RequireNoError(h.t, owner.Call(h.ctx, &protocol.StartSession{}, &started))
	return started.Session
}

// rawChain is a chain that a test opens and redeems without the client's policy.
type rawChain struct {
	open       *protocol.Open
	tokens     *payword.Chain
	commitment payword.Commitment
}

func buildChain(session payword.SessionID, sequence uint32, payee payword.Handle, length uint16) *rawChain {
	tokens := payword.NewChain(payword.DeriveSalt(session, sequence, 0), length)
	return &rawChain{tokens: tokens, open: &protocol.Open{
		Session: session, Sequence: sequence, Chains: []protocol.ChainRequest{{Payee: payee, Root: tokens.Root(), Length: length}},
	}}
}

// requestCommitment sends the chain's Open, and returns a refusal of either the
// request or the chain.
func (c *rawChain) requestCommitment(ctx context.Context, payer device) error {
	var opened protocol.Opened
	if err := payer.Call(ctx, c.open, &opened); err != nil {
		return err
	}
	if code := opened.Results[0].Code; code != protocol.CodeOK {
		return protocol.NewError(code)
	}
	c.commitment = opened.Results[0].Commitment
	return nil
}

func (h *harness) openChain(payer, payee device, length uint16) *rawChain {
	h.t.Helper()
	chain := buildChain(h.startSession(payer), 1, payee.Handle(), length)
	testutil.RequireNoError(h.t, chain.requestCommitment(h.ctx, payer))
	return chain
}

func (c *rawChain) buildRedeem(index uint16, final bool) *protocol.Redeem {
	return &protocol.Redeem{Shard: c.commitment.Terms.Chain.PayeeShard, Redemptions: []payword.Redemption{{
		Terms: c.commitment.Terms, Anchor: c.commitment.Anchor, Index: index, Token: c.tokens.Token(index), Final: final,
	}}}
}

// sendRedeem returns the result of a request with one redemption. A refusal of
// the whole request is returned as its code.
func sendRedeem(ctx context.Context, sender device, redeem *protocol.Redeem) protocol.RedeemResult {
	var redeemed protocol.Redeemed
	if refusal, refused := errors.AsType[*protocol.Error](sender.Call(ctx, redeem, &redeemed)); refused {
		return protocol.RedeemResult{Code: refusal.Reason}
	}
	return redeemed.Results[0]
}

// waitUntil polls condition until it holds or the test times out.
func (h *harness) waitUntil(description string, condition func() bool) {
	h.t.Helper()
	for !condition() {
		select {
		case <-h.ctx.Done():
			h.t.Fatalf("timed out waiting until %s", description)
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// waitForSettlement returns the payer's balance once nothing is in escrow.
func (h *harness) waitForSettlement(payer device) (balance client.Balance) {
	h.t.Helper()
	h.waitUntil("the escrow is settled", func() bool {
		balance = h.readBalance(payer)
		return balance.Escrow == 0
	})
	return balance
}

func (h *harness) requireBalancedAudit() {
	h.t.Helper()
	audit, err := h.admin.RunAudit(h.ctx)
	testutil.RequireNoError(h.t, err)
	if !audit.Balanced {
		h.t.Fatalf("the audit found %v", audit.Violations)
	}
}

func requireCode(t *testing.T, err error, expected protocol.Code) {
	t.Helper()
	if refusal, ok := errors.AsType[*protocol.Error](err); !ok || refusal.Reason != expected || refusal.Message == "" {
		t.Fatalf("error is %v, expected code %v with a message", err, expected)
	}
}
