package conn

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// polledListener accepts each connection as a polledSocket. Unlike net.TCPListener, it
// needs no system call but accept, and wakes no other thread.
type polledListener struct {
	net.Listener
	driver *loopDriver
	// file is a duplicate of Listener, whose own RawConn cannot wait. raw belongs to file.
	file *os.File
	raw  syscall.RawConn
}

// wrapListener implements driver.
func (d *loopDriver) wrapListener(listener *net.TCPListener) (net.Listener, error) {
	fd, err := duplicateSocket(listener)
	if err != nil {
		return nil, err
	}
	l := &polledListener{Listener: listener, driver: d, file: os.NewFile(uintptr(fd), "listener")}
	l.raw, err = l.file.SyscallConn()
	// Accepted sockets inherit both options.
	delayAcknowledgements(fd)
	if err = errors.Join(err, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)); err != nil {
		return nil, errors.Join(err, l.file.Close())
	}
	return l, nil
}

func (l *polledListener) Accept() (net.Conn, error) {
	var fd uintptr
	var errno unix.Errno
	var address [unix.SizeofSockaddrInet6]byte
	if l.raw.Read(func(listenerFD uintptr) bool {
		for errno = unix.EINTR; errno == unix.EINTR || errno == unix.ECONNABORTED; {
			size := uint32(len(address))
			fd, _, errno = unix.RawSyscall6(unix.SYS_ACCEPT4, listenerFD,
				uintptr(unsafe.Pointer(&address)), uintptr(unsafe.Pointer(&size)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		}
		return errno != unix.EAGAIN
	}) != nil {
		// Without a deadline, only Close ends the wait.
		return nil, net.ErrClosed
	}
	if errno != 0 {
		return nil, os.NewSyscallError("accept4", errno)
	}
	return l.driver.newPolledSocket(int(fd), l.Addr(), decodeSocketAddress(address)), nil
}

func (l *polledListener) Close() error { return errors.Join(l.file.Close(), l.Listener.Close()) }

// decodeSocketAddress reads a sockaddr_in or a sockaddr_in6, without its zone.
func decodeSocketAddress(encoded [unix.SizeofSockaddrInet6]byte) *net.TCPAddr {
	address := netip.AddrFrom16([16]byte(encoded[unsafe.Offsetof(unix.RawSockaddrInet6{}.Addr):]))
	if binary.NativeEndian.Uint16(encoded[:]) == unix.AF_INET {
		address = netip.AddrFrom4([4]byte(encoded[unsafe.Offsetof(unix.RawSockaddrInet4{}.Addr):]))
	}
	port := binary.BigEndian.Uint16(encoded[unsafe.Offsetof(unix.RawSockaddrInet4{}.Port):])
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(address, port))
}
