package network

import (
	"cmp"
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
	setOtherOptions := dialer.Control
	dialer.Control = func(network, address string, socket syscall.RawConn) error {
		if setOtherOptions != nil {
			if err := setOtherOptions(network, address, socket); err != nil {
				return err
			}
		}
		var optionError error
		err := socket.Control(func(descriptor uintptr) { optionError = unix.SetsockoptInt(int(descriptor), level, option, value) })
		return cmp.Or(err, optionError)
	}
}

func limitSegmentSize(dialer *net.Dialer) {
	AddSocketOption(dialer, unix.IPPROTO_TCP, unix.TCP_MAXSEG, maxSegmentSize)
}

// countSentSegments returns 0 for a closed socket. With isClosing, it adds the segments
// that the kernel sends once the count can no longer be read: the FIN, and the
// acknowledgement of the other side's FIN if that has not arrived.
func countSentSegments(socket *net.TCPConn, isClosing bool) (count int64) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		switch count = int64(info.Segs_out); {
		case isClosing && info.State == unix.BPF_TCP_ESTABLISHED:
			count += 2
		case isClosing && info.State == unix.BPF_TCP_CLOSE_WAIT:
			count++
		}
	})
	return count
}
