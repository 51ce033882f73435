// Package manifest defines the publisher-signed description of a title: the
// SHA-256 of every chunk, and the byte range and play time that it covers.
//
// A manifest is static files beside the title's own, so any CDN can serve it:
//
//	chunkpay.manifest        the signed root: tracks, and the hash of each page
//	chunkpay.pages/<hash>    up to PageLength consecutive chunks of one track
//
// A Builder writes these files. Open verifies the root and returns a Title,
// which loads and verifies pages on demand. The package imports neither
// net/http nor encoding/json, which keeps the js/wasm build small.
package manifest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"
)

// Limits of the format.
const (
	// ChunkSize is the maximum size of a chunk in bytes.
	ChunkSize = 256 << 10
	// PageLength is the number of chunks in every page but the last of a track.
	PageLength    = 256
	MaxTracks     = 256
	MaxTrackPages = 4096
	MaxNameLength = 128
	MaxPathLength = 1024
	MaxRootSize   = 4 << 20
	// MaxPlayTime is the latest play time at which a chunk may end.
	MaxPlayTime = 1000 * time.Hour
	MaxFileSize = 1 << 50
	maxPageSize = PageLength * (MaxPathLength + 64)
)

// Paths of the manifest's files, relative to the title's directory.
const (
	RootPath      = "chunkpay.manifest"
	PageDirectory = "chunkpay.pages"
)

// Errors that callers distinguish with errors.Is.
var (
	ErrVersion      = errors.New("unsupported manifest version")
	ErrSignature    = errors.New("manifest is not signed by a trusted publisher key")
	ErrHashMismatch = errors.New("content does not match the signed manifest")
	ErrNotListed    = errors.New("not listed in the manifest")
)

// Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

// Kind is the kind of content in a track.
type Kind uint8

// The kinds of track.
const (
	// Video is a video rendition, with or without multiplexed audio.
	Video Kind = iota + 1
	Audio
	Subtitles
	// Auxiliary holds the bytes that have no play time, such as playlists.
	// They come from the origin only.
	Auxiliary
)

var kindNames = []string{"", "video", "audio", "subtitles", "auxiliary"}

func (k Kind) String() string {
	if k < Video || k > Auxiliary {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return kindNames[k]
}

// Track describes an ordered list of chunks, such as one HLS media playlist.
type Track struct {
	// Name is the path of an HLS media playlist, or a result of FormatRepresentationName.
	Name string
	Kind Kind
	// Premium tracks need an entitlement, at the origin and from peers.
	Premium bool
	// ChunkCount, ByteCount and Duration are totals that the Builder computes.
	ChunkCount uint32
	ByteCount  int64
	Duration   time.Duration
}

// ChunkID identifies a chunk within one Title.
type ChunkID struct {
	Track uint16
	Index uint32
}

// Chunk is a byte range of one of the title's files.
type Chunk struct {
	ID   ChunkID
	Hash Hash
	// Path is slash-separated, unescaped and relative to the title's directory.
	Path string
	// Invariant: 0 <= Offset, 0 < Size <= ChunkSize and Offset+Size <= FileSize.
	Offset   int64
	Size     int
	FileSize int64
	// Start and Duration are the play time of the chunk's segment, in whole
	// milliseconds. A player decodes only whole segments, so all chunks of one are
	// due at its Start. Invariant: Start never decreases along a track.
	Start, Duration time.Duration
}

// Verify returns an error that wraps ErrHashMismatch unless data is the chunk.
// On js/wasm it may block, so it must not be called inside a JavaScript callback.
func (c *Chunk) Verify(data []byte) error {
	if len(data) != c.Size || computeHash(data) != c.Hash {
		return fmt.Errorf("%s, %d bytes at offset %d: %w", c.Path, c.Size, c.Offset, ErrHashMismatch)
	}
	return nil
}

func (c *Chunk) validate() error {
	switch {
	case c.Size <= 0 || c.Size > ChunkSize:
		return fmt.Errorf("chunk of %s has size %d, expected 1 to %d", c.Path, c.Size, ChunkSize)
	case c.FileSize < 0 || c.FileSize > MaxFileSize || c.Offset < 0 || c.Offset > c.FileSize-int64(c.Size):
		return fmt.Errorf("chunk of %d bytes at offset %d is outside %s, which has %d bytes", c.Size, c.Offset, c.Path, c.FileSize)
	case c.Start < 0 || c.Duration < 0 || c.Start > MaxPlayTime-c.Duration:
		return fmt.Errorf("chunk of %s plays for %v from %v, outside 0 to %v", c.Path, c.Duration, c.Start, MaxPlayTime)
	}
	return ValidatePath(c.Path)
}

// ValidatePath checks that path is the canonical form of a path inside a title.
func ValidatePath(path string) error {
	if len(path) > MaxPathLength || path == "." || !fs.ValidPath(path) || strings.Contains(path, `\`) {
		return fmt.Errorf("%q is not a relative path of at most %d bytes inside the title", path, MaxPathLength)
	}
	return nil
}

// ValidateName checks a title's name, which is also one URL path segment and
// one directory name.
func ValidateName(name string) error {
	const alphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_."
	if name == "" || len(name) > MaxNameLength || name[0] == '.' || strings.Trim(name, alphabet) != "" {
		return fmt.Errorf("title name %q must have 1 to %d letters, digits, '-', '_' or '.', and not start with '.'", name, MaxNameLength)
	}
	return nil
}
