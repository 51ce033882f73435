// Package openapi checks the descriptions in docs/openapi against real servers.
package openapi

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/identityprovider"
)

type object = map[string]any

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// checkedAPI validates every request and response against one description.
type checkedAPI struct {
	*testing.T
	router  routers.Router
	client  *http.Client
	baseURL string
	// issueToken returns a token with the given roles.
	issueToken func(roles ...auth.Role) string
	// uncalled holds the operations that no request has reached yet.
	uncalled map[*openapi3.Operation]bool
}

func loadAPI(t *testing.T, name, address string, loadTLS func() (*tls.Config, error), loadIssuer func() (*auth.Issuer, error)) *checkedAPI {
	description, err := openapi3.NewLoader().LoadFromFile("../../docs/openapi/" + name)
	requireSuccess(t, err)
	requireSuccess(t, description.Validate(t.Context()))
	description.Servers = nil
	api := &checkedAPI{T: t, baseURL: "https://" + address, uncalled: map[*openapi3.Operation]bool{}}
	api.router, err = legacy.NewRouter(description)
	requireSuccess(t, err)
	tlsConfig, err := loadTLS()
	requireSuccess(t, err)
	api.client = &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}, Timeout: time.Minute}
	issuer, err := loadIssuer()
	requireSuccess(t, err)
	api.issueToken = func(roles ...auth.Role) string {
		token, err := issuer.IssueToken("alice", time.Hour, auth.Claims{Roles: roles})
		requireSuccess(t, err)
		return token
	}
	for _, path := range description.Paths.Map() {
		for _, operation := range path.Operations() {
			api.uncalled[operation] = true
		}
	}
	t.Cleanup(func() {
		for operation := range api.uncalled {
			t.Errorf("%s: operation %s was not called", name, operation.OperationID)
		}
	})
	return api
}

// call expects status with each role that the operation lists, and 403 with each
// other role. It decodes the last expected response into output, unless that is nil.
func (a *checkedAPI) call(method, path string, input any, expectedStatus int, output any) http.Header {
	a.Helper()
	request, err := http.NewRequestWithContext(a.Context(), method, a.baseURL+path, nil)
	requireSuccess(a.T, err)
	route, parameters, err := a.router.FindRoute(request)
	requireSuccess(a.T, err)
	delete(a.uncalled, route.Operation)
	validation := &openapi3filter.RequestValidationInput{
		Request: request, Route: route, PathParams: parameters,
		Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
	}
	roles := []auth.Role{""}
	listedRoles, hasRoles := route.Operation.Extensions["x-roles"].([]any)
	if hasRoles {
		roles = auth.Roles
	}
	var header http.Header
	for _, role := range roles {
		request.Header.Set("Authorization", "Bearer "+a.issueToken(role))
		request.Header.Set(admin.HeaderCallID, rand.Text())
		if hasRoles && !slices.Contains(listedRoles, any(string(role))) {
			a.exchange(validation, input, http.StatusForbidden, nil)
		} else {
			header = a.exchange(validation, input, expectedStatus, output)
		}
	}
	return header
}

func (a *checkedAPI) exchange(validation *openapi3filter.RequestValidationInput, input any, expectedStatus int, output any) http.Header {
	a.Helper()
	request := validation.Request
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if input != nil {
			encoded, err := json.Marshal(input)
			requireSuccess(a.T, err)
			request.Body = io.NopCloser(bytes.NewReader(encoded))
			request.Header.Set("Content-Type", "application/json")
		}
		requireSuccess(a.T, openapi3filter.ValidateRequest(a.Context(), validation))
		response, err := a.client.Do(request)
		requireSuccess(a.T, err)
		body, err := io.ReadAll(response.Body)
		requireSuccess(a.T, errors.Join(err, response.Body.Close()))
		if err := openapi3filter.ValidateResponse(a.Context(), &openapi3filter.ResponseValidationInput{
			RequestValidationInput: validation, Status: response.StatusCode, Header: response.Header, Body: io.NopCloser(bytes.NewReader(body)),
		}); err != nil {
			a.Errorf("%s %s: %.400v", request.Method, request.URL.Path, err)
		}
		if response.StatusCode >= http.StatusServiceUnavailable && time.Now().Before(deadline) {
			continue
		}
		if response.StatusCode != expectedStatus {
			a.Fatalf("%s %s has status %d and body %s, expected %d", request.Method, request.URL.Path, response.StatusCode, body, expectedStatus)
		}
		if output != nil {
			requireSuccess(a.T, json.Unmarshal(body, output))
		}
		return response.Header
	}
}

