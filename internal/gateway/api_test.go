package gateway

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/conn"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/protocol"
)

// callAPI sends a request of the form "METHOD PATH" to address.
func (f *serverFixture) callAPI(address, route, token, body string) (status int, header http.Header, reply string) {
	method, path, _ := strings.Cut(route, " ")
	request := testutil.Must(http.NewRequestWithContext(f.T.Context(), method, "https://"+address+path, strings.NewReader(body)))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := f.Client.Do(request)
	if err != nil {
		f.T.Fatalf("%s: %v", route, err)
	}
	defer response.Body.Close()
	return response.StatusCode, response.Header, string(testutil.Must(io.ReadAll(response.Body)))
}

func TestHTTPAPI(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		token, account := f.IssueToken("alice", time.Hour), f.JoinSwarm(0, "alice").Welcome.Account
		for _, testCase := range []struct {
			route, token, body string
			expectedStatus     int
			expectedText       string
		}{
			{"GET /v1/account", token, "", 200, account.String()},
			{"GET /v1/balance", token, "", 200, fmt.Sprintf(`"cash":%d,`, account.Shard(16))},
			{"POST /v1/redeem", token, `{"redemptions":[{"terms":{"chain":{"payee_shard":11}}}]}`, 200, `"cash":11,`},
			{"POST /v1/spend", token, `{"purpose":"bill","amount":5}`, 409, `"insufficient_funds"`},
			{"POST /v1/redeem", token, `{"redemptions":[{"terms":{"chain":{"payee_shard":16}}}]}`, 400, `"invalid_argument"`},
			{"POST /v1/redeem", token, `{"redemptions":[{}` + strings.Repeat(",{}", 1000) + "]}", 413, "maximum 64"},
			{"POST /v1/open", token, strings.Repeat(" ", conn.MaxBodySize+1), 413, `"too_large"`},
			{"POST /v1/open", token, `{"chain":[]}`, 400, `unknown field \"chain\"`},
			{"POST /v1/open", token, `{"sequence":1`, 400, `"malformed"`},
			{"POST /v1/open", token, `{} {}`, 400, `"malformed"`},
			{"GET /v1/balance", "", "", 401, `"unauthenticated"`},
			{"GET /v1/balance", token[:len(token)-4], "", 401, `"unauthenticated"`},
			{"GET /v1/balance", f.IssueToken("alice", -time.Minute), "", 401, `"login_expired"`},
			{"GET /v1/open", token, "", 400, "needs method POST"},
			{"OPTIONS /v1/open", "", "", 204, ""},
			{"GET /v1/connect", "", "", 400, "WebSocket upgrade"},
			{"GET /metrics", token, "", 404, `"not_found"`},
		} {
			status, _, reply := f.callAPI(f.Cluster.Gateways[0].Address, testCase.route, testCase.token, testCase.body)
			if status != testCase.expectedStatus || !strings.Contains(reply, testCase.expectedText) {
				t.Errorf("%s with body %.40q = %d %s, expected %d with %s",
					testCase.route, testCase.body, status, reply, testCase.expectedStatus, testCase.expectedText)
			}
		}
	})
}

func TestOnlyARepeatedRequestHasTheRepeatedHeader(t *testing.T) {
	f := startServerFixture(t, func(*config.GatewaySettings) {})
	// The fake broker answers each GetEntitlement with an unknown outcome.
	for route, expected := range map[string]string{"GET /v1/balance": "", "GET /v1/entitlement": "true"} {
		_, header, _ := f.callAPI(f.Cluster.Gateways[0].Address, route, f.IssueToken("alice", time.Hour), "")
		testutil.RequireEqual(t, protocol.RepeatedHeader+" of "+route, header.Get(protocol.RepeatedHeader), expected)
	}
}

func TestHTTPAndWebSocketShareTheRateLimit(t *testing.T) {
	f := startServerFixture(t, func(settings *config.GatewaySettings) { settings.LedgerRequests = config.Rate{PerMinute: 1, Burst: 1} })
	c := f.JoinSwarm(0, "alice")
	c.Send(&protocol.GetBalance{})
	c.Expect(&protocol.Balance{})
	status, header, reply := f.callAPI(f.Cluster.Gateways[0].Address, "GET /v1/balance", f.IssueToken("alice", time.Hour), "")
	if status != http.StatusTooManyRequests || header.Get("Retry-After") == "" {
		t.Errorf("reply = %d %s with Retry-After %q, expected 429 with a delay", status, reply, header.Get("Retry-After"))
	}
}

func TestDirectoryIsServedInBothFormats(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		var fromJSON, fromBinary protocol.Directory
		_, header, text := f.callAPI(f.Cluster.Gateways[0].Address, "GET "+protocol.DirectoryPath, "", "")
		_, _, data := f.callAPI(f.Cluster.Gateways[0].Address, "GET "+protocol.BinaryDirectoryPath, "", "")
		jsonErr, binaryErr := json.Unmarshal([]byte(text), &fromJSON), codec.Decode([]byte(data), &fromBinary)
		expected := gatewaytest.NewMetadata(1, 100).Directory.Gateways
		if jsonErr != nil || binaryErr != nil || !reflect.DeepEqual(fromJSON.Gateways, expected) || !reflect.DeepEqual(fromBinary.Gateways, expected) {
			t.Errorf("directories = %v (%v) and %v (%v), expected gateways %v", fromJSON, jsonErr, fromBinary, binaryErr, expected)
		}
		if control := header.Get("Cache-Control"); !strings.Contains(control, "public") {
			t.Errorf("Cache-Control = %q, expected a public response", control)
		}
	})
}

