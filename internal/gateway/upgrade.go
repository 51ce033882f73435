package gateway

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/internal/wire"
)

var (
	upgradeRequestLine = []byte("GET " + wire.ConnectPath + " HTTP/1.1\r\n")
	endOfHeader        = []byte("\r\n\r\n")
	requestReaders     = sync.Pool{New: func() any { return bufio.NewReader(nil) }}
)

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
