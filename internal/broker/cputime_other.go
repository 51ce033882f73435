//go:build !unix

package broker

import (
	"os"

	"github.com/shirou/gopsutil/v4/process"
)

// measureCPUSeconds returns the user and system time of this process.
func measureCPUSeconds() (float64, error) {
	times, err := (&process.Process{Pid: int32(os.Getpid())}).Times()
	if err != nil {
		return 0, err
	}
	return times.User + times.System, nil
}
