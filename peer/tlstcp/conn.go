package tlstcp

import (
	"crypto/tls"
	"net"
	"sync"
)

// conn is a TLS connection that makes one system call per Write, where
// crypto/tls alone makes one per 16 KiB record.
type conn struct {
	stream *tls.Conn
	socket *batchingSocket
}

func newConn(socket net.Conn, startTLS func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *conn {
	batching := &batchingSocket{Conn: socket}
	return &conn{stream: startTLS(batching, config), socket: batching}
}

func (c *conn) Read(buffer []byte) (int, error) { return c.stream.Read(buffer) }

// Write requires a completed handshake.
func (c *conn) Write(data []byte) (int, error) {
	c.socket.beginBatch()
	size, err := c.stream.Write(data)
	if flushErr := c.socket.flushBatch(); flushErr != nil {
		return 0, flushErr
	}
	return size, err
}

// Close sends no close_notify alert, which could block. The peer protocol is
// self-delimiting, so truncation is detected without it.
func (c *conn) Close() error { return c.socket.Close() }

var batchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// batchingSocket collects the writes between beginBatch and flushBatch.
type batchingSocket struct {
	net.Conn
	// mutex is needed because the reading goroutine writes alerts and key updates.
	mutex sync.Mutex
	batch *[]byte // nil outside a batch
}

func (s *batchingSocket) beginBatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batch = batchBuffers.Get().(*[]byte)
}

func (s *batchingSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch == nil {
		return s.Conn.Write(data)
	}
	*s.batch = append(*s.batch, data...)
	return len(data), nil
}

func (s *batchingSocket) flushBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.Conn.Write(*s.batch)
	*s.batch = (*s.batch)[:0]
	batchBuffers.Put(s.batch)
	s.batch = nil
	return err
}
