// Package durable changes files and directories so that the change survives a
// power cut once the call has returned.
package durable

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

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
// writes. Calls for one path must not be concurrent.
func ReplaceFile(path string, write func(io.Writer) error) error {
	temporaryPath := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".partial")
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	output := bufio.NewWriterSize(file, 256<<10)
	if err = write(output); err == nil {
		err = errors.Join(output.Flush(), file.Sync())
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return SyncDirectory(filepath.Dir(path))
}