func TestServersMatchTheirDescriptions(t *testing.T) {
	provider := identityprovider.Start(t)
	ports := new(cluster.Cluster)
	eventsAddress := testutil.Must(ports.ReserveAddresses(1))[0]
	t.Cleanup(func() { requireSuccess(t, ports.Stop()) })
	initialize := func(settings *config.Cluster, directory string) error {
		settings.ShardCount, settings.ReplicaCount, settings.Staff = 1, 1, provider.BuildSettings()
		settings.Events.Address = eventsAddress
		requireSuccess(t, cluster.Initialize(settings, directory))
		return settings.ReplaceStaffKey()
	}
	settings := clustertest.Start(t, cluster.Options{BrokerCount: 1, GatewayCount: 1, Initialize: initialize}).Config
	backup := exec.Command(clustertest.BuildExecutable(t), "backup", "--follow", "--dir", settings.Directory)
	requireSuccess(t, backup.Start())
	defer func() { _, _ = backup.Process.Kill(), backup.Wait() }()
	adminAPI := loadAPI(t, "admin.yaml", settings.Brokers[0].AdminAddress, settings.LoadAdminTLS, settings.LoadAdminIssuer)
	viewerAPI := loadAPI(t, "viewer.yaml", settings.Gateways[0].Address, settings.LoadViewerTLS, settings.LoadLoginIssuer)
	write := func(path string, item any) {
		adminAPI.call(http.MethodPost, path, object{"items": []any{item}}, http.StatusOK, nil)
	}

	adminAPI.call(http.MethodGet, "/v1/accounts/alice/escrow", nil, http.StatusOK, nil)
	write("/v1/deposits", admin.Deposit{Account: "alice", Amount: 5_000_000, Class: payword.Cash, Reference: "first", Disputable: true})
	write("/v1/bill-amounts", admin.BillAmount{Account: "alice", Amount: 100})
	var payee admin.Account
	write("/v1/deposits", admin.Deposit{Account: "bob", Amount: 1, Class: payword.Cash, Reference: "second"})
	adminAPI.call(http.MethodGet, "/v1/accounts/bob", nil, http.StatusOK, &payee)
	callViewerOperations(viewerAPI, payee.ID)
	adminAPI.call(http.MethodGet, "/v1/accounts/bob/trace", nil, http.StatusOK, nil)
	adminAPI.call(http.MethodGet, "/v1/events?after=start", nil, http.StatusOK, nil)
	adminAPI.call(http.MethodGet, "/v1/events?after=yesterday", nil, http.StatusBadRequest, nil)
	write("/v1/deposits", admin.Deposit{Account: "alice", Amount: 5, Class: payword.Promo, Reference: "promo", ExpiresAt: time.Now().Add(time.Hour)})
	write("/v1/adjustments", admin.Adjustment{Account: "alice", Amount: -6_000_000, Class: payword.Cash, Reference: "adjustment", Reason: "typo"})
	write("/v1/allowance-lowerings", admin.AllowanceLowering{Account: "alice", Reference: "cancellation"})
	write("/v1/invoice-payments", admin.InvoicePayment{Account: "alice", Amount: 5, Reference: "invoice"})
	write("/v1/quality-grants", admin.QualityGrant{Account: "alice", Seconds: 60, Reference: "grant"})
	write("/v1/erasures", admin.Erasure{Account: "alice"})
	adminAPI.call(http.MethodGet, "/v1/shards/0/names", nil, http.StatusOK, nil)
	write("/v1/freezes", admin.Freeze{Account: "alice", Frozen: true, Reason: "ticket"})
	adminAPI.call(http.MethodGet, "/v1/freezes", nil, http.StatusOK, nil)
	write("/v1/chargebacks", admin.Chargeback{Account: "alice", Reference: "first"})
	write("/v1/balances", "alice")
	write("/v1/deposits", admin.Deposit{Account: "bob", Amount: 1, Class: payword.Cash, Reference: "imported", Batch: 0xb})
	adminAPI.call(http.MethodPost, "/v1/batches/000000000000000b/reverse", object{}, http.StatusOK, nil)
	for _, path := range []string{"issuance", "batches", "batches/000000000000000b"} {
		adminAPI.call(http.MethodGet, "/v1/"+path, nil, http.StatusOK, nil)
	}
	var balances admin.ResultList[protocol.Balance]
	adminAPI.call(http.MethodPost, "/v1/balances?format=id", object{"items": []any{payee.ID}}, http.StatusOK, &balances)
	testutil.RequireEqual(t, "earnings of the account read by its ID", balances.Results[0].Earned, 270)
	callClusterOperations(adminAPI)
	adminAPI.issueToken = func(...auth.Role) string { return provider.IssueToken("person", object{"groups": "finance"}) }
	adminAPI.call(http.MethodPost, "/v1/tokens", nil, http.StatusOK, nil)
}

