package process_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// httpCaller is a client behind a load balancer: it tries the next server if it
// could not send its request, and never sends a request twice.
type httpCaller struct {
	client    *http.Client
	addresses []string
	token     string
	callCount int
}

func (c *httpCaller) call(method, path string, request, response any) (err error) {
	var body []byte
	if request != nil {
		body = testutil.Must(json.Marshal(request))
	}
	c.callCount++
	for attempt := range c.addresses {
		address := c.addresses[(c.callCount+attempt)%len(c.addresses)]
		var sent atomic.Bool
		var connection httptrace.GotConnInfo
		start := time.Now()
		ctx := httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{
			GotConn: func(info httptrace.GotConnInfo) { connection = info }, WroteHeaders: func() { sent.Store(true) },
		})
		err = c.send(testutil.Must(http.NewRequestWithContext(ctx, method, "https://"+address+path, bytes.NewReader(body))), response)
		if err == nil {
			break
		}
		err = fmt.Errorf("%w (at %s, after %v, on a connection that was idle for %v)", err, time.Now().Format(time.StampMilli), time.Since(start), connection.IdleTime)
		if sent.Load() {
			break
		}
	}
	return err
}

func (c *httpCaller) send(request *http.Request, output any) error {
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: status %d: %s", request.Method, request.URL, response.StatusCode, body)
	}
	return json.Unmarshal(body, output)
}

// newCaller returns a caller of all nodes with role, on new or reused connections.
func (h *harness) newCaller(role config.Role, token string, reusesConnections bool) *httpCaller {
	transport := &http.Transport{TLSClientConfig: h.viewerTLS, DisableKeepAlives: !reusesConnections}
	h.t.Cleanup(transport.CloseIdleConnections)
	caller := &httpCaller{client: &http.Client{Transport: transport, Timeout: testTimeout}, token: token}
	for _, node := range h.ListRole(role) {
		caller.addresses = append(caller.addresses, h.findHTTPAddress(node))
	}
	return caller
}

func (h *harness) findHTTPAddress(identity config.Identity) string {
	node := testutil.Must(h.Config.FindNode(identity))
	if identity.Role == config.RoleBroker {
		return node.AdminAddress
	}
	return node.Address
}

// newPaymentCycle returns a function that opens a chain to a second account and
// redeems it, through the gateways' HTTP API.
func (h *harness) newPaymentCycle(reusesConnections bool) func() error {
	caller := h.newCaller(config.RoleGateway, h.issueToken(h.createAccount(payword.Allowance, ampleFunds), time.Hour), reusesConnections)
	payee := h.newCaller(config.RoleGateway, h.issueToken(h.createAccount(payword.Cash, 0), time.Hour), reusesConnections)
	var owner struct {
		Account payword.AccountID `json:"account"`
	}
	var started protocol.SessionStarted
	testutil.RequireNoError(h.t, payee.call(http.MethodGet, "/v1/account", nil, &owner))
	testutil.RequireNoError(h.t, caller.call(http.MethodPost, "/v1/session", nil, &started))
	session, handle, sequence := started.Session, payword.NewHandle(owner.Account), uint32(0)
	return func() error {
		sequence++
		chain := buildChain(session, sequence, handle, 4)
		var opened protocol.Opened
		if err := caller.call(http.MethodPost, "/v1/open", chain.open, &opened); err != nil {
			return err
		}
		chain.commitment = opened.Results[0].Commitment
		var redeemed protocol.Redeemed
		if err := payee.call(http.MethodPost, "/v1/redeem", chain.buildRedeem(1, true), &redeemed); err != nil {
			return err
		}
		var balance protocol.Balance
		err := payee.call(http.MethodGet, "/v1/balance", nil, &balance)
		if expected := int64(sequence) * earning; err == nil && balance.Earned != expected {
			err = fmt.Errorf("earned %d after %+v, expected %d", balance.Earned, redeemed.Results, expected)
		}
		return err
	}
}

// newBillingCycle returns a function that deposits and reads through the admin API.
func (h *harness) newBillingCycle(reusesConnections bool) func() error {
	roles := auth.Claims{Roles: []auth.Role{auth.RoleBilling}}
	token := testutil.Must(testutil.Must(h.Config.LoadAdminIssuer()).IssueToken("billing", time.Hour, roles))
	caller, subject, depositCount := h.newCaller(config.RoleBroker, token, reusesConnections), rand.Text(), int64(0)
	return func() error {
		depositCount++
		items := map[string]any{"items": []admin.Deposit{{Account: subject, Amount: 1, Class: payword.Cash, Reference: rand.Text()}}}
		var escrow admin.Escrow
		var audit admin.Audit
		for _, err := range []error{
			caller.call(http.MethodPost, "/v1/deposits", items, new(any)),
			caller.call(http.MethodGet, "/v1/accounts/"+subject+"/escrow", nil, &escrow),
			caller.call(http.MethodGet, "/v1/settings", nil, new(any)),
			caller.call(http.MethodPost, "/v1/audit", nil, &audit),
		} {
			if err != nil {
				return err
			}
		}
		if escrow.Balance.Cash != depositCount || !audit.Balanced {
			return fmt.Errorf("cash is %d with violations %q, expected %d and none", escrow.Balance.Cash, audit.Violations, depositCount)
		}
		return nil
	}
}

// runUnderTraffic calls operate while HTTP callers pay and deposit, and fails the
// test if any of their requests fails.
func (h *harness) runUnderTraffic(operate func()) {
	const paymentCallerCount, cycleDelay = 12, 10 * time.Millisecond
	cycles := []func() error{h.newBillingCycle(true), h.newBillingCycle(false)}
	for index := range paymentCallerCount {
		cycles = append(cycles, h.newPaymentCycle(index%4 != 0))
	}
	ctx, stop := context.WithCancel(h.ctx)
	var callers errgroup.Group
	var cycleCount atomic.Int64
	for _, runCycle := range cycles {
		callers.Go(func() (err error) {
			for err == nil && sleep.For(ctx, cycleDelay) == nil {
				err = runCycle()
				cycleCount.Add(1)
			}
			return err
		})
	}
	defer func() {
		stop()
		if err := callers.Wait(); err != nil {
			h.t.Errorf("a request failed: %v", err)
		}
		h.t.Logf("the callers ran %d cycles", cycleCount.Load())
	}()
	h.waitUntil("the callers have started", func() bool { return cycleCount.Load() >= int64(len(cycles)) })
	operate()
}
