package conn

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestListenerRepeatsASYNACKOnlyTwice(t *testing.T) {
	listener := testutil.Must(Listen(t.Context(), "127.0.0.1:0"))
	defer listener.Close()
	testutil.RequireNoError(t, testutil.Must(listener.SyscallConn()).Control(func(fd uintptr) {
		testutil.RequireEqual(t, "TCP_SYNCNT", testutil.Must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_SYNCNT)), 2)
	}))
}
