//go:build linux

package fleet_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/pires/go-proxyproto"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
)

func TestHAProxyPrefersASlowHostToAHungOne(t *testing.T) {
	t.Parallel()
	// The first exceeds the main check's timeout, and the second is below the time for which a backlog holds a viewer.
	const checkDelay, requestTimeout = 800 * time.Millisecond, 8 * time.Second
	hung := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer hung.Close()
	slow := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead {
			time.Sleep(checkDelay)
		}
	}))
	slow.Listener = &proxyproto.Listener{Listener: slow.Listener}
	slow.Start()
	defer slow.Close()
	p := startPool(t)
	p.startProxy(publishtest.RequireProgram(t, "haproxy"), haproxyDefaults+readRecipe("haproxy.cfg"),
		&host{address: hung.Addr().String()}, &host{address: slow.Listener.Addr().String()})
	time.Sleep(5 * time.Second) // Every check has had its result.
	viewer := &http.Client{Timeout: requestTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	for range 6 {
		response, err := viewer.Get("http://" + p.Config.GatewayPool.Address)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, response.Body.Close())
	}
}
