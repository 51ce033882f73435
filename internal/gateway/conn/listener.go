package conn

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/filelimit"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
)

const (
	// reservedFileCount is the part of the open-file limit that is kept for brokers,
	// the admin address and key files.
	reservedFileCount = 256
	// acceptRetryDelay is the pause after accept fails, for example for lack of files.
	acceptRetryDelay = 100 * time.Millisecond
	// acceptsPerYield keeps a flood of connections from delaying the established ones.
	acceptsPerYield = 16

	// leaseCount is the capacity of a pool for each thread, at about 50 KB a lease. It
	// keeps a core busy while a login takes up to a quarter of a second.
	leaseCount = 208
	// minLoginTime is the least time that a connection has for its handshake and login.
	minLoginTime = 2 * time.Second
	// minHelloTime is the least time that a busy source has for the rest of a ClientHello.
	minHelloTime = 500 * time.Millisecond
)

// FindConnectionLimit returns the number of viewer connections that this process accepts.
func FindConnectionLimit(settings *config.GatewaySettings) (int, error) {
	fileLimit, err := filelimit.Read()
	return computeConnectionLimit(settings.MaxConnections, fileLimit), err
}

func computeConnectionLimit(configuredLimit, fileLimit int) int {
	return min(configuredLimit, fileLimit-min(reservedFileCount, fileLimit/2))
}

// limitListener admits connections to the public address, and decides when each may
// start its handshake. See journal/decisions/viewer-budgets.md.
type limitListener struct {
	net.Listener
	metrics *telemetry.Metrics
	logger  *slog.Logger
	// trustedProxies includes forwardingProxies.
	trustedProxies, forwardingProxies []netip.Prefix
	ignoredAddressWarning             sync.Once
	limit                             int64
	openCount                         atomic.Int64
	// handshakePermits has one element for each handshake that is computing. Without it,
	// a burst of handshakes fills the scheduler's queue, and the goroutines that
	// serve established connections wait behind them for seconds.
	handshakePermits chan struct{}
	// Busy sources have their own pools, so a flood delays only those who share its
	// address. No source is refused, since a proxy is a busy source too. In helloPool,
	// their connections wait for a complete ClientHello, with no buffer.
	quietPool, busyPool, helloPool *leasePool
	// healthCheckPool is not counted, since an overloaded host must stay in its balancer.
	healthCheckPool *leasePool

	// onFull, if set, is called before a connection is accepted at the limit.
	onFull         func()
	workers        workerPool
	sources        sourceTable
	admission      admissionControl
	admissionQueue admissionQueue
	healthCheckers sourceSet
}

// newLimitListener returns a listener that calls serve concurrently for each connection.
func newLimitListener(listener net.Listener, limit int, metrics *telemetry.Metrics, serve func(*acceptedConn)) *limitListener {
	threadCount := runtime.GOMAXPROCS(0)
	l := &limitListener{
		Listener: listener, metrics: metrics, logger: slog.Default(), limit: int64(limit), workers: workerPool{serve: serve},
		handshakePermits: make(chan struct{}, threadCount),
	}
	// A handshake starts once those before it have released their permits.
	startHandshake := func(c *acceptedConn) {
		if l.admission.handshakeCount.Add(1); c.pool.Load() == l.busyPool {
			l.admission.busyHandshakeCount.Add(1)
		}
		l.workers.start(c)
		l.acquirePermit()
		l.releasePermit()
	}
	l.quietPool = newLeasePool(leaseCount*threadCount, minLoginTime, startHandshake)
	l.busyPool = newLeasePool(leaseCount*threadCount, minLoginTime, startHandshake)
	l.helloPool = newLeasePool(leaseCount*threadCount, minHelloTime, func(c *acceptedConn) { go l.awaitHello(c) })
	l.healthCheckPool = newLeasePool(leaseCount*threadCount, minLoginTime, l.workers.start)
	l.admissionQueue = admissionQueue{getRate: l.admission.getRate, admit: l.queueHandshake, refuse: l.refuseWaiter}
	return l
}

// acceptConnections returns when the listener is closed.
func (l *limitListener) acceptConnections(logger *slog.Logger) {
	defer l.workers.close()
	for count := 1; ; count++ {
		if l.onFull != nil && l.openCount.Load() >= l.limit {
			l.onFull()
		}
		connection, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			// EINVAL says that the host has withdrawn, or is stopping.
			if !errors.Is(err, syscall.EINVAL) {
				logger.Warn("cannot accept a connection", "error", err)
			}
			time.Sleep(acceptRetryDelay)
		} else {
			l.admitConnection(connection)
		}
		if count%acceptsPerYield == 0 {
			runtime.Gosched()
		}
	}
}

