// Package gateway terminates the connections of viewers. It authenticates them, and
// forwards their requests to the ledger and the trackers in batches. It holds no swarm, no
// money and no key of the ledger, so any viewer can use any gateway, and losing one loses nothing.
//
// The package has three layers. A driver moves bytes between sockets and WebSocket
// values; WebSocket converts them to and from frames; and the hub holds all message
// logic, with no I/O. The HTTP API shares the hub's checks.
package gateway

import (
	"context"
	"crypto/rsa"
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
	"github.com/novellastream/chunkpay/internal/gateway/admission"
	"github.com/novellastream/chunkpay/internal/gateway/hoststate"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/internal/gateway/readiness"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
	"github.com/novellastream/chunkpay/internal/gateway/tlsrecord"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// httpIdleTimeout frees the connection slots of idle HTTP clients.
	httpIdleTimeout = 15 * time.Second
	maxHeaderSize   = 16 << 10
	// minPackedViewerCount is the audience from which sharing CPUs with other gateways pays.
	minPackedViewerCount = 2000
	// shutdownTimeout lets HTTP requests reach the router's timeout.
	shutdownTimeout = 2 * time.Second
)

// driver is an I/O layer.
type driver interface {
	// start begins to serve. brokers receives the requests that the hub submits. While
	// expectsJoiners returns false, the driver may read only for a pacing.SlowLane.
	start(brokers *router.Router, expectsJoiners func() bool)
	// attach takes over a connection whose upgrade has been accepted.
	attach(connection *tlsrecord.Conn, start hub.Upgrade)
	// wrapListener returns the source of the viewers' sockets. Closing it closes listener.
	wrapListener(listener *net.TCPListener) (net.Listener, error)
	// wrapBrokerSocket implements [mtls.Network.WrapSocket].
	wrapBrokerSocket(socket net.Conn) net.Conn
	// ScheduleFlush implements Options.ScheduleFlush.
	scheduleFlush()
	// stop returns once the driver has ended. The hub is closed first.
	stop()
}

// Server is one gateway.
type Server struct {
	logger     *slog.Logger
	shardCount uint16
	registry   *prometheus.Registry
	metrics    *telemetry.Metrics
	hub        *hub.Hub
	driver     driver
	// legacyDriver serves the connections with TLS 1.2.
	legacyDriver *goroutineDriver
	router       *router.Router
	control      controlClient
	credentials  *credentials
	logins       *loginVerifier

	listener *limitListener
	// member is the source of listener if the host has several processes, and otherwise nil.
	member *acceptors.Member
	// httpListener carries the connections of listener that are not WebSockets.
	httpListener  *handoffListener
	adminListener net.Listener
	draining      atomic.Bool

	hostState    *hoststate.Store
	exchange     *readiness.Exchange
	socketSwitch acceptors.Switch
	// verdict is nil unless the gateway has withdrawn.
	verdict atomic.Pointer[readiness.Verdict]
}

// newServer loads the keys and connects to the brokers. The caller must call serve.
// listener is a *net.TCPListener or an *acceptors.Member.
func newServer(ctx context.Context, cluster *config.Cluster, identity config.Identity,
	listener, adminListener net.Listener, logger *slog.Logger,
) (*Server, error) {
	network, networkErr := mtls.LoadNetwork(cluster, identity)
	credentials, credentialsErr := loadCredentials(cluster)
	logins, loginErr := loadLoginVerifier(ctx, cluster)
	connectionLimit, limitErr := FindConnectionLimit(&cluster.Gateway)
	if err := errors.Join(networkErr, credentialsErr, loginErr, limitErr); err != nil {
		return nil, err
	}
	peerTicketKey, err := hub.DerivePeerTicketKey(credentials.ticketSecret)
	if err != nil {
		return nil, err
	}
	s := &Server{
		logger: logger, shardCount: cluster.ShardCount, registry: prometheus.NewRegistry(), credentials: credentials, logins: logins,
		adminListener: adminListener, hostState: hoststate.Open(cluster, identity),
		exchange: readiness.NewExchange(cluster, credentials.ticketSecret, formatHostID(listener)),
	}
	s.metrics = telemetry.NewMetrics(s.registry)
	s.httpListener = newHandoffListener(listener.Addr())
	s.hub = hub.New(hub.Options{
		Settings: &cluster.Gateway, ShardCount: cluster.ShardCount, Metrics: s.metrics,
		VerifyLogin: logins.verifyLogin, PeerTicketKey: peerTicketKey,
	})
	s.hub.ApplyHostState(s.hostState.Read())
	s.legacyDriver = &goroutineDriver{hub: s.hub}
	flushDelay, err := s.selectDriver(&cluster.Gateway)
	if err != nil {
		return nil, err
	}
	if s.socketSwitch, err = acceptors.NewSwitch(listener); err != nil {
		return nil, err
	}
	s.listener = newLimitListener(listener, connectionLimit, s.metrics, s.serveConnection)
	if s.member, _ = listener.(*acceptors.Member); s.member != nil {
		s.member.WrapListener, s.listener.onFull = s.driver.wrapListener, s.reviewElection
	} else if s.listener.Listener, err = s.driver.wrapListener(listener.(*net.TCPListener)); err != nil {
		return nil, err
	}
	s.listener.trustedProxies = cluster.Gateway.TrustedProxies
	s.listener.admission.applyShare = func(share float64) error {
		return admission.FilterSYNs(listener.(*net.TCPListener), share, cluster.Gateway.TrustedProxies)
	}
	s.hub.ReadOccupancy = s.readOccupancy
	// The copy keeps plain sockets.
	s.control = controlClient{cluster, new(*network)}
	s.hub.ScheduleFlush, network.WrapSocket = s.driver.scheduleFlush, s.driver.wrapBrokerSocket
	s.router = router.Connect(cluster, network, router.Options{
		Deliver: s.hub.DeliverReplies, OnMetadata: s.hub.ApplyMetadata, Trackers: s.hub,
		FlushDelay: flushDelay, UsesSlowLane: flushDelay == 0, SlowLanePhase: int(identity.ID) + s.getProcessIndex(), ShedLoad: true, Logger: logger,
	})
	s.hub.SubmitRequest = s.router.Submit
	s.addGauges()
	s.addReadinessGauges()
	mtls.RegisterRenewalGauges(s.registry, cluster.KeyFiles(), keystore.AuthorityName, keystore.PublicName, identity.String())
	return s, nil
}

