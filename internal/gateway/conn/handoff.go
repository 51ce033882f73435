package conn

import (
	"context"
	"net"
)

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
