//go:build unix

package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// lockForReading takes a shared lock of the kind that vfs.FS.Lock takes exclusively. That call would truncate the file.
func lockForReading(file *os.File) error {
	return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
}
