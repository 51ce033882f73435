package acceptors

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/gateway/admission"
)

// Switch lets a bound socket refuse connections, and accept them again, in all of its processes.
// Meanwhile accept fails with EINVAL.
type Switch struct {
	fd int
	// lockFD is the shared memory, if there is any: closing a duplicate of the socket would release a lock on it.
	lockFD int
	// sinkFD belongs to the Switch if ownsSink is set, and otherwise to the Group.
	sinkFD   int
	ownsSink bool
}

// NewSwitch takes a *Member, or a *net.TCPListener, for which it opens a sink.
// The Switch keeps the socket open until Close.
func NewSwitch(listener net.Listener) (s Switch, err error) {
	duplicate := func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }
	if member, isShared := listener.(*Member); isShared {
		duplicate(uintptr(member.socketFD))
		s.lockFD, s.sinkFD = member.memoryFD, member.sinkFD
		return s, err
	}
	raw, err := listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		return s, err
	}
	controlErr := raw.Control(duplicate)
	if err := errors.Join(err, controlErr); err != nil {
		return s, err
	}
	s.lockFD, s.sinkFD, s.ownsSink = s.fd, openSink(s.fd), true
	return s, nil
}

// SetListening has no effect if the socket is in that state.
func (s Switch) SetListening(isListening bool) (err error) {
	// A second shutdown fails, but leaves a flag by which every later connection reads the end of
	// its input. The lock keeps another process from shutting down between the check and the call.
	// It also keeps the order in which the socket and its sink start and stop.
	if err := s.setLock(unix.F_WRLCK); err != nil {
		return err
	}
	if isListening {
		err = s.resumeListeners()
	} else {
		err = shutDownListeners(s.sinkFD, s.fd)
	}
	return errors.Join(err, s.setLock(unix.F_UNLCK))
}

func (s Switch) resumeListeners() error {
	// The kernel lowers the backlog to net.core.somaxconn.
	if err := unix.Listen(s.fd, 1<<30); err != nil || s.sinkFD == noSinkFD || admission.IsListening(s.sinkFD) {
		return err
	}
	return admission.ResumeSink(s.fd, s.sinkFD)
}

func (s Switch) setLock(lockType int16) error {
	return unix.FcntlFlock(uintptr(s.lockFD), unix.F_SETLKW, &unix.Flock_t{Type: lockType})
}

// Close releases the socket. If the Switch owns the sink, it first stops the socket, which would
// otherwise receive the SYNs that admission.DrainAcceptQueue has kept from it.
func (s Switch) Close() (err error) {
	if s.ownsSink && s.sinkFD != noSinkFD {
		err = errors.Join(shutDownListeners(s.fd), unix.Close(s.sinkFD))
	}
	return errors.Join(err, unix.Close(s.fd))
}
