package conn

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
)

func (p *leasePool) countConnections() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.waiting) + p.holders.Len()
}

// countAnonymousState returns 0 if the listener keeps nothing for connections without a login.
func (l *limitListener) countAnonymousState() int {
	count := l.quietPool.countConnections() + l.busyPool.countConnections() + l.helloPool.countConnections()
	l.sources.mutex.Lock()
	defer l.sources.mutex.Unlock()
	return count + len(l.sources.anonymousCounts)
}

func TestLeasePoolServesTheNewestAndEvictsTheOldest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, served := newLimitListener(nil, 1, telemetry.NewMetrics(prometheus.NewRegistry()), nil), make(chan *acceptedConn, 8)
		const minLeaseTime = maxLeaseWait * 3 / 4
		pool := newLeasePool(1, minLeaseTime, func(c *acceptedConn) { served <- c })
		var connections []*acceptedConn
		for range 6 {
			socket, _ := net.Pipe()
			connections = append(connections, newAcceptedConn(socket, listener, netip.Addr{}))
			pool.enqueue(connections[len(connections)-1])
			synctest.Wait()
		}
		testutil.RequireEqual(t, "first holder", <-served, connections[0])
		connections[0].ReleaseLease()
		testutil.RequireEqual(t, "holder of a short queue", <-served, connections[1])
		connections = connections[1:]
		time.Sleep(maxFIFOWait)
		start := time.Now()
		connections[0].ReleaseLease()
		testutil.RequireEqual(t, "holder after a login", <-served, connections[4])
		testutil.RequireEqual(t, "wait for a released lease", time.Since(start), 0)
		testutil.RequireEqual(t, "holder after an eviction", <-served, connections[3])
		testutil.RequireEqual(t, "wait for a stalled lease", time.Since(start), minLeaseTime)
		time.Sleep(time.Minute)
		synctest.Wait()
		// Connections 1 and 2 have waited too long, and nothing waits for the lease of 3.
		for index, expected := range []bool{false, true, true, false, true} {
			if closed := connections[index].slotReleased.Load(); closed != expected || len(served) > 0 {
				t.Errorf("connection %d has closed = %t and %d more were served, expected %t and 0", index, closed, len(served), expected)
			}
		}
	})
}

func TestEvictionMakesOnlyItsSourceBusyForALimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := newLimitListener(nil, 1, telemetry.NewMetrics(prometheus.NewRegistry()), nil)
		stalled, other := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
		socket, _ := net.Pipe()
		connection := newAcceptedConn(socket, listener, stalled)
		connection.pool.Store(listener.quietPool)
		testutil.RequireEqual(t, "quiet at first", listener.sources.addConnection(stalled), true)
		connection.evict()
		time.Sleep(evictionPeriod)
		testutil.RequireEqual(t, "quiet after an eviction", listener.sources.addConnection(stalled), false)
		testutil.RequireEqual(t, "another source is quiet", listener.sources.addConnection(other), true)
		time.Sleep(evictionPeriod)
		testutil.RequireEqual(t, "quiet after two periods", listener.sources.addConnection(stalled), true)
	})
}

// stallConnection is a client that stops at one stage before its login.
type stallConnection func(f *serverFixture) io.Reader

var stalledClients = map[string]stallConnection{
	"half a ClientHello": func(f *serverFixture) io.Reader {
		socket := testutil.Must(net.Dial("tcp", f.Cluster.Gateways[0].Address))
		f.T.Cleanup(func() { socket.Close() })
		testutil.Must(socket.Write([]byte("\x16\x03\x01\x10\x00\x01\x00\x0f\xfc")))
		return socket
	},
	"no request": func(f *serverFixture) io.Reader { return f.DialRawClient().Reader },
	"half a request": func(f *serverFixture) io.Reader {
		c := f.DialRawClient()
		c.SendSegment(c.EncryptRecords([]byte("GET /v1/directory HTTP/1.1\r\n")))
		return c.Reader
	},
	"half a Hello": func(f *serverFixture) io.Reader {
		c := f.DialRawClient()
		c.SendSegment(c.EncryptRecords([]byte(gatewaytest.UpgradeRequest), gatewaytest.EncodeClientFrame(ws.OpBinary, false, []byte{2})))
		return c.Reader
	},
}

func TestConnectionWithoutALoginYieldsItsLeaseAtAnyStage(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		listener := f.server.listener
		setMinLeaseTime := func(duration time.Duration) {
			listener.quietPool.mutex.Lock()
			defer listener.quietPool.mutex.Unlock()
			listener.quietPool.capacity, listener.quietPool.minLeaseTime = 1, duration
		}
		for name, stall := range stalledClients {
			listener.sources.mutex.Lock()
			listener.sources.periodStart = time.Time{} // Forget the previous eviction.
			listener.sources.mutex.Unlock()
			stalled := stall(f)
			testutil.WaitUntil(t, gatewaytest.Timeout, name+" has the lease", func() bool { return listener.quietPool.countConnections() == 1 })
			setMinLeaseTime(100 * time.Millisecond)
			viewer := f.JoinSwarm(0, "alice")
			testutil.WaitUntil(t, time.Second, name+" is evicted", func() bool { return listener.openCount.Load() == 1 })
			// The gateway has closed the connection, with or without a reset.
			_, _ = io.Copy(io.Discard, stalled)
			_ = viewer.Connection.CloseNow()
			testutil.WaitUntil(t, gatewaytest.Timeout, "nothing remains", func() bool { return listener.openCount.Load() == 0 && listener.countAnonymousState() == 0 })
		}
	})
}

