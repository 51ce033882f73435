package adminclient

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestBulkWriteLeavesABrokerThatHangsAfterItsHandshake(t *testing.T) {
	t.Parallel()
	var hasHung atomic.Bool
	hung := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		hasHung.Store(true)
		<-t.Context().Done()
	}))
	hung.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if hasHung.Load() {
			<-t.Context().Done()
		}
		return nil, nil
	}}
	hung.StartTLS()
	t.Cleanup(hung.Close)
	healthy := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		testutil.Must(io.Copy(io.Discard, request.Body))
		httpjson.WriteResponse(writer, struct{}{}, nil)
	}))
	defer healthy.Close()
	client := &Client{
		addresses: []string{hung.Listener.Addr().String(), healthy.Listener.Addr().String()}, http: hung.Client(),
		getToken: func() (string, error) { return "token", nil },
	}
	// The body's size extends the attempt's own timeout past that of ctx.
	ctx, cancel := context.WithTimeout(t.Context(), 2*attemptTimeout)
	defer cancel()
	_, err := Call[struct{}](ctx, client, http.MethodPost, admin.PathAudit, strings.Repeat("x", 25*minBodyRate))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "use of the hung broker", hasHung.Load(), true)
}
