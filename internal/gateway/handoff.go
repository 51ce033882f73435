package gateway

import (
	"context"
	"net"
)

// prefixedConn is a connection whose first bytes have been read into prefix. It
// hides the *tls.Conn from net/http, which would otherwise bypass prefix.
type prefixedConn struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConn) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	size := copy(buffer, c.prefix)
	c.prefix = c.prefix[size:]
	return size, nil
}

// handoffListener is a net.Listener whose connections come from passConnection.
type handoffListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      <-chan struct{}
	close       func()
}

func newHandoffListener(address net.Addr) *handoffListener {
	ctx, cancel := context.WithCancel(context.Background())
	return &handoffListener{address: address, connections: make(chan net.Conn), closed: ctx.Done(), close: cancel}
}

func (l *handoffListener) passConnection(connection net.Conn) {
	select {
	case l.connections <- connection:
	case <-l.closed:
		connection.Close()
	}
}

func (l *handoffListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *handoffListener) Close() error {
	l.close()
	return nil
}

func (l *handoffListener) Addr() net.Addr { return l.address }
