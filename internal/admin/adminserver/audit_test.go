package adminserver

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/logwriter"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/identityprovider"
)

// statusBackend answers only the status and the list of brokers.
type statusBackend struct{ Backend }

func (statusBackend) WaitForTime(context.Context) *protocol.Error { return nil }
func (statusBackend) GetStatus(context.Context) *admin.Status     { return new(admin.Status) }
func (statusBackend) ListAdminAddresses(context.Context) []string { return nil }

func newAuditedServer(t *testing.T, output io.Writer) *Server {
	cluster := config.NewCluster()
	cluster.ID, cluster.Directory = "test", t.TempDir()
	testutil.RequireNoError(t, cluster.CreateKeys())
	return testutil.Must(New(Options{
		Cluster: cluster, Verifier: testutil.Must(cluster.LoadAdminVerifier()), Backend: statusBackend{},
		Metrics: prometheus.NewRegistry(), LogOutput: logwriter.New(output),
	}))
}

func (s *Server) issueToken(lifetime time.Duration, roles ...auth.Role) string {
	return testutil.Must(testutil.Must(s.options.Cluster.LoadAdminIssuer()).IssueToken("person", lifetime, auth.Claims{Roles: roles}))
}

// sendRequest returns the status of the response, once the log has its lines or is stalled.
func (s *Server) sendRequest(operation, token string, header ...string) int {
	method, path, _ := strings.Cut(operation, " ")
	request, response := httptest.NewRequest(method, path, strings.NewReader(`{"secret-name": 1}`)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	if len(header) > 0 {
		request.Header.Set(header[0], header[1])
	}
	s.serveRequest(response, request)
	return response.Code
}

func TestEachRequestIsOneRecordWithoutNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		s := newAuditedServer(t, &output)
		account, operator := payword.DeriveAccountID(s.accountKey, "secret-name"), s.issueToken(time.Hour, auth.RoleOperator)
		for _, testCase := range []struct{ operation, token, expected string }{
			{"GET /v1/status", operator, "{person GET /v1/status ok }"},
			{"GET /v1/status", s.issueToken(-time.Hour), "{person GET /v1/status login_expired }"},
			{"GET /v1/status", s.issueToken(-time.Hour) + "A", "{ GET /v1/status unauthenticated }"},
			{"GET /v1/status", "", "{ GET /v1/status unauthenticated }"},
			{"GET /v1/accounts/secret-name", operator, "{person GET /v1/accounts/{account} forbidden " + account.String() + "}"},
			{"GET /v1/accounts/secret-name/other", operator, "{person unknown not_found }"},
			{"POST /v1/deposits", s.issueToken(time.Hour, auth.RoleFreeze), "{person POST /v1/deposits forbidden }"},
			{"POST /v1/deposits", s.issueToken(time.Hour, auth.RoleBilling), "{person POST /v1/deposits malformed }"},
			{"GET /v1/shards/0/names", s.issueToken(time.Hour, auth.RoleSupport), "{person GET /v1/shards/{shard}/names forbidden }"},
			{"GET /debug/pprof/", operator, "{person GET /debug/pprof/ ok }"},
			{"POST /v1/tokens", operator, "{ POST /v1/tokens unavailable }"},
		} {
			output.Reset()
			s.sendRequest(testCase.operation, testCase.token)
			var record struct {
				Actor, Operation, Code string
				Account                string `json:"account_id"`
			}
			testutil.RequireNoError(t, json.Unmarshal(output.Bytes(), &record)) // A second line would be an error.
			testutil.RequireEqual(t, "record of "+testCase.operation, fmt.Sprint(record), testCase.expected)
			testutil.RequireEqual(t, "presence of the name in "+output.String(), strings.Contains(output.String(), "secret-name"), false)
		}
	})
}

func TestPollsOfTheFeedAreCountedInOneRecordAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		s := newAuditedServer(t, &output)
		for range 61 {
			s.sendRequest("GET /v1/shards/0/brokers", s.issueToken(time.Hour, auth.RoleBackup))
			time.Sleep(time.Second)
		}
		testutil.RequireEqual(t, "count of records", strings.Count(output.String(), "\n"), 2)
		testutil.RequireEqual(t, "count of records of 60 polls", strings.Count(output.String(), `"request_count":60,`), 1)
	})
}

func TestStalledLogLosesNoRecordOfAnAnsweredRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		s := newAuditedServer(t, writer)
		token, answeredCount := s.issueToken(time.Hour, auth.RoleSupport), 0
		for s.sendRequest("GET /v1/status", token, admin.HeaderCallID, strings.Repeat("x", maxLoggedTextLength)) == http.StatusOK {
			if answeredCount++; answeredCount > 10_000 {
				t.Fatal("reads are answered although their records are dropped")
			}
		}
		go func() {
			s.options.LogOutput.Flush()
			writer.Close()
		}()
		testutil.RequireEqual(t, "count of records", bytes.Count(testutil.Must(io.ReadAll(reader)), []byte(`"code":"ok"`)), answeredCount)
	})
}

func TestBrokerOfAnotherRestoreExchangesNoToken(t *testing.T) {
	s, provider := newAuditedServer(t, io.Discard), identityprovider.Start(t)
	cluster, id := s.options.Cluster, strings.Repeat("a", 32)
	cluster.Staff, cluster.Restore = provider.BuildSettings(), config.Restore{Generation: 2, ID: id}
	testutil.RequireNoError(t, cluster.ReplaceStaffKey())
	s.options.Exchanger = testutil.Must(cluster.LoadStaffExchanger(t.Context()))
	token := provider.IssueToken("person@example.com", jwt.MapClaims{"groups": "finance"})
	for restore, expected := range map[string]int{
		"": http.StatusOK, "2-" + id: http.StatusOK, "none": http.StatusUnauthorized, "1-" + id: http.StatusUnauthorized,
		"3-" + id: http.StatusServiceUnavailable, "2-" + strings.Repeat("b", 32): http.StatusServiceUnavailable, "x": http.StatusBadRequest,
	} {
		testutil.RequireEqual(t, "status with restore "+restore, s.sendRequest("POST /v1/tokens", token, admin.HeaderRestore, restore), expected)
	}
}
