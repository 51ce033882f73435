package archive

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

// Export writes one state of the archive in directory as a tar stream, also while a backup runs.
func Export(ctx context.Context, directory string, output io.Writer) error {
	captured, err := captureArchive(ctx, directory, func(FileInfo) bool { return true })
	if err != nil {
		return err
	}
	defer captured.Close()
	writer := tar.NewWriter(output)
	for _, file := range captured.Files {
		header := &tar.Header{Name: file.Path, Mode: 0o600, Size: file.Size, ModTime: file.ModTime.Truncate(time.Second)}
		if err = errors.Join(ctx.Err(), writer.WriteHeader(header)); err == nil {
			_, err = io.CopyN(writer, file.Content, file.Size)
		}
		if err != nil {
			return fmt.Errorf("export %s: %w", file.Content.Name(), err)
		}
	}
	return writer.Close()
}
