package durable

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// WriteOutput writes data to a path that the user named, and changes nothing but
// the content: a symbolic link, device, pipe or file descriptor is written
// through, and a file keeps its mode, owner and hard links. A new file gets mode.
//
// A regular file is replaced atomically, unless a new file cannot stand in for it.
// It is then overwritten: it has another hard link or an owner that this process
// cannot set, is a mount point, or is in a read-only directory.
func WriteOutput(path string, data []byte, mode fs.FileMode) error {
	path, err := ResolveLinks(path)
	if err != nil {
		return err
	}
	// With O_APPEND, /dev/stdout keeps what the command has already printed.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return replaceOutput(path, data, mode, nil)
	}
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if !info.Mode().IsRegular() || isDescriptorPath(path) {
		_, err := findSharedStream(file, info).Write(data)
		return errors.Join(err, file.Close())
	}
	if err := file.Close(); err != nil {
		return err
	}
	err = replaceOutput(path, data, mode, info)
	if !errors.Is(err, errHardLinked) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EBUSY) && !errors.Is(err, syscall.EROFS) {
		return err
	}
	if file, err = os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0); err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// findSharedStream returns the standard stream that is open on the same file, or
// else file. Linux gives a reopened /dev/stdout its own offset, so later output
// to the stream would overwrite what was written to file.
func findSharedStream(file *os.File, info fs.FileInfo) *os.File {
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if streamInfo, err := stream.Stat(); err == nil && os.SameFile(info, streamInfo) {
			return stream
		}
	}
	return file
}

var errHardLinked = errors.New("file has several hard links")

// replaceOutput renames a new file to path. replaced is nil if path does not exist.
func replaceOutput(path string, data []byte, mode fs.FileMode, replaced fs.FileInfo) error {
	temporary, err := createTemporaryFile(path, mode)
	if err != nil {
		return err
	}
	return commitFile(temporary, path, func(output io.Writer) error {
		if replaced != nil {
			if err := errors.Join(copyOwner(temporary, replaced), temporary.Chmod(replaced.Mode().Perm())); err != nil {
				return err
			}
		}
		_, err := output.Write(data)
		return err
	})
}

// createTemporaryFile creates a file beside path. Unlike os.CreateTemp, it applies mode and the umask.
func createTemporaryFile(path string, mode fs.FileMode) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(filepath.Dir(path), "."+rand.Text()+".partial"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		pathErr.Path = path
	}
	return file, err
}

// CheckOutput returns an error if WriteOutput could not open path. It changes
// nothing, and does not open a pipe, whose reader would take the close for the end.
func CheckOutput(path string) error {
	path, err := ResolveLinks(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		temporary, err := createTemporaryFile(path, 0o600)
		if err != nil {
			return err
		}
		return errors.Join(temporary.Close(), os.Remove(temporary.Name()))
	}
	if err != nil || info.Mode()&fs.ModeNamedPipe != 0 {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return file.Close()
}

// WriteSecret is like WriteOutput, but a regular file gets mode 0600 even if it exists.
func WriteSecret(path string, data []byte) error {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		if err := os.Chmod(path, 0o600); err != nil {
			return err
		}
	}
	return WriteOutput(path, data, 0o600)
}
