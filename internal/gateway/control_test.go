package gateway

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

func TestControlCallsUseTheAddressesOfARestore(t *testing.T) {
	f := startClusterFixture(t, func(*config.Cluster) {})
	// A new network knows no replicated address, to which a failed dial would lead by chance.
	caller := &Server{router: f.servers[0].router, control: controlClient{f.Cluster, testutil.Must(mtls.LoadNetwork(f.Cluster, config.Identity{Role: config.RoleGateway, ID: 1}))}}
	former, listener := wire.BrokerAddress{ID: 1, Address: f.Cluster.Brokers[0].Address}, gatewaytest.ListenOnLoopback(t)
	restored := testutil.Must(config.Load(f.Cluster.Directory))
	restored.Brokers[0].Address, restored.Restore = listener.Addr().String(), config.Restore{Generation: 1, ID: strings.Repeat("a", 32)}
	testutil.RequireNoError(t, restored.Save())
	network := testutil.Must(mtls.LoadNetwork(restored, config.Identity{Role: config.RoleBroker, ID: 1}))
	var hasControlCall atomic.Bool
	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			if connection, _, err := network.AcceptNode(t.Context(), raw, wire.BatchProtocol, wire.ControlProtocol); err == nil && mtls.GetProtocol(connection) == wire.ControlProtocol {
				hasControlCall.Store(true)
			}
			raw.Close()
		}
	}()
	testutil.WaitUntil(t, gatewaytest.Timeout, "a control call reaches the restored broker", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), controlTimeout)
		defer cancel()
		_ = caller.callControlMethod(ctx, former, wire.MethodReadAgreedTime, struct{}{}, new(any)) // Neither host answers it.
		return hasControlCall.Load()
	})
}

func TestGatewayThatWithdrawsForLackOfKeysTellsItsBrokers(t *testing.T) {
	f := startClusterFixture(t, func(*config.Cluster) {})
	brokerListener, issuer := gatewaytest.ListenOnLoopback(t), gatewaytest.ListenOnLoopback(t)
	issuer.Close()
	keyless, metadata := testutil.Must(config.Load(f.Cluster.Directory)), gatewaytest.NewMetadata(1, 100)
	keyless.Brokers[0].Address, keyless.Login.JWKS = brokerListener.Addr().String(), "https://"+issuer.Addr().String()+"/keys"
	metadata.Directory.Gateways = []string{f.Cluster.Gateways[0].Address}
	var isReported atomic.Bool
	go runFakeBroker(t.Context(), keyless, brokerListener, metadata, func(payload []byte) { isReported.CompareAndSwap(false, string(payload) == wire.PingWithdrawn) })
	server := testutil.Must(newServer(t.Context(), Options{
		Cluster: keyless, Identity: config.Identity{Role: config.RoleGateway, ID: 2}, Logger: slog.New(slog.DiscardHandler),
		Listener: gatewaytest.ListenOnLoopback(t), AdminListener: gatewaytest.ListenOnLoopback(t),
	}))
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	goroutines.Go(func() {
		if err := server.serve(ctx); err != nil {
			t.Errorf("serve: %v", err)
		}
	})
	testutil.WaitUntil(t, gatewaytest.Timeout, "a heartbeat reports the withdrawal", isReported.Load)
}
