package conn

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
)

func TestFloodFromThousandsOfAddressesFailsNoLogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, viewerSource := newLimitListener(nil, 1, telemetry.NewMetrics(prometheus.NewRegistry()), nil), netip.MustParseAddr("192.0.2.1")
		var isViewerServed atomic.Bool
		serve := func(c *acceptedConn) { isViewerServed.CompareAndSwap(false, c.source == viewerSource) }
		quietPool, busyPool := newLeasePool(leaseCount, minLoginTime, serve), newLeasePool(leaseCount, minLoginTime, serve)
		// No connection logs in, so each holds its lease until it is evicted.
		connect := func(source netip.Addr) {
			socket, _ := net.Pipe()
			if c := newAcceptedConn(socket, listener, source); listener.sources.addConnection(source) {
				quietPool.enqueue(c)
			} else {
				busyPool.enqueue(c)
			}
			synctest.Wait()
		}
		for index := range 4000 {
			if connect(netip.AddrFrom4([4]byte{198, 18, byte(index >> 8), byte(index)})); index == 2000 {
				connect(viewerSource)
			}
		}
		time.Sleep(time.Minute)
		var violation error
		if !isViewerServed.Load() {
			violation = errors.New("a viewer that connects during a flood from 4,000 addresses is closed before its handshake")
		}
		testutil.ExpectBug(t, "K32", violation)
	})
}

func TestViewerCannotNameItsSourceBeforeTheFirstLogin(t *testing.T) {
	listener, accepting := startServerFixture(t, func(*config.GatewaySettings) {}).server.listener, gatewaytest.ListenOnLoopback(t)
	// These are the viewer's own bytes, which a trusted proxy passes through.
	proxy := testutil.Must(net.Dial("tcp", accepting.Addr().String()))
	defer proxy.Close()
	testutil.Must(io.WriteString(proxy, "PROXY TCP4 203.0.113.1 127.0.0.1 1 2\r\n"))
	accepted := testutil.Must(accepting.AcceptTCP())
	waitForClientHello(accepted, true)
	listener.admitConnection(accepted)
	listener.sources.mutex.Lock()
	defer listener.sources.mutex.Unlock()
	var violation error
	if listener.sources.anonymousCounts[netip.MustParseAddr("203.0.113.1")] > 0 {
		violation = errors.New("the connection counts under the address that the viewer has chosen")
	}
	testutil.ExpectBug(t, "K33", violation)
}
