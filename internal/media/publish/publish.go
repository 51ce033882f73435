// Package publish builds the signed manifest of an existing HLS or DASH title, and
// installs the title on the bundled origin. It never changes the title's files.
package publish

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/manifest"
)

// maxHashWorkers is enough for the fastest disks: a core hashes 1 to 2 GB/s.
const maxHashWorkers = 8

// Publication is a title whose manifest has been written.
type Publication struct {
	Name string
	// Entries lists the top playlists and MPDs. The manifest names the first.
	Entries []string
	Tracks  []manifest.Track
	// Number is the manifest's publication number.
	Number uint64

	layout        *Layout
	manifestPaths []string
}

// Sign hashes the title and writes its manifest into the title's directory.
// reportProgress receives each number of bytes hashed.
func (l *Layout) Sign(ctx context.Context, name string, privateKey ed25519.PrivateKey, reportProgress func(byteCount int64)) (*Publication, error) {
	publication := &Publication{Name: name, Entries: l.entries, layout: l}
	writeFile := func(path string, data []byte) error {
		publication.manifestPaths = append(publication.manifestPaths, path)
		return l.directory.writeFile(path, data)
	}
	builder, err := manifest.NewBuilder(name, l.entries[0], writeFile)
	if err != nil {
		return nil, err
	}
	buffers := make([][manifest.ChunkSize]byte, min(runtime.GOMAXPROCS(0), maxHashWorkers))
	for _, track := range l.tracks {
		if err := builder.StartTrack(track.name, track.kind, track.premium); err != nil {
			return nil, err
		}
		for batch := range l.splitTrack(track) {
			if err := l.hashChunks(ctx, batch, buffers); err != nil {
				return nil, err
			}
			var byteCount int64
			for _, chunk := range batch {
				if err := builder.AddChunk(chunk); err != nil {
					return nil, err
				}
				byteCount += int64(chunk.Size)
			}
			reportProgress(byteCount)
		}
		if track.name == auxiliaryTrackName {
			if err := l.writeKeyTables(builder, writeFile); err != nil {
				return nil, err
			}
		}
	}
	// The clock orders publications from different machines, and the earlier number covers a clock that is behind.
	publication.Number = max(l.readPublicationNumber(name)+1, uint64(max(time.Now().UnixMilli(), 0)))
	builder.SetPublicationNumber(publication.Number)
	if publication.Tracks, err = builder.Finish(privateKey); err != nil {
		return nil, err
	}
	return publication, nil
}

// readPublicationNumber returns the higher number of the manifests in the title's directory and on the origin, or 0.
func (l *Layout) readPublicationNumber(name string) (number uint64) {
	directories := []titleDirectory{l.directory}
	if installed, err := resolveRealPath(filepath.Join(l.originDirectory, name)); err == nil && l.originDirectory != "" {
		directories = append(directories, titleDirectory(installed))
	}
	for _, directory := range directories {
		if data, err := directory.readText(manifest.RootPath); err == nil {
			number = max(number, manifest.ReadPublicationNumber(data))
		}
	}
	return number
}

// splitTrack yields the track's chunks, without hashes, in batches of at most a
// page. A span is cut into equal chunks, so that none is a tiny remainder.
func (l *Layout) splitTrack(track *trackLayout) iter.Seq[[]manifest.Chunk] {
	return func(yield func([]manifest.Chunk) bool) {
		batch := make([]manifest.Chunk, 0, manifest.PageLength)
		for _, span := range track.spans {
			chunkCount := (span.size + manifest.ChunkSize - 1) / manifest.ChunkSize
			chunkSize := (span.size + chunkCount - 1) / chunkCount
			for index := range chunkCount {
				batch = append(batch, manifest.Chunk{
					Path: span.path, FileSize: l.fileSizes[span.path],
					Offset: span.offset + index*chunkSize, Size: int(min(chunkSize, span.size-index*chunkSize)),
					Start: span.start, Duration: span.duration,
				})
				if len(batch) == cap(batch) {
					if !yield(batch) {
						return
					}
					batch = batch[:0]
				}
			}
		}
		yield(batch)
	}
}

// hashChunks sets the hash of each chunk. Each buffer's worker reads one
// contiguous part of chunks, which keeps the system's read-ahead effective.
func (l *Layout) hashChunks(ctx context.Context, chunks []manifest.Chunk, buffers [][manifest.ChunkSize]byte) error {
	group, ctx := errgroup.WithContext(ctx)
	for worker := range buffers {
		part := chunks[len(chunks)*worker/len(buffers) : len(chunks)*(worker+1)/len(buffers)]
		group.Go(func() (err error) {
			for len(part) > 0 && err == nil {
				part, err = l.hashFirstFile(ctx, part, buffers[worker][:])
			}
			return err
		})
	}
	return group.Wait()
}

// hashFirstFile hashes the leading chunks that are in one file, and returns the rest.
func (l *Layout) hashFirstFile(ctx context.Context, chunks []manifest.Chunk, buffer []byte) ([]manifest.Chunk, error) {
	path := chunks[0].Path
	file, err := l.directory.openFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for ; len(chunks) > 0 && chunks[0].Path == path; chunks = chunks[1:] {
		data := buffer[:chunks[0].Size]
		size, err := file.ReadAt(data, chunks[0].Offset)
		if errors.Is(err, io.EOF) {
			err = fmt.Errorf("%s was truncated to %d bytes while it was being published", path, chunks[0].Offset+int64(size))
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		chunks[0].Hash = sha256.Sum256(data)
	}
	return chunks, nil
}
