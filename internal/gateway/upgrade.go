package gateway

import (
	"bytes"
	"io"
	"net/http"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/internal/tlsrecord"
	"github.com/novellastream/chunkpay/protocol"
)

var (
	upgradeRequestLine = []byte("GET " + protocol.ConnectPath + " HTTP/1.1\r\n")
	endOfHeader        = []byte("\r\n\r\n")
)

// serveConnection performs the TLS handshake, and calls releaseLease once the
// connection has been passed on or closed.
func (s *Server) serveConnection(socket *acceptedConn, releaseLease func()) {
	var connection *tlsrecord.Conn
	err := socket.SetDeadline(time.Now().Add(protocol.LoginTimeout))
	if err == nil {
		connection, err = tlsrecord.Accept(socket, s.credentials.tls)
	}
	socket.releasePermit()
	if err != nil {
		socket.Close()
		releaseLease()
		return
	}
	// A new goroutine waits for the client, which frees the handshake's deep stack.
	go func() {
		defer releaseLease()
		s.serveFirstRequest(connection)
	}()
}

// serveFirstRequest answers a WebSocket upgrade directly, and passes all other
// connections to net/http.
func (s *Server) serveFirstRequest(connection *tlsrecord.Conn) {
	input, err := connection.Peek()
	if err != nil {
		connection.Conn.Close()
		return
	}
	headerSize := bytes.Index(input, endOfHeader) + len(endOfHeader)
	if !bytes.HasPrefix(input, upgradeRequestLine) || headerSize < len(upgradeRequestLine) {
		s.httpListener.passConnection(connection)
		return
	}
	// The upgrader reads only the header, so a frame that follows it stays in connection.
	if _, err := ws.Upgrade(struct {
		io.Reader
		io.Writer
	}{io.LimitReader(connection, int64(headerSize)), connection}); err != nil {
		connection.Conn.Close()
		return
	}
	s.attachConnection(connection, nil)
}

// serveConnect upgrades a connection that net/http has taken, because its request
// was not the first or did not arrive in one piece.
func (s *Server) serveConnect(writer http.ResponseWriter, request *http.Request) *protocol.Error {
	if request.Header.Get("Upgrade") == "" {
		return protocol.Errorf(protocol.CodeMalformed, "%s needs a WebSocket upgrade", protocol.ConnectPath)
	}
	connection, buffers, _, err := ws.HTTPUpgrader{Timeout: protocol.LoginTimeout}.Upgrade(request, writer)
	if err == nil {
		err = connection.SetDeadline(time.Now().Add(protocol.LoginTimeout))
	}
	if err == nil {
		// Peek cannot fail for bytes that are buffered.
		buffered, _ := buffers.Peek(buffers.Reader.Buffered())
		s.attachConnection(connection.(*tlsrecord.Conn), buffered)
	} else if connection != nil {
		// Upgrade has already answered.
		connection.Close()
	}
	return nil
}

// attachConnection passes an upgraded connection, from which input has already been
// read, to the I/O layer. It waits for the first input itself, so that the Hello does
// not wait for a tick.
func (s *Server) attachConnection(connection *tlsrecord.Conn, input []byte) {
	if connection.DidResume() {
		s.metrics.resumedHandshakes.Inc()
	} else {
		s.metrics.fullHandshakes.Inc()
	}
	var err error
	if len(input) == 0 {
		_, err = connection.Peek()
	}
	if err != nil || connection.SetDeadline(time.Time{}) != nil {
		connection.Conn.Close()
		return
	}
	s.driver.attach(connection, input)
}
