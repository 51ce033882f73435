package gateway

import (
	"crypto/tls"
	"net/http"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/internal/wire"
)

// serveConnect upgrades an HTTP connection to a viewer's WebSocket.
func (s *Server) serveConnect(writer http.ResponseWriter, request *http.Request) *wire.Error {
	if request.Header.Get("Upgrade") == "" {
		return wire.Errorf(wire.CodeMalformed, "%s needs a WebSocket upgrade", wire.ConnectPath)
	}
	connection, buffers, _, err := ws.HTTPUpgrader{Timeout: wire.LoginTimeout}.Upgrade(request, writer)
	if err == nil {
		err = connection.SetDeadline(time.Time{})
	}
	if err != nil {
		// Upgrade has already answered.
		if connection != nil {
			connection.Close()
		}
		return nil
	}
	// Peek cannot fail for bytes that are buffered.
	input, _ := buffers.Peek(buffers.Reader.Buffered())
	s.attachConnection(connection.(*tls.Conn), input)
	return nil
}

// attachConnection passes an upgraded connection to the I/O layer.
func (s *Server) attachConnection(connection *tls.Conn, input []byte) {
	if connection.ConnectionState().DidResume {
		s.metrics.resumedHandshakes.Inc()
	} else {
		s.metrics.fullHandshakes.Inc()
	}
	s.driver.attach(connection, input)
}