func callViewerOperations(api *checkedAPI, payee payword.AccountID) {
	var started protocol.SessionStarted
	var opened protocol.Opened
	api.call(http.MethodGet, "/v1/directory", nil, http.StatusOK, nil)
	api.call(http.MethodGet, "/v1/account", nil, http.StatusOK, nil)
	api.call(http.MethodGet, "/v1/balance", nil, http.StatusOK, nil)
	api.call(http.MethodPost, "/v1/session", nil, http.StatusOK, &started)
	chain := payword.NewChain(payword.DeriveSalt(started.Session, 1, 0), 10)
	api.call(http.MethodPost, "/v1/open", protocol.Open{Session: started.Session, Sequence: 1, UseCash: true, Chains: []protocol.ChainRequest{
		{Payee: payword.NewHandle(payee), Root: chain.Root(), Length: chain.Length()}, {Length: 0},
	}}, http.StatusOK, &opened)
	commitment := opened.Results[0].Commitment
	api.call(http.MethodPost, "/v1/redeem", protocol.Redeem{Redemptions: []payword.Redemption{
		{Terms: commitment.Terms, Anchor: commitment.Anchor, Index: 3, Token: chain.Token(3)},
	}}, http.StatusOK, nil)
	for _, step := range []struct {
		spend          protocol.Spend
		expectedStatus int
	}{
		{protocol.Spend{Sequence: 2, Purpose: protocol.PurposeQuality, Amount: 500_000}, http.StatusOK},
		{protocol.Spend{Sequence: 3, Purpose: protocol.PurposeBill, Amount: 100}, http.StatusOK},
		{protocol.Spend{Sequence: 4, Purpose: protocol.PurposeBill, Amount: 1}, http.StatusConflict},
	} {
		step.spend.Session = started.Session
		api.call(http.MethodPost, "/v1/spend", step.spend, step.expectedStatus, nil)
	}
	api.call(http.MethodGet, "/v1/statement?days=7", nil, http.StatusOK, nil)
	var state protocol.EntitlementState
	api.call(http.MethodGet, "/v1/entitlement", nil, http.StatusOK, &state)
	purchase := state.BuildPurchase(protocol.PurposeQuality, 500_000)
	for index, expectedStatus := range []int{http.StatusOK, http.StatusConflict} {
		purchase.Session, purchase.Sequence = started.Session, uint32(5+index)
		api.call(http.MethodPost, "/v1/purchase", purchase, expectedStatus, nil)
	}
}

func callClusterOperations(api *checkedAPI) {
	api.call(http.MethodPost, "/v1/periods/1/close", nil, http.StatusOK, nil)
	api.call(http.MethodPost, "/v1/audit", nil, http.StatusOK, nil)
	for _, path := range []string{"status", "accounts/alice", "accounts/alice/escrow", "accounts/alice/statement?days=7", "shards/0/history", "savings?by=title", "suspects", "periods/1", "periods/1/bill-credits?shard=0"} {
		api.call(http.MethodGet, "/v1/"+path, nil, http.StatusOK, nil)
	}
	position := api.call(http.MethodGet, "/v1/shards/0/snapshot", nil, http.StatusOK, nil).Get("Chunkpay-Position")
	api.call(http.MethodGet, "/v1/shards/0/entries?after="+position, nil, http.StatusOK, nil)
	api.call(http.MethodGet, "/v1/shards/0/items?after="+position, nil, http.StatusOK, nil)

	var settings admin.Settings
	api.call(http.MethodGet, "/v1/settings", nil, http.StatusOK, &settings)
	api.call(http.MethodPut, "/v1/settings", settings, http.StatusOK, nil)
	api.call(http.MethodPut, "/v1/brokers/1", admin.BrokerChange{Member: admin.Member{Zone: "east"}}, http.StatusOK, nil)
	var status admin.Status
	testutil.WaitUntil(api.T, time.Minute, "the gateway has registered", func() bool {
		api.call(http.MethodGet, "/v1/status", nil, http.StatusOK, &status)
		return len(status.Gateways) > 0
	})
	api.call(http.MethodDelete, admin.PathGatewayHosts+status.Gateways[0].AdminAddress, nil, http.StatusOK, nil)
	api.call(http.MethodDelete, "/v1/brokers/9", nil, http.StatusOK, nil)
}
