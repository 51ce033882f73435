package admission

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// isSYNAccepted sends one SYN, since the timeout precedes the first retransmission.
func isSYNAccepted(listener net.Listener) bool {
	socket, err := net.DialTimeout("tcp", listener.Addr().String(), 900*time.Millisecond)
	if err == nil {
		socket.Close()
	}
	return err == nil
}

func listenOnHost(t *testing.T, host string) *net.TCPListener {
	t.Helper()
	var settings net.ListenConfig
	settings.SetMultipathTCP(false) // As in a gateway, since an MPTCP socket takes no filter.
	listener, err := settings.Listen(t.Context(), "tcp", net.JoinHostPort(host, "0"))
	if err != nil && strings.Contains(host, ":") {
		t.Skipf("the host has no IPv6: %v", err)
	}
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	testutil.RequireNoError(t, testutil.Must(listener.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) {
		sinkFD := testutil.Must(OpenSink(int(fd)))
		t.Cleanup(func() { unix.Close(sinkFD) })
	}))
	return listener.(*net.TCPListener)
}

func TestSYNFilterExemptsTrustedProxies(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		host, prefix string
		isAccepted   bool
	}{
		{"127.0.0.1", "127.0.0.0/8", true}, {"127.0.0.1", "127.0.0.2/31", false}, {"127.0.0.1", "::/0", false},
		{"::1", "::1/128", true}, {"::1", "::2/127", false}, {"::1", "0.0.0.0/0", false},
	} {
		t.Run(testCase.host+" in "+testCase.prefix, func(t *testing.T) {
			t.Parallel()
			listener := listenOnHost(t, testCase.host)
			exempt := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("fc00::/7"), netip.MustParsePrefix(testCase.prefix)}
			testutil.RequireNoError(t, FilterSYNs(listener, 0, exempt))
			testutil.RequireEqual(t, "accepted", isSYNAccepted(listener), testCase.isAccepted)
		})
	}
}

func TestSYNFilterPassesItsShareAndAllOtherPackets(t *testing.T) {
	t.Parallel()
	listener := listenOnHost(t, "127.0.0.1")
	testutil.RequireNoError(t, FilterSYNs(listener, 0.25, nil))
	var acceptedCount atomic.Int32
	var dials sync.WaitGroup
	for range 400 {
		dials.Go(func() {
			if isSYNAccepted(listener) {
				acceptedCount.Add(1)
			}
		})
	}
	if dials.Wait(); acceptedCount.Load() < 50 || acceptedCount.Load() > 200 {
		t.Fatalf("%d of 400 SYNs were accepted, expected about 100", acceptedCount.Load())
	}
	for range acceptedCount.Load() {
		socket := testutil.Must(listener.Accept())
		// A dropped FIN would not yet have been retransmitted often enough to reach every socket.
		testutil.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(time.Second)))
		_, err := socket.Read(make([]byte, 1))
		testutil.RequireEqual(t, "result of the read", err, io.EOF)
		socket.Close()
	}
	testutil.RequireNoError(t, FilterSYNs(listener, 1, nil))
	for range 20 {
		testutil.RequireEqual(t, "accepted without the filter", isSYNAccepted(listener), true)
	}
}

func TestSYNFilterCoversBothFamiliesOfAWildcardListener(t *testing.T) {
	t.Parallel()
	listener := listenOnHost(t, "::")
	port := strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
	for _, share := range []float64{0, 1} {
		testutil.RequireNoError(t, FilterSYNs(listener, share, nil))
		for _, host := range []string{"127.0.0.1", "::1"} {
			socket, err := net.DialTimeout("tcp", net.JoinHostPort(host, port), 900*time.Millisecond)
			if err == nil {
				socket.Close()
			}
			testutil.RequireEqual(t, fmt.Sprint("timeout from ", host, " with the share ", share), os.IsTimeout(err), share == 0)
		}
	}
}

func TestSinkLetsNoOtherServerBindThePort(t *testing.T) {
	t.Parallel()
	if _, err := net.Listen("tcp", listenOnHost(t, "127.0.0.1").Addr().String()); !errors.Is(err, unix.EADDRINUSE) {
		t.Errorf("a second listener got %v, expected %v", err, unix.EADDRINUSE)
	}
}

// The systemd unit and the chart run a gateway without privileges, whereas root may use every socket option.
func TestUnprivilegedUserPassesTheSocketTests(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the other tests already run without privileges")
	}
	t.Parallel()
	command := exec.Command("/proc/self/exe", "-test.run", "^Test(SYNFilter|Sink|Drain)", "-test.v")
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65532, Gid: 65532}}
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS: TestSYNFilterPassesItsShare") {
		t.Errorf("the tests of user 65532 ended with %v:\n%s", err, output)
	}
}
