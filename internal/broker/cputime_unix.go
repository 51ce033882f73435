//go:build unix

package broker

import (
	"syscall"
	"time"
)

// measureCPUSeconds returns the user and system time of this process.
func measureCPUSeconds() (float64, error) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(), err
}
