package store

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

const (
	snapshotBufferSize = 256 << 10
	// snapshotSyncSize starts write-back as the file grows, so that the final
	// sync does not hold up the log's syncs.
	snapshotSyncSize = 1 << 20
)

func formatSnapshotName(file core.SnapshotFile) string { return fmt.Sprintf("%016x", file.ID) }

func (s *Store) getSnapshotPath(file core.SnapshotFile) string {
	return s.joinPath(snapshotsName, formatSnapshotName(file))
}

// checksumWriter measures and hashes what passes through it.
type checksumWriter struct {
	output io.Writer
	hasher xxh3.Hasher
	size   uint64
}

func (w *checksumWriter) Write(data []byte) (int, error) {
	_, _ = w.hasher.Write(data) // never fails
	w.size += uint64(len(data))
	return w.output.Write(data)
}

// failedWriter fails every write.
type failedWriter struct{ err error }

func (w failedWriter) Write([]byte) (int, error) { return 0, w.err }

// SaveSnapshot stores the output of source in a new, synced file. It calls
// source.WriteTo exactly once, even on failure, which releases a state
// machine's view.
func (s *Store) SaveSnapshot(source io.WriterTo) (core.SnapshotFile, error) {
	result := core.SnapshotFile{ID: rand.Uint64() | 1}
	file, err := s.options.FS.Create(s.getSnapshotPath(result), vfs.WriteCategoryUnspecified)
	if err != nil {
		_, _ = source.WriteTo(failedWriter{err}) // returns err
		return core.SnapshotFile{}, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: snapshotSyncSize})
	output := &checksumWriter{output: file}
	buffered := bufio.NewWriterSize(output, snapshotBufferSize)
	if _, err = source.WriteTo(buffered); err == nil {
		err = errors.Join(buffered.Flush(), file.Sync(), s.syncDirectory(s.joinPath(snapshotsName)))
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return core.SnapshotFile{}, errors.Join(err, s.RemoveSnapshot(result))
	}
	result.Size, result.Checksum = output.size, output.hasher.Sum64()
	return result, nil
}

// ReadSnapshot verifies the whole of file, and only then passes it to consume.
// A failed verification returns core.ErrCorruptSnapshot.
func (s *Store) ReadSnapshot(file core.SnapshotFile, consume func(io.Reader) error) error {
	input, err := s.options.FS.Open(s.getSnapshotPath(file))
	if err != nil {
		return fmt.Errorf("%w: %w", core.ErrCorruptSnapshot, err)
	}
	defer func() { _ = input.Close() }() // the file was only read
	measured := &checksumWriter{output: io.Discard}
	if _, err := io.CopyBuffer(measured, io.NewSectionReader(input, 0, int64(file.Size)), make([]byte, snapshotBufferSize)); err != nil {
		return fmt.Errorf("%w: %w", core.ErrCorruptSnapshot, err)
	}
	if measured.size != file.Size || measured.hasher.Sum64() != file.Checksum {
		return fmt.Errorf("%w: %s has %d bytes with checksum %x, expected %d bytes with checksum %x",
			core.ErrCorruptSnapshot, s.getSnapshotPath(file), measured.size, measured.hasher.Sum64(), file.Size, file.Checksum)
	}
	return consume(bufio.NewReaderSize(io.NewSectionReader(input, 0, int64(file.Size)), snapshotBufferSize))
}

// RemoveSnapshot deletes file.
func (s *Store) RemoveSnapshot(file core.SnapshotFile) error {
	return s.options.FS.Remove(s.getSnapshotPath(file))
}

// removeUnusedSnapshots deletes the files that a crash left behind. Without a
// log nothing identifies them, and they stay until the next start.
func (s *Store) removeUnusedSnapshots() error {
	names, err := s.options.FS.List(s.joinPath(snapshotsName))
	if err != nil || len(s.content.Groups) == 0 {
		return err
	}
	used := map[string]bool{}
	for _, group := range s.content.Groups {
		used[formatSnapshotName(group.State.Replica.Snapshot.File)] = true
	}
	for _, name := range names {
		if !used[name] {
			err = errors.Join(err, s.options.FS.Remove(s.joinPath(snapshotsName, name)))
		}
	}
	return err
}
