package conn

import (
	"io"
	"net"
	"net/netip"
	"testing"

	"github.com/pires/go-proxyproto"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/admission"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
)

func TestThrottlingDelaysProxiedViewersButNoHealthCheck(t *testing.T) {
	t.Parallel()
	listener, served := gatewaytest.ListenOnLoopback(t), make(chan *acceptedConn, 1)
	limited := newLimitListener(listener, 100, telemetry.NewMetrics(prometheus.NewRegistry()), func(c *acceptedConn) { served <- c })
	limited.trustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	blockAdmission(&limited.admission, &limited.admissionQueue)
	sendRequest := func(header string) {
		socket := testutil.Must(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { socket.Close() })
		testutil.Must(io.WriteString(socket, header+"HEAD /v1/directory HTTP/1.1\r\n\r\n"))
		accepted := testutil.Must(listener.Accept())
		waitForClientHello(accepted, true)
		limited.admitConnection(accepted)
	}
	localHeader := testutil.Must((&proxyproto.Header{Version: 2, Command: proxyproto.LOCAL}).Format())
	for _, header := range []string{"", "GET /v1/directory?health HTTP/1.1\r\n\r\n", string(localHeader), "PROXY TCP4 127.0.0.1 127.0.0.1 1 2\r\n"} {
		sendRequest(header)
		testutil.RequireEqual(t, "health checks that count as joins", limited.admission.admittedCount.Load(), 0)
		(<-served).Close()
	}
	sendRequest("PROXY TCP4 192.0.2.1 127.0.0.1 1 2\r\n")
	const clientHello = "\x16\x03\x01\x00\x04\x01\x00\x00\x00"
	sendRequest(clientHello)
	testutil.RequireEqual(t, "admitted viewers", limited.admission.admittedCount.Load(), 0)

	sendRequest(string(localHeader) + clientHello)
	check := <-served
	limited.recordHTTPRequest(check, []byte("HEAD /v1/directory HTTP/1.1\r\n\r\n"))
	check.Close()
	sendRequest(clientHello)
	testutil.RequireEqual(t, "admitted health checks with TLS", limited.admission.admittedCount.Load(), 2)
	setRate(&limited.admission, 0)
	for range 3 {
		(<-served).Close()
	}
}

func TestDirectViewersWaitIfTheKernelCannotDropSYNs(t *testing.T) {
	t.Parallel()
	listener, served := gatewaytest.ListenOnLoopback(t), make(chan *acceptedConn, 1)
	limited := newLimitListener(listener, 100, telemetry.NewMetrics(prometheus.NewRegistry()), func(c *acceptedConn) { served <- c })
	// The listener has no sink.
	filterSYNs := func() error { return limited.admission.recordFilterResult(admission.FilterSYNs(listener, 0, nil)) }
	testutil.RequireEqual(t, "the first failure is reported", filterSYNs() != nil, true)
	testutil.RequireNoError(t, filterSYNs())
	blockAdmission(&limited.admission, &limited.admissionQueue)

	defer testutil.Must(net.Dial("tcp", listener.Addr().String())).Close()
	limited.admitConnection(testutil.Must(listener.Accept()))
	limited.admission.publishLimits(admission.Sample{QueuedCount: limited.admissionQueue.countWaiters()}, 1)
	testutil.RequireEqual(t, "admitted percent", limited.admission.getPercent(), 0)
	testutil.RequireEqual(t, "admitted viewers", limited.admission.admittedCount.Load(), 0)
	setRate(&limited.admission, 0)
	(<-served).Close()
}
