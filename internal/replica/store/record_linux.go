package store

import "golang.org/x/sys/unix"

// isInMemory reports whether path is on a file system that a reboot empties.
func isInMemory(path string) (bool, error) {
	var status unix.Statfs_t
	err := unix.Statfs(path, &status)
	return uint32(status.Type) == unix.TMPFS_MAGIC || uint32(status.Type) == unix.RAMFS_MAGIC, err
}
