// Package gateway terminates the connections of viewers. It authenticates them, and
// forwards their requests to the ledger and the trackers in batches. It holds no swarm, no
// money and no key of the ledger, so any viewer can use any gateway, and losing one loses nothing.
//
// This package runs one process and serves its HTTP API. Package conn moves bytes between
// sockets and package hub, which holds all message logic.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/base/sys/affinity"
	"github.com/novellastream/chunkpay/internal/base/sys/utilization"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/keystore"
	"github.com/novellastream/chunkpay/internal/gateway/acceptors"
	"github.com/novellastream/chunkpay/internal/gateway/conn"
	"github.com/novellastream/chunkpay/internal/gateway/freezes"
	"github.com/novellastream/chunkpay/internal/gateway/hoststate"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/internal/gateway/readiness"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// httpIdleTimeout frees the connection slots of idle HTTP clients.
	httpIdleTimeout = 15 * time.Second
	// minPackedViewerCount is the audience from which sharing CPUs with other gateways pays.
	minPackedViewerCount = 2000
	// shutdownTimeout lets HTTP requests reach the router's timeout.
	shutdownTimeout = 2 * time.Second
)

// Server is one gateway.
type Server struct {
	logger      *slog.Logger
	shardCount  uint16
	registry    *prometheus.Registry
	metrics     *telemetry.Metrics
	hub         *hub.Hub
	connections *conn.Server
	router      *router.Router
	control     controlClient
	logins      *loginVerifier
	clock       *clusterclock.Clock
	localities  localityFollower
	frozenLists *freezes.Table
	// frozenPoller is nil if another process of the host fills frozenLists.
	frozenPoller *freezes.Poller

	// member is the public listener if the host has several processes, and otherwise nil.
	member        *acceptors.Member
	adminListener net.Listener
	draining      atomic.Bool

	hostState    *hoststate.Store
	exchange     *readiness.Exchange
	socketSwitch acceptors.Switch
	// withdrawal is nil unless the gateway has withdrawn.
	withdrawal atomic.Pointer[readiness.Withdrawal]
}

// newServer loads the keys and connects to the brokers. The caller must call serve.
func newServer(ctx context.Context, options Options) (*Server, error) {
	cluster, identity, listener, logger := options.Cluster, options.Identity, options.Listener, options.Logger
	clock := clusterclock.New(options.ReadClock)
	network, networkErr := mtls.LoadNetwork(cluster, identity)
	ticketSecret, ticketErr := cluster.LoadTicketKey()
	gatewayKeys, gatewayKeyErr := cluster.LoadGatewayKeys()
	logins, loginErr := loadLoginVerifier(ctx, cluster, clock)
	localityFiles, localityErr := OpenLocalityFiles(cluster)
	if err := errors.Join(networkErr, cmp.Or(ticketErr, gatewayKeyErr), loginErr, localityErr); err != nil {
		return nil, err
	}
	peerTicketKey, err := hub.DerivePeerTicketKey(ticketSecret)
	if err != nil {
		return nil, err
	}
	network.ReadClock, network.ReadFallbackClock = clock.Now, newFallbackClock(clock)
	s := &Server{
		clock: clock, logger: logger, shardCount: cluster.ShardCount, registry: prometheus.NewRegistry(), logins: logins,
		adminListener: options.AdminListener, hostState: hoststate.Open(cluster, identity),
		exchange: readiness.NewExchange(cluster, ticketSecret, formatHostID(listener)),
	}
	s.metrics = telemetry.NewMetrics(s.registry)
	s.hub = hub.New(hub.Options{
		Settings: &cluster.Gateway, ShardCount: cluster.ShardCount, Metrics: s.metrics, ICEServers: cluster.ListICEServers(),
		VerifyLogin: logins.verifyLogin, PeerTicketKey: peerTicketKey, GatewayKeys: gatewayKeys, ReadClock: clock.Now,
		FrozenListTimeout: 3 * time.Second, // Long enough for an election.
	})
	s.hub.ApplyHostState(s.hostState.Read())
	s.localities.files = localityFiles
	s.hub.ApplyLocalities(localityFiles.BuildTable())
	s.frozenLists = cmp.Or(options.FrozenLists, freezes.NewTable(cluster.ShardCount))
	if !options.ReceivesFrozenLists {
		s.frozenPoller = freezes.NewPoller(s.frozenLists)
		s.hub.ReceiveFrozenPage = s.frozenPoller.ReceivePage
	}
	s.connections, err = conn.NewServer(conn.Options{Cluster: cluster, Listener: listener, TicketSecret: ticketSecret, Hub: s.hub, Logger: logger, IsReady: s.isReady})
	if err != nil {
		return nil, err
	}
	if s.socketSwitch, err = acceptors.NewSwitch(listener); err != nil {
		return nil, err
	}
	s.member, _ = listener.(*acceptors.Member)
	// The copy keeps plain sockets.
	s.control = controlClient{cluster, new(*network)}
	network.WrapSocket = s.connections.WrapBrokerSocket
	s.router = router.Connect(cluster, network, router.Options{
		Deliver: s.hub.DeliverReplies, OnMetadata: s.hub.ApplyMetadata, Trackers: s.hub,
		FlushDelay: s.connections.FlushDelay, UsesSlowLane: s.connections.FlushDelay == 0, SlowLanePhase: int(identity.ID) + s.connections.GetProcessIndex(), ShedLoad: true, Logger: logger,
	})
	s.hub.SubmitRequest = s.router.Submit
	if s.connections.FlushDelay == 0 {
		s.hub.FindArrivalDelay = s.router.FindArrivalDelay
	}
	s.addGauges()
	s.addReadinessGauges()
	mtls.RegisterRenewalGauges(s.registry, cluster.KeyFiles(), keystore.AuthorityName, keystore.PublicName, identity.String())
	return s, nil
}

