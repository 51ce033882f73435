package conn

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
)

func TestFloodFromThousandsOfAddressesFailsLoginsOnlyWhileItLasts(t *testing.T) {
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
		testutil.RequireEqual(t, "service of a viewer that connects during the flood", isViewerServed.Load(), false)
		connect(viewerSource)
		time.Sleep(minLoginTime)
		testutil.RequireEqual(t, "service of its next connection", isViewerServed.Load(), true)
	})
}
