//go:build linux

package fleet_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/protocol"
)

// haproxyDefaults holds the timeouts in Debian's haproxy.cfg, the shortest of either proxy.
const (
	haproxyDefaults = "defaults\n mode http\n timeout connect 5000\n timeout client 50000\n timeout server 50000\n"
	proxyTimeout    = 50 * time.Second
	nginxMain       = "daemon off; master_process off; pid DIRECTORY/pid; error_log stderr warn;\n"
	nginxStream     = "include /etc/nginx/modules-enabled/*.conf;\nevents {}\nstream { upstream pool { server edge1:443; server edge2:443; }\n"
)

func readRecipe(name string) string {
	return string(testutil.Must(os.ReadFile("../../deploy/" + name)))
}

func wrapNginxHTTP(configuration string) string {
	configuration = "access_log off;\n" + configuration
	for _, name := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		configuration += name + "_temp_path DIRECTORY;\n"
	}
	return nginxMain + "events {}\nhttp {\n" + configuration + "}\n"
}

// listProxies returns configurations by name, with the addresses of the recipes in deploy/.
func listProxies() map[string]string {
	const haproxyServers = " server edge1 edge1:443\n server edge2 edge2:443\n"
	return map[string]string{
		"nginx terminating":          wrapNginxHTTP(readRecipe("nginx.conf")),
		"nginx encrypting again":     wrapNginxHTTP(strings.Replace(readRecipe("nginx.conf"), "http://chunkpay", "https://chunkpay", 1)),
		"nginx passing":              nginxMain + nginxStream + "server { listen 443; proxy_pass pool; } }",
		"nginx passing with PROXY":   nginxMain + nginxStream + "server { listen 443; proxy_pass pool; proxy_protocol on; } }",
		"haproxy passing with PROXY": haproxyDefaults + readRecipe("haproxy.cfg"),
		"haproxy terminating":        haproxyDefaults + "listen pool\n bind :443 ssl crt DIRECTORY/public.pem\n option redispatch 1\n" + haproxyServers,
		"haproxy terminating with PROXY": haproxyDefaults + "listen pool\n bind :443 ssl crt DIRECTORY/public.pem\n option redispatch 1\n" +
			" default-server send-proxy\n" + haproxyServers,
	}
}

func (p *pool) startProxy(program, configuration string, first, second *host) {
	directory, keys := p.t.TempDir(), p.Config.ResolvePath("keys")
	address, path := p.Config.GatewayPool.Address, filepath.Join(directory, "configuration")
	chain := append(testutil.Must(os.ReadFile(keys+"/public.crt")), testutil.Must(os.ReadFile(keys+"/public.key"))...)
	testutil.RequireNoError(p.t, os.WriteFile(filepath.Join(directory, "public.pem"), chain, 0o600))
	testutil.RequireNoError(p.t, os.WriteFile(path, []byte(strings.NewReplacer("edge1:443", first.address, "edge2:443", second.address,
		"listen 443", "listen "+address, "bind :443", "bind "+address, "/etc/ssl/chunkpay", keys, "DIRECTORY", directory).Replace(configuration)), 0o600))
	startDaemon(p.t, program, map[string][]string{"nginx": {"-e", "stderr", "-c", path}, "haproxy": {"-q", "-f", path}}[filepath.Base(program)]...)
	waitForPort(p.t, address)
}

func (p *pool) requireDirectoryHead(settings *tls.Config) {
	transport := &http.Transport{TLSClientConfig: settings, DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport}).Head("https://" + p.Config.GatewayPool.Address + protocol.DirectoryPath)
	testutil.RequireNoError(p.t, err)
	defer response.Body.Close()
	testutil.RequireEqual(p.t, "status of HEAD", response.StatusCode, http.StatusOK)
}

func TestViewersWorkBehindEachProxy(t *testing.T) {
	t.Parallel()
	for name, configuration := range listProxies() {
		t.Run(name, func(t *testing.T) {
			program := publishtest.RequireProgram(t, strings.Fields(name)[0])
			p := startPool(t)
			first, second := p.startHost(p.reserveAddress(), 1), p.startHost(p.reserveAddress(), 2)
			p.startProxy(program, configuration, first, second)
			var viewers []*client.Client
			var candidateCount atomic.Int64
			handlers := client.Handlers{Peers: func(candidates []client.Candidate) { candidateCount.Store(int64(len(candidates))) }}
			for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS12, tls.VersionTLS13, tls.VersionTLS13} {
				settings := testutil.Must(p.Config.LoadViewerTLS())
				settings.MinVersion, settings.MaxVersion = version, version
				viewers = append(viewers, p.connectViewer(settings, handlers))
				announce := client.Announce{Title: "title", HeldAhead: 1000, SpareKbps: 50_000, Transports: 1}
				testutil.RequireNoError(t, viewers[len(viewers)-1].Announce(announce))
			}
			p.requireDirectoryHead(testutil.Must(p.Config.LoadViewerTLS()))
			// The proxy has spread the viewers over both hosts, which must not split their swarm.
			testutil.WaitUntil(t, testTimeout, "a viewer finds all the others", func() bool {
				viewers[0].FindPeers(len(viewers))
				time.Sleep(300 * time.Millisecond)
				return candidateCount.Load() == int64(len(viewers)-1)
			})
			testutil.RequireNoError(t, first.stop())
			for _, viewer := range viewers {
				p.requireBalance(viewer)
			}
			p.waitForStatus(fmt.Sprintf("%d viewers in 2 processes", len(viewers)))
			p.waitForStatus("Everything is serving")
		})
	}
}

func TestIdleViewerOutlastsTheDefaultTimeoutOfAProxy(t *testing.T) {
	t.Parallel()
	program := publishtest.RequireProgram(t, "haproxy")
	p := startPool(t)
	h := p.startHost(p.reserveAddress(), 1)
	p.startProxy(program, haproxyDefaults+readRecipe("haproxy.cfg"), h, h)
	viewer := p.connectViewer(testutil.Must(p.Config.LoadViewerTLS()), client.Handlers{})
	time.Sleep(proxyTimeout + 3*time.Second)
	p.requireBalance(viewer)
	metrics := testutil.Must(p.fetchText("https://" + h.adminAddress + "/metrics"))
	if closes := regexp.MustCompile(`chunkpay_gateway_closes_total.* [1-9]\d*`).FindString(metrics); closes != "" {
		t.Errorf("the connection has ended: %s", closes)
	}
}
