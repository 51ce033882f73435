// Package synthetic generates titles for simulations and tests from a seed.
//
// Every chunk is one pseudorandom body, which the whole catalog shares, followed
// by a suffix that names its title, track and index. So each chunk has a distinct
// hash, regenerating it is one copy, and building a manifest hashes the body
// once instead of once per chunk. Receivers still hash every byte.
package synthetic

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

const (
	// ChunkDuration is the play time of each chunk of a catalog without renditions.
	ChunkDuration = 250 * time.Millisecond
	// MediaPath is the media file of a title's track 0.
	MediaPath = "media.bin"
	// MaxDuration is the duration of the longest track that a manifest can hold.
	MaxDuration = manifest.MaxTrackPages * manifest.PageLength * ChunkDuration

	namePrefix = "synthetic-"
	suffixSize = 8
	bodySize   = manifest.ChunkSize - suffixSize
)

// Catalog is a set of titles of equal duration. Catalogs with equal parameters
// have equal bytes and keys, in any process. It is safe for concurrent use.
type Catalog struct {
	body       []byte
	privateKey ed25519.PrivateKey
	tracks     []Track
	// manifests builds the manifest files of each title on first use.
	manifests []func() (map[string][]byte, error)
}

// NewCatalog returns titleCount titles with one track, in which each chunk has
// manifest.ChunkSize bytes and is a segment. Their publisher key derives from seed,
// so it is not secret and must be trusted for these titles only.
func NewCatalog(seed uint64, titleCount int, duration time.Duration) (*Catalog, error) {
	if titleCount < 1 || duration < ChunkDuration || duration > MaxDuration {
		return nil, fmt.Errorf("synthetic catalog has %d titles of %v, expected at least 1 title of %v to %v", titleCount, duration, ChunkDuration, MaxDuration)
	}
	track := Track{ChunkSize: manifest.ChunkSize, ChunkCount: uint32(duration / ChunkDuration), SegmentDuration: ChunkDuration, ChunksPerSegment: 1}
	return buildCatalog(seed, titleCount, []Track{track})
}

// NewRenditionCatalog is NewCatalog with one track for each of the rates in bitsPerSecond.
func NewRenditionCatalog(seed uint64, titleCount int, duration time.Duration, bitsPerSecond []float64) (*Catalog, error) {
	if titleCount < 1 || len(bitsPerSecond) < 1 || len(bitsPerSecond) > manifest.MaxTracks {
		return nil, fmt.Errorf("synthetic catalog has %d titles of %d renditions, expected at least 1 title of 1 to %d",
			titleCount, len(bitsPerSecond), manifest.MaxTracks)
	}
	var tracks []Track
	for _, rate := range bitsPerSecond {
		track, err := buildRenditionTrack(rate, duration)
		if err != nil {
			return nil, err
		}
		tracks = append(tracks, track)
	}
	return buildCatalog(seed, titleCount, tracks)
}

func buildCatalog(seed uint64, titleCount int, tracks []Track) (*Catalog, error) {
	var generatorSeed [32]byte
	binary.LittleEndian.PutUint64(generatorSeed[:], seed)
	random := make([]byte, ed25519.SeedSize+bodySize)
	if _, err := rand.NewChaCha8(generatorSeed).Read(random); err != nil {
		return nil, err
	}
	catalog := &Catalog{
		body:       random[ed25519.SeedSize:],
		privateKey: ed25519.NewKeyFromSeed(random[:ed25519.SeedSize]),
		tracks:     tracks,
	}
	for index := range tracks {
		tracks[index].bodyHash = sha256.New().(hash.Cloner)
		tracks[index].bodyHash.Write(catalog.getBody(uint16(index)))
	}
	for title := range titleCount {
		catalog.manifests = append(catalog.manifests, sync.OnceValues(func() (map[string][]byte, error) {
			return catalog.buildManifest(title)
		}))
	}
	return catalog, nil
}

// FormatName returns the name of the title with the given index.
func FormatName(title int) string { return namePrefix + strconv.Itoa(title) }

// ParseName returns the index of the title name, if the catalog has it.
func (c *Catalog) ParseName(name string) (title int, found bool) {
	title, err := strconv.Atoi(strings.TrimPrefix(name, namePrefix))
	return title, err == nil && title >= 0 && title < len(c.manifests) && name == FormatName(title)
}

// PublisherKey returns the key that verifies the catalog's manifests.
func (c *Catalog) PublisherKey() ed25519.PublicKey { return c.privateKey.Public().(ed25519.PublicKey) }

// ChunkCount returns the number of chunks in track 0 of each title.
func (c *Catalog) ChunkCount() uint32 { return c.tracks[0].ChunkCount }

