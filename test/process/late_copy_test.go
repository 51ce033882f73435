package process_test

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
)

// adminConnection is one HTTP/1.1 connection to the admin API of a broker.
type adminConnection struct {
	*tls.Conn
	t     *testing.T
	token string
}

func (h *harness) connectAdmin(brokerIndex int) adminConnection {
	connection := testutil.Must(tls.Dial("tcp", h.Config.Brokers[brokerIndex].AdminAddress, testutil.Must(h.Config.LoadAdminTLS())))
	h.t.Cleanup(func() { connection.Close() })
	claims := auth.Claims{Roles: []auth.Role{auth.RoleBilling, auth.RoleOperator}}
	return adminConnection{connection, h.t, testutil.Must(testutil.Must(h.Config.LoadAdminIssuer()).IssueToken("billing", time.Hour, claims))}
}

// sendRequest omits the call ID if it is empty.
func (c adminConnection) sendRequest(method, path, callID, body string) {
	request := testutil.Must(http.NewRequest(method, "https://broker"+path, strings.NewReader(body)))
	if request.Header.Set("Authorization", "Bearer "+c.token); callID != "" {
		request.Header.Set(admin.HeaderCallID, callID)
	}
	testutil.RequireNoError(c.t, request.Write(c))
}

// callUntilFinal returns the status of the first response that does not ask for a repeat.
func (c adminConnection) callUntilFinal(method, path, callID, body string) int {
	testutil.RequireNoError(c.t, c.SetDeadline(time.Now().Add(2*time.Minute)))
	for {
		c.sendRequest(method, path, callID, body)
		response, err := http.ReadResponse(bufio.NewReader(c), nil)
		testutil.RequireNoError(c.t, err)
		if response.Body.Close(); response.StatusCode < http.StatusInternalServerError {
			return response.StatusCode
		}
	}
}

func TestRequestThatWaitedInAPausedBrokerUndoesNoLaterWrite(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	paused, delayed, other := cluster.Broker(1), h.connectAdmin(0), h.connectAdmin(1)
	const body = `{"items": [{"account": "viewer", "frozen": %t}]}`
	testutil.RequireNoError(t, h.Pause(paused))
	delayed.sendRequest(http.MethodPost, "/v1/freezes", "unfreeze", fmt.Sprintf(body, false))
	testutil.RequireEqual(t, "status of the repeat", other.callUntilFinal(http.MethodPost, "/v1/freezes", "unfreeze", fmt.Sprintf(body, false)), http.StatusOK)
	testutil.RequireEqual(t, "status of the freeze", other.callUntilFinal(http.MethodPost, "/v1/freezes", "freeze", fmt.Sprintf(body, true)), http.StatusOK)
	testutil.RequireNoError(t, h.Resume(paused))
	h.waitUntil("the resumed broker has ended the request", func() bool {
		log := string(testutil.Must(os.ReadFile(h.LogPath(paused))))
		return regexp.MustCompile(`"msg":"admin request".*"operation":"POST /v1/freezes"`).MatchString(log)
	})
	testutil.RequireEqual(t, "frozen", testutil.Must(h.admin.GetAccount(h.ctx, "viewer")).Frozen, true)
}

func TestRequestWithoutACallIDThatArrivesAfterItsRepeatChangesNothing(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	connection := h.connectAdmin(0)
	requireStatus := func(expected int, method, path, callID, body string) {
		t.Helper()
		testutil.RequireEqual(t, "status of "+path, connection.callUntilFinal(method, path, callID, body), expected)
	}
	requireStatus(http.StatusOK, http.MethodPost, "/v1/freezes", "freeze", `{"items": [{"account": "viewer", "frozen": true}]}`)
	requireStatus(http.StatusBadRequest, http.MethodPost, "/v1/freezes", "", `{"items": [{"account": "viewer", "frozen": false}]}`)
	requireStatus(http.StatusBadRequest, http.MethodPost, "/v1/periods/1/close", "", "")
	requireStatus(http.StatusBadRequest, http.MethodPut, admin.PathBrokers+"3", "", `{"zone": "other"}`)
	testutil.RequireEqual(t, "frozen", testutil.Must(h.admin.GetAccount(h.ctx, "viewer")).Frozen, true)

	// The disputable top-up exceeds the limit, unless the other one precedes it.
	limit := ledger.DefaultPolicy().DisputeLimit
	requireAllowance := func(expected int64, callID, reference string, level int64) {
		t.Helper()
		const body = `{"items": [{"account": "viewer", "amount": %d, "class": "allowance", "reference": %q, "disputable": %t}]}`
		requireStatus(http.StatusOK, http.MethodPost, "/v1/deposits", callID, fmt.Sprintf(body, level, reference, reference == "card"))
		testutil.RequireEqual(t, "allowance", testutil.Must(h.admin.GetAccount(h.ctx, "viewer")).Allowance, expected)
	}
	requireAllowance(0, "", "card", limit+1)
	requireAllowance(limit, "", "transfer", limit)
	requireAllowance(limit, "", "card", limit+1)
	requireAllowance(limit+1, "new call", "card", limit+1)
}

