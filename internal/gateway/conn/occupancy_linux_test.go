package conn

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
)

func TestOneAddressWithoutALoginCannotFillAGateway(t *testing.T) {
	t.Parallel()
	// Every connection of the flood holds a lease, so none waits.
	const limit = 3 * maxQuietSourceCount
	f := startServerFixture(t, func(settings *config.GatewaySettings) { settings.MaxConnections = limit })
	for range limit {
		stalledClients["half a ClientHello"](f)
	}
	listener := f.server.listener
	testutil.WaitUntil(t, gatewaytest.Timeout, "all hold a lease", func() bool {
		return listener.quietPool.countHolders()+listener.helloPool.countHolders() == limit
	})
	testutil.RequireEqual(t, "occupancy", f.server.readOccupancy(), 0)

	settings := f.Tls.Clone()
	settings.ServerName = "localhost"
	socket, err := tls.DialWithDialer(&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}, "tcp", f.Cluster.Gateways[0].Address, settings)
	testutil.RequireNoError(t, err)
	socket.Close()
}

func (p *leasePool) countHolders() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.holders.Len()
}
