package gateway

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/sys/filelimit"
)

const (
	// reservedFileCount is the part of the open-file limit that is kept for brokers,
	// the admin address and key files.
	reservedFileCount = 256
	// handshakeLeaseCount limits the handshakes that wait for their clients, at about
	// 50 KB each. It keeps one core busy while a login takes up to a third of a second.
	handshakeLeaseCount = 768
	// handshakeLeaseTime ends a lease, so that stalled clients cannot block all others.
	handshakeLeaseTime = time.Second
)

// findConnectionLimit returns the number of viewer connections that this process accepts.
func findConnectionLimit(settings *config.GatewaySettings) (int, error) {
	fileLimit, err := filelimit.Read()
	return computeConnectionLimit(settings.MaxConnections, fileLimit), err
}

func computeConnectionLimit(configuredLimit, fileLimit int) int {
	return min(configuredLimit, fileLimit-min(reservedFileCount, fileLimit/2))
}

// limitListener admits connections to the public address.
type limitListener struct {
	*net.TCPListener
	metrics   *metrics
	limit     int64
	openCount atomic.Int64
	// handshakePermits has one element for each handshake that is computing. Without it,
	// a burst of handshakes fills the scheduler's queue, and the goroutines that
	// serve established connections wait behind them for seconds.
	handshakePermits chan struct{}
	// handshakeLeases has one element for each lease of a handshake.
	handshakeLeases chan struct{}
}

func newLimitListener(listener *net.TCPListener, limit int, metrics *metrics) *limitListener {
	return &limitListener{
		TCPListener: listener, metrics: metrics, limit: int64(limit),
		handshakePermits: make(chan struct{}, runtime.GOMAXPROCS(0)),
		handshakeLeases:  make(chan struct{}, handshakeLeaseCount*runtime.GOMAXPROCS(0)),
	}
}

// acceptWithinLimit returns the next connection. It resets those beyond the limit
// before they cost a TLS handshake, so their viewers try another gateway at once.
func (l *limitListener) acceptWithinLimit() (*acceptedConn, error) {
	for {
		connection, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if l.openCount.Load() < l.limit {
			l.openCount.Add(1)
			return &acceptedConn{Conn: connection, listener: l}, nil
		}
		l.metrics.refusedConnections.Inc()
		// If this fails, the connection ends with a FIN instead of a reset.
		_ = connection.SetLinger(0)
		connection.Close()
	}
}

func (l *limitListener) releaseSlot() { l.openCount.Add(-1) }

// acquireLease waits until another handshake may start. The lease ends with release,
// or after handshakeLeaseTime.
func (l *limitListener) acquireLease() (release func()) {
	l.handshakeLeases <- struct{}{}
	end := sync.OnceFunc(func() { <-l.handshakeLeases })
	timer := time.AfterFunc(handshakeLeaseTime, end)
	return func() {
		timer.Stop()
		end()
	}
}

func (l *limitListener) acquirePermit() {
	l.handshakePermits <- struct{}{}
	// Other runnable handshakes now block on handshakePermits and leave the scheduler's queue.
	runtime.Gosched()
}

func (l *limitListener) releasePermit() { <-l.handshakePermits }

// acceptedConn is the socket under a viewer's TLS connection. It occupies one slot
// of listener until it is closed.
type acceptedConn struct {
	net.Conn
	listener *limitListener
	released atomic.Bool
	// holdsPermit is true only during the handshake, which one goroutine performs.
	holdsPermit bool
}

func (c *acceptedConn) acquirePermit() {
	c.listener.acquirePermit()
	c.holdsPermit = true
}

func (c *acceptedConn) releasePermit() {
	if c.holdsPermit {
		c.holdsPermit = false
		c.listener.releasePermit()
	}
}

// Read and Write release the permit first, so that no client can hold it by stalling.

func (c *acceptedConn) Read(buffer []byte) (int, error) {
	c.releasePermit()
	return c.Conn.Read(buffer)
}

func (c *acceptedConn) Write(data []byte) (int, error) {
	c.releasePermit()
	return c.Conn.Write(data)
}

func (c *acceptedConn) Close() error {
	if !c.released.Swap(true) {
		defer c.listener.releaseSlot()
	}
	return c.Conn.Close()
}
