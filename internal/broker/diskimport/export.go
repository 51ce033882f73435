package diskimport

import (
	"archive/tar"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/replica/store"
)

// Export writes what an import reads of the stopped broker's directory, as a tar stream. It omits the
// files of the feed, the history and the references that were last written before since.
func Export(ctx context.Context, directory string, since time.Time, output io.Writer) error {
	lock, err := lockDisk(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	e := exporter{directory, tar.NewWriter(output)}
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
	return e.writer.Close()
}

type exporter struct {
	directory string
	writer    *tar.Writer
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
	header := &tar.Header{Name: filepath.ToSlash(name), Size: info.Size(), Mode: 0o600, ModTime: info.ModTime()}
	if err := e.writer.WriteHeader(header); err != nil {
		return err
	}
	_, err = io.Copy(e.writer, file)
	return err
}
