package network

import (
	"cmp"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// CanCountSegments reports whether the kernel counts the segments of a socket.
	CanCountSegments = true
	// maxSegmentSize leaves 1,448 bytes of payload beside the timestamp option.
	maxSegmentSize = 1460
)

// AddSocketOption makes dialer set an integer option on each socket, after its other options.
func AddSocketOption(dialer *net.Dialer, level, option, value int) {
	addControl(dialer, func(socket syscall.RawConn) error {
		var optionError error
		err := socket.Control(func(descriptor uintptr) { optionError = unix.SetsockoptInt(int(descriptor), level, option, value) })
		return cmp.Or(err, optionError)
	})
}

func limitSegmentSize(dialer *net.Dialer) {
	AddSocketOption(dialer, unix.IPPROTO_TCP, unix.TCP_MAXSEG, maxSegmentSize)
}

// countSegments returns 0 for a closed socket. With isClosing, it adds the segments that follow once the
// counts can no longer be read: the FIN and its acknowledgement. If the other side's FIN has not arrived,
// that acknowledgement carries it, and is acknowledged in turn.
func countSegments(socket syscall.RawConn, isClosing bool) (counts Segments) {
	_ = socket.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		counts = Segments{int64(info.Segs_out), int64(info.Segs_in)}
		switch {
		case isClosing && info.State == unix.BPF_TCP_ESTABLISHED:
			counts = Segments{counts.SentCount + 2, counts.ReceivedCount + 1}
		case isClosing && info.State == unix.BPF_TCP_CLOSE_WAIT:
			counts = Segments{counts.SentCount + 1, counts.ReceivedCount + 1}
		}
	})
	return counts
}

// countFailedDial returns the least segments of a dial that ended with err: its SYN, and the reset of a refusal.
func countFailedDial(err error) Segments {
	if errors.Is(err, unix.ECONNREFUSED) {
		return Segments{SentCount: 1, ReceivedCount: 1}
	}
	return Segments{SentCount: 1}
}
