package conn

import (
	"errors"
	"math"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/base/sys/rawsocket"
	"github.com/novellastream/chunkpay/internal/gateway/tlsrecord"
	"github.com/novellastream/chunkpay/protocol"
)

// Like package rawsocket, the next six functions bypass the scheduler, since they never block.

func closeSocket(fd int) error {
	_, _, errno := unix.RawSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0)
	return convertErrno(errno)
}

// shutDownSocket sends the pending output with a FIN, and discards the unread input. With unread input,
// close would send a reset in place of that output. After a failure, nothing can be delivered anyway.
func shutDownSocket(fd int) {
	_, _, _ = unix.RawSyscall(unix.SYS_SHUTDOWN, uintptr(fd), unix.SHUT_WR, 0)
	// With MSG_TRUNC, TCP needs no buffer.
	_, _, _ = unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), 0, math.MaxInt32, unix.MSG_TRUNC|unix.MSG_DONTWAIT, 0, 0)
}

// setResetOnClose decides whether the end of the descriptor, also by a crash of the process, sends one reset.
// After a failure, it sends a FIN, which is the default.
func setResetOnClose(fd int, isEnabled bool) {
	var linger unix.Linger
	if isEnabled {
		linger.Onoff = 1
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_LINGER, uintptr(unsafe.Pointer(&linger)), unsafe.Sizeof(linger), 0)
}

// delayAcknowledgements lets the next reply carry the acknowledgement of its request. After a pause, Linux
// would acknowledge each segment at once. The setting ends when a reply takes longer than 40 ms.
// A failure costs only that packet.
func delayAcknowledgements(fd int) {
	var isQuick int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
}

// hasUnacknowledgedOutput returns true after an error.
func hasUnacknowledgedOutput(fd int) bool {
	var size int32
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCOUTQ, uintptr(unsafe.Pointer(&size)))
	return errno != 0 || size > 0
}

// countUnreadBytes returns 0 after an error.
func countUnreadBytes(fd int) int {
	var size int32
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCINQ, uintptr(unsafe.Pointer(&size)))
	return int(size)
}

func convertErrno(errno unix.Errno) error {
	if errno != 0 {
		return errno
	}
	return nil
}

// duplicateSocket returns a new descriptor of socket. Once socket is closed, the Go
// runtime's poller, which would wake for each packet, no longer watches it.
func duplicateSocket(socket syscall.Conn) (fd int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(err, controlErr)
}

// waitForClientHello reports whether the first message of socket has arrived in full, and
// reads none of it. With block, it waits for that until the read deadline.
func waitForClientHello(socket net.Conn, block bool) bool {
	var header [tlsrecord.HelloHeaderSize]byte
	return peekInput(socket, header[:], block, func(fd int, input []byte) bool {
		// Without a whole header, FindHelloSize understates the size.
		availableSize := len(input)
		if availableSize == len(header) {
			availableSize = countUnreadBytes(fd)
		}
		return availableSize >= tlsrecord.FindHelloSize(input)
	})
}

// ConfigureListener delays accept until the ClientHello has arrived, which saves
// one wake-up per connection, bounds the packets of a dial, and lets connections outlast congestion.
func ConfigureListener(_, _ string, raw syscall.RawConn) (err error) {
	// Behind a long queue, each copy of a SYN-ACK causes a reset. Clients count on this limit.
	const deferSeconds, synAckRetryCount = 1, 2
	controlErr := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, deferSeconds)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_SYNCNT, synAckRetryCount) // A kernel that lacks it keeps its default.
		rawsocket.LimitRetransmissionDelay(int(fd), protocol.CongestedIdleTimeout)
	})
	return errors.Join(err, controlErr)
}

// peekInput passes the start of the unread input to inspect, and reports whether that
// has returned true. With block, it repeats that for more input until the read deadline.
// A polledSocket never blocks.
func peekInput(socket net.Conn, buffer []byte, block bool, inspect func(fd int, input []byte) bool) (accepted bool) {
	peek := func(fd int) (isFinal bool) {
		size, errno := rawsocket.Receive(fd, buffer, unix.MSG_PEEK)
		if size == 0 && errno != unix.EAGAIN {
			return true
		}
		accepted = inspect(fd, buffer[:size])
		return accepted || !block
	}
	if polled, isPolled := socket.(*polledSocket); isPolled {
		polled.useDescriptor(func(fd int) { peek(fd) })
	} else if raw, err := socket.(syscall.Conn).SyscallConn(); err == nil {
		// After an error, accepted is false.
		_ = raw.Read(func(fd uintptr) bool { return peek(int(fd)) })
	}
	return accepted
}

// hasPeerClosed reports whether a FIN or a reset follows the unread input of socket.
func hasPeerClosed(socket net.Conn) bool {
	_, isPolled := socket.(*polledSocket)
	if _, hasDescriptor := socket.(syscall.Conn); !isPolled && !hasDescriptor {
		return false
	}
	return peekInput(socket, make([]byte, 1), false, func(fd int, _ []byte) bool {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0) // An error gives -1.
		return readyCount > 0
	})
}
