package publish

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Install copies the title to originDirectory/Name, replacing an earlier version
// only once the copy is complete. reportProgress receives each number of bytes copied.
func (p *Publication) Install(ctx context.Context, originDirectory string, reportProgress func(byteCount int64)) error {
	if err := os.MkdirAll(originDirectory, 0o755); err != nil {
		return err
	}
	destination := filepath.Join(originDirectory, p.Name)
	if isInPlace, err := p.checkDestination(destination); err != nil || isInPlace {
		return err
	}
	// The origin does not serve a name that starts with a dot.
	workDirectory, err := os.MkdirTemp(originDirectory, ".install-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(workDirectory)
	staged, replaced := filepath.Join(workDirectory, "new"), filepath.Join(workDirectory, "old")
	for _, path := range p.listFiles() {
		byteCount, err := copyFile(p.layout.resolvePath(path), filepath.Join(staged, filepath.FromSlash(path)))
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		reportProgress(byteCount)
	}
	if err := os.Rename(destination, replaced); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Rename(staged, destination)
}

// checkDestination reports whether the title's directory is destination itself.
// It refuses a directory below destination, which Install would delete.
func (p *Publication) checkDestination(destination string) (isInPlace bool, err error) {
	source, err := resolveRealPath(p.layout.directory)
	if err != nil {
		return false, err
	}
	destination, err = resolveRealPath(destination)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err == nil && strings.HasPrefix(source, destination+string(filepath.Separator)) {
		err = fmt.Errorf("title directory %s is inside %s, which publishing replaces", source, destination)
	}
	return source == destination, err
}

func resolveRealPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

func copyFile(sourcePath, destinationPath string) (int64, error) {
	source, err := os.Open(sourcePath)
	if err != nil {
		return 0, err
	}
	defer source.Close()
	if err := os.MkdirAll(filepath.Dir(destinationPath), 0o755); err != nil {
		return 0, err
	}
	destination, err := os.Create(destinationPath)
	if err != nil {
		return 0, err
	}
	byteCount, err := io.Copy(destination, source)
	return byteCount, errors.Join(err, destination.Close())
}
