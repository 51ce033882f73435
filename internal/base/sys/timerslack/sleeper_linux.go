package timerslack

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sleeper pauses one goroutine at a time without the process's timer slack, which
// the kernel does not apply to a timerfd.
type Sleeper struct {
	timer *os.File
	raw   syscall.RawConn
}

// NewSleeper returns a Sleeper, which the caller must close.
func NewSleeper() (*Sleeper, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("timerfd_create: %w", err)
	}
	s := &Sleeper{timer: os.NewFile(uintptr(fd), "timerfd")}
	if s.raw, err = s.timer.SyscallConn(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// SetAlarm makes Wait return after duration. It replaces the previous alarm, also
// during a Wait in another goroutine.
func (s *Sleeper) SetAlarm(duration time.Duration) {
	// A busy scheduler does not poll files, but it does check deadlines. Errors mean that s is closed.
	_ = s.timer.SetReadDeadline(time.Now().Add(duration))
	_ = s.raw.Control(func(fd uintptr) {
		// An ordinary system call would wake the runtime's monitor thread.
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(duration.Nanoseconds())}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Wait returns at the alarm, or at once if s is closed.
func (s *Sleeper) Wait() {
	// The timerfd wakes the runtime, which then finds that the deadline has passed.
	_ = s.raw.Read(func(uintptr) bool { return false })
}

// Close releases the timer.
func (s *Sleeper) Close() error { return s.timer.Close() }
