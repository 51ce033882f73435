package gateway

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// polledListener accepts each connection as a polledSocket. Unlike net.TCPListener, it
// needs no system call but accept, and wakes no other thread. One goroutine may call Accept.
//
// While the driver batches accepts, new connections wait until the loop is awake anyway.
// Their handshakes then follow each other with warm caches; see journal/two-lanes.md.
type polledListener struct {
	driver  *loopDriver
	address net.Addr
	closed  chan struct{}

	mutex sync.Mutex
	// fd is -1 after Close.
	fd int
	// watched is nil or a duplicate of fd, through which each connection wakes the process.
	watched *os.File
}

// wrapListener implements driver.
func (d *loopDriver) wrapListener(listener *net.TCPListener) (net.Listener, error) {
	defer listener.Close()
	fd, err := duplicateSocket(listener)
	if err != nil {
		return nil, err
	}
	// Accepted sockets inherit the option.
	if err := unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1); err != nil {
		return nil, errors.Join(err, closeSocket(fd))
	}
	return &polledListener{driver: d, address: listener.Addr(), closed: make(chan struct{}), fd: fd}, nil
}

func (l *polledListener) Accept() (connection net.Conn, err error) {
	tryAccept := func(uintptr) bool {
		connection, err = l.acceptPending()
		return connection != nil || err != nil
	}
	for l.driver.batchesAccepts.Load() {
		if l.stopWatching(); tryAccept(0) {
			return connection, err
		}
		select {
		case <-l.driver.acceptSignal:
		case <-l.closed:
		}
	}
	raw, watchErr := l.SyscallConn()
	if watchErr != nil {
		return nil, watchErr
	}
	if raw.Read(tryAccept) != nil {
		// Without a deadline, only Close ends the wait.
		return nil, net.ErrClosed
	}
	return connection, err
}

// acceptPending returns neither a connection nor an error if none is pending.
func (l *polledListener) acceptPending() (connection net.Conn, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var fd uintptr
	var address [unix.SizeofSockaddrInet6]byte
	errno := unix.EINTR
	for errno == unix.EINTR || errno == unix.ECONNABORTED {
		size := uint32(len(address))
		fd, _, errno = unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(l.fd),
			uintptr(unsafe.Pointer(&address)), uintptr(unsafe.Pointer(&size)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	}
	switch errno {
	case 0:
		connection = l.driver.newPolledSocket(int(fd), l.address, decodeSocketAddress(address))
	case unix.EAGAIN:
	case unix.EBADF:
		err = net.ErrClosed
	default:
		err = os.NewSyscallError("accept4", errno)
	}
	return connection, err
}

// SyscallConn implements syscall.Conn. The result is valid until the driver batches accepts.
func (l *polledListener) SyscallConn() (syscall.RawConn, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.fd < 0 {
		return nil, net.ErrClosed
	}
	if l.watched == nil {
		fd, err := unix.FcntlInt(uintptr(l.fd), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return nil, os.NewSyscallError("fcntl", err)
		}
		l.watched = os.NewFile(uintptr(fd), "listener")
	}
	return l.watched.SyscallConn()
}

func (l *polledListener) stopWatching() {
	l.mutex.Lock()
	watched := l.watched
	l.watched = nil
	l.mutex.Unlock()
	// This waits for a concurrent acceptPending, and fails only if watched is nil.
	_ = watched.Close()
}

func (l *polledListener) Close() error {
	defer l.stopWatching()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	fd := l.fd
	if fd < 0 {
		return net.ErrClosed
	}
	l.fd = -1
	close(l.closed)
	return closeSocket(fd)
}

func (l *polledListener) Addr() net.Addr { return l.address }

// decodeSocketAddress reads a sockaddr_in or a sockaddr_in6, without its zone.
func decodeSocketAddress(encoded [unix.SizeofSockaddrInet6]byte) *net.TCPAddr {
	address := netip.AddrFrom16([16]byte(encoded[unsafe.Offsetof(unix.RawSockaddrInet6{}.Addr):]))
	if binary.NativeEndian.Uint16(encoded[:]) == unix.AF_INET {
		address = netip.AddrFrom4([4]byte(encoded[unsafe.Offsetof(unix.RawSockaddrInet4{}.Addr):]))
	}
	port := binary.BigEndian.Uint16(encoded[unsafe.Offsetof(unix.RawSockaddrInet4{}.Port):])
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(address, port))
}
