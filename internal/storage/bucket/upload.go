package bucket

import (
	"context"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/storage/archive"
)

const (
	// transferConcurrency is the number of objects that one upload or download has in flight.
	transferConcurrency = 8
	// backgroundConcurrency replaces it for a checkpoint that runs beside tails. A checkpoint has a minute of
	// entries, and would otherwise take half of the bandwidth and the cores from the tails, which decide the lag.
	backgroundConcurrency = 2
)

// sizeLimits divides files into objects. Tests lower them.
type sizeLimits struct {
	// maxExtent bounds the memory of a transfer.
	maxExtent int64
	// minExtent is the size below which the last extent of a growing file is replaced, and not followed
	// by another. A file of an idle shard would otherwise get one object for each checkpoint, for days.
	minExtent int64
	// maxInline bounds the payload of a record. Content beyond it goes into objects, which are uploaded concurrently.
	maxInline int64
}

var defaultLimits = sizeLimits{maxExtent: 16 << 20, minExtent: 256 << 10, maxInline: 16 << 20}

// recordBuilder collects the files of one index record, and uploads those that do not go into its payload.
type recordBuilder struct {
	store  Store
	key    WriterKey
	limits sizeLimits

	files   []fileRecord
	payload []byte
	uploads []pendingUpload
}

// pendingUpload is the part of input that the extent files[fileIndex].Extents[extentIndex] must hold.
type pendingUpload struct {
	input                  io.ReaderAt
	offset                 int64
	fileIndex, extentIndex int
}

// addInline adds the content of file from offset on to the payload, or as objects if the payload is full.
func (b *recordBuilder) addInline(file archive.FileInfo, input io.ReaderAt, offset int64) error {
	entry, size := fileRecord{Path: file.Path, ModTime: file.ModTime.UnixNano(), Offset: offset}, file.Size-offset
	if int64(len(b.payload))+size > b.limits.maxInline {
		b.addExtents(entry, input, file.Size)
		return nil
	}
	content, err := readSection(input, offset, size)
	if err != nil {
		return fmt.Errorf("read %s: %w", file.Path, err)
	}
	entry.InlineSize = size
	b.files = append(b.files, entry)
	b.payload = append(b.payload, content...)
	return nil
}

// addExtents adds entry, with new extents for the bytes of input between its last extent and end.
func (b *recordBuilder) addExtents(entry fileRecord, input io.ReaderAt, end int64) {
	entry.Extents = slices.Clip(entry.Extents)
	for offset := entry.Offset + sumSizes(entry.Extents); offset < end; offset += b.limits.maxExtent {
		b.uploads = append(b.uploads, pendingUpload{input, offset, len(b.files), len(entry.Extents)})
		entry.Extents = append(entry.Extents, extent{Size: min(end-offset, b.limits.maxExtent)})
	}
	b.files = append(b.files, entry)
}

// uploadExtents writes the new objects, and completes their extents.
func (b *recordBuilder) uploadExtents(ctx context.Context, concurrency int) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, upload := range b.uploads {
		group.Go(func() error { return b.uploadExtent(groupCtx, upload) })
	}
	return group.Wait()
}

func (b *recordBuilder) uploadExtent(ctx context.Context, upload pendingUpload) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	file := &b.files[upload.fileIndex]
	part := &file.Extents[upload.extentIndex]
	content, err := readSection(upload.input, upload.offset, part.Size)
	if err != nil {
		return fmt.Errorf("read %s: %w", file.Path, err)
	}
	object, err := b.key.encryptContent(content)
	if err != nil {
		return err
	}
	part.Hash, part.ObjectSize = hashContent(object), int64(len(object))
	return b.store.Put(ctx, part.getKey(), object)
}

func readSection(input io.ReaderAt, offset, size int64) ([]byte, error) {
	content := make([]byte, size)
	_, err := io.ReadFull(io.NewSectionReader(input, offset, size), content)
	return content, err
}
