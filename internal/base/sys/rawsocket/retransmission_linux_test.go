package rawsocket

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestRetransmissionsBackOffInFull(t *testing.T) {
	fd := testutil.Must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))
	defer unix.Close(fd)
	// A sysctl has the same effect.
	if err := unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMaxMillis, 4000); errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("the kernel has no limit on the retransmission timeout")
	}
	ConfigureRetransmissions(fd, time.Minute)
	testutil.RequireEqual(t, "limit in milliseconds", testutil.Must(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMaxMillis)), 120_000)
}
