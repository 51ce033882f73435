package client

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestHostSilenceTellsALostHostFromAnIdleOne(t *testing.T) {
	t.Parallel()
	listener := testutil.Must((&net.ListenConfig{KeepAlive: -1}).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	connect := func(dialer *net.Dialer) (*webSocket, *net.TCPConn) {
		socket, accepted := testutil.Must(dialer.Dial("tcp", listener.Addr().String())), testutil.Must(listener.Accept())
		t.Cleanup(func() { socket.Close(); accepted.Close() })
		return &webSocket{socket: socket}, accepted.(*net.TCPConn)
	}
	idle, _ := connect(NewTCPDialer())
	unprobed, _ := connect(&net.Dialer{KeepAlive: -1})
	lost, lostHost := connect(NewTCPDialer())

	// With a filter that drops every packet, the kernel is as silent as a host without power.
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	testutil.RequireNoError(t, testutil.Must(lostHost.SyscallConn()).Control(func(descriptor uintptr) {
		testutil.RequireNoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	testutil.WaitUntil(t, time.Minute, "only the lost host is silent", func() bool {
		return lost.readHostSilence() >= maxHostSilence && idle.readHostSilence() < maxHostSilence
	})
	testutil.RequireEqual(t, "silence without probes", unprobed.readHostSilence(), 0)
}
