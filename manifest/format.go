package manifest

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// The root file is: magic, version (2 bytes), root, Ed25519 signature of all
// preceding bytes. Pages carry no version: the root fixes their bytes.
const (
	magic         = "chunkpay manifest\n"
	formatVersion = 1
	headerSize    = len(magic) + 2
	// maxInlinePageSize bounds the first page of an auxiliary track that is stored
	// in the root. A player needs that page first, so this saves a round trip.
	maxInlinePageSize = 16 << 10
)

type root struct {
	name string
	// entry is the path of the file that a player opens first.
	entry  string
	tracks []trackRecord
}

type trackRecord struct {
	Track
	// Invariant: len(pages) is ChunkCount / PageLength, rounded up.
	pages []pageRecord
}

// pageRecord is the root's summary of a page, which suffices to choose the
// pages that may hold a file position or a play time.
type pageRecord struct {
	hash  Hash
	size  uint32
	start time.Duration
	// lowest and highest bound, inclusively, the bytes that the page's chunks cover.
	lowest, highest position
	// inlineData, if not empty, is the page itself, which then has no file.
	inlineData []byte
}

func (p *pageRecord) getPath() string { return PageDirectory + "/" + hex.EncodeToString(p.hash[:16]) }

func (r *root) Transcode(c *codec.Codec) {
	c.String("title name", &r.name, MaxNameLength)
	c.String("entry path", &r.entry, MaxPathLength)
	for index := range codec.List(c, "tracks", &r.tracks, MaxTracks) {
		r.tracks[index].Transcode(c)
	}
}

func (t *trackRecord) Transcode(c *codec.Codec) {
	c.String("track name", &t.Name, MaxPathLength)
	c.Uint8((*uint8)(&t.Kind))
	c.Bool(&t.Premium)
	c.Uint32(&t.ChunkCount)
	c.Int64(&t.ByteCount)
	transcodeMilliseconds(c, &t.Duration)
	for index := range codec.List(c, "pages", &t.pages, MaxTrackPages) {
		page := &t.pages[index]
		c.Array(page.hash[:])
		c.Uint32(&page.size)
		transcodeMilliseconds(c, &page.start)
		page.lowest.Transcode(c)
		page.highest.Transcode(c)
		c.Bytes("inline page", &page.inlineData, maxInlinePageSize)
		if page.size > maxPageSize {
			c.Fail(fmt.Errorf("%w: page has %d bytes, maximum %d", codec.ErrLimit, page.size, maxPageSize))
		}
	}
	if t.Kind < Video || t.Kind > Auxiliary || t.ChunkCount == 0 || int((t.ChunkCount-1)/PageLength)+1 != len(t.pages) {
		c.Fail(fmt.Errorf("%w: track %q of %v has %d chunks in %d pages", codec.ErrInvalid, t.Name, t.Kind, t.ChunkCount, len(t.pages)))
	}
}

// page is the content of a page file. A chunk's ID is implied by its index.
type page []Chunk

func (p *page) Transcode(c *codec.Codec) {
	var previous Chunk
	for index := range codec.List(c, "chunks", (*[]Chunk)(p), PageLength) {
		chunk := &(*p)[index]
		sameFile := chunk.Path == previous.Path && chunk.FileSize == previous.FileSize
		c.Bool(&sameFile)
		if sameFile {
			chunk.Path, chunk.FileSize = previous.Path, previous.FileSize
		} else {
			c.String("path", &chunk.Path, MaxPathLength)
			c.Int64(&chunk.FileSize)
		}
		size := uint32(chunk.Size)
		c.Uint32(&size)
		chunk.Size = int(size)
		c.Int64(&chunk.Offset)
		transcodeMilliseconds(c, &chunk.Start)
		transcodeMilliseconds(c, &chunk.Duration)
		c.Array(chunk.Hash[:])
		if err := chunk.validate(); err != nil {
			c.Fail(fmt.Errorf("%w: %w", codec.ErrInvalid, err))
		}
		previous = *chunk
	}
}

func transcodeMilliseconds(c *codec.Codec, value *time.Duration) {
	milliseconds := uint32(value.Milliseconds())
	c.Uint32(&milliseconds)
	*value = time.Duration(milliseconds) * time.Millisecond
}

func (r *root) sign(privateKey ed25519.PrivateKey) []byte {
	data := codec.Append(binary.LittleEndian.AppendUint16([]byte(magic), formatVersion), r)
	return append(data, ed25519.Sign(privateKey, data)...)
}

// verifyRoot decodes a root file after checking that one of publisherKeys signed it.
func verifyRoot(data []byte, publisherKeys []ed25519.PublicKey) (*root, error) {
	if len(data) < headerSize+ed25519.SignatureSize || !bytes.HasPrefix(data, []byte(magic)) {
		return nil, fmt.Errorf("%w: %d bytes without a manifest header and signature", codec.ErrInvalid, len(data))
	}
	if version := binary.LittleEndian.Uint16(data[len(magic):]); version != formatVersion {
		return nil, fmt.Errorf("%w %d, expected %d", ErrVersion, version, formatVersion)
	}
	signed, signature := data[:len(data)-ed25519.SignatureSize], data[len(data)-ed25519.SignatureSize:]
	if !slices.ContainsFunc(publisherKeys, func(key ed25519.PublicKey) bool {
		return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, signed, signature)
	}) {
		return nil, ErrSignature
	}
	decoded := new(root)
	if err := codec.Decode(signed[headerSize:], decoded); err != nil {
		return nil, err
	}
	return decoded, nil
}