func TestOnlyAnAuthenticatedHTTPConnectionStaysOpen(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		connections, address := f.servers[0].connections, f.Cluster.Gateways[0].Address
		for _, route := range []string{"GET /v1/directory", "GET /v1/balance", "GET /missing"} {
			f.callAPI(address, route, "forged", "")
			testutil.WaitUntil(t, httpIdleTimeout/2, route+" has ended its connection", func() bool { return connections.CountConnections() == 0 })
		}
		c, token := f.DialRawClient(), f.IssueToken("alice", time.Hour)
		c.SendSegment(c.EncryptRecords([]byte("GET /v1/account HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer " + token + "\r\n\r\n")))
		c.ExpectStatus(http.StatusOK)
		testutil.RequireEqual(t, "a connection has no login", connections.HasHandshakes(), false)
		c.LogIn(token)
		testutil.RequireEqual(t, "connections after an upgrade of the same one", connections.CountConnections(), 1)
	})
}

func TestRetryableStatusesHaveRetryAfter(t *testing.T) {
	f := startServerFixture(t, func(*config.GatewaySettings) {})
	for code, expected := range map[protocol.Code]string{
		protocol.CodeUnavailable: "1", protocol.CodeUnknown: "1", protocol.CodeOverloaded: "1", protocol.CodeRateLimited: "1", protocol.CodeMalformed: "",
	} {
		recorder := httptest.NewRecorder()
		f.servers[0].writeRefusal(recorder, protocol.NewError(code))
		testutil.RequireEqual(t, "Retry-After of "+code.String(), recorder.Header().Get("Retry-After"), expected)
	}
	_, header, _ := f.callAPI(f.Cluster.Gateways[0].Address, "GET /v1/balance", "", "")
	testutil.RequireEqual(t, "exposed headers", header.Get("Access-Control-Expose-Headers"), "Retry-After, Date, Chunkpay-Repeated")
}

func TestProxyCannotReuseTheConnectionOfAnAccount(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		transport := &http.Transport{TLSClientConfig: f.Tls}
		defer transport.CloseIdleConnections()
		for _, testCase := range []struct{ scheme, field string }{{"http", "Accept"}, {"https", "X-Forwarded-For"}, {"https", "Forwarded"}} {
			request := testutil.Must(http.NewRequest(http.MethodGet, testCase.scheme+"://"+f.Cluster.Gateways[0].Address+"/v1/account", nil))
			request.Header.Set("Authorization", "Bearer "+f.IssueToken("alice", time.Hour))
			request.Header.Set(testCase.field, "192.0.2.1")
			response, err := transport.RoundTrip(request)
			testutil.RequireNoError(t, err)
			if response.Body.Close(); response.StatusCode != http.StatusOK || !response.Close {
				t.Errorf("%+v: the status is %d and Close is %t, expected 200 and true", testCase, response.StatusCode, response.Close)
			}
		}
	})
}

func TestGatewayWithoutLoginKeysIsNotReady(t *testing.T) {
	f := startClusterFixture(t, func(cluster *config.Cluster) {
		unused := gatewaytest.ListenOnLoopback(t)
		unused.Close()
		cluster.Login.JWKS = "https://" + unused.Addr().String() + "/keys"
	})
	node := f.Cluster.Gateways[0]
	for route, address := range map[string]string{
		"GET /readyz": node.AdminAddress, "GET /v1/balance": node.Address, "HEAD /v1/directory": node.Address, "GET /v1/directory?health": node.Address,
	} {
		if status, _, reply := f.callAPI(address, route, f.IssueToken("alice", time.Hour), ""); status != http.StatusServiceUnavailable {
			t.Errorf("%s = %d %s, expected 503", route, status, reply)
		}
	}
}

func TestAdminAddressServesHealthAndMetrics(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		c := f.JoinSwarm(0, "alice")
		c.Send(&protocol.Report{PeerKiB: 2}, &protocol.GetBalance{})
		c.Expect(&protocol.Balance{})
		for _, testCase := range [][2]string{
			{"/healthz", "ok"},
			{"/readyz", "16 of 16 shards"},
			{"/metrics", "chunkpay_gateway_viewers 1\n"},
			{"/metrics", `chunkpay_gateway_reported_bytes_total{source="peer"} 2048`},
		} {
			status, _, reply := f.callAPI(f.Cluster.Gateways[0].AdminAddress, "GET "+testCase[0], "", "")
			if status != http.StatusOK || !strings.Contains(reply, testCase[1]) {
				t.Errorf("%s = %d %.200q, expected 200 with %q", testCase[0], status, reply, testCase[1])
			}
		}
	})
}

func FuzzDecodeRequestBody(f *testing.F) {
	f.Add(`{"redemptions":[{"index":3,"terms":{"class":"cash"}}]}`)
	f.Add(`{"sequence":1,"chains":[{"length":9}]}`)
	f.Fuzz(func(t *testing.T, body string) {
		for _, message := range []protocol.Message{&protocol.Redeem{}, &protocol.Open{}, &protocol.Spend{}} {
			if decodeRequestBody(httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)), message) == nil && len(gatewaytest.BuildFrame(message)) > protocol.MaxFrameSize {
				t.Errorf("accepted a %T that exceeds a frame", message)
			}
		}
	})
}
