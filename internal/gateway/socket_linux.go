package gateway

import (
	"errors"
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The calls below never block, so they bypass the scheduler's system call
// bookkeeping, which would wake its monitor thread in every tick.

// receiveFromSocket returns 0 and no error at the end of the stream.
func receiveFromSocket(fd int, buffer []byte) (int, unix.Errno) {
	return transferBytes(unix.SYS_RECVFROM, fd, buffer, unix.MSG_DONTWAIT)
}

func sendToSocket(fd int, data []byte) (int, unix.Errno) {
	return transferBytes(unix.SYS_SENDTO, fd, data, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}

func transferBytes(call uintptr, fd int, buffer []byte, flags uintptr) (int, unix.Errno) {
	size, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), 0
}

// pollEvents fills events and returns their number. With block, it waits for one.
// The only possible error is an interruption, which yields no events.
func pollEvents(epollFD int, events []unix.EpollEvent, block bool) int {
	if block {
		count, _ := unix.EpollWait(epollFD, events, -1)
		return max(count, 0)
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epollFD), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// detach takes the socket of c away from the Go runtime's poller, which would
// otherwise wake for each packet, and directs Read and Write to transport. The
// caller closes the returned descriptor and then calls releaseSlot. On an error,
// c is closed.
func (c *acceptedConn) detach(transport io.ReadWriter) (fd int, err error) {
	raw, err := c.Conn.(*net.TCPConn).SyscallConn()
	if err == nil {
		controlErr := raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
		err = errors.Join(err, controlErr)
	}
	if err != nil {
		return 0, errors.Join(err, c.Close())
	}
	// The duplicate keeps the socket open.
	_ = c.Conn.Close()
	c.Conn, c.transport = nil, transport
	return fd, nil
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
