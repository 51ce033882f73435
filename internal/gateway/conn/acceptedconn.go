package conn

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/tlsrecord"
)

const (
	// maxAnonymousCost limits the input of a handshake and of the request that follows it.
	maxAnonymousCost = 64 << 10
	// maxUnchargedCost limits the input between two charges to an account.
	maxUnchargedCost = 4 * MaxBodySize
)

var errInputLimit = fmt.Errorf("the connection has exceeded %d bytes of input before its login, or %d between requests", maxAnonymousCost, maxUnchargedCost)

// acceptedConn is the socket under a viewer's TLS connection. It occupies one slot of
// listener until it is closed, and a position in a pool until its login.
type acceptedConn struct {
	net.Conn
	listener *limitListener
	// source is socketSource, unless a proxy has named the viewer. After a reset, RemoteAddr may be nil.
	source, socketSource netip.Addr
	// viewerAddress is the zero value behind a proxy that has not named the viewer, or may not.
	viewerAddress netip.Addr
	// isFromForwardingProxy is true if the other end is a proxy whose addresses are believed.
	isFromForwardingProxy bool
	// isFromProxy is true if the other end is a trusted proxy, and mayHaveProxyHeader
	// until readProxyHeader has decided.
	isFromProxy, mayHaveProxyHeader bool
	// isPlaintext is true for HTTP without TLS.
	isPlaintext bool
	pool        atomic.Pointer[leasePool]
	lease       lease
	// remainingCost is the input that Read still allows, in the units of package budget.
	remainingCost atomic.Int64
	// unchargedCost is the input for which no budget has been charged.
	unchargedCost atomic.Int64
	loggedIn      atomic.Bool
	slotReleased  atomic.Bool
	// isPassedThrough is true, until Close, if a trusted proxy has sent TLS without a PROXY header.
	isPassedThrough atomic.Bool
	// httpAccount counts c among its HTTP connections, or is nil. The hub's mutex guards it.
	httpAccount *budget.Account
	// holdsPermit is true only during the handshake, which one goroutine performs.
	holdsPermit bool

	closeMutex sync.Mutex
	closed     bool
	// onClose, if set, is called by the first Close.
	onClose func()
}

func newAcceptedConn(socket net.Conn, listener *limitListener, source netip.Addr) *acceptedConn {
	c := &acceptedConn{Conn: socket, listener: listener, source: source, socketSource: source}
	c.remainingCost.Store(maxAnonymousCost)
	return c
}

// ReleaseLease takes c out of its pool, once it has a login or is closed.
func (c *acceptedConn) ReleaseLease() {
	if !c.loggedIn.Swap(true) {
		c.pool.Load().release(c)
		c.listener.sources.removeConnection(c.source)
		if c.isPassedThrough.Load() {
			c.listener.sources.passThroughProxies.recordLogin(c.source)
		}
	}
}

// takeUnchargedCost returns the cost of the input since its last call, which the caller
// must charge to a budget.
func (c *acceptedConn) takeUnchargedCost() int {
	c.remainingCost.Store(maxUnchargedCost)
	return int(c.unchargedCost.Swap(0))
}

// setCloseHandler has the first Close call handle. It returns false if that has happened.
func (c *acceptedConn) setCloseHandler(handle func()) bool {
	c.closeMutex.Lock()
	defer c.closeMutex.Unlock()
	c.onClose = handle
	return !c.closed
}

// stopPolling moves c to the Go runtime, so that its reads do not wait for a tick of the event loop.
// That wait adds latency, unless the input leads to a request that waits for a batch window anyway.
// Only the goroutine that serves c may call it. After a failure, reads and writes fail too.
func (c *acceptedConn) stopPolling() {
	c.closeMutex.Lock()
	defer c.closeMutex.Unlock()
	if c.closed {
		return
	}
	if socket, err := moveToRuntime(c.Conn); err == nil {
		c.Conn = socket
	}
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
	if c.remainingCost.Load() <= 0 {
		return 0, errInputLimit
	}
	size, err := c.Conn.Read(buffer)
	c.remainingCost.Add(-int64(size + budget.ReadCost))
	c.unchargedCost.Add(int64(size + budget.ReadCost))
	return size, err
}

func (c *acceptedConn) Write(data []byte) (int, error) {
	c.releasePermit()
	return c.Conn.Write(data)
}

func (c *acceptedConn) evict() {
	c.listener.metrics.RefusedConnections.Inc()
	c.listener.sources.recordEviction(c.source)
	c.Close()
}

func (c *acceptedConn) Close() error {
	c.closeMutex.Lock()
	handle := c.onClose
	c.closed, c.onClose = true, nil
	c.closeMutex.Unlock()

	err := c.Conn.Close()
	c.isPassedThrough.Store(false)
	c.ReleaseLease()
	if !c.slotReleased.Swap(true) {
		c.listener.releaseSlot()
	}
	if handle != nil {
		handle()
	}
	return err
}

// findSocket returns the socket under a connection of the public address.
func findSocket(connection net.Conn) *acceptedConn {
	return connection.(*tlsrecord.Conn).Conn.(*acceptedConn)
}
