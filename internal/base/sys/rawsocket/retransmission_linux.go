package rawsocket

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tcpRTOMaxMillis is the option TCP_RTO_MAX_MS of Linux 6.15, which package unix lacks.
	tcpRTOMaxMillis = 44
	// MinRetransmissionLimit is the limit on the retransmission timeout until TCP has measured a queue.
	// A lower one multiplies the packets behind a long queue, and a higher one lets a connection
	// stall for minutes after heavy loss. See journal/bugs/K17-long-packet-queue.md.
	MinRetransmissionLimit = 16 * time.Second
	// maxRetransmissionLimit is the kernel's default and its maximum.
	maxRetransmissionLimit = 120 * time.Second
	// retransmissionBackoffFactor lets TCP double its timeout twice before the limit applies.
	retransmissionBackoffFactor = 4
)

// LimitRetransmissionDelay makes a TCP socket resume within MinRetransmissionLimit of the end
// of an outage, rather than after as long again as the outage has lasted. The socket fails
// once data has not been acknowledged for timeout. Accepted sockets inherit both from their
// listener. A kernel that lacks an option keeps its default.
func LimitRetransmissionDelay(fd int, timeout time.Duration) {
	// By default the kernel gives up after 15 retransmissions, however short their delays are.
	if SetUserTimeout(fd, timeout) == nil {
		setRetransmissionLimit(fd, MinRetransmissionLimit)
	}
}

// AdjustRetransmissionLimit keeps the limit of LimitRetransmissionDelay above the round trip that TCP
// has measured. A lower limit would repeat every segment, and the copies would keep the queue full.
// wasRaised is the result of the last call for the socket, and false at first.
func AdjustRetransmissionLimit(fd int, wasRaised bool) (isRaised bool) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return wasRaised
	}
	limit := findRetransmissionLimit(info)
	if isRaised = limit > MinRetransmissionLimit; isRaised || wasRaised {
		setRetransmissionLimit(fd, limit)
	}
	return isRaised
}

func findRetransmissionLimit(info *unix.TCPInfo) time.Duration {
	timeout := (time.Duration(info.Rtt) + 4*time.Duration(info.Rttvar)) * time.Microsecond // RFC 6298
	return min(max(retransmissionBackoffFactor*timeout, MinRetransmissionLimit), maxRetransmissionLimit)
}

func setRetransmissionLimit(fd int, limit time.Duration) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMaxMillis, int(limit.Milliseconds()))
}

// SetUserTimeout sets TCP_USER_TIMEOUT. A timeout of 0 selects the kernel's default.
func SetUserTimeout(fd int, timeout time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}
