package conn

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller is an epoll instance that the Go runtime watches only during waitForEvents,
// so that packets do not wake the process at other times.
type poller struct {
	// mutex orders close and watchSocket, which a handshake may call after the loop has ended.
	mutex   sync.Mutex
	epollFD int
	// wakeFD is an eventfd in the epoll set.
	wakeFD int
}

func newPoller() (*poller, error) {
	p := new(poller)
	var err error
	if p.epollFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, fmt.Errorf("epoll_create1: %w", err)
	}
	if p.wakeFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, errors.Join(fmt.Errorf("eventfd: %w", err), unix.Close(p.epollFD))
	}
	// Every write to an eventfd is a new edge, so it never has to be read. The runtime
	// polls only non-blocking files.
	if err := errors.Join(p.watchSocket(unix.EPOLL_CTL_ADD, p.wakeFD, unix.EPOLLIN|unix.EPOLLET), unix.SetNonblock(p.epollFD, true)); err != nil {
		return nil, errors.Join(fmt.Errorf("configure epoll: %w", err), p.close())
	}
	return p, nil
}

func (p *poller) close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := errors.Join(unix.Close(p.epollFD), unix.Close(p.wakeFD))
	p.epollFD = -1
	return err
}

func (p *poller) watchSocket(operation, fd int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(fd)}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.epollFD), uintptr(operation), uintptr(fd), uintptr(unsafe.Pointer(&event)), 0, 0)
	return convertErrno(errno)
}

// wake causes an event.
func (p *poller) wake() {
	// This fails only after 2^64 - 1 writes.
	_, _ = unix.Write(p.wakeFD, binary.NativeEndian.AppendUint64(nil, 1))
}

// pollEvents returns the pending events in buffer, without blocking.
func (p *poller) pollEvents(buffer []unix.EpollEvent) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epollFD), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		// The only possible error is an interruption.
		return nil
	}
	return buffer[:count]
}

// waitForEvents is pollEvents, but waits for at least one event. Blocking in
// epoll_wait instead would stall all other goroutines of a process with one thread,
// until the runtime's monitor notices.
func (p *poller) waitForEvents(buffer []unix.EpollEvent) (events []unix.EpollEvent, err error) {
	fd, err := unix.FcntlInt(uintptr(p.epollFD), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "epoll")
	defer file.Close()
	raw, err := file.SyscallConn()
	if err == nil {
		err = raw.Read(func(uintptr) bool {
			events = p.pollEvents(buffer)
			return len(events) > 0
		})
	}
	return events, err
}
