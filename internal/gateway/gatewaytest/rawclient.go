package gatewaytest

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

const UpgradeRequest = "GET /v1/connect HTTP/1.1\r\nHost: gateway\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
	"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"

// corkedConn collects writes while corked is true, so a test controls TCP segments.
type corkedConn struct {
	net.Conn
	corked  bool
	pending []byte
}

func (c *corkedConn) Write(data []byte) (int, error) {
	if !c.corked {
		return c.Conn.Write(data)
	}
	c.pending = append(c.pending, data...)
	return len(data), nil
}

// RawClient is a viewer that controls its TLS records and TCP segments.
type RawClient struct {
	t          *testing.T
	Socket     *corkedConn
	connection *tls.Conn
	Reader     *bufio.Reader
}

func (f *Fixture) DialRawClient() *RawClient {
	c := &RawClient{t: f.T, Socket: &corkedConn{Conn: testutil.Must(net.Dial("tcp", f.Cluster.Gateways[0].Address))}}
	f.T.Cleanup(func() { c.Socket.Close() })
	settings := f.Tls.Clone()
	settings.ServerName = "localhost"
	c.connection = tls.Client(c.Socket, settings)
	c.Reader = bufio.NewReader(c.connection)
	if c.Socket.SetDeadline(time.Now().Add(Timeout)) != nil || c.connection.Handshake() != nil {
		f.T.Fatal("TLS handshake failed")
	}
	c.Socket.corked = true
	return c
}

func (f *Fixture) LogInRawClient() *RawClient {
	c := f.DialRawClient()
	c.LogIn(f.IssueToken("alice", time.Hour))
	return c
}

// EncryptRecords returns one TLS record for each of pieces, without sending them.
func (c *RawClient) EncryptRecords(pieces ...[]byte) []byte {
	c.Socket.pending = nil
	for _, piece := range pieces {
		testutil.Must(c.connection.Write(piece))
	}
	return c.Socket.pending
}

func (c *RawClient) SendSegment(data []byte) { testutil.Must(c.Socket.Conn.Write(data)) }

func (c *RawClient) ExpectStatus(expected int) http.Header {
	c.t.Helper()
	response, err := http.ReadResponse(c.Reader, nil)
	if err != nil || response.StatusCode != expected {
		c.t.Fatalf("response = %+v (%v), expected status %d", response, err, expected)
	}
	response.Body.Close()
	return response.Header
}

func (c *RawClient) ReadFrame() []protocol.RawMessage {
	frame := make([]byte, testutil.Must(ws.ReadHeader(c.Reader)).Length)
	testutil.Must(io.ReadFull(c.Reader, frame))
	return SplitFrame(c.t, frame)
}

// ExpectTypes reads frames until it has seen messages of the expected types.
func (c *RawClient) ExpectTypes(expected ...protocol.Type) {
	c.t.Helper()
	var types []protocol.Type
	for len(types) < len(expected) {
		for _, message := range c.ReadFrame() {
			types = append(types, message.Type())
		}
	}
	if !slices.Equal(types, expected) {
		c.t.Fatalf("received message types %v, expected %v", types, expected)
	}
}

func (c *RawClient) LogIn(token string) {
	c.SendSegment(c.EncryptRecords([]byte(UpgradeRequest), EncodeClientFrame(ws.OpBinary, true, BuildFrame(NewHello(token)))))
	c.ExpectStatus(http.StatusSwitchingProtocols)
	c.ExpectTypes(protocol.TypeWelcome)
}
