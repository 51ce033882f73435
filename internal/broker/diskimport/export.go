package diskimport

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/replica/store"
)

// A tar stream that ends early can look like the disk at an earlier time, which would then count towards a majority.
// So an export starts and ends with a file, and both hold the same random text.
const (
	exportStartName = "export-start"
	exportEndName   = "export-end"
)

// checkExportFinished fails if directory holds a part of the output of Export.
func checkExportFinished(directory string) error {
	start, err := os.ReadFile(filepath.Join(directory, exportStartName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if end, err := os.ReadFile(filepath.Join(directory, exportEndName)); err != nil || !bytes.Equal(start, end) {
		return fmt.Errorf("%s is an incomplete copy; run `chunkpay export-disk` again", directory)
	}
	return nil
}

// Export writes what an import reads of the stopped broker's directory, as a tar stream. It omits the
// files of the feed, the history and the references that were last written before since.
func Export(ctx context.Context, directory string, since time.Time, output io.Writer) error {
	lock, err := lockDisk(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	e := exporter{directory, tar.NewWriter(output)}
	marker := rand.Text()
	if err := e.writeText(exportStartName, marker); err != nil {
		return err
	}
	for _, name := range store.ListLogDirectories() {
		if err := e.writeFiles(ctx, filepath.Join(directory, name), time.Time{}); err != nil {
			return err
		}
	}
	shardDirectories, err := shardstate.ListShardDirectories(directory)
	if err != nil {
		return err
	}
	for _, path := range shardDirectories {
		if err := e.writeFiles(ctx, path, since); err != nil {
			return err
		}
	}
	return errors.Join(e.writeText(exportEndName, marker), e.writer.Close())
}

type exporter struct {
	directory string
	writer    *tar.Writer
}

func (e exporter) writeText(name, text string) error {
	if err := e.writer.WriteHeader(&tar.Header{Name: name, Size: int64(len(text)), Mode: 0o600, ModTime: time.Unix(0, 0)}); err != nil {
		return err
	}
	_, err := io.WriteString(e.writer, text)
	return err
}

// writeFiles writes the regular files in the directory at path.
func (e exporter) writeFiles(ctx context.Context, path string, since time.Time) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil && info.Mode().IsRegular() && !info.ModTime().Before(since) {
			err = e.writeFile(filepath.Join(path, entry.Name()), info)
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (e exporter) writeFile(path string, info fs.FileInfo) error {
	name, err := filepath.Rel(e.directory, path)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	header := &tar.Header{Name: filepath.ToSlash(name), Size: info.Size(), Mode: 0o600, ModTime: info.ModTime().Truncate(time.Second)}
	if err := e.writer.WriteHeader(header); err != nil {
		return err
	}
	_, err = io.Copy(e.writer, file)
	return err
}
