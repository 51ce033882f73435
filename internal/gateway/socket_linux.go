package gateway

import (
	"errors"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/tlsrecord"
)

const sendFlags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL

// The calls below never block, so they bypass the scheduler's system call
// bookkeeping, which would wake its monitor thread in every tick.

// receiveFromSocket returns 0 and no error at the end of the stream.
func receiveFromSocket(fd int, buffer []byte) (int, unix.Errno) {
	return transferBytes(unix.SYS_RECVFROM, fd, buffer, unix.MSG_DONTWAIT)
}

func sendToSocket(fd int, data []byte) (int, unix.Errno) {
	return transferBytes(unix.SYS_SENDTO, fd, data, sendFlags)
}

func transferBytes(call uintptr, fd int, buffer []byte, flags uintptr) (int, unix.Errno) {
	size, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), 0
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
func waitForClientHello(socket *net.TCPConn, block bool) bool {
	var header [tlsrecord.HelloHeaderSize]byte
	return peekInput(socket, header[:], block, func(fd int, input []byte) bool {
		// Without a whole header, FindHelloSize understates the size.
		availableSize := len(input)
		if availableSize == len(header) {
			availableSize, _ = unix.IoctlGetInt(fd, unix.SIOCINQ)
		}
		return availableSize >= tlsrecord.FindHelloSize(input)
	})
}

// configureListener delays accept until the ClientHello has arrived, which saves
// one wake-up per connection.
func configureListener(_, _ string, raw syscall.RawConn) (err error) {
	const deferSeconds = 1
	controlErr := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, deferSeconds)
	})
	return errors.Join(err, controlErr)
}

func sharePort(raw syscall.RawConn) (err error) {
	controlErr := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	return errors.Join(err, controlErr)
}

// peekInput passes the start of the unread input to inspect, and reports whether that
// has returned true. With block, it repeats that for more input until the read deadline.
func peekInput(socket *net.TCPConn, buffer []byte, block bool, inspect func(fd int, input []byte) bool) (accepted bool) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	// After an error, accepted is false.
	_ = raw.Read(func(fd uintptr) bool {
		size, errno := transferBytes(unix.SYS_RECVFROM, int(fd), buffer, unix.MSG_DONTWAIT|unix.MSG_PEEK)
		if size == 0 && errno != unix.EAGAIN {
			return true
		}
		accepted = inspect(int(fd), buffer[:size])
		return accepted || !block
	})
	return accepted
}
