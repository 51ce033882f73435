//go:build unix

package filelimit

import (
	"fmt"
	"math"
	"syscall"
)

// Read returns the open-file limit, which the Go runtime has raised as
// far as the system permits.
func Read() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the open-file limit: %w", err)
	}
	return int(min(limit.Cur, math.MaxInt32)), nil
}
