package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/gateway/conn"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
)

func TestGatewayWithAWrongClockUsesTheTimeOfTheBrokers(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{BrokerCount: 3, GatewayCount: 1, Configure: func(settings *config.Cluster) { settings.ShardCount = 2 }})
	testutil.RequireNoError(t, running.Kill(cluster.Gateway(1)))
	node := running.Config.Gateways[0]
	var offset atomic.Int64
	offset.Store(int64(5 * time.Hour))
	readClock := func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	ctx, cancel := context.WithCancel(t.Context())
	var services errgroup.Group
	defer func() { cancel(); testutil.RequireNoError(t, services.Wait()) }()
	// Broker 3 has the same time source.
	testutil.RequireNoError(t, running.Kill(cluster.Broker(3)))
	brokerContext, stopBroker := context.WithCancel(ctx)
	defer stopBroker()
	services.Go(func() error {
		return broker.Run(brokerContext, broker.Options{
			Cluster: running.Config, ID: 3, DataDirectory: running.Config.DataDirectory(3), Logger: slog.New(slog.DiscardHandler), ReadClock: readClock,
		})
	})
	testutil.RequireNoError(t, running.WaitUntilReady(ctx, cluster.Broker(3)))
	options := Options{
		Cluster: running.Config, Identity: cluster.Gateway(1), Logger: slog.New(slog.DiscardHandler),
		Listener: testutil.Must(conn.Listen(t.Context(), node.Address)), AdminListener: testutil.Must(net.Listen("tcp", node.AdminAddress)),
		ReadClock: readClock,
	}
	services.Go(func() error { return Run(ctx, options) })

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
	// The gateway then needs new connections to brokers.
	stopBroker()
	for _, action := range []func(config.Identity) error{running.Kill, running.Restart} {
		testutil.RequireNoError(t, errors.Join(action(cluster.Broker(1)), action(cluster.Broker(2))))
	}
	testutil.WaitUntil(t, time.Minute, "the gateway reaches the restarted brokers", isServing)
}

func TestOneClockForCertificatesSurvivesAJumpBeforeTheFirstAgreement(t *testing.T) {
	var offset time.Duration
	clock := clusterclock.New(func() time.Time { return time.Now().Add(offset) })
	readFallbackClock := newFallbackClock(clock)
	offset = -48 * time.Hour
	testutil.RequireEqual(t, "error of the fallback clock", time.Since(readFallbackClock()).Round(time.Hour), 0)
}
