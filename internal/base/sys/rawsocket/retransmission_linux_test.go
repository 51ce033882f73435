package rawsocket

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestRetransmissionLimitExceedsAMeasuredRoundTrip(t *testing.T) {
	testutil.RequireEqual(t, "limit without a queue", findRetransmissionLimit(&unix.TCPInfo{Rtt: 100_000, Rttvar: 50_000}), MinRetransmissionLimit)
	for roundTrip := time.Second; roundTrip < maxRetransmissionLimit; roundTrip += time.Second {
		// One sample has these weights in RFC 6298.
		sample := uint32(roundTrip.Microseconds())
		if limit := findRetransmissionLimit(&unix.TCPInfo{Rtt: sample / 8, Rttvar: sample / 4}); limit <= roundTrip || limit > maxRetransmissionLimit {
			t.Errorf("the limit after a round trip of %v is %v", roundTrip, limit)
		}
	}
}

func TestRaisedRetransmissionLimitFallsWithoutAQueue(t *testing.T) {
	fd := testutil.Must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))
	defer unix.Close(fd)
	if _, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMaxMillis); errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("the kernel has no limit on the retransmission timeout")
	}
	setRetransmissionLimit(fd, maxRetransmissionLimit)
	testutil.RequireEqual(t, "the limit is still raised", AdjustRetransmissionLimit(fd, true), false)
	limitMillis := testutil.Must(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMaxMillis))
	testutil.RequireEqual(t, "limit", time.Duration(limitMillis)*time.Millisecond, MinRetransmissionLimit)
}
