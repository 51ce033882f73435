package gateway

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	promtestutil "github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const testUpgradeRequest = "GET /v1/connect HTTP/1.1\r\nHost: gateway\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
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

// rawClient is a viewer that controls its TLS records and TCP segments.
type rawClient struct {
	t          *testing.T
	socket     *corkedConn
	connection *tls.Conn
	reader     *bufio.Reader
}

func (f *serverFixture) dialRawClient() *rawClient {
	c := &rawClient{t: f.t, socket: &corkedConn{Conn: testutil.Must(net.Dial("tcp", f.cluster.Gateways[0].Address))}}
	f.t.Cleanup(func() { c.socket.Close() })
	settings := f.tls.Clone()
	settings.ServerName = "localhost"
	c.connection = tls.Client(c.socket, settings)
	c.reader = bufio.NewReader(c.connection)
	if c.socket.SetDeadline(time.Now().Add(testTimeout)) != nil || c.connection.Handshake() != nil {
		f.t.Fatal("TLS handshake failed")
	}
	c.socket.corked = true
	return c
}

// encryptRecords returns one TLS record for each of pieces, without sending them.
func (c *rawClient) encryptRecords(pieces ...[]byte) []byte {
	c.socket.pending = nil
	for _, piece := range pieces {
		testutil.Must(c.connection.Write(piece))
	}
	return c.socket.pending
}

func (c *rawClient) sendSegment(data []byte) { testutil.Must(c.socket.Conn.Write(data)) }

func (c *rawClient) expectStatus(expected int) http.Header {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil || response.StatusCode != expected {
		c.t.Fatalf("response = %+v (%v), expected status %d", response, err, expected)
	}
	response.Body.Close()
	return response.Header
}

func (c *rawClient) readFrame() []protocol.RawMessage {
	frame := make([]byte, testutil.Must(ws.ReadHeader(c.reader)).Length)
	testutil.Must(io.ReadFull(c.reader, frame))
	return splitFrame(c.t, frame)
}

// expectTypes reads frames until it has seen messages of the expected types.
func (c *rawClient) expectTypes(expected ...protocol.Type) {
	c.t.Helper()
	var types []protocol.Type
	for len(types) < len(expected) {
		for _, message := range c.readFrame() {
			types = append(types, message.Type())
		}
	}
	if !slices.Equal(types, expected) {
		c.t.Fatalf("received message types %v, expected %v", types, expected)
	}
}

func TestFramesMayFollowTheUpgradeRequestInAnyRecords(t *testing.T) {
	runServerTest(t, func(_ *testing.T, f *serverFixture) {
		input := slices.Concat([]byte(testUpgradeRequest),
			encodeClientFrame(ws.OpBinary, true, buildFrame(newHello(f.issueToken("alice", time.Hour)))),
			// This frame exceeds the buffers of the upgrade.
			encodeClientFrame(ws.OpBinary, true, buildFrame(&protocol.Signal{Kind: protocol.SignalRelease, Payload: make([]byte, 8000)}, &protocol.GetBalance{})))
		for _, recordSize := range []int{len(input), len(testUpgradeRequest), len(testUpgradeRequest) - 1, 10} {
			c := f.dialRawClient()
			c.sendSegment(c.encryptRecords(slices.Collect(slices.Chunk(input, recordSize))...))
			c.expectStatus(http.StatusSwitchingProtocols)
			c.expectTypes(protocol.TypeWelcome, protocol.TypeSignal, protocol.TypeBalance)
		}
	})
}

func TestUpgradeRequestMayCarryTheFirstFrame(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		sendRequest := func(recordSize int, subprotocols ...string) *rawClient {
			c := f.dialRawClient()
			request := strings.TrimSuffix(testUpgradeRequest, "\r\n") + subprotocolHeader + ": " + strings.Join(subprotocols, ", ") + "\r\n\r\n"
			c.sendSegment(c.encryptRecords(slices.Collect(slices.Chunk([]byte(request), recordSize))...))
			return c
		}
		frame := buildFrame(newHello(f.issueToken("alice", time.Hour)), newAnnounce("finale"), &protocol.IssueTicket{}, &protocol.FindPeers{})
		// A request in several records goes through net/http.
		for _, recordSize := range []int{16 << 10, 100} {
			c := sendRequest(recordSize, protocol.EncodeUpgradeFrame(frame)...)
			testutil.RequireEqual(t, "subprotocol", c.expectStatus(http.StatusSwitchingProtocols).Get(subprotocolHeader), protocol.Subprotocol)
			c.expectTypes(protocol.TypeWelcome, protocol.TypeTicketIssued, protocol.TypePeers)

			c = sendRequest(recordSize, protocol.EncodeUpgradeFrame(buildFrame(newHello("forged")))...)
			c.expectStatus(http.StatusSwitchingProtocols)
			c.expectTypes(protocol.TypeError)
			sendRequest(recordSize, protocol.Subprotocol, "frame.!").expectStatus(http.StatusBadRequest)
			sendRequest(recordSize, protocol.EncodeUpgradeFrame(make([]byte, protocol.MaxUpgradeFrameSize+3))...).expectStatus(http.StatusRequestEntityTooLarge)
		}
	})
}

