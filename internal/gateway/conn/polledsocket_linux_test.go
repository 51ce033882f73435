package conn

import (
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/nettest"
	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
	"github.com/novellastream/chunkpay/internal/rpc/router"
)

func startLoopDriver(t *testing.T) driver {
	h := hub.New(hub.Options{Settings: &config.NewCluster().Gateway, Metrics: telemetry.NewMetrics(prometheus.NewRegistry())})
	loop, brokers := testutil.Must(newLoopDriver(h, time.Millisecond)), router.New(router.Options{Logger: slog.New(slog.DiscardHandler)})
	h.ScheduleFlush = loop.scheduleFlush
	loop.start(brokers, func() bool { return true })
	t.Cleanup(func() { h.Update(h.Close); loop.stop(); brokers.Close() })
	return loop
}

func TestPolledSocketKeepsTheContractOfNetConn(t *testing.T) {
	t.Parallel()
	loop := startLoopDriver(t)
	listener := testutil.Must(loop.wrapListener(gatewaytest.ListenOnLoopback(t)))
	defer listener.Close()
	nettest.TestConn(t, func() (first, second net.Conn, stop func(), err error) {
		first = loop.wrapBrokerSocket(testutil.Must(net.Dial("tcp", listener.Addr().String()))).(*polledSocket)
		second = testutil.Must(listener.Accept()).(*polledSocket)
		return first, second, func() { first.Close(); second.Close() }, nil
	})
}

func TestAcceptedSocketMovesToTheRuntimeAfterAWait(t *testing.T) {
	t.Parallel()
	listener := testutil.Must(startLoopDriver(t).wrapListener(gatewaytest.ListenOnLoopback(t)))
	client := testutil.Must(net.Dial("tcp", listener.Addr().String()))
	defer client.Close()
	polled, buffer := testutil.Must(listener.Accept()).(*polledSocket), make([]byte, 1)
	testutil.RequireEqual(t, "remote address", polled.RemoteAddr().String(), client.LocalAddr().String())
	testutil.RequireEqual(t, "TCP_NODELAY", testutil.Must(unix.GetsockoptInt(polled.fd, unix.IPPROTO_TCP, unix.TCP_NODELAY)), 1)
	testutil.RequireNoError(t, errors.Join(listener.Close(), polled.SetDeadline(time.Now().Add(20*time.Millisecond))))
	if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Accept after Close returns %v, expected net.ErrClosed", err)
	}
	if _, err := polled.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Read without input returns %v, expected a timeout", err)
	}

	testutil.Must(client.Write([]byte("a")))
	moved := testutil.Must(moveToRuntime(polled)).(*net.TCPConn)
	_, readErr := moved.Read(buffer)
	if _, writeErr := moved.Write(buffer); !errors.Is(readErr, os.ErrDeadlineExceeded) || !errors.Is(writeErr, os.ErrDeadlineExceeded) {
		t.Fatalf("after the move, Read returns %v and Write %v, expected the timeouts of the old deadline", readErr, writeErr)
	}
	testutil.RequireNoError(t, moved.SetDeadline(time.Time{}))
	testutil.RequireEqual(t, "result of closing the old value", polled.Close(), net.ErrClosed)
	testutil.RequireEqual(t, "input", string(buffer[:testutil.Must(moved.Read(buffer))]), "a")
	// A leaked duplicate would keep the connection open.
	testutil.RequireNoError(t, errors.Join(moved.Close(), client.SetDeadline(time.Now().Add(gatewaytest.Timeout))))
	testutil.RequireEqual(t, "output", string(testutil.Must(io.ReadAll(client))), "")
}

func TestSocketAddressOfIPv6IsDecoded(t *testing.T) {
	expected := netip.MustParseAddrPort("[2001:db8::7]:257")
	var encoded [unix.SizeofSockaddrInet6]byte
	testutil.Must(binary.Encode(encoded[:], binary.NativeEndian, unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: expected.Port(), Addr: expected.Addr().As16()}))
	testutil.RequireEqual(t, "address", decodeSocketAddress(encoded).AddrPort(), expected)
}
