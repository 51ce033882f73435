//go:build unix

package durable

import (
	"io/fs"
	"os"
	"syscall"
)

// copyOwner gives file the owner of replaced. It returns errHardLinked if a rename
// would separate replaced from its other names.
func copyOwner(file *os.File, replaced fs.FileInfo) error {
	status := replaced.Sys().(*syscall.Stat_t)
	if status.Nlink > 1 {
		return errHardLinked
	}
	return file.Chown(int(status.Uid), int(status.Gid))
}