func TestFrameBeforeAResetIsHandled(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		c, bob := f.logInRawClient(), f.joinSwarm(0, "bob")
		var issued protocol.TicketIssued
		bob.send(&protocol.IssueTicket{})
		bob.expect(&issued)
		release := newRelease(issued.Peer, payword.DeriveAccountID(f.servers[0].logins.accountKey, "alice"), bob.welcome.Account)
		c.sendSegment(c.encryptRecords(encodeClientFrame(ws.OpBinary, true, buildFrame(&protocol.Redeem{}, release))))
		testutil.RequireNoError(t, c.socket.Conn.(*net.TCPConn).SetLinger(0))
		c.socket.Close()
		bob.expect(&protocol.Signal{})
		testutil.RequireEqual(t, "redemptions", promtestutil.ToFloat64(f.servers[0].metrics.Messages[protocol.TypeRedeem]), 1)
	})
}

func (f *serverFixture) logInRawClient() *rawClient {
	c := f.dialRawClient()
	c.logIn(f.issueToken("alice", time.Hour))
	return c
}

func (c *rawClient) logIn(token string) {
	c.sendSegment(c.encryptRecords([]byte(testUpgradeRequest), encodeClientFrame(ws.OpBinary, true, buildFrame(newHello(token)))))
	c.expectStatus(http.StatusSwitchingProtocols)
	c.expectTypes(protocol.TypeWelcome)
}

func TestAllInputIsReadWithoutFurtherPackets(t *testing.T) {
	runServerTest(t, func(_ *testing.T, f *serverFixture) {
		c := f.logInRawClient()
		// These frames have no reply, and take several reads.
		pongs := encodeClientFrame(ws.OpBinary, true, buildFrame(slices.Repeat([]protocol.Message{&protocol.Pong{}}, 4000)...))
		request := encodeClientFrame(ws.OpBinary, true, buildFrame(&protocol.GetBalance{}))
		c.sendSegment(c.encryptRecords(pongs, pongs, pongs, request))
		c.expectTypes(protocol.TypeBalance)

		c.sendSegment(c.encryptRecords(encodeClientFrame(ws.OpBinary, true, buildFrame(&protocol.Pong{}))))
		c.socket.Close()
		testutil.WaitUntil(f.t, testTimeout, "the gateway sees the end that follows a frame", func() bool { return f.servers[0].listener.openCount.Load() == 0 })
	})
}

func TestPartialRecordSurvivesTheReadsOfOtherConnections(t *testing.T) {
	runServerTest(t, func(_ *testing.T, f *serverFixture) {
		c, other := f.logInRawClient(), f.joinSwarm(0, "bob")
		request := encodeClientFrame(ws.OpBinary, true, buildFrame(&protocol.GetBalance{}))
		for segment := range slices.Chunk(c.encryptRecords(request, request), 4) {
			c.sendSegment(segment)
			other.send(&protocol.GetBalance{})
			other.expect(&protocol.Balance{})
		}
		c.expectTypes(protocol.TypeBalance, protocol.TypeBalance)

		forged := c.encryptRecords(request)
		forged[len(forged)-1] ^= 1
		c.sendSegment(forged)
		testutil.WaitUntil(f.t, testTimeout, "the forged record ends the connection", func() bool { return f.servers[0].listener.openCount.Load() == 1 })
	})
}

func TestInvalidHandshakesReleaseTheirSlots(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		plain := testutil.Must(net.Dial("tcp", f.cluster.Gateways[0].Address))
		defer plain.Close()
		testutil.Must(plain.Write([]byte("\x16\x03\x01\x00\x04\x02\x00\x00\x00")))
		// The gateway closes the connection, with or without a reset.
		_, _ = io.Copy(io.Discard, plain)

		c := f.dialRawClient()
		c.sendSegment(c.encryptRecords([]byte("GET /v1/connect HTTP/1.1\r\nHost: gateway\r\nUpgrade: websocket\r\n\r\n")))
		c.expectStatus(http.StatusBadRequest)
		listener := f.servers[0].listener
		testutil.WaitUntil(t, testTimeout, "all slots are free", func() bool {
			return listener.openCount.Load() == 0 && len(listener.handshakePermits)+listener.countAnonymousState() == 0
		})
	})
}
