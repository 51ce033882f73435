package manifest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// WriteFunc stores one file of a manifest. It may keep data.
type WriteFunc func(path string, data []byte) error

// Builder writes a manifest while holding only one page of chunks in memory.
// It is not safe for concurrent use.
type Builder struct {
	write     WriteFunc
	root      root
	pending   page
	lastStart time.Duration
	// labelChunk is the first chunk of a free auxiliary track, or nil.
	labelChunk *Chunk
	// publicationNumber is 0 for a manifest without one.
	publicationNumber uint64
}

// NewBuilder starts the manifest of the title name, whose players open the file entry first.
func NewBuilder(name, entry string, write WriteFunc) (*Builder, error) {
	if err := ValidateName(name); err != nil {
		return nil, err
	}
	if len(entry) > MaxPathLength {
		return nil, fmt.Errorf("entry path has %d bytes, maximum %d", len(entry), MaxPathLength)
	}
	return &Builder{write: write, root: root{name: name, entry: entry}}, nil
}

// StartTrack ends the current track, which must have a chunk, and starts the next.
func (b *Builder) StartTrack(name string, kind Kind, premium bool) error {
	if err := b.finishTrack(); err != nil {
		return err
	}
	if len(b.root.tracks) == MaxTracks {
		return fmt.Errorf("track %s exceeds the maximum of %d tracks", name, MaxTracks)
	}
	if kind < Video || kind > Auxiliary || len(name) > MaxPathLength {
		return fmt.Errorf("track %q of %v needs a known kind and a name of at most %d bytes", name, kind, MaxPathLength)
	}
	b.root.tracks = append(b.root.tracks, trackRecord{Track: Track{Name: name, Kind: kind, Premium: premium}})
	b.lastStart = 0
	return nil
}

// AddChunk appends chunk to the current track. It ignores chunk.ID.
func (b *Builder) AddChunk(chunk Chunk) error {
	if len(b.root.tracks) == 0 {
		return errors.New("AddChunk was called before StartTrack")
	}
	track := &b.root.tracks[len(b.root.tracks)-1]
	if err := chunk.validate(); err != nil {
		return err
	}
	if chunk.Start < b.lastStart {
		return fmt.Errorf("chunk of %s starts at %v, before the previous chunk at %v", chunk.Path, chunk.Start, b.lastStart)
	}
	if len(track.pages) == MaxTrackPages {
		return fmt.Errorf("track %s exceeds the maximum of %d chunks", track.Name, MaxTrackPages*PageLength)
	}
	if b.labelChunk == nil && track.Kind == Auxiliary && !track.Premium {
		b.labelChunk = new(chunk)
	}
	b.lastStart = chunk.Start
	track.ChunkCount++
	track.ByteCount += int64(chunk.Size)
	track.Duration = max(track.Duration, chunk.Start+chunk.Duration)
	if b.pending = append(b.pending, chunk); len(b.pending) == PageLength {
		return b.writePage(track)
	}
	return nil
}

// Finish signs and writes the root, after all pages, and returns the tracks.
func (b *Builder) Finish(privateKey ed25519.PrivateKey) ([]Track, error) {
	if err := b.finishTrack(); err != nil {
		return nil, err
	}
	tracks := b.root.listTracks()
	if b.publicationNumber != 0 {
		if err := b.addPublicationLabel(privateKey); err != nil {
			return nil, err
		}
	}
	data := b.root.sign(privateKey)
	if len(data) > MaxRootSize {
		return nil, fmt.Errorf("manifest root has %d bytes, maximum %d", len(data), MaxRootSize)
	}
	return tracks, b.write(RootPath, data)
}

func (b *Builder) finishTrack() error {
	if len(b.root.tracks) == 0 {
		return nil
	}
	track := &b.root.tracks[len(b.root.tracks)-1]
	if track.ChunkCount == 0 {
		return fmt.Errorf("track %s has no chunks", track.Name)
	}
	if len(b.pending) == 0 {
		return nil
	}
	return b.writePage(track)
}

func (b *Builder) writePage(track *trackRecord) error {
	data := codec.Append(nil, &b.pending)
	first := position{b.pending[0].Path, b.pending[0].Offset}
	record := pageRecord{hash: sha256.Sum256(data), size: uint32(len(data)), start: b.pending[0].Start, lowest: first, highest: first}
	for _, chunk := range b.pending {
		if low := (position{chunk.Path, chunk.Offset}); low.compare(record.lowest) < 0 {
			record.lowest = low
		}
		if high := (position{chunk.Path, chunk.Offset + int64(chunk.Size) - 1}); high.compare(record.highest) > 0 {
			record.highest = high
		}
	}
	isInline := track.Kind == Auxiliary && len(track.pages) == 0 && len(data) <= maxInlinePageSize
	if isInline {
		record.inlineData = data
	}
	track.pages = append(track.pages, record)
	if b.pending = b.pending[:0]; isInline {
		return nil
	}
	return b.write(record.getPath(), data)
}

func (r *root) listTracks() []Track {
	tracks := make([]Track, len(r.tracks))
	for index := range tracks {
		tracks[index] = r.tracks[index].Track
	}
	return tracks
}
