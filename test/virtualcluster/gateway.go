package virtualcluster

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// flushDelay is how long ledger requests wait for others to join their batch.
const flushDelay = 5 * time.Millisecond

// gateway is one run of a gateway process.
type gateway struct {
	// ctx ends when the process does.
	ctx     context.Context
	cancel  context.CancelFunc
	hub     *hub.Hub
	router  *router.Router
	scratch hub.WebSocketScratch
}

// RestartGateway kills the gateway with index, which resets its connections, and starts it again.
func (c *Cluster) RestartGateway(index int) {
	if running := c.getGateway(index); running != nil {
		running.stop()
	}
	started := c.startGateway(config.Identity{Role: config.RoleGateway, ID: c.Config.Gateways[index].ID})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.gateways[index] = started
}

func (c *Cluster) getGateway(index int) *gateway {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.gateways[index]
}

func (c *Cluster) startGateway(identity config.Identity) *gateway {
	g := new(gateway)
	g.ctx, g.cancel = context.WithCancel(c.network.ctx)
	accountKey, verifier := testutil.Must(c.Config.LoadAccountKey()), testutil.Must(c.Config.LoadLoginVerifier(g.ctx))
	verifyLogin := func(token string) (hub.Login, *protocol.Error) {
		claims, refusal := verifier.VerifyToken(token)
		if refusal != nil {
			return hub.Login{}, refusal
		}
		return hub.Login{Account: payword.DeriveAccountID(accountKey, claims.Subject), Claims: claims}, nil
	}
	g.hub = hub.New(hub.Options{
		Settings: &c.Config.Gateway, ShardCount: ShardCount, Metrics: telemetry.NewMetrics(prometheus.NewRegistry()),
		VerifyLogin: verifyLogin, ScheduleFlush: func() { g.hub.FlushOutput() },
		PeerTicketKey: testutil.Must(hub.DerivePeerTicketKey(testutil.Must(c.Config.LoadTicketKey()))),
	})
	network := testutil.Must(mtls.LoadNetwork(c.Config, identity))
	network.Dialer = c.network
	g.router = router.Connect(c.Config, network, router.Options{
		Deliver: g.hub.DeliverReplies, OnMetadata: g.hub.ApplyMetadata, Trackers: g.hub, FlushDelay: flushDelay, Logger: c.logger,
	})
	g.hub.Update(func() { g.hub.SubmitRequest = g.router.Submit })
	go func() {
		for sleep.For(g.ctx, hub.SweepPeriod) == nil {
			g.hub.SweepViewers()
		}
	}()
	return g
}

// stop first resets the viewers' connections, so that they get no last replies.
func (g *gateway) stop() {
	if g.ctx.Err() == nil {
		g.cancel()
		g.router.Close()
		g.hub.Update(g.hub.Close)
	}
}
