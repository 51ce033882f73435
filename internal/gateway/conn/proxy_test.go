package conn

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/pires/go-proxyproto"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/protocol"
)

func listLoopbackAsForwardingProxy(settings *config.GatewaySettings) {
	settings.TrustedProxies, settings.ForwardingProxies = nil, []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
}

func TestProxyHeaderNamesTheSourceOfAConnection(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reads PROXY headers")
	}
	f := startServerFixture(t, listLoopbackAsForwardingProxy)
	listener, viewer := f.server.listener, netip.MustParseAddr("203.0.113.7")
	for _, version := range []byte{1, 2} {
		header := testutil.Must(proxyproto.HeaderProxyFromAddrs(version, net.TCPAddrFromAddrPort(netip.AddrPortFrom(viewer, 1)), listener.Addr()).Format())
		// A header that is complete before the accept decides the source. A late one is still removed.
		for _, earlySize := range []int{len(header), 0} {
			accepting := gatewaytest.ListenOnLoopback(t)
			proxy := testutil.Must(net.Dial("tcp", accepting.Addr().String()))
			testutil.Must(proxy.Write(header[:earlySize]))
			listener.admitConnection(testutil.Must(accepting.AcceptTCP()))
			listener.sources.mutex.Lock()
			count := listener.sources.anonymousCounts[viewer]
			listener.sources.mutex.Unlock()
			testutil.RequireEqual(t, "the viewer is the source", count == 1, earlySize > 0)

			testutil.Must(proxy.Write(slices.Concat(header[earlySize:], []byte("HEAD "+protocol.DirectoryPath+" HTTP/1.0\r\n\r\n"))))
			if response := string(testutil.Must(io.ReadAll(proxy))); !strings.HasPrefix(response, "HTTP/1.0 200") {
				t.Errorf("version %d with %d early bytes: response is %q, expected status 200", version, earlySize, response)
			}
			proxy.Close()
			testutil.WaitUntil(t, gatewaytest.Timeout, "the connection has ended", func() bool { return listener.countAnonymousState() == 0 })
		}
	}
}

func TestViewerCannotNameItsSourceThroughAProxyThatAddsNoHeader(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reads PROXY headers")
	}
	f := startServerFixture(t, listLoopbackAsForwardingProxy)
	listener := f.server.listener
	isBelieved := func(source, input string) bool {
		accepting := gatewaytest.ListenOnLoopback(t)
		proxy := testutil.Must(net.Dial("tcp", accepting.Addr().String()))
		defer proxy.Close()
		testutil.Must(io.WriteString(proxy, strings.Replace(input, "SOURCE", source, 1)))
		listener.admitConnection(testutil.Must(accepting.AcceptTCP()))
		listener.sources.mutex.Lock()
		defer listener.sources.mutex.Unlock()
		return listener.sources.anonymousCounts[netip.MustParseAddr(source)] > 0
	}
	const header = "PROXY TCP4 SOURCE 127.0.0.1 1 2\r\n"
	const request = "GET " + protocol.ConnectPath + " HTTP/1.1\r\nHost: pool\r\nX-Forwarded-For: SOURCE\r\nUpgrade: websocket\r\nConnection: upgrade\r\n" +
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
	testutil.RequireEqual(t, "a proxy's header is believed", isBelieved("203.0.113.1", header), true)
	testutil.RequireEqual(t, "a proxy's X-Forwarded-For is believed", isBelieved("203.0.113.2", request), true)
	f.JoinSwarm(0, "alice")
	testutil.RequireEqual(t, "a viewer's header is believed", isBelieved("203.0.113.3", header), false)
	testutil.RequireEqual(t, "a viewer's X-Forwarded-For is believed", isBelieved("203.0.113.4", request), false)
}

func TestViewerCannotNameItsSourceBeforeTheFirstLogin(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reads PROXY headers")
	}
	const upgrade = "GET " + protocol.ConnectPath + " HTTP/1.1\r\nHost: pool\r\nUpgrade: websocket\r\nConnection: upgrade\r\n" +
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
	listener := startServerFixture(t, func(*config.GatewaySettings) {}).server.listener
	// These are the viewer's own bytes, which a trusted proxy passes through.
	for _, input := range []string{"PROXY TCP4 203.0.113.1 127.0.0.1 1 2\r\n" + upgrade + "\r\n", upgrade + "X-Forwarded-For: 203.0.113.1\r\n\r\n"} {
		accepting := gatewaytest.ListenOnLoopback(t)
		proxy := testutil.Must(net.Dial("tcp", accepting.Addr().String()))
		defer proxy.Close()
		testutil.Must(io.WriteString(proxy, input))
		accepted := testutil.Must(accepting.AcceptTCP())
		waitForClientHello(accepted, true)
		listener.admitConnection(accepted)
		// A proxy that does add the address must work without the setting too.
		response, err := http.ReadResponse(bufio.NewReader(proxy), nil)
		testutil.RequireNoError(t, err)
		response.Body.Close()
		testutil.RequireEqual(t, "status", response.StatusCode, http.StatusSwitchingProtocols)
		listener.sources.mutex.Lock()
		forgedCount := listener.sources.anonymousCounts[netip.MustParseAddr("203.0.113.1")]
		listener.sources.mutex.Unlock()
		testutil.RequireEqual(t, "connections under the address that the viewer has chosen", forgedCount, 0)
	}
}

func TestUnusualProxyHeadersDoNotStall(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reads PROXY headers")
	}
	f := startServerFixture(t, func(*config.GatewaySettings) {})
	for _, header := range []string{"PROXY TCP6 2001:db8::1 127.0.0.1 1 2\r\n", string(proxyproto.SIGV2) + "\x21\x00\x00\x00"} {
		proxy := testutil.Must(net.Dial("tcp", f.server.listener.Addr().String()))
		testutil.Must(io.WriteString(proxy, header+"HEAD "+protocol.DirectoryPath+" HTTP/1.0\r\n\r\n"))
		if response, err := io.ReadAll(proxy); !strings.HasPrefix(string(response), "HTTP/1.0 200") {
			t.Errorf("after %q, the response is %q (%v), expected status 200", header, response, err)
		}
		proxy.Close()
	}
}

// resetConn has no remote address, like a socket that was reset before stopPolling.
type resetConn struct{ net.Conn }

func (resetConn) RemoteAddr() net.Addr { return nil }

func TestHealthCheckThatHasBeenResetIsRecorded(t *testing.T) {
	listener, proxy := new(limitListener), netip.MustParseAddr("10.0.0.1")
	c := newAcceptedConn(resetConn{}, listener, proxy)
	c.isFromProxy = true
	listener.recordHTTPRequest(c, []byte("HEAD / HTTP/1.0"))
	testutil.RequireEqual(t, "the proxy is a health checker", listener.healthCheckers.mayContain(proxy), true)
}
