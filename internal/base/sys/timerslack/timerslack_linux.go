package timerslack

import (
	"fmt"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// defaultSlack is the kernel's default. Any other value was set on purpose.
const defaultSlack = 50 * time.Microsecond

// deathSignal is the signal for the parent's death. Only the main thread has it,
// and exec from another thread would lose it. Packages initialize on the main thread.
var deathSignal = getDeathSignal()

func getDeathSignal() (signal int32) {
	// After a failure, signal is 0, which means none.
	_, _, _ = unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}

func raiseSlack(slack time.Duration) error {
	// The slack belongs to a thread, and exec keeps that of the calling thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	current, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err != nil || time.Duration(current) != defaultSlack {
		return err
	}
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0); err != nil {
		return fmt.Errorf("set the timer slack to %v: %w", slack, err)
	}
	// If the kernel ignored the value, the new program would repeat this for ever.
	if current, err = unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || time.Duration(current) == defaultSlack {
		return err
	}
	if deathSignal != 0 {
		if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(deathSignal), 0, 0, 0); err != nil {
			return fmt.Errorf("keep the parent-death signal %d: %w", deathSignal, err)
		}
	}
	executable, err := os.Executable()
	if err == nil {
		err = unix.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("restart with a timer slack of %v: %w", slack, err)
}
