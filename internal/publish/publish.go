// Package publish builds the signed manifest of an existing HLS title, and
// installs the title on the bundled origin. It never changes the title's files.
package publish

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/manifest"
)

// maxHashWorkers is enough for the fastest disks: a core hashes 1 to 2 GB/s.
const maxHashWorkers = 8

// Publication is a title whose manifest has been written.
type Publication struct {
	Name   string
	Entry  string
	Tracks []manifest.Track

	layout        *Layout
	manifestPaths []string
}

// Sign hashes the title and writes its manifest into the title's directory.
// reportProgress receives each number of bytes hashed.
func (l *Layout) Sign(ctx context.Context, name string, privateKey ed25519.PrivateKey, reportProgress func(byteCount int64)) (*Publication, error) {
	publication := &Publication{Name: name, Entry: l.entry, layout: l}
	builder, err := manifest.NewBuilder(name, l.entry, func(path string, data []byte) error {
		publication.manifestPaths = append(publication.manifestPaths, path)
		return replaceFile(l.resolvePath(path), data)
	})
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
	}
	if publication.Tracks, err = builder.Finish(privateKey); err != nil {
		return nil, err
	}
	return publication, nil
}

// splitTrack yields the track's chunks, without hashes, in batches of at most a
// page. A span is cut into equal chunks, so that none is a tiny remainder.
func (l *Layout) splitTrack(track trackLayout) iter.Seq[[]manifest.Chunk] {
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
	source := manifest.FileSource{FS: os.DirFS(l.directory)}
	group, ctx := errgroup.WithContext(ctx)
	for worker := range buffers {
		part := chunks[len(chunks)*worker/len(buffers) : len(chunks)*(worker+1)/len(buffers)]
		group.Go(func() error {
			for index := range part {
				chunk := &part[index]
				data := buffers[worker][:chunk.Size]
				size, err := source.ReadRange(ctx, chunk.Path, chunk.Offset, data)
				if err = errors.Join(err, ctx.Err()); err != nil {
					return err
				}
				if size < chunk.Size {
					return fmt.Errorf("%s was truncated to %d bytes while it was being published", chunk.Path, chunk.Offset+int64(size))
				}
				chunk.Hash = sha256.Sum256(data)
			}
			return nil
		})
	}
	return group.Wait()
}

// replaceFile writes a file under a temporary name and renames it, so that an
// origin that serves the directory never sends part of it.
func replaceFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", data, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// listFiles returns the paths that an origin needs: media, playlists, the
// manifest, and the decryption keys that are in the title's directory.
func (p *Publication) listFiles() []string {
	paths := slices.AppendSeq(slices.Clone(p.manifestPaths), maps.Keys(p.layout.fileSizes))
	for _, keyPath := range p.layout.keyPaths {
		if _, err := os.Stat(p.layout.resolvePath(keyPath)); err == nil {
			paths = append(paths, keyPath)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
