// Package playback presents a Peer's title as the files that a player asks
// for. Every byte that it returns has been verified against the manifest.
package playback

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

// pagePrefetchTimeout bounds the background load of a track's first manifest page.
const pagePrefetchTimeout = 15 * time.Second

// ErrRange reports a byte range that is not inside its file.
var ErrRange = errors.New("byte range is outside the file")

// Files reads the files of a title. It is safe for concurrent use.
type Files struct {
	Title *manifest.Title
	// Peer must have been created for Title.
	Peer *peer.Peer
	// Monitor, which may be nil, sees each read.
	Monitor *Monitor
}

// File is one file of a title. It implements io.ReadSeeker, and reading it moves
// the Peer's play position. It is not safe for concurrent use.
type File struct {
	ctx          context.Context
	files        Files
	path         string
	size, offset int64
	// data holds the bytes of the chunk last read, which start at dataOffset.
	data       []byte
	dataOffset int64
	// pacedUntil is the time at which the origin would have delivered the chunks that have been read.
	pacedUntil time.Time
}

// Open returns the file at path, positioned at offset. ctx bounds all its reads.
// The error wraps manifest.ErrNotListed if the title has no such byte.
func (f Files) Open(ctx context.Context, path string, offset int64) (*File, error) {
	chunk, err := f.Title.LocateChunk(ctx, path, offset)
	if err != nil {
		return nil, err
	}
	return &File{ctx: ctx, files: f, path: path, size: chunk.FileSize, offset: offset, pacedUntil: time.Now()}, nil
}

// ReadRange returns length bytes of a file from offset on, or all the rest if
// length is 0. It refuses to return more than maxLength bytes.
func (f Files) ReadRange(ctx context.Context, path string, offset, length, maxLength int64) ([]byte, error) {
	file, err := f.Open(ctx, path, offset)
	if err != nil {
		return nil, err
	}
	if length == 0 {
		length = file.size - offset
	}
	if length < 0 || length > min(file.size-offset, maxLength) {
		return nil, fmt.Errorf("%d bytes at offset %d of %s, which has %d (maximum length %d): %w", length, offset, path, file.size, maxLength, ErrRange)
	}
	data := make([]byte, length)
	if _, err := io.ReadFull(file, data); err != nil {
		return nil, err
	}
	return data, nil
}

// ReadPlaylist returns a playlist or an MPD, without a byte order mark.
func (f Files) ReadPlaylist(ctx context.Context, path string) ([]byte, error) {
	f.PrefetchTrack(ctx, path)
	data, err := f.ReadRange(ctx, path, 0, 0, manifest.MaxPlaylistSize)
	return manifest.TrimByteOrderMark(data), err
}

// PrefetchTrack starts to load the first manifest page of the media playlist at
// path. The player asks for a segment next, so this saves it a round trip.
func (f Files) PrefetchTrack(ctx context.Context, path string) {
	if track, found := f.FindTrack(path); found {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pagePrefetchTimeout)
			defer cancel()
			// The read of the segment repeats a failed load, and reports the error.
			_, _ = f.Title.LoadChunk(ctx, manifest.ChunkID{Track: track})
		}()
	}
}

// FindTrack returns the track whose media playlist is at path.
func (f Files) FindTrack(path string) (track uint16, found bool) {
	index := slices.IndexFunc(f.Title.Tracks(), func(track manifest.Track) bool { return track.Name == path })
	return uint16(index), index >= 0
}

// Read implements io.Reader. It blocks until a chunk has arrived, and for at least
// [peer.Peer.ComputeReadTime].
func (f *File) Read(buffer []byte) (int, error) {
	if f.offset >= f.size {
		return 0, io.EOF
	}
	if f.offset < f.dataOffset || f.offset >= f.dataOffset+int64(len(f.data)) {
		chunk, err := f.files.Title.LocateChunk(f.ctx, f.path, f.offset)
		if err != nil {
			return 0, err
		}
		finishRead := f.files.Monitor.beginRead(chunk)
		data, _, err := f.files.Peer.ReadChunk(f.ctx, chunk.ID, f.data)
		if err == nil {
			f.pacedUntil = f.pacedUntil.Add(f.files.Peer.ComputeReadTime(chunk))
			err = sleep.Until(f.ctx, f.pacedUntil)
		}
		finishRead(err == nil)
		if err != nil {
			// A failed read may have overwritten the previous chunk.
			f.data = f.data[:0]
			return 0, err
		}
		f.data, f.dataOffset = data, chunk.Offset
	}
	size := copy(buffer, f.data[f.offset-f.dataOffset:])
	f.offset += int64(size)
	return size, nil
}

// Seek implements io.Seeker. It reads nothing.
func (f *File) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += f.offset
	case io.SeekEnd:
		offset += f.size
	}
	if offset < 0 {
		return 0, fmt.Errorf("seek to offset %d of %s: %w", offset, f.path, ErrRange)
	}
	f.offset = offset
	return offset, nil
}
