package conn

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/internal/gateway/tlsrecord"
	"github.com/novellastream/chunkpay/protocol"
)

var (
	upgradeRequestLine = []byte("GET " + protocol.ConnectPath + " HTTP/1.1\r\n")
	endOfHeader        = []byte("\r\n\r\n")
)

const subprotocolHeader = "Sec-WebSocket-Protocol"

// upgrade is an accepted upgrade request.
type upgrade struct {
	// subprotocol is the selected one, or empty.
	subprotocol string
	// sealedLogin is nil unless the hub has admitted the login in the request.
	sealedLogin *hub.SealedLogin
	// response is nil once it has been written.
	response []byte
	// input has been read after the request.
	input []byte
}

// startWebSocket passes what u holds to the new WebSocket of its connection.
func (u *upgrade) startWebSocket(webSocket *hub.WebSocket) {
	if u.sealedLogin != nil {
		webSocket.StartSealedLogin(u.sealedLogin, u.response)
	}
	webSocket.ReceiveBytes(u.input)
}

// offer is the content of subprotocolHeader.
type offer struct {
	hasSubprotocol, hasSealedSubprotocol bool
	sealedLogin                          []byte
}

// readSubprotocols parses the values of subprotocolHeader.
func readSubprotocols(values []string) (offered offer, refusal *protocol.Error) {
	for name := range strings.SplitSeq(strings.Join(values, ","), ",") {
		name = strings.TrimSpace(name)
		if frame, refusal := protocol.DecodeUpgradeFrame(name); frame != nil || refusal != nil {
			return offer{}, protocol.Errorf(protocol.CodeUnsupportedVersion, "the upgrade request has a frame, which must follow the upgrade")
		}
		offered.hasSubprotocol = offered.hasSubprotocol || name == protocol.Subprotocol
		offered.hasSealedSubprotocol = offered.hasSealedSubprotocol || name == protocol.SealedSubprotocol
		if offered.sealedLogin == nil {
			offered.sealedLogin = protocol.DecodeSealedLogin(name)
		}
	}
	return offered, nil
}

// selectSubprotocol may block while the hub checks a sealed login.
func (s *Server) selectSubprotocol(offered offer) upgrade {
	if offered.hasSealedSubprotocol && offered.sealedLogin != nil {
		if admitted := s.hub.AdmitSealedLogin(offered.sealedLogin); admitted != nil {
			return upgrade{subprotocol: protocol.SealedSubprotocol, sealedLogin: admitted}
		}
	}
	if offered.hasSubprotocol {
		return upgrade{subprotocol: protocol.Subprotocol}
	}
	return upgrade{}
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
	accepted, isAccepted := s.acceptUpgrade(header)
	if accepted.sealedLogin == nil {
		findSocket(connection).stopPolling()
	}
	if !isAccepted {
		s.listener.recordHTTPRequest(findSocket(connection), header)
		s.httpListener.passConnection(connection)
		return
	}
	// This cannot fail for bytes that Peek has returned. A frame that follows them stays in connection.
	_, _ = connection.Read(header)
	if accepted.sealedLogin == nil {
		if _, err := connection.Write(accepted.response); err != nil {
			connection.Conn.Close()
			return
		}
		accepted.response = nil
	}
	s.attachConnection(connection, accepted)
}

// acceptUpgrade reports whether header is a complete and valid upgrade request.
func (s *Server) acceptUpgrade(header []byte) (accepted upgrade, isAccepted bool) {
	if !bytes.HasPrefix(header, upgradeRequestLine) {
		return accepted, false
	}
	var response bytes.Buffer
	var subprotocols []string
	_, err := ws.Upgrader{
		ProtocolCustom: func(value []byte) (string, bool) {
			subprotocols = append(subprotocols, string(value))
			return "", true
		},
		OnBeforeUpgrade: func() (ws.HandshakeHeader, error) {
			offered, refusal := readSubprotocols(subprotocols)
			if refusal != nil {
				return nil, refusal
			}
			if accepted = s.selectSubprotocol(offered); accepted.subprotocol == "" {
				return nil, nil
			}
			return ws.HandshakeHeaderString(subprotocolHeader + ": " + accepted.subprotocol + "\r\n"), nil
		},
	}.Upgrade(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(header), &response})
	accepted.response = response.Bytes()
	return accepted, err == nil
}

// ServeConnect upgrades a connection that net/http has taken, because its request
// was not the first or did not arrive in one piece, or refuses it.
func (s *Server) ServeConnect(writer http.ResponseWriter, request *http.Request) *protocol.Error {
	if request.Header.Get("Upgrade") == "" {
		return protocol.Errorf(protocol.CodeMalformed, "%s needs a WebSocket upgrade", protocol.ConnectPath)
	}
	offered, refusal := readSubprotocols(request.Header.Values(subprotocolHeader))
	if refusal == nil {
		refusal = s.chargeUpgrade(request)
	}
	if refusal != nil {
		return refusal
	}
	accepted := s.selectSubprotocol(offered)
	writer.Header().Del("Connection")
	connection, buffers, _, err := ws.HTTPUpgrader{
		Timeout: protocol.LoginTimeout, Protocol: func(name string) bool { return name == accepted.subprotocol },
	}.Upgrade(request, writer)
	if err == nil {
		err = connection.SetDeadline(time.Now().Add(protocol.LoginTimeout))
	}
	if err == nil {
		// Peek cannot fail for bytes that are buffered.
		accepted.input, _ = buffers.Peek(buffers.Reader.Buffered())
		s.attachConnection(connection.(*tlsrecord.Conn), accepted)
	} else if connection != nil {
		// Upgrade has already answered.
		connection.Close()
	}
	return nil
}

// attachConnection passes an upgraded connection to the I/O layer. Without a sealed login or any
// input, it waits for the first input itself, so that the Hello does not wait for a tick.
func (s *Server) attachConnection(connection *tlsrecord.Conn, accepted upgrade) {
	if connection.DidResume() {
		s.metrics.ResumedHandshakes.Inc()
	} else if !connection.IsPlaintext() {
		s.metrics.FullHandshakes.Inc()
	}
	var err error
	if accepted.sealedLogin == nil && len(accepted.input) == 0 {
		_, err = connection.Peek()
	}
	if err != nil || connection.SetDeadline(time.Time{}) != nil {
		connection.Conn.Close()
		return
	}
	if connection.CanDetach() {
		s.driver.attach(connection, accepted)
	} else {
		s.legacyDriver.attach(connection, accepted)
	}
}
