// Package durable changes files and directories so that the change survives a
// power cut once the call has returned.
package durable

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// ErrUnwritten marks the failed read of a file that may be waiting in memory for a disk that
// accepts it. It does not show that the file is lost.
var ErrUnwritten = errors.New("the file may not be written yet")

// SyncDirectory makes the creation, renaming and removal of files in directory durable.
func SyncDirectory(directory string) error {
	if runtime.GOOS == "windows" {
		// Windows cannot sync a directory.
		return nil
	}
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// MakeDirectory creates directory and its missing parents, with mode 0700.
func MakeDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(directory)
	if err := MakeDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDirectory(parent)
}

// ReplaceFile replaces path, atomically and with mode 0600, by what write
// writes. If path is a symbolic link, its target is replaced. Calls for one path
// must not be concurrent.
func ReplaceFile(path string, write func(io.Writer) error) error {
	path, err := ResolveLinks(path)
	if err != nil {
		return err
	}
	// A crash may have left the temporary file, with any mode.
	temporaryPath := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".partial")
	if err := os.Remove(temporaryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return commitFile(file, path, write)
}

// commitFile fills, syncs and closes the temporary file, and renames it to path.
// After a failure it removes the temporary file.
func commitFile(temporary *os.File, path string, write func(io.Writer) error) error {
	output := bufio.NewWriterSize(temporary, 256<<10)
	err := write(output)
	if err == nil {
		err = errors.Join(output.Flush(), temporary.Sync())
	}
	if err = errors.Join(err, temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	return SyncDirectory(filepath.Dir(path))
}

// maxLinkCount is the limit of Linux on the symbolic links in one path.
const maxLinkCount = 40

// ResolveLinks returns the path of the file that a write to path would change.
// Unlike filepath.EvalSymlinks, it accepts a file that does not exist yet. It stops
// at a name of an open file descriptor, such as /dev/fd/1.
func ResolveLinks(path string) (string, error) {
	for range maxLinkCount {
		// filepath.Dir would remove "link/..", which is not the same directory.
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(directory + ".")
		if err != nil {
			return "", err
		}
		path = filepath.Join(directory, name)
		target, err := os.Readlink(path)
		if err != nil || isDescriptorPath(path) {
			return path, nil
		}
		if path = target; !filepath.IsAbs(target) {
			path = directory + string(filepath.Separator) + target
		}
	}
	return "", fmt.Errorf("%s is behind more than %d symbolic links", path, maxLinkCount)
}

func isDescriptorPath(path string) bool {
	return strings.HasPrefix(path, "/proc/") || strings.HasPrefix(path, "/dev/fd/")
}
