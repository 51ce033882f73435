// Package synthetic generates titles for simulations and tests from a seed.
//
// Every chunk is one pseudorandom body, which the whole catalog shares, followed
// by a suffix that names its title and index. So each chunk has a distinct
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
	// ChunkDuration is the play time of each chunk.
	ChunkDuration = 250 * time.Millisecond
	// MediaPath is the one media file of a title, which is its track 0.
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
	bodyHash   hash.Cloner
	privateKey ed25519.PrivateKey
	chunkCount uint32
	// manifests builds the manifest files of each title on first use.
	manifests []func() (map[string][]byte, error)
}

// NewCatalog returns titleCount titles. Their publisher key derives from seed,
// so it is not secret and must be trusted for these titles only.
func NewCatalog(seed uint64, titleCount int, duration time.Duration) (*Catalog, error) {
	if titleCount < 1 || duration < ChunkDuration || duration > MaxDuration {
		return nil, fmt.Errorf("synthetic catalog has %d titles of %v, expected at least 1 title of %v to %v", titleCount, duration, ChunkDuration, MaxDuration)
	}
	var generatorSeed [32]byte
	binary.LittleEndian.PutUint64(generatorSeed[:], seed)
	random := make([]byte, ed25519.SeedSize+bodySize)
	if _, err := rand.NewChaCha8(generatorSeed).Read(random); err != nil {
		return nil, err
	}
	catalog := &Catalog{
		body:       random[ed25519.SeedSize:],
		bodyHash:   sha256.New().(hash.Cloner),
		privateKey: ed25519.NewKeyFromSeed(random[:ed25519.SeedSize]),
		chunkCount: uint32(duration / ChunkDuration),
	}
	catalog.bodyHash.Write(catalog.body)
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

// ChunkCount returns the number of chunks in each title.
func (c *Catalog) ChunkCount() uint32 { return c.chunkCount }

// AppendChunk appends the manifest.ChunkSize bytes of a chunk to output.
func (c *Catalog) AppendChunk(output []byte, title int, index uint32) []byte {
	suffix := buildSuffix(title, index)
	return append(append(output, c.body...), suffix[:]...)
}

// OpenFile returns the content of a title's media or manifest file.
func (c *Catalog) OpenFile(title int, path string) (*io.SectionReader, error) {
	if title < 0 || title >= len(c.manifests) {
		return nil, fmt.Errorf("synthetic title %d of %d: %w", title, len(c.manifests), fs.ErrNotExist)
	}
	if path == MediaPath {
		return io.NewSectionReader(mediaReader{c, title}, 0, c.getMediaSize()), nil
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
type mediaReader source

func (r mediaReader) ReadAt(buffer []byte, offset int64) (int, error) {
	for size := 0; size < len(buffer); {
		index, chunkOffset := (offset+int64(size))/manifest.ChunkSize, (offset+int64(size))%manifest.ChunkSize
		if chunkOffset < bodySize {
			size += copy(buffer[size:], r.catalog.body[chunkOffset:])
		} else {
			suffix := buildSuffix(r.title, uint32(index))
			size += copy(buffer[size:], suffix[chunkOffset-bodySize:])
		}
	}
	return len(buffer), nil
}

func buildSuffix(title int, index uint32) (suffix [suffixSize]byte) {
	binary.LittleEndian.PutUint32(suffix[:], uint32(title))
	binary.LittleEndian.PutUint32(suffix[4:], index)
	return suffix
}

func (c *Catalog) getMediaSize() int64 { return int64(c.chunkCount) * manifest.ChunkSize }

func (c *Catalog) buildManifest(title int) (map[string][]byte, error) {
	files := map[string][]byte{}
	builder, err := manifest.NewBuilder(FormatName(title), MediaPath, func(path string, data []byte) error {
		files[path] = data
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := builder.StartTrack(MediaPath, manifest.Video, false); err != nil {
		return nil, err
	}
	for index := range c.chunkCount {
		digest, err := c.bodyHash.Clone()
		if err != nil {
			return nil, err
		}
		suffix := buildSuffix(title, index)
		digest.Write(suffix[:])
		if err := builder.AddChunk(manifest.Chunk{
			Hash: manifest.Hash(digest.Sum(nil)),
			Path: MediaPath, Offset: int64(index) * manifest.ChunkSize, Size: manifest.ChunkSize, FileSize: c.getMediaSize(),
			Start: time.Duration(index) * ChunkDuration, Duration: ChunkDuration,
		}); err != nil {
			return nil, err
		}
	}
	_, err = builder.Finish(c.privateKey)
	return files, err
}
