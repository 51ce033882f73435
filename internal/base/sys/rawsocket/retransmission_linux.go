package rawsocket

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tcpRTOMaxMillis is the option TCP_RTO_MAX_MS of Linux 6.15, which package unix lacks.
	tcpRTOMaxMillis = 44
	// maxRetransmissionDelay is the kernel's default and its maximum. With a limit below the round
	// trip, TCP repeats every segment, and the copies keep a long queue full.
	maxRetransmissionDelay = 120 * time.Second
)

// ConfigureRetransmissions lets a TCP socket back off in full, whatever the sysctl tcp_rto_max_ms is.
// The socket fails once data has not been acknowledged for timeout. Accepted sockets inherit both
// from their listener. A kernel that lacks an option keeps its default.
func ConfigureRetransmissions(fd int, timeout time.Duration) {
	_ = SetUserTimeout(fd, timeout)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMaxMillis, int(maxRetransmissionDelay.Milliseconds()))
}

// SetUserTimeout sets TCP_USER_TIMEOUT. A timeout of 0 selects the kernel's default.
func SetUserTimeout(fd int, timeout time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}