func (s *Server) addGauges() {
	s.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.hub.RegisterGauges(s.registry)
	s.metrics.AddGauge("served_shards", "Shards with a responsive leader.", s.router.CountServedShards)
	s.metrics.AddGauge("refused_network_files", "Lists and databases of networks whose previous content stays in use.", func() int {
		return int(s.localities.refusedCount.Load())
	})
}

func (s *Server) newAdminHandler() http.Handler {
	mux := http.NewServeMux()
	var metrics prometheus.Gatherer = s.registry
	if s.member == nil {
		metrics = &utilization.Gatherer{Processes: metrics, CoreCount: runtime.GOMAXPROCS(0)}
		mux.HandleFunc("POST "+registry.OrderPath, s.hostState.ServeOrder)
	}
	httpserver.AddMonitoringRoutes(mux, metrics, s.checkReadiness)
	return mux
}

func (s *Server) newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: handler, ReadTimeout: protocol.LoginTimeout, WriteTimeout: 2 * protocol.LoginTimeout,
		IdleTimeout: httpIdleTimeout, MaxHeaderBytes: conn.MaxHeaderSize,
		// These are the failed handshakes of clients, which would flood the log.
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
}

// serve runs the gateway until ctx ends or a listener fails, and then stops it.
func (s *Server) serve(ctx context.Context) error {
	s.logger.Info("gateway is listening", "address", s.connections.GetListener().Addr(), "admin_address", s.adminListener.Addr(),
		"connection_limit", s.connections.GetConnectionLimit())
	public, admin := s.newHTTPServer(s.newPublicHandler()), s.newHTTPServer(s.newAdminHandler())
	public.ConnContext = conn.AddSocketToContext
	drainer := httpserver.NewDrainer(public)
	drainer.HasHandshakes = s.connections.HasHandshakes
	group, ctx := errgroup.WithContext(ctx)
	// Reviews outlive ctx, or the supervisor would take the drain for a hang.
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	s.connections.Start(running, s.router)
	group.Go(func() error { return public.Serve(s.connections.GetHTTPListener()) })
	group.Go(func() error { return admin.Serve(s.adminListener) })
	group.Go(func() error {
		s.sendReports(ctx)
		return nil
	})
	var followers sync.WaitGroup
	followers.Go(func() { s.followClock(ctx) })
	followers.Go(func() { s.followFreezes(ctx) })
	followers.Go(func() { s.followLocalities(ctx) })
	followers.Go(func() { s.followReadiness(ctx) })
	followers.Go(func() { s.followHostState(ctx, s.control.network.Identity == config.PoolIdentity) })
	s.runTimers(ctx)
	followers.Wait()

	drainDeadline := time.Now().Add(hub.MaxDrainTime)
	s.connections.DrainAcceptQueue()
	_ = s.socketSwitch.Close() // No data can be lost.
	s.draining.Store(true)
	drainer.Drain(s.connections.GetListener(), shutdownTimeout)
	s.hub.DrainViewers(drainDeadline)
	admin.Close()
	// Closing the router first gives every forwarded request an explicit answer.
	s.router.Close()
	s.hub.Update(s.hub.Close)
	s.connections.Stop()
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// followFreezes passes the frozen accounts to the hub until ctx ends.
func (s *Server) followFreezes(ctx context.Context) {
	var poller sync.WaitGroup
	defer poller.Wait()
	if s.frozenPoller != nil {
		poller.Go(func() { s.frozenPoller.Run(ctx, s.router) })
	}
	_ = s.frozenLists.FollowLists(ctx, func(list *freezes.List) error { // It returns only the error of ctx.
		s.hub.ApplyFrozenList(list.Shard, list.Accounts)
		return nil
	})
}

func (s *Server) runTimers(ctx context.Context) {
	sweepTicker, keyTicker := time.NewTicker(hub.SweepPeriod), time.NewTicker(time.Minute)
	var packer affinity.Packer
	defer sweepTicker.Stop()
	defer keyTicker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-sweepTicker.C:
			if err := s.connections.AdjustAdmission(); err != nil {
				s.logger.Warn("cannot change the share of admitted connections", "error", err)
			}
			if err := packer.Review(s.hub.SweepViewers() >= minPackedViewerCount); err != nil {
				s.logger.Debug("cannot change the CPU affinity", "error", err)
			}
		case <-keyTicker.C:
			if err := s.connections.RefreshCredentials(); err != nil {
				s.logger.Warn("keeping the previous public certificate", "error", err)
			}
		}
	}
}
