package virtualcluster

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"
)

// serviceDelay is the one-way delay between a gateway and the broker.
const serviceDelay = 500 * time.Microsecond

// memoryNetwork connects the services. Virtual time does not advance while a goroutine waits for a real socket.
type memoryNetwork struct {
	ctx       context.Context
	mutex     sync.Mutex
	listeners map[string]*memoryListener
	// stalledUntil is the earliest time at which a write arrives.
	stalledUntil time.Time
}

// StallServices delays all traffic between the gateways and the broker until duration has passed.
// A request may then take effect after its gateway has answered that the outcome is unknown.
func (c *Cluster) StallServices(duration time.Duration) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.network.stalledUntil = time.Now().Add(duration)
}

func (n *memoryNetwork) findDelay() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return max(serviceDelay, time.Until(n.stalledUntil))
}

// Listen implements broker.Network.
func (n *memoryNetwork) Listen(_, address string) (net.Listener, error) {
	listener := &memoryListener{accepted: make(chan net.Conn)}
	listener.ctx, listener.cancel = context.WithCancel(n.ctx)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners[address] = listener
	return listener, nil
}

// DialContext implements broker.Network.
func (n *memoryNetwork) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	n.mutex.Lock()
	listener := n.listeners[address]
	n.mutex.Unlock()
	refusal := fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	if listener == nil {
		return nil, refusal
	}
	dialed, accepted := net.Pipe()
	select {
	case listener.accepted <- n.wrapPipe(accepted):
		return n.wrapPipe(dialed), nil
	case <-listener.ctx.Done():
		return nil, refusal
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type memoryListener struct {
	ctx      context.Context
	cancel   context.CancelFunc
	accepted chan net.Conn
}

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) Close() error {
	l.cancel()
	return nil
}

func (l *memoryListener) Addr() net.Addr { return new(net.TCPAddr) }

// bufferedConn is one end of a net.Pipe whose writes never block. A writer could
// otherwise hold a mutex while it waits, which would stop virtual time.
type bufferedConn struct {
	net.Conn
	network *memoryNetwork
	output  delayQueue
	// stopCleanup cancels the close at the end of the network.
	stopCleanup func() bool
}

func (n *memoryNetwork) wrapPipe(pipe net.Conn) *bufferedConn {
	stopCleanup := context.AfterFunc(n.ctx, func() { pipe.Close() })
	return &bufferedConn{Conn: pipe, network: n, output: delayQueue{ctx: n.ctx}, stopCleanup: stopCleanup}
}

func (c *bufferedConn) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	c.output.addAction(c.network.findDelay(), func() {
		_, _ = c.Conn.Write(data) // The next read reports a closed pipe.
	})
	return len(data), nil
}

// Close interrupts a read at once, and ends the connection after the queued writes.
func (c *bufferedConn) Close() error {
	c.output.addAction(serviceDelay, func() {
		c.stopCleanup()
		c.Conn.Close()
	})
	return c.SetReadDeadline(time.Now())
}

func (c *bufferedConn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }

func (c *bufferedConn) SetWriteDeadline(time.Time) error { return nil }
