package broker_test

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/internal/rpc/router"
)

func TestWindowsFollowTheNumberOfGatewayProcesses(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, nil)
	network := require(mtls.LoadNetwork(f.cluster.Config, cluster.Gateway(1)))(f)
	var routers []*router.Router
	for pacing.FindWindowDivisor(len(routers)) == 1 {
		added := router.Connect(f.cluster.Config, network, router.Options{UsesSlowLane: true})
		t.Cleanup(added.Close)
		routers = append(routers, added)
	}
	for _, connected := range routers {
		f.waitUntil("the window is halved", func() bool { return connected.GetWindows().Divisor == 2 })
	}
	// The fixture's router has not asked for the divisor.
	f.open(f.createAccount(0), f.createAccount(1))
	if divisor := f.router.GetWindows().Divisor; divisor != 0 {
		t.Errorf("a router without a slow lane has received the divisor %d", divisor)
	}
	for _, connected := range routers[1:] {
		connected.Close()
	}
	f.waitUntil("the window is whole again", func() bool { return routers[0].GetWindows().Divisor == 1 })
}
