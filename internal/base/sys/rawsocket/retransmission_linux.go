package rawsocket

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tcpRTOMaxMillis is the option TCP_RTO_MAX_MS of Linux 6.15, which package unix lacks.
	tcpRTOMaxMillis = 44
	// maxRetransmissionDelay replaces the kernel's 120 s.
	maxRetransmissionDelay = 4 * time.Second
)

// LimitRetransmissionDelay makes a TCP socket resume within maxRetransmissionDelay of the end
// of an outage, rather than after as long again as the outage has lasted. The socket fails
// once data has not been acknowledged for timeout. Accepted sockets inherit both from their
// listener. A kernel that lacks an option keeps its default.
func LimitRetransmissionDelay(fd int, timeout time.Duration) {
	// By default the kernel gives up after 15 retransmissions, however short their delays are.
	if SetUserTimeout(fd, timeout) == nil {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMaxMillis, int(maxRetransmissionDelay.Milliseconds()))
	}
}

// SetUserTimeout sets TCP_USER_TIMEOUT. A timeout of 0 selects the kernel's default.
func SetUserTimeout(fd int, timeout time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}
