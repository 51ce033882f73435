package publish

import "golang.org/x/sys/unix"

// exchangePaths atomically swaps two paths that both exist. Some file systems cannot.
func exchangePaths(first, second string) error {
	return unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_EXCHANGE)
}