// evictAnonymousConnection frees a slot for source, and reports whether a busy source or a proxy had one.
func (l *limitListener) evictAnonymousConnection(source netip.Addr) bool {
	return l.helloPool.evictOldestWaiter() || l.busyPool.evictOldestWaiter() || l.admissionQueue.evictOldestWaiter(0) ||
		l.helloPool.evictOldestHolder(source) || l.busyPool.evictOldestHolder(source)
}

// admitConnection queues connection for its handshake. At the limit, it replaces a connection
// without a login, or is reset so that its viewer tries again at once.
func (l *limitListener) admitConnection(connection net.Conn) {
	address := connection.RemoteAddr()
	source := findSource(address)
	if l.openCount.Load() >= l.limit && !l.evictAnonymousConnection(source) {
		l.metrics.RefusedConnections.Inc()
		// If this fails, the connection ends with a FIN instead of a reset.
		_ = connection.(interface{ SetLinger(seconds int) error }).SetLinger(0)
		connection.Close()
		return
	}
	l.openCount.Add(1)
	c := newAcceptedConn(connection, l, source)
	c.isFromProxy = containsAddress(l.trustedProxies, address)
	c.mayHaveProxyHeader = c.isFromProxy
	if c.isFromProxy {
		c.isFromForwardingProxy = containsAddress(l.forwardingProxies, address)
	} else {
		c.viewerAddress = address.(*net.TCPAddr).AddrPort().Addr()
	}
	if !c.isFromProxy || l.isPrivateViewer(c) {
		l.queueViewer(c)
		return
	}
	// A header that arrives late leaves its connection counted under the proxy.
	if viewer := c.readProxyHeader(false); viewer != nil && findSource(viewer) != c.source {
		// A health check names no viewer, or the proxy itself.
		c.source = l.selectSource(address, viewer)
		l.queueViewer(c)
	} else if l.isHealthCheck(c) {
		c.stopPolling()
		l.sources.addConnection(c.source)
		l.healthCheckPool.enqueue(c)
	} else {
		l.queueHandshake(c)
	}
}

func (l *limitListener) queueViewer(c *acceptedConn) {
	l.admission.arrivedCount.Add(1)
	l.admissionQueue.enqueue(c)
}

func (l *limitListener) queueHandshake(c *acceptedConn) {
	l.admission.admittedCount.Add(1)
	hasHello := waitForClientHello(c.Conn, false)
	if !hasHello || c.mayHaveProxyHeader {
		c.stopPolling()
	}
	switch {
	case l.sources.addConnection(c.source):
		l.quietPool.enqueue(c)
	case hasHello:
		l.busyPool.enqueue(c)
	default:
		l.helloPool.enqueue(c)
	}
}

func (l *limitListener) awaitHello(c *acceptedConn) {
	if c.SetReadDeadline(time.Now().Add(maxLeaseWait)) == nil && waitForClientHello(c.Conn, true) && l.helloPool.release(c) {
		l.busyPool.enqueue(c)
	} else {
		c.Close()
	}
}

// countLogins returns the open connections with a login. Anyone can open the others, and a
// new viewer replaces them, so they do not make a process full.
func (l *limitListener) countLogins() int {
	return max(int(l.openCount.Load())-l.sources.countConnections()-l.admissionQueue.countWaiters(), 0)
}

func (l *limitListener) readOccupancy() float64 {
	return float64(l.countLogins()) / float64(l.limit)
}

func (l *limitListener) releaseSlot() { l.openCount.Add(-1) }

func (l *limitListener) acquirePermit() {
	l.handshakePermits <- struct{}{}
	// Other runnable handshakes now block on handshakePermits and leave the scheduler's queue.
	runtime.Gosched()
}

func (l *limitListener) releasePermit() { <-l.handshakePermits }

// Listen binds the public address of a host.
func Listen(ctx context.Context, address string) (*net.TCPListener, error) {
	// Heartbeats detect unreachable viewers, so TCP keep-alive would only add packets.
	listenConfig := net.ListenConfig{KeepAlive: -1, Control: ConfigureListener}
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}