func TestLateCopyOfAChangeOfTheClusterChangesNothing(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	connection := h.connectAdmin(0)
	requireStatus := func(expected int, method, path, callID, body string) {
		t.Helper()
		testutil.RequireEqual(t, "status of "+callID, connection.callUntilFinal(method, path, callID, body), expected)
	}
	requireStatus(http.StatusConflict, http.MethodPost, "/v1/periods/2/close", "early close", "")
	requireStatus(http.StatusOK, http.MethodPost, "/v1/periods/1/close", "close", "")
	requireStatus(http.StatusConflict, http.MethodPost, "/v1/periods/2/close", "early close", "")
	requireStatus(http.StatusConflict, http.MethodGet, "/v1/periods/2", "report", "")

	settings := testutil.Must(h.admin.GetSettings(h.ctx))
	encodeSettings := func(revisionOffset uint64, qualityPrice uint32) string {
		changed := *settings
		changed.Revision, changed.QualityPrice = settings.Revision+revisionOffset, qualityPrice
		return string(testutil.Must(json.Marshal(changed)))
	}
	requireStatus(http.StatusConflict, http.MethodPut, admin.PathSettings, "early price", encodeSettings(1, 7000))
	requireStatus(http.StatusOK, http.MethodPut, admin.PathSettings, "price", encodeSettings(0, 8000))
	requireStatus(http.StatusConflict, http.MethodPut, admin.PathSettings, "early price", encodeSettings(1, 7000))
	requireStatus(http.StatusOK, http.MethodPut, admin.PathSettings, "next price", encodeSettings(1, 9000))
	requireStatus(http.StatusOK, http.MethodPut, admin.PathSettings, "price", encodeSettings(0, 8000))
	testutil.RequireEqual(t, "quality price", testutil.Must(h.admin.GetSettings(h.ctx)).QualityPrice, 9000)

	for _, zone := range []string{"first", "second", "first"} {
		requireStatus(http.StatusOK, http.MethodPut, admin.PathBrokers+"3", zone, fmt.Sprintf(`{"zone": %q}`, zone))
	}
	h.waitUntil("broker 3 is in the second zone", func() bool {
		return testutil.Must(testutil.Must(h.admin.GetStatus(h.ctx)).FindBroker(3)).Zone == "second"
	})
}

func TestLateCopyOfTheRemovalOfAGatewayHostRemovesNoLaterOne(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	gateway, connection := h.Config.Gateways[0], h.connectAdmin(0)
	isListed := func() bool {
		return slices.ContainsFunc(testutil.Must(h.admin.GetStatus(h.ctx)).Gateways, func(host registry.Host) bool { return host.ID == gateway.ID && !host.Stopped })
	}
	for _, isCopy := range []bool{false, true} {
		if isCopy {
			testutil.RequireNoError(t, h.Restart(cluster.Gateway(gateway.ID)))
		}
		h.waitUntil("the host is listed", isListed)
		testutil.RequireNoError(t, h.Kill(cluster.Gateway(gateway.ID)))
		testutil.RequireEqual(t, "status", connection.callUntilFinal(http.MethodDelete, admin.PathGatewayHosts+gateway.AdminAddress, "removal", ""), http.StatusOK)
	}
	testutil.RequireEqual(t, "the host is listed after the copy", isListed(), true)
}
