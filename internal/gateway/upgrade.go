package gateway

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/internal/wire"
)

const (
	// acceptRetryDelay is the pause after accept fails, for example for lack of files.
	acceptRetryDelay = 100 * time.Millisecond
	// maxPendingHandshakes limits the connections that wait for their handshake.
	maxPendingHandshakes = 1 << 15
	// maxHandshakeWait is the wait after which a client is likely to give up before
	// its login completes. Serving such connections would starve those behind them.
	maxHandshakeWait = 6 * time.Second
)

var (
	upgradeRequestLine = []byte("GET " + wire.ConnectPath + " HTTP/1.1\r\n")
	endOfHeader        = []byte("\r\n\r\n")
	requestReaders     = sync.Pool{New: func() any { return bufio.NewReader(nil) }}
)

// pendingConn is an accepted connection whose handshake has not started.
type pendingConn struct {
	socket     *acceptedConn
	acceptedAt time.Time
}

// acceptConnections returns when the listener is closed.
func (s *Server) acceptConnections() {
	// In a burst, connections wait here rather than in the kernel's short backlog,
	// whose overflow costs a client seconds, or in goroutines, which cost 20 KB each.
	pending := make(chan pendingConn, min(s.listener.limit, maxPendingHandshakes))
	defer close(pending)
	go s.startHandshakes(pending)
	for {
		connection, err := s.listener.acceptWithinLimit()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			s.logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		pending <- pendingConn{connection, time.Now()}
	}
}

// startHandshakes starts each handshake once those before it have released their permits.
func (s *Server) startHandshakes(pending <-chan pendingConn) {
	for next := range pending {
		if len(pending) > 0 {
			next.socket.acquirePermit()
			next.socket.releasePermit()
		}
		if time.Since(next.acceptedAt) > maxHandshakeWait {
			s.metrics.refusedConnections.Inc()
			next.socket.Close()
		} else {
			go s.serveConnection(next.socket)
		}
	}
}

// serveConnection performs the TLS handshake. If the first request is a WebSocket
// upgrade, it answers it directly; all other connections go to net/http.
func (s *Server) serveConnection(socket *acceptedConn) {
	connection := tls.Server(socket, s.credentials.tls)
	reader := requestReaders.Get().(*bufio.Reader)
	reader.Reset(connection)
	defer func() {
		reader.Reset(nil)
		requestReaders.Put(reader)
	}()
	err := connection.SetDeadline(time.Now().Add(wire.LoginTimeout))
	if err == nil {
		err = connection.Handshake()
		socket.releasePermit()
	}
	var input []byte
	if err == nil {
		input, err = peekInput(reader)
	}
	if err != nil {
		socket.Close()
		return
	}
	headerSize := bytes.Index(input, endOfHeader) + len(endOfHeader)
	if !bytes.HasPrefix(input, upgradeRequestLine) || headerSize < len(upgradeRequestLine) {
		s.httpListener.passConnection(&prefixedConn{Conn: connection, prefix: bytes.Clone(input)})
		return
	}
	// The upgrader reads only the header, so a frame that follows it stays in reader.
	if _, err := ws.Upgrade(struct {
		io.Reader
		io.Writer
	}{io.LimitReader(reader, int64(headerSize)), connection}); err != nil {
		socket.Close()
		return
	}
	s.attachConnection(connection, reader)
}

// peekInput waits for input, and returns all that reader has buffered.
func peekInput(reader *bufio.Reader) ([]byte, error) {
	if _, err := reader.Peek(1); err != nil {
		return nil, err
	}
	return reader.Peek(reader.Buffered())
}

// serveConnect upgrades a connection that net/http has taken, because its request
// was not the first or did not arrive in one piece.
func (s *Server) serveConnect(writer http.ResponseWriter, request *http.Request) *wire.Error {
	if request.Header.Get("Upgrade") == "" {
		return wire.Errorf(wire.CodeMalformed, "%s needs a WebSocket upgrade", wire.ConnectPath)
	}
	connection, buffers, _, err := ws.HTTPUpgrader{Timeout: wire.LoginTimeout}.Upgrade(request, writer)
	if err == nil {
		err = connection.SetDeadline(time.Now().Add(wire.LoginTimeout))
	}
	if err == nil {
		prefixed := connection.(*prefixedConn)
		// Peek cannot fail for bytes that are buffered.
		buffered, _ := buffers.Peek(buffers.Reader.Buffered())
		unread := append(bytes.Clone(buffered), prefixed.prefix...)
		input := io.MultiReader(bytes.NewReader(unread), prefixed.Conn)
		s.attachConnection(prefixed.Conn.(*tls.Conn), bufio.NewReaderSize(input, max(len(unread), readBufferSize)))
	} else if connection != nil {
		// Upgrade has already answered.
		connection.Close()
	}
	return nil
}

// attachConnection passes an upgraded connection to the I/O layer. It waits for
// the first input itself, so that the Hello does not wait for a tick.
func (s *Server) attachConnection(connection *tls.Conn, reader *bufio.Reader) {
	if connection.ConnectionState().DidResume {
		s.metrics.resumedHandshakes.Inc()
	} else {
		s.metrics.fullHandshakes.Inc()
	}
	input, err := peekInput(reader)
	if err != nil || connection.SetDeadline(time.Time{}) != nil {
		connection.NetConn().Close()
		return
	}
	s.driver.attach(connection, input)
}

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
