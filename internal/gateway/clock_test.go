package gateway

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/gateway/conn"
	"github.com/novellastream/chunkpay/internal/load/cluster"
	"github.com/novellastream/chunkpay/internal/load/cluster/clustertest"
)

func TestGatewayWithAWrongClockUsesTheTimeOfTheBrokers(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{BrokerCount: 3, GatewayCount: 1, Configure: func(settings *config.Cluster) { settings.ShardCount = 2 }})
	testutil.RequireNoError(t, running.Kill(cluster.Gateway(1)))
	node := running.Config.Gateways[0]
	var offset atomic.Int64
	offset.Store(int64(5 * time.Hour))
	options := Options{
		Cluster: running.Config, Identity: cluster.Gateway(1), Logger: slog.New(slog.DiscardHandler),
		Listener: testutil.Must(conn.Listen(t.Context(), node.Address)), AdminListener: testutil.Must(net.Listen("tcp", node.AdminAddress)),
		ReadClock: func() time.Time { return time.Now().Add(time.Duration(offset.Load())) },
	}
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- Run(ctx, options) }()
	defer func() { cancel(); testutil.RequireNoError(t, <-stopped) }()

	issuer := testutil.Must(running.Config.LoadLoginIssuer())
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: testutil.Must(running.Config.LoadViewerTLS()), DisableKeepAlives: true}}
	readBalance := func(tokenLifetime time.Duration) (status int) {
		request := testutil.Must(http.NewRequestWithContext(ctx, http.MethodGet, "https://"+node.Address+"/v1/balance", nil))
		request.Header.Set("Authorization", "Bearer "+testutil.Must(issuer.IssueToken("alice", tokenLifetime, auth.Claims{})))
		response, err := client.Do(request)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	isServing := func() bool { return readBalance(time.Hour) == http.StatusOK }
	testutil.WaitUntil(t, time.Minute, "a gateway that started 5 h ahead accepts a login", isServing)

	// This is before the certificates' validity.
	offset.Store(int64(-48 * time.Hour))
	testutil.RequireEqual(t, "status of an expired token", readBalance(-time.Hour), http.StatusUnauthorized)
	brokers := running.ListRole(config.RoleBroker)
	for _, action := range []func(config.Identity) error{running.Kill, running.Restart} {
		for _, broker := range brokers {
			testutil.RequireNoError(t, action(broker))
		}
	}
	testutil.WaitUntil(t, time.Minute, "the gateway reaches the restarted brokers", isServing)
}
