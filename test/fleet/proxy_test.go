//go:build linux

package fleet_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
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

// readCaddyRecipe returns deploy/Caddyfile without Caddy's listeners on fixed ports.
func readCaddyRecipe() string {
	return strings.Replace(readRecipe("Caddyfile"), "\n{\n", "\n{\nadmin off\nauto_https disable_redirects\ndefault_bind 127.0.0.1\n", 1)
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
		"caddy terminating":          readCaddyRecipe(),
		"nginx terminating":          wrapNginxHTTP(readRecipe("nginx.conf")),
		"nginx encrypting again":     wrapNginxHTTP(strings.Replace(readRecipe("nginx.conf"), "http://$chunkpay_host", "https://$chunkpay_host", 1)),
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
		"https://:443", "https://"+address[strings.LastIndex(address, ":"):],
		"listen 443", "listen "+address, "bind :443", "bind "+address, "/etc/ssl/chunkpay", keys, "DIRECTORY", directory).Replace(configuration)), 0o600))
	command := exec.Command(program, map[string][]string{
		"nginx": {"-e", "stderr", "-c", path}, "haproxy": {"-q", "-f", path}, "caddy": {"run", "--adapter", "caddyfile", "--config", path},
	}[filepath.Base(program)]...)
	command.Env = append(os.Environ(), "XDG_CONFIG_HOME="+directory, "XDG_DATA_HOME="+directory)
	startDaemon(p.t, command)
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

func TestCaddyLogsNoLoginToken(t *testing.T) {
	t.Parallel()
	// Caddy answers 502 if a host fails a request, and 503 if every host has failed its check before.
	t.Run("without checks", func(t *testing.T) {
		testCaddyLog(t, regexp.MustCompile(`\thealth_.*\n`).ReplaceAllString(readCaddyRecipe(), ""), "", http.StatusBadGateway)
	})
	t.Run("after failed checks", func(t *testing.T) {
		testCaddyLog(t, readCaddyRecipe(), "health_checker", http.StatusServiceUnavailable)
	})
}

// testCaddyLog sends a login to a stopped host once the log has readyText three times.
func testCaddyLog(t *testing.T, recipe, readyText string, expectedStatus int) {
	program, logPath := publishtest.RequireProgram(t, "caddy"), filepath.Join(t.TempDir(), "log")
	p := startPool(t)
	stopped := &host{address: p.reserveAddress()}
	// An error that handle_errors has passed on is logged only at the level DEBUG.
	configuration := regexp.MustCompile(`\tlog.*\{\n`).ReplaceAllString(recipe, "${0}level DEBUG\noutput file "+logPath+"\n")
	p.startProxy(program, configuration, stopped, stopped)
	dialer := ws.Dialer{TLSConfig: testutil.Must(p.Config.LoadViewerTLS()), Protocols: protocol.EncodeUpgradeFrame([]byte("login token"))}
	dialer.TLSConfig.NextProtos = nil
	testutil.WaitUntil(t, testTimeout, "the log has "+readyText, func() bool {
		// Caddy logs a failed check before it marks the host, and checks both hosts in each round.
		return strings.Count(string(testutil.Must(os.ReadFile(logPath))), readyText) > 2
	})
	_, _, _, err := dialer.Dial(t.Context(), "wss://"+p.Config.GatewayPool.Address+protocol.ConnectPath)
	if !errors.Is(err, ws.StatusError(expectedStatus)) {
		t.Fatalf("Dial returned %v, expected status %d", err, expectedStatus)
	}
	var log string
	testutil.WaitUntil(t, testTimeout, "the access log and the error log have the request", func() bool {
		log = string(testutil.Must(os.ReadFile(logPath)))
		return strings.Contains(log, `"http.log.access`) && strings.Contains(log, `"http.log.error`)
	})
	if strings.Contains(log, dialer.Protocols[1]) {
		t.Errorf("the log contains the login frame:\n%s", log)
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

// deferPortChoice keeps a bound socket from taking its port from all other destinations.
func deferPortChoice(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
	return errors.Join(err, controlErr)
}

// The test is not parallel: its TLS handshakes would delay, by seconds, the goroutines that answer
// the health checks of other tests in this process.
func TestIdleFloodBehindNginxFailsNoLogin(t *testing.T) {
	const floodCount, loginCount = 2000, 40
	p := startPoolWith(t, cluster.Options{Configure: func(settings *config.Cluster) {
		settings.Gateway.ForwardingProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")} // The recipe prescribes this.
	}})
	h := p.startHost(p.reserveAddress(), 1)
	configuration := strings.Replace(wrapNginxHTTP(readRecipe("nginx.conf")), "events {}", "worker_rlimit_nofile 9000; events { worker_connections 9000; }", 1)
	p.startProxy(publishtest.RequireProgram(t, "nginx"), configuration, h, h)
	settings := testutil.Must(p.Config.LoadAdminTLS())
	dialFrom := func(source string) (net.Conn, error) {
		dialer := ws.Dialer{TLSConfig: settings, NetDial: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}, Control: deferPortChoice}).DialContext}
		connection, _, _, err := dialer.Dial(t.Context(), "wss://"+p.Config.GatewayPool.Address+protocol.ConnectPath)
		return connection, err
	}
	for range floodCount {
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(time.Second) {
				if connection, err := dialFrom("127.0.0.2"); err == nil {
					_, _ = io.Copy(io.Discard, connection) // Any end leads to the next connection.
					connection.Close()
				}
			}
		}()
	}
	testutil.WaitUntil(t, testTimeout, "the flood is being evicted", func() bool { return p.sumMetric(h, "refused_connections_total") > floodCount/4 })
	var logins sync.WaitGroup
	for index := range loginCount {
		logins.Go(func() {
			connection, err := dialFrom(fmt.Sprint("127.0.1.", 1+index))
			var frame []byte
			if err == nil {
				defer connection.Close()
				err = wsutil.WriteClientBinary(connection, protocol.AppendMessage(nil, 1, &protocol.Hello{Version: protocol.Version, LoginToken: p.issueLoginToken()}))
			}
			if err == nil {
				frame, err = wsutil.ReadServerBinary(connection)
			}
			if err != nil || protocol.RawMessage(frame).Type() != protocol.TypeWelcome {
				t.Errorf("login %d: the reply is %q (%v), expected a Welcome", index, frame, err)
			}
		})
		time.Sleep(100 * time.Millisecond)
	}
	logins.Wait()
}
