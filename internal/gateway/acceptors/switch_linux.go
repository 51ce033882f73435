package acceptors

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// Switch lets a bound socket refuse connections, and accept them again, in all of its processes.
// Meanwhile accept fails with EINVAL.
type Switch struct {
	fd int
	// lockFD is the shared memory, if there is any: closing a duplicate of the socket would release a lock on it.
	lockFD int
}

// NewSwitch takes a *net.TCPListener or a *Member. The Switch keeps the socket open until Close.
func NewSwitch(listener net.Listener) (s Switch, err error) {
	duplicate := func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }
	if member, isShared := listener.(*Member); isShared {
		duplicate(uintptr(member.socketFD))
		s.lockFD = member.memoryFD
		return s, err
	}
	raw, err := listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		return s, err
	}
	controlErr := raw.Control(duplicate)
	s.lockFD = s.fd
	return s, errors.Join(err, controlErr)
}

// SetListening has no effect if the socket is in that state.
func (s Switch) SetListening(isListening bool) error {
	if isListening {
		// The kernel lowers the backlog to net.core.somaxconn.
		return unix.Listen(s.fd, 1<<30)
	}
	// A second shutdown fails, but leaves a flag by which every later connection reads the end of
	// its input. The lock keeps another process from shutting down between the check and the call.
	if err := s.setLock(unix.F_WRLCK); err != nil {
		return err
	}
	acceptsConnections, err := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
	if err == nil && acceptsConnections != 0 {
		err = unix.Shutdown(s.fd, unix.SHUT_RD)
	}
	return errors.Join(err, s.setLock(unix.F_UNLCK))
}

func (s Switch) setLock(lockType int16) error {
	return unix.FcntlFlock(uintptr(s.lockFD), unix.F_SETLKW, &unix.Flock_t{Type: lockType})
}

// Close releases the socket.
func (s Switch) Close() error { return unix.Close(s.fd) }
