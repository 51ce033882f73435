package conn

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/internal/gateway/tlsrecord"
	"github.com/novellastream/chunkpay/protocol"
)

var (
	upgradeRequestLine = []byte("GET " + protocol.ConnectPath + " HTTP/1.1\r\n")
	endOfHeader        = []byte("\r\n\r\n")
)

const subprotocolHeader = "Sec-WebSocket-Protocol"

// readSubprotocols reports whether the values of subprotocolHeader offer protocol.Subprotocol.
func readSubprotocols(values []string) (selected bool, refusal *protocol.Error) {
	for name := range strings.SplitSeq(strings.Join(values, ","), ",") {
		name = strings.TrimSpace(name)
		if frame, refusal := protocol.DecodeUpgradeFrame(name); frame != nil || refusal != nil {
			return false, protocol.Errorf(protocol.CodeUnsupportedVersion, "the upgrade request has a frame, which must follow the upgrade")
		}
		selected = selected || name == protocol.Subprotocol
	}
	return selected, nil
}

// serveConnection performs the TLS handshake, and passes the connection on.
func (s *Server) serveConnection(socket *acceptedConn) {
	var connection *tlsrecord.Conn
	err := socket.SetDeadline(time.Now().Add(s.listener.admission.getHandshakeTimeout()))
	if err == nil && socket.isFromProxy {
		socket.readProxyHeader(true)
		connection, err = tlsrecord.AcceptOptional(socket, s.credentials.tls)
	} else if err == nil {
		connection, err = tlsrecord.Accept(socket, s.credentials.tls)
	}
	socket.releasePermit()
	if err != nil {
		socket.Close()
		return
	}
	socket.isPlaintext = connection.IsPlaintext()
	s.serveFirstRequest(connection)
}

// serveFirstRequest answers a WebSocket upgrade directly, and passes all other
// connections to net/http.
func (s *Server) serveFirstRequest(connection *tlsrecord.Conn) {
	input, err := connection.Peek()
	if err != nil {
		connection.Conn.Close()
		return
	}
	header := input[:min(bytes.Index(input, endOfHeader)+len(endOfHeader), len(input))]
	response, accepted := acceptUpgrade(header)
	findSocket(connection).stopPolling()
	if !accepted {
		s.listener.recordHTTPRequest(findSocket(connection), header)
		s.httpListener.passConnection(connection)
		return
	}
	// This cannot fail for bytes that Peek has returned. A frame that follows them stays in connection.
	_, _ = connection.Read(header)
	if _, err := connection.Write(response); err != nil {
		connection.Conn.Close()
		return
	}
	s.attachConnection(connection, nil)
}

// acceptUpgrade returns the response to header, if that is a complete and valid upgrade request.
func acceptUpgrade(header []byte) ([]byte, bool) {
	if !bytes.HasPrefix(header, upgradeRequestLine) {
		return nil, false
	}
	var response bytes.Buffer
	var subprotocols []string
	_, err := ws.Upgrader{
		ProtocolCustom: func(value []byte) (string, bool) {
			subprotocols = append(subprotocols, string(value))
			return "", true
		},
		OnBeforeUpgrade: func() (ws.HandshakeHeader, error) {
			switch selected, refusal := readSubprotocols(subprotocols); {
			case refusal != nil:
				return nil, refusal
			case selected:
				return ws.HandshakeHeaderString(subprotocolHeader + ": " + protocol.Subprotocol + "\r\n"), nil
			}
			return nil, nil
		},
	}.Upgrade(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(header), &response})
	return response.Bytes(), err == nil
}

// ServeConnect upgrades a connection that net/http has taken, because its request
// was not the first or did not arrive in one piece, or refuses it.
func (s *Server) ServeConnect(writer http.ResponseWriter, request *http.Request) *protocol.Error {
	if request.Header.Get("Upgrade") == "" {
		return protocol.Errorf(protocol.CodeMalformed, "%s needs a WebSocket upgrade", protocol.ConnectPath)
	}
	_, refusal := readSubprotocols(request.Header.Values(subprotocolHeader))
	if refusal == nil {
		refusal = s.chargeUpgrade(request)
	}
	if refusal != nil {
		return refusal
	}
	writer.Header().Del("Connection")
	connection, buffers, _, err := ws.HTTPUpgrader{
		Timeout: protocol.LoginTimeout, Protocol: func(name string) bool { return name == protocol.Subprotocol },
	}.Upgrade(request, writer)
	if err == nil {
		err = connection.SetDeadline(time.Now().Add(protocol.LoginTimeout))
	}
	if err == nil {
		// Peek cannot fail for bytes that are buffered.
		input, _ := buffers.Peek(buffers.Reader.Buffered())
		s.attachConnection(connection.(*tlsrecord.Conn), input)
	} else if connection != nil {
		// Upgrade has already answered.
		connection.Close()
	}
	return nil
}

// attachConnection passes an upgraded connection to the I/O layer. input has been read after the
// request. Without any, it waits for the first itself, so that the Hello does not wait for a tick.
func (s *Server) attachConnection(connection *tlsrecord.Conn, input []byte) {
	if connection.DidResume() {
		s.metrics.ResumedHandshakes.Inc()
	} else if !connection.IsPlaintext() {
		s.metrics.FullHandshakes.Inc()
	}
	var err error
	if len(input) == 0 {
		_, err = connection.Peek()
	}
	if err != nil || connection.SetDeadline(time.Time{}) != nil {
		connection.Conn.Close()
		return
	}
	if connection.CanDetach() {
		s.driver.attach(connection, input)
	} else {
		s.legacyDriver.attach(connection, input)
	}
}
