package client

import (
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestIdleConnectionToASilentHostEnds(t *testing.T) {
	t.Parallel()
	listener := testutil.Must((&net.ListenConfig{KeepAlive: -1}).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	socket := testutil.Must(new(TLSDialer).connect(t.Context(), listener.Addr().String()))
	defer socket.Close()
	accepted := testutil.Must(listener.Accept()).(*net.TCPConn)
	defer accepted.Close()

	// With a filter that drops every packet, the kernel answers like a host without power.
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	testutil.RequireNoError(t, testutil.Must(accepted.SyscallConn()).Control(func(descriptor uintptr) {
		testutil.RequireNoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	testutil.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(protocol.HeartbeatInterval/2)))
	_, err := socket.Read(make([]byte, 1))
	requireError(t, err, syscall.ETIMEDOUT)
}