// GetTrack returns the layout of a track, which the caller must not change.
func (c *Catalog) GetTrack(track uint16) *Track { return &c.tracks[track] }

func (c *Catalog) getBody(track uint16) []byte { return c.body[:c.tracks[track].ChunkSize-suffixSize] }

// AppendChunk is AppendTrackChunk for track 0.
func (c *Catalog) AppendChunk(output []byte, title int, index uint32) []byte {
	return c.AppendTrackChunk(output, title, manifest.ChunkID{Index: index})
}

// AppendTrackChunk appends the bytes of a chunk to output.
func (c *Catalog) AppendTrackChunk(output []byte, title int, id manifest.ChunkID) []byte {
	suffix := buildSuffix(title, id)
	return append(append(output, c.getBody(id.Track)...), suffix[:]...)
}

// OpenFile returns the content of a title's media or manifest file.
func (c *Catalog) OpenFile(title int, path string) (*io.SectionReader, error) {
	if title < 0 || title >= len(c.manifests) {
		return nil, fmt.Errorf("synthetic title %d of %d: %w", title, len(c.manifests), fs.ErrNotExist)
	}
	for track := range uint16(len(c.tracks)) {
		if path == FormatMediaPath(track) {
			return io.NewSectionReader(mediaReader{c, title, track}, 0, c.tracks[track].getFileSize()), nil
		}
	}
	files, err := c.manifests[title]()
	if err != nil {
		return nil, err
	}
	data, found := files[path]
	if !found {
		return nil, fmt.Errorf("%s of synthetic title %d: %w", path, title, fs.ErrNotExist)
	}
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), nil
}

// NewSource returns an in-memory origin of a title.
func (c *Catalog) NewSource(title int) manifest.Source { return source{c, title} }

type source struct {
	catalog *Catalog
	title   int
}

func (s source) ReadRange(_ context.Context, path string, offset int64, buffer []byte) (int, error) {
	file, err := s.catalog.OpenFile(s.title, path)
	if err != nil {
		return 0, err
	}
	size, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return size, err
}

// mediaReader generates an unbounded media file.
type mediaReader struct {
	catalog *Catalog
	title   int
	track   uint16
}

func (r mediaReader) ReadAt(buffer []byte, offset int64) (int, error) {
	body := r.catalog.getBody(r.track)
	chunkSize := int64(len(body) + suffixSize)
	for size := 0; size < len(buffer); {
		index, chunkOffset := (offset+int64(size))/chunkSize, int((offset+int64(size))%chunkSize)
		if chunkOffset < len(body) {
			size += copy(buffer[size:], body[chunkOffset:])
		} else {
			suffix := buildSuffix(r.title, manifest.ChunkID{Track: r.track, Index: uint32(index)})
			size += copy(buffer[size:], suffix[chunkOffset-len(body):])
		}
	}
	return len(buffer), nil
}

// buildSuffix relies on a track index having 8 bits, and a chunk index at most 24.
func buildSuffix(title int, id manifest.ChunkID) (suffix [suffixSize]byte) {
	binary.LittleEndian.PutUint32(suffix[:], uint32(title))
	binary.LittleEndian.PutUint32(suffix[4:], uint32(id.Track)<<24|id.Index)
	return suffix
}

func (c *Catalog) buildManifest(title int) (map[string][]byte, error) {
	files := map[string][]byte{}
	builder, err := manifest.NewBuilder(FormatName(title), MediaPath, func(path string, data []byte) error {
		files[path] = data
		return nil
	})
	if err != nil {
		return nil, err
	}
	for track := range uint16(len(c.tracks)) {
		if err := c.addTrack(builder, title, track); err != nil {
			return nil, err
		}
	}
	_, err = builder.Finish(c.privateKey)
	return files, err
}

func (c *Catalog) addTrack(builder *manifest.Builder, title int, trackIndex uint16) error {
	track, path := &c.tracks[trackIndex], FormatMediaPath(trackIndex)
	if err := builder.StartTrack(path, manifest.Video, false); err != nil {
		return err
	}
	for index := range track.ChunkCount {
		digest, err := track.bodyHash.Clone()
		if err != nil {
			return err
		}
		suffix := buildSuffix(title, manifest.ChunkID{Track: trackIndex, Index: index})
		digest.Write(suffix[:])
		if err := builder.AddChunk(manifest.Chunk{
			Hash: manifest.Hash(digest.Sum(nil)),
			Path: path, Offset: int64(index) * int64(track.ChunkSize), Size: track.ChunkSize, FileSize: track.getFileSize(),
			Start: track.ComputeStart(index), Duration: track.SegmentDuration,
		}); err != nil {
			return err
		}
	}
	return nil
}
