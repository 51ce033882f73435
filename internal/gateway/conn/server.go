// Package conn owns the sockets of a gateway. It admits connections, performs their TLS handshakes
// and WebSocket upgrades, and then moves bytes between them and package hub, in an event loop on
// Linux and with goroutines elsewhere. It parses no message.
package conn

import (
	"context"
	"crypto/rsa"
	"errors"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/acceptors"
	"github.com/novellastream/chunkpay/internal/gateway/admission"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
	"github.com/novellastream/chunkpay/internal/gateway/tlsrecord"
	"github.com/novellastream/chunkpay/internal/rpc/router"
)

// MaxHeaderSize limits the header of an HTTP request. It fits the largest login token, or the
// cookies that a browser sends to the gateways' domain. Memory is allocated as a header arrives.
const MaxHeaderSize = 32 << 10

// MaxBodySize limits the JSON body of a request. It fits the largest Redeem.
const MaxBodySize = 128 << 10

// driver is an I/O layer.
type driver interface {
	// start begins to serve. brokers receives the requests that the hub submits. While
	// expectsJoiners returns false, the driver may read only for a pacing.SlowLane.
	start(brokers *router.Router, expectsJoiners func() bool)
	// attach takes over a connection whose upgrade has been accepted.
	attach(connection *tlsrecord.Conn, accepted upgrade)
	// wrapListener returns the source of the viewers' sockets. Closing it closes listener.
	wrapListener(listener *net.TCPListener) (net.Listener, error)
	// wrapBrokerSocket implements [mtls.Network.WrapSocket].
	wrapBrokerSocket(socket net.Conn) net.Conn
	// ScheduleFlush implements Options.ScheduleFlush.
	scheduleFlush()
	// stop returns once the driver has ended. The hub is closed first.
	stop()
}

// Options holds the dependencies of a Server.
type Options struct {
	Cluster *config.Cluster
	// Listener is a *net.TCPListener or an *acceptors.Member.
	Listener net.Listener
	// TicketSecret is the source of the keys of TLS session tickets.
	TicketSecret []byte
	// Hub gets its ScheduleFlush, ReadOccupancy, CountAudience and HoldTime from NewServer.
	Hub    *hub.Hub
	Logger *slog.Logger
	// IsReady reports whether the process may be elected to accept the host's connections.
	IsReady func() bool
}

// Server serves the connections to the public address of one gateway process.
type Server struct {
	// FlushDelay is the router.Options.FlushDelay that the I/O layer needs.
	FlushDelay time.Duration

	hub     *hub.Hub
	router  *router.Router
	metrics *telemetry.Metrics
	logger  *slog.Logger
	isReady func() bool
	// member is the source of listener if the host has several processes, and otherwise nil.
	member     *acceptors.Member
	cpuSampler cpuSampler
	driver     driver
	// legacyDriver serves the connections with TLS 1.2.
	legacyDriver *goroutineDriver
	credentials  *credentials
	listener     *limitListener
	// ownSocket is the source of listener if this process is the only one of its host, and otherwise nil.
	ownSocket *net.TCPListener
	// httpListener carries the connections of listener that are not WebSockets.
	httpListener *handoffListener
}

// NewServer loads the public certificate and creates the I/O layer.
func NewServer(options Options) (*Server, error) {
	cluster, listener := options.Cluster, options.Listener
	credentials, credentialsErr := loadCredentials(cluster, options.TicketSecret)
	connectionLimit, err := FindConnectionLimit(&cluster.Gateway)
	if err := errors.Join(credentialsErr, err); err != nil {
		return nil, err
	}
	s := &Server{
		hub: options.Hub, metrics: options.Hub.Metrics, logger: options.Logger, isReady: options.IsReady, credentials: credentials,
		legacyDriver: &goroutineDriver{hub: options.Hub}, httpListener: newHandoffListener(listener.Addr()),
	}
	if s.FlushDelay, err = s.selectDriver(&cluster.Gateway); err != nil {
		return nil, err
	}
	s.listener = newLimitListener(listener, connectionLimit, s.metrics, s.serveConnection)
	if s.member, _ = listener.(*acceptors.Member); s.member != nil {
		s.member.WrapListener, s.listener.onFull = s.driver.wrapListener, s.ReviewElection
	} else if s.listener.Listener, err = s.driver.wrapListener(listener.(*net.TCPListener)); err != nil {
		return nil, err
	}
	s.ownSocket, _ = listener.(*net.TCPListener)
	s.listener.trustedProxies = slices.Concat(cluster.Gateway.TrustedProxies, cluster.Gateway.ForwardingProxies)
	s.listener.forwardingProxies, s.listener.logger = cluster.Gateway.ForwardingProxies, s.logger
	s.hub.ReadOccupancy = s.readOccupancy
	if s.member != nil {
		s.hub.CountAudience = s.countAudience
	}
	s.hub.ScheduleFlush = s.driver.scheduleFlush
	s.addGauges()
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
	s.metrics.AddGauge("connections", "Open connections of all kinds.", s.CountConnections)
	s.metrics.AddGauge("connection_limit", "Connections at which the gateway is full.", s.GetConnectionLimit)
	s.metrics.AddGauge("admitted_percent", "Share of new connections that admission control lets in.", s.listener.admission.getPercent)
	s.metrics.AddGauge("certificate_is_rsa", "1 if the public certificate has an RSA key, which makes handshakes costly.", func() int {
		if _, isRSA := s.credentials.certificate.Load().PrivateKey.(*rsa.PrivateKey); isRSA {
			return 1
		}
		return 0
	})
}

// Start begins to accept connections, and takes part in the host's election until ctx ends.
// brokers receives the requests that the hub submits.
func (s *Server) Start(ctx context.Context, brokers *router.Router) {
	s.router = brokers
	s.driver.start(brokers, s.expectsJoiners)
	if s.member != nil {
		go s.runElection(ctx)
	}
	go s.listener.acceptConnections(s.logger)
}

// Stop returns once the I/O layer has ended. The hub must be closed first.
func (s *Server) Stop() {
	s.driver.stop()
	s.legacyDriver.stop()
}

// WrapBrokerSocket implements [mtls.Network.WrapSocket].
func (s *Server) WrapBrokerSocket(socket net.Conn) net.Conn {
	return s.driver.wrapBrokerSocket(socket)
}

// RefreshCredentials rotates the keys of session tickets, and reads the certificate again.
func (s *Server) RefreshCredentials() error { return s.credentials.refresh() }

// DrainAcceptQueue precedes the closing of the listener. With several processes, their supervisor does this.
func (s *Server) DrainAcceptQueue() {
	if s.ownSocket != nil {
		admission.DrainAcceptQueue(s.ownSocket)
	}
}

// GetListener returns the public listener. Closing it stops the accepting.
func (s *Server) GetListener() net.Listener { return s.listener }

// GetHTTPListener returns the source of the established connections that are not WebSockets.
func (s *Server) GetHTTPListener() net.Listener { return s.httpListener }

// CountConnections returns the number of open connections of all kinds.
func (s *Server) CountConnections() int { return int(s.listener.openCount.Load()) }

// GetConnectionLimit returns the number of connections at which the process is full.
func (s *Server) GetConnectionLimit() int { return int(s.listener.limit) }

// HasHandshakes reports whether any connection has no login yet.
func (s *Server) HasHandshakes() bool { return s.listener.sources.hasConnections() }

// IsThrottling reports whether admission control delays or drops new connections.
func (s *Server) IsThrottling() bool { return s.listener.admission.getLimits().admittedShare < 1 }
