package acceptors

import (
	"errors"
	"fmt"
	"net"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hostClockOrigin is the time at which the host's monotonic clock was 0.
var hostClockOrigin = func() time.Time {
	var elapsed unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &elapsed) // Every kernel has this clock.
	return time.Now().Add(-time.Duration(elapsed.Nano()))
}()

// readHostClock returns the same value in every process, without a system call.
func readHostClock() time.Duration { return time.Since(hostClockOrigin) }

func createElection() (*os.File, *election, error) {
	fd, err := unix.MemfdCreate("acceptors", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, nil, fmt.Errorf("memfd_create: %w", err)
	}
	file := os.NewFile(uintptr(fd), "acceptors")
	if err := file.Truncate(int64(unsafe.Sizeof(election{}))); err != nil {
		return file, nil, err
	}
	shared, err := mapElection(fd)
	return file, shared, err
}

// mapElection returns a mapping that lasts as long as the process.
func mapElection(fd int) (*election, error) {
	memory, err := unix.Mmap(fd, 0, int(unsafe.Sizeof(election{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the shared memory of descriptor %d: %w", fd, err)
	}
	return (*election)(unsafe.Pointer(&memory[0])), nil
}

// duplicateListener returns a file that the Go runtime does not poll, so that new
// connections do not wake this process.
func duplicateListener(listener *net.TCPListener) (file *os.File, err error) {
	raw, err := listener.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := raw.Control(func(original uintptr) {
		var fd int
		if fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0); err == nil {
			// NewFile polls only a descriptor that is already non-blocking.
			err = unix.SetNonblock(fd, false)
			file = os.NewFile(uintptr(fd), "listener")
			err = errors.Join(err, unix.SetNonblock(fd, true))
		}
	})
	return file, errors.Join(err, controlErr)
}

// openListener returns a duplicate of socketFD.
func openListener(socketFD int) (*net.TCPListener, error) {
	fd, err := unix.FcntlInt(uintptr(socketFD), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("duplicate descriptor %d: %w", socketFD, err)
	}
	file := os.NewFile(uintptr(fd), "listener")
	defer file.Close()
	listener, err := net.FileListener(file)
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}

func closeDescriptor(fd int) error { return unix.Close(fd) }
