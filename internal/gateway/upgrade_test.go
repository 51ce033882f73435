package gateway

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/testutil"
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

func (c *rawClient) expectStatus(expected int) {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil || response.StatusCode != expected {
		c.t.Fatalf("response = %+v (%v), expected status %d", response, err, expected)
	}
	response.Body.Close()
}

// expectTypes reads frames until it has seen messages of the expected types.
func (c *rawClient) expectTypes(expected ...protocol.Type) {
	c.t.Helper()
	var types []protocol.Type
	for len(types) < len(expected) {
		frame := make([]byte, testutil.Must(ws.ReadHeader(c.reader)).Length)
		testutil.Must(io.ReadFull(c.reader, frame))
		for _, message := range splitFrame(c.t, frame) {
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

func (f *serverFixture) logInRawClient() *rawClient {
	c := f.dialRawClient()
	c.sendSegment(c.encryptRecords([]byte(testUpgradeRequest), encodeClientFrame(ws.OpBinary, true, buildFrame(newHello(f.issueToken("alice", time.Hour))))))
	c.expectStatus(http.StatusSwitchingProtocols)
	c.expectTypes(protocol.TypeWelcome)
	return c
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

func TestConnectionThatWaitedTooLongIsClosedWithoutAHandshake(t *testing.T) {
	listener := newLimitListener(listenOnLoopback(t), 1, newMetrics(prometheus.NewRegistry()))
	client := testutil.Must(net.Dial("tcp", listener.Addr().String()))
	defer client.Close()
	pending := new(pendingStack)
	pending.push(pendingConn{testutil.Must(listener.acceptWithinLimit()), time.Now().Add(-maxHandshakeWait - time.Second)})
	(&Server{metrics: listener.metrics, listener: listener}).startHandshakes(pending)
	if data := testutil.Must(io.ReadAll(client)); len(data) > 0 || listener.openCount.Load() != 0 {
		t.Errorf("client received %d bytes and %d connections are open, expected 0 and 0", len(data), listener.openCount.Load())
	}
}

func TestPendingStackYieldsExpiredConnectionsAndThenTheNewest(t *testing.T) {
	var pending pendingStack
	now, sockets := time.Now(), make([]acceptedConn, 4)
	for index, age := range []time.Duration{maxHandshakeWait + 1, maxHandshakeWait, time.Second, 0} {
		testutil.RequireEqual(t, "mustDrain", pending.push(pendingConn{&sockets[index], now.Add(-age)}), index == 0)
	}
	for _, index := range []int{0, 3, 2, 1} {
		if socket, expired := pending.pop(now); socket != &sockets[index] || expired != (index == 0) {
			t.Errorf("pop returned %p with expired = %t, expected connection %d at %p", socket, expired, index, &sockets[index])
		}
	}
	if socket, _ := pending.pop(now); socket != nil || !pending.push(pendingConn{&sockets[0], now}) {
		t.Error("the empty stack is still draining")
	}
}

func TestStalledHandshakesDelayOthersOnlyUntilTheirLeasesEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, start := newLimitListener(nil, 1, nil), time.Now()
		var releases []func()
		for range cap(listener.handshakeLeases) {
			releases = append(releases, listener.acquireLease())
		}
		releases[0]()
		listener.acquireLease()
		testutil.RequireEqual(t, "wait for a released lease", time.Since(start), 0)
		listener.acquireLease()
		testutil.RequireEqual(t, "wait for a stalled lease", time.Since(start), handshakeLeaseTime)
		synctest.Wait()
		releases[1]()
		testutil.RequireEqual(t, "leases after a late release", len(listener.handshakeLeases), 1)
	})
}

func TestInvalidHandshakesReleaseTheirSlots(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		plain := testutil.Must(net.Dial("tcp", f.cluster.Gateways[0].Address))
		defer plain.Close()
		testutil.Must(plain.Write([]byte(testUpgradeRequest)))
		// The gateway closes the connection, with or without a reset.
		_, _ = io.Copy(io.Discard, plain)

		c := f.dialRawClient()
		c.sendSegment(c.encryptRecords([]byte("GET /v1/connect HTTP/1.1\r\nHost: gateway\r\nUpgrade: websocket\r\n\r\n")))
		c.expectStatus(http.StatusBadRequest)
		listener := f.servers[0].listener
		testutil.WaitUntil(t, testTimeout, "all slots are free", func() bool {
			return listener.openCount.Load() == 0 && len(listener.handshakePermits)+len(listener.handshakeLeases) == 0
		})
	})
}
