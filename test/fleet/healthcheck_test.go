//go:build linux

package fleet_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/protocol"
)

// startEchoHost answers a check with checkStatus, and any other request with its target and body.
func startEchoHost(t *testing.T, checkStatus int) *host {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == protocol.DirectoryPath {
			writer.WriteHeader(checkStatus)
			return
		}
		_, _ = io.Copy(writer, io.MultiReader(strings.NewReader(request.RequestURI), request.Body))
	}))
	t.Cleanup(server.Close)
	return &host{address: server.Listener.Addr().String()}
}

// startUnreadyHost answers like a gateway without login keys, which still serves the directory to viewers.
func startUnreadyHost(t *testing.T) *host {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet || request.RequestURI != protocol.DirectoryPath {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(server.Close)
	return &host{address: server.Listener.Addr().String()}
}

func TestNginxLeavesAHostThatStopsAfterItsCheck(t *testing.T) {
	t.Parallel()
	path, stopping := publishtest.RequireProgram(t, "nginx"), httptest.NewUnstartedServer(nil)
	stopping.Config.Handler = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { stopping.Listener.Close() })
	stopping.Start()
	defer stopping.Close()
	p := startPool(t)
	p.startProxy(path, wrapNginxHTTP(readRecipe("nginx.conf")), &host{address: stopping.Listener.Addr().String()}, startEchoHost(t, http.StatusOK))
	p.requireEchoes()
}

func (p *pool) requireEchoes() {
	transport := &http.Transport{TLSClientConfig: testutil.Must(p.Config.LoadViewerTLS()), DisableKeepAlives: true}
	viewer := &http.Client{Timeout: testTimeout, Transport: transport}
	for range 6 {
		response, err := viewer.Post("https://"+p.Config.GatewayPool.Address+"/v1/open?query", "text/plain", strings.NewReader(" body"))
		testutil.RequireNoError(p.t, err)
		testutil.RequireEqual(p.t, "echo", string(testutil.Must(io.ReadAll(response.Body))), "/v1/open?query body")
		testutil.RequireNoError(p.t, response.Body.Close())
	}
}

func TestHTTPProxiesAvoidAHungHost(t *testing.T) {
	t.Parallel()
	for program, configuration := range map[string]string{"nginx": wrapNginxHTTP(readRecipe("nginx.conf")), "caddy": readCaddyRecipe()} {
		for _, scenario := range []string{"one hangs", "one is not ready", "all fail their checks"} {
			t.Run(program+"/"+scenario, func(t *testing.T) {
				t.Parallel()
				path := publishtest.RequireProgram(t, program)
				first, second := startEchoHost(t, http.StatusServiceUnavailable), startEchoHost(t, http.StatusServiceUnavailable)
				switch scenario {
				case "one hangs":
					hung := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
					defer hung.Close()
					first, second = &host{address: hung.Addr().String()}, startEchoHost(t, http.StatusOK)
				case "one is not ready":
					first, second = startUnreadyHost(t), startEchoHost(t, http.StatusOK)
				}
				p := startPool(t)
				p.startProxy(path, configuration, first, second)
				time.Sleep(3 * time.Second) // Every periodic check has had its result.
				p.requireEchoes()
			})
		}
	}
}
