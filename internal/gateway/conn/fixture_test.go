package conn

import (
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// chargedPath is the only HTTP path whose requests a serverFixture charges to an account.
const chargedPath = "/charged"

// serverFixture is a Server on a real socket, with a hub that accepts every login and reaches no broker.
type serverFixture struct {
	*gatewaytest.Fixture
	server *Server
}

func acceptAnyLogin(string) (hub.Login, *protocol.Error) {
	claims := new(auth.Claims)
	claims.ExpiresAt = jwt.NewNumericDate(time.Now().Add(time.Hour))
	return hub.Login{Claims: claims}, nil
}

func startServerFixture(t *testing.T, configure func(*config.GatewaySettings)) *serverFixture {
	f := &serverFixture{Fixture: gatewaytest.NewFixture(t, func(cluster *config.Cluster) { configure(&cluster.Gateway) })}
	listener, logger := f.Listeners[f.Cluster.Gateways[0].Address], slog.New(slog.DiscardHandler)
	testutil.RequireNoError(t, ConfigureListener("tcp", "", testutil.Must(listener.SyscallConn())))
	h := hub.New(hub.Options{Settings: &f.Cluster.Gateway, ShardCount: f.Cluster.ShardCount, Metrics: telemetry.NewMetrics(prometheus.NewRegistry()), VerifyLogin: acceptAnyLogin})
	f.server = testutil.Must(NewServer(Options{Cluster: f.Cluster, Listener: listener, TicketSecret: []byte("secret"), Hub: h, Logger: logger}))
	h.ApplyMetadata(gatewaytest.NewMetadata(1, 100))
	brokers, public := router.New(router.Options{Logger: logger}), &http.Server{Handler: f, ConnContext: AddSocketToContext}
	f.server.Start(t.Context(), brokers)
	go func() { _ = public.Serve(f.server.GetHTTPListener()) }()
	t.Cleanup(func() {
		f.server.GetListener().Close()
		public.Close()
		h.Update(h.Close)
		f.server.Stop()
		brokers.Close()
	})
	return f
}

// ServeHTTP keeps only a charged connection open, as the HTTP API does.
func (f *serverFixture) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var refusal *protocol.Error
	if request.URL.Path == chargedPath {
		refusal = f.server.ChargeHTTPRequest(request, payword.AccountID{})
	} else if writer.Header().Set("Connection", "close"); request.URL.Path == protocol.ConnectPath {
		refusal = f.server.ServeConnect(writer, request)
	}
	if refusal != nil {
		httpjson.WriteResponse(writer, nil, refusal)
	}
}

// runServerTest runs test on each driver.
func runServerTest(t *testing.T, test func(t *testing.T, f *serverFixture)) {
	t.Parallel()
	for name, tick := range map[string]time.Duration{"goroutines": 0, "event loop": time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			test(t, startServerFixture(t, func(settings *config.GatewaySettings) { settings.Tick, settings.MaxConnections = tick, 8 }))
		})
	}
}
