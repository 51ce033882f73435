package adminclient

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/protocol"
)

func TestCallReportsAnUnknownOutcome(t *testing.T) {
	for _, testCase := range []struct {
		name         string
		replies      []protocol.Code
		expectedCode protocol.Code
	}{
		{"token expires before any attempt", []protocol.Code{protocol.CodeLoginExpired}, protocol.CodeLoginExpired},
		{"token expires after a refusal", []protocol.Code{protocol.CodeUnavailable, protocol.CodeLoginExpired}, protocol.CodeLoginExpired},
		{"token expires after an unknown outcome", []protocol.Code{protocol.CodeUnknown, protocol.CodeLoginExpired}, protocol.CodeUnknown},
		{"key is removed after an unknown outcome", []protocol.Code{protocol.CodeUnknown, protocol.CodeUnauthenticated}, protocol.CodeUnknown},
		{"ledger refuses after an unknown outcome", []protocol.Code{protocol.CodeUnknown, protocol.CodeNotFound}, protocol.CodeNotFound},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var attemptCount atomic.Int64
			server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				httpjson.WriteResponse(writer, nil, protocol.NewError(testCase.replies[attemptCount.Add(1)-1]))
			}))
			defer server.Close()
			client := &Client{
				RetryTimeout: time.Minute, addresses: []string{server.Listener.Addr().String()}, http: server.Client(),
				getToken: func() (string, error) { return "token", nil },
			}
			_, err := Call[struct{}](t.Context(), client, http.MethodPost, admin.PathAudit, nil)
			if failure, isFailure := errors.AsType[*protocol.Error](err); !isFailure || failure.Reason != testCase.expectedCode {
				t.Errorf("Call returned %v, expected code %v", err, testCase.expectedCode)
			}
			if count := int(attemptCount.Load()); count != len(testCase.replies) {
				t.Errorf("Call made %d attempts, expected %d", count, len(testCase.replies))
			}
		})
	}
}

func TestCallPrefersARefusalToAConnectionError(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		httpjson.WriteResponse(writer, nil, protocol.Errorf(protocol.CodeUnavailable, "the cause"))
	}))
	defer server.Close()
	stopped := httptest.NewServer(nil)
	stopped.Close()
	client := &Client{
		RetryTimeout: time.Millisecond, addresses: []string{server.Listener.Addr().String(), stopped.Listener.Addr().String()}, http: server.Client(),
		getToken: func() (string, error) { return "token", nil },
	}
	_, err := Call[struct{}](t.Context(), client, http.MethodPost, admin.PathAudit, nil)
	if failure, isFailure := errors.AsType[*protocol.Error](err); !isFailure || failure.Message != "the cause" {
		t.Errorf("Call returned %v, expected the refusal of the first broker", err)
	}
}

func TestReadEndsAtTheFirstContactTimeout(t *testing.T) {
	stopped := httptest.NewServer(nil)
	stopped.Close()
	client := &Client{
		RetryTimeout: DefaultRetryTimeout, FirstContactTimeout: time.Millisecond, addresses: []string{stopped.Listener.Addr().String()}, http: stopped.Client(),
		getToken: func() (string, error) { return "token", nil },
	}
	if _, err := client.GetSettings(t.Context()); err == nil || !strings.Contains(err.Error(), "none of 1 brokers accepts a connection") {
		t.Errorf("GetSettings returned %v, expected the error of FirstContactTimeout", err)
	}
}