func TestIncompleteClientHellosOfABusySourceTakeNoHandshakeLease(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux waits for a ClientHello without reading it")
	}
	f := startServerFixture(t, func(*config.GatewaySettings) {})
	listener := f.server.listener
	for range 3 * maxQuietSourceCount {
		stalledClients["half a ClientHello"](f)
	}
	testutil.WaitUntil(t, gatewaytest.Timeout, "all are accepted", func() bool { return listener.helloPool.countConnections() == 2*maxQuietSourceCount })
	testutil.RequireEqual(t, "connections in busyPool", listener.busyPool.countConnections(), 0)

	// A ClientHello in two parts proceeds when the second arrives.
	socket := testutil.Must(net.Dial("tcp", f.Cluster.Gateways[0].Address))
	defer socket.Close()
	settings := f.Tls.Clone()
	settings.ServerName = "localhost"
	testutil.RequireNoError(t, tls.Client(splittingConn{socket}, settings).Handshake())
}

type splittingConn struct{ net.Conn }

func (c splittingConn) Write(data []byte) (int, error) {
	testutil.Must(c.Conn.Write(data[:len(data)/2]))
	time.Sleep(50 * time.Millisecond)
	_, err := c.Conn.Write(data[len(data)/2:])
	return len(data), err
}

func TestOversizedClientHelloIsRefusedBeforeItEnds(t *testing.T) {
	f := startServerFixture(t, func(*config.GatewaySettings) {})
	socket := testutil.Must(net.Dial("tcp", f.Cluster.Gateways[0].Address))
	defer socket.Close()
	testutil.Must(socket.Write([]byte("\x16\x03\x01\x40\x00\x01\x00\xff\x00")))
	testutil.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(maxLeaseWait)))
	testutil.Must(io.ReadAll(socket))
}

func TestBacklogOfFewSourcesDoesNotCount(t *testing.T) {
	for sourceCount, expectedCount := range map[int]int{minBacklogSourceCount - 1: 0, minBacklogSourceCount: 1000} {
		var pool leasePool
		for index := range 1000 {
			pool.waiting = append(pool.waiting, &acceptedConn{source: netip.AddrFrom4([4]byte{192, 0, 2, byte(index % sourceCount)})})
		}
		testutil.RequireEqual(t, "waiter count", pool.countWaiters(minBacklogSourceCount), expectedCount)
	}
}

func TestComputeConnectionLimit(t *testing.T) {
	for _, testCase := range [][3]int{{100_000, 20_000, 19_744}, {500, 20_000, 500}, {100_000, 256, 128}} {
		if limit := computeConnectionLimit(testCase[0], testCase[1]); limit != testCase[2] {
			t.Errorf("computeConnectionLimit(%d, %d) = %d, expected %d", testCase[0], testCase[1], limit, testCase[2])
		}
	}
}

func TestInvalidHandshakesReleaseTheirSlots(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		plain := testutil.Must(net.Dial("tcp", f.Cluster.Gateways[0].Address))
		defer plain.Close()
		testutil.Must(plain.Write([]byte("\x16\x03\x01\x00\x04\x02\x00\x00\x00")))
		// The gateway closes the connection, with or without a reset.
		_, _ = io.Copy(io.Discard, plain)

		c := f.DialRawClient()
		c.SendSegment(c.EncryptRecords([]byte("GET /v1/connect HTTP/1.1\r\nHost: gateway\r\nUpgrade: websocket\r\n\r\n")))
		c.ExpectStatus(http.StatusBadRequest)
		listener := f.server.listener
		testutil.WaitUntil(t, gatewaytest.Timeout, "all slots are free", func() bool {
			return listener.openCount.Load() == 0 && len(listener.handshakePermits)+listener.countAnonymousState() == 0
		})
	})
}

func TestChargedHTTPConnectionHoldsNoLease(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		c := f.DialRawClient()
		c.SendSegment(c.EncryptRecords([]byte("GET " + chargedPath + " HTTP/1.1\r\nHost: gateway\r\n\r\n")))
		c.ExpectStatus(http.StatusOK)
		testutil.RequireEqual(t, "anonymous state", f.server.listener.countAnonymousState(), 0)
		testutil.RequireEqual(t, "open connections", f.server.CountConnections(), 1)
	})
}