// selectDriver creates the I/O layer and returns the FlushDelay that its router needs.
func (s *Server) selectDriver(settings *config.GatewaySettings) (time.Duration, error) {
	if settings.Tick > 0 {
		loop, err := newLoopDriver(s.hub, settings.Tick)
		if !errors.Is(err, errors.ErrUnsupported) {
			s.driver, s.hub.HoldTime = loop, settings.ReplyHold
			return 0, err
		}
	}
	s.driver = s.legacyDriver
	return goroutineFlushDelay, nil
}

func (s *Server) addGauges() {
	s.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.hub.RegisterGauges(s.registry)
	s.metrics.AddGauge("connections", "Open connections of all kinds.", func() int { return int(s.listener.openCount.Load()) })
	s.metrics.AddGauge("connection_limit", "Connections at which the gateway is full.", func() int { return int(s.listener.limit) })
	s.metrics.AddGauge("admitted_percent", "Share of new connections that admission control lets in.", s.listener.admission.getPercent)
	s.metrics.AddGauge("certificate_is_rsa", "1 if the public certificate has an RSA key, which makes handshakes costly.", func() int {
		if _, isRSA := s.credentials.certificate.Load().PrivateKey.(*rsa.PrivateKey); isRSA {
			return 1
		}
		return 0
	})
	s.metrics.AddGauge("served_shards", "Shards with a responsive leader.", s.router.CountServedShards)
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
		IdleTimeout: httpIdleTimeout, MaxHeaderBytes: maxHeaderSize,
		// These are the failed handshakes of clients, which would flood the log.
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
}

// serve runs the gateway until ctx ends or a listener fails, and then stops it.
func (s *Server) serve(ctx context.Context) error {
	s.logger.Info("gateway is listening", "address", s.listener.Addr(), "admin_address", s.adminListener.Addr(),
		"connection_limit", s.listener.limit)
	public, admin := s.newHTTPServer(s.newPublicHandler()), s.newHTTPServer(s.newAdminHandler())
	public.ConnContext = addSocketToContext
	drainer := httpserver.NewDrainer(public)
	drainer.HasHandshakes = s.listener.sources.hasConnections
	group, ctx := errgroup.WithContext(ctx)
	s.driver.start(s.router, s.expectsJoiners)
	if s.member != nil {
		// Reviews outlive ctx, or the supervisor would take the drain for a hang.
		running, stop := context.WithCancel(context.WithoutCancel(ctx))
		defer stop()
		go s.runElection(running)
	}
	go s.listener.acceptConnections(s.logger)
	group.Go(func() error { return public.Serve(s.httpListener) })
	group.Go(func() error { return admin.Serve(s.adminListener) })
	group.Go(func() error {
		s.hub.GetDeliveries().Run(ctx, s.sendDeliveries)
		return nil
	})
	var followers sync.WaitGroup
	followers.Go(func() { s.followVerdicts(ctx) })
	followers.Go(func() { s.followHostState(ctx, s.control.network.Identity == config.PoolIdentity) })
	s.runTimers(ctx)
	followers.Wait()
	_ = s.socketSwitch.Close() // No data can be lost.

	s.draining.Store(true)
	drainer.Drain(s.listener, shutdownTimeout)
	s.hub.DrainViewers()
	admin.Close()
	// Closing the router first gives every forwarded request an explicit answer.
	s.router.Close()
	s.hub.Update(s.hub.Close)
	s.driver.stop()
	s.legacyDriver.stop()
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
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
			if err := s.adjustAdmission(); err != nil {
				s.logger.Warn("cannot change the share of admitted connections", "error", err)
			}
			if err := packer.Review(s.hub.SweepViewers() >= minPackedViewerCount); err != nil {
				s.logger.Debug("cannot change the CPU affinity", "error", err)
			}
		case <-keyTicker.C:
			if err := s.credentials.refresh(); err != nil {
				s.logger.Warn("keeping the previous public certificate", "error", err)
			}
		}
	}
}
