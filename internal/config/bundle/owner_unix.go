//go:build unix

package bundle

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// copyOwner gives tree the owner of source, if this process runs as root.
func copyOwner(source, tree string) error {
	info, err := os.Stat(source)
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	return filepath.WalkDir(tree, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return os.Lchown(path, int(owner.Uid), int(owner.Gid))
	})
}
