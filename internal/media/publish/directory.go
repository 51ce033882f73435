package publish

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/manifest"
)

// titleDirectory is the real path of a title's directory. Its methods
// refuse a symbolic link that leaves the directory, whose target would become public.
type titleDirectory string

func resolveRealPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// resolvePath returns the real path of an existing file of the title.
func (d titleDirectory) resolvePath(titlePath string) (string, error) {
	realPath, err := filepath.EvalSymlinks(filepath.Join(string(d), filepath.FromSlash(titlePath)))
	if errors.Is(err, fs.ErrNotExist) {
		return "", missingError{titlePath, d}
	}
	if err != nil {
		return "", err
	}
	if relativePath, err := filepath.Rel(string(d), realPath); err != nil || !filepath.IsLocal(relativePath) {
		return "", fmt.Errorf("%s is a symbolic link to %s, outside the title; copy or hard-link the file into %s", titlePath, realPath, d)
	}
	return realPath, nil
}

type missingError struct {
	path      string
	directory titleDirectory
}

func (e missingError) Error() string {
	return fmt.Sprintf("%s is missing from %s", e.path, e.directory)
}
func (e missingError) Unwrap() error { return fs.ErrNotExist }

// measureFile returns the size of a regular file that is not empty.
func (d titleDirectory) measureFile(titlePath string) (int64, error) {
	realPath, err := d.resolvePath(titlePath)
	if err != nil {
		return 0, err
	}
	info, err := os.Stat(realPath)
	if err != nil {
		return 0, err
	}
	if !info.Mode().IsRegular() || info.Size() == 0 {
		return 0, fmt.Errorf("%s is empty or is not a regular file", titlePath)
	}
	return info.Size(), nil
}

func (d titleDirectory) openFile(titlePath string) (*os.File, error) {
	realPath, err := d.resolvePath(titlePath)
	if err != nil {
		return nil, err
	}
	return os.Open(realPath)
}

// readText returns a playlist or a similar file. A result above manifest.MaxPlaylistSize is truncated.
func (d titleDirectory) readText(titlePath string) ([]byte, error) {
	// Opening a pipe would block.
	if _, err := d.measureFile(titlePath); err != nil {
		return nil, err
	}
	file, err := d.openFile(titlePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, manifest.MaxPlaylistSize+1))
}

// writeFile replaces a file of the manifest atomically, so that an origin that
// serves the directory never sends part of it.
func (d titleDirectory) writeFile(titlePath string, data []byte) error {
	filePath := filepath.Join(string(d), filepath.FromSlash(titlePath))
	for _, path := range []string{filepath.Dir(filePath), filePath} {
		if target, err := os.Readlink(path); err == nil {
			return fmt.Errorf("%s is a symbolic link to %s, which publishing would overwrite; remove the link", path, target)
		}
	}
	if err := os.MkdirAll(filepath.Dir(filePath), 0o755); err != nil {
		return err
	}
	return durable.WriteOutput(filePath, data, 0o644)
}
