package manifest

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// Source reads the files of one title from an origin, which is not trusted.
// It must be safe for concurrent use.
type Source interface {
	// ReadRange fills buffer with the bytes of the file path from offset on and
	// returns their count, which is less than len(buffer) only at the end of the file.
	ReadRange(ctx context.Context, path string, offset int64, buffer []byte) (int, error)
}

// initialRootRead is the size of the first read of a root, which holds a
// two-hour title with ten renditions.
const initialRootRead = 64 << 10

// Title is a verified manifest. It is safe for concurrent use, and keeps every
// page that it has loaded (about 24 KB for 256 chunks).
type Title struct {
	source      Source
	root        *root
	publication publication
	tracks      []Track
	// slots is indexed by track, then by page.
	slots [][]pageSlot
}

type pageSlot struct {
	chunks atomic.Pointer[page]
	// loadLock is held during a load. It is a channel so that waiting obeys a context.
	loadLock chan struct{}
}

// Open reads the root from source, and checks that one of publisherKeys signed
// it for the title name.
func Open(ctx context.Context, source Source, name string, publisherKeys []ed25519.PublicKey) (*Title, error) {
	data, err := readRoot(ctx, source)
	if err != nil {
		return nil, fmt.Errorf("read the manifest of title %s: %w", name, err)
	}
	verified, err := verifyRoot(data, publisherKeys)
	if err != nil {
		return nil, fmt.Errorf("manifest of title %s: %w", name, err)
	}
	if verified.name != name {
		return nil, fmt.Errorf("manifest of title %s is signed for title %s: %w", name, verified.name, ErrSignature)
	}
	label, found := verified.cutPublication()
	if !found {
		label.id = sha256.Sum256(data)
	}
	title := &Title{source: source, root: verified, publication: label, tracks: verified.listTracks()}
	for _, track := range verified.tracks {
		slots := make([]pageSlot, len(track.pages))
		for index := range slots {
			slots[index].loadLock = make(chan struct{}, 1)
		}
		title.slots = append(title.slots, slots)
	}
	return title, nil
}

func readRoot(ctx context.Context, source Source) ([]byte, error) {
	for _, bufferSize := range []int{initialRootRead, MaxRootSize + 1} {
		buffer := make([]byte, bufferSize)
		if size, err := source.ReadRange(ctx, RootPath, 0, buffer); err != nil || size < bufferSize {
			// The copy is what an inline page keeps alive.
			return bytes.Clone(buffer[:size]), err
		}
	}
	return nil, fmt.Errorf("%w: %s has more than %d bytes", codec.ErrLimit, RootPath, MaxRootSize)
}

// Name returns the name under which the title was published.
func (t *Title) Name() string { return t.root.name }

// ID returns the hash of the root without its publication number. A ChunkID names the same
// bytes at two peers only if their IDs are equal: a title may be published again under its name.
func (t *Title) ID() Hash { return t.publication.id }

// Entry returns the path of the file that a player opens first.
func (t *Title) Entry() string { return t.root.entry }

// Tracks returns the tracks, indexed by ChunkID.Track. The caller must not modify them.
func (t *Title) Tracks() []Track { return t.tracks }

// IsMainTrack reports whether the track with the given index is video, or audio in a title without video.
func (t *Title) IsMainTrack(index uint16) bool {
	isVideo := func(track Track) bool { return track.Kind == Video }
	return isVideo(t.tracks[index]) || t.tracks[index].Kind == Audio && !slices.ContainsFunc(t.tracks, isVideo)
}

// Contains reports whether id is a chunk of the title.
func (t *Title) Contains(id ChunkID) bool {
	return int(id.Track) < len(t.tracks) && id.Index < t.tracks[id.Track].ChunkCount
}

// PeekChunk returns the chunk id if its page is loaded, or nil. It never blocks.
// Callers must not modify a Chunk that a Title returns.
func (t *Title) PeekChunk(id ChunkID) *Chunk {
	if t.Contains(id) {
		if chunks := t.slots[id.Track][id.Index/PageLength].chunks.Load(); chunks != nil {
			return &(*chunks)[id.Index%PageLength]
		}
	}
	return nil
}

// LoadChunk returns the chunk id, after loading its page if necessary.
func (t *Title) LoadChunk(ctx context.Context, id ChunkID) (*Chunk, error) {
	if !t.Contains(id) {
		return nil, fmt.Errorf("chunk %d of track %d is %w", id.Index, id.Track, ErrNotListed)
	}
	chunks, err := t.loadPage(ctx, int(id.Track), int(id.Index/PageLength))
	if err != nil {
		return nil, err
	}
	return &chunks[id.Index%PageLength], nil
}

// FindChunkAt returns the last chunk of track that starts at or before
// playTime, or the track's first chunk.
func (t *Title) FindChunkAt(ctx context.Context, track uint16, playTime time.Duration) (*Chunk, error) {
	if int(track) >= len(t.tracks) {
		return nil, fmt.Errorf("track %d is %w", track, ErrNotListed)
	}
	pages := t.root.tracks[track].pages
	pageIndex := sort.Search(len(pages)-1, func(index int) bool { return pages[index+1].start > playTime })
	chunks, err := t.loadPage(ctx, int(track), pageIndex)
	if err != nil {
		return nil, err
	}
	return &chunks[sort.Search(len(chunks)-1, func(index int) bool { return chunks[index+1].Start > playTime })], nil
}

// LocateChunk returns a chunk that holds the byte at offset in the file path.
// The error wraps ErrNotListed if there is none.
func (t *Title) LocateChunk(ctx context.Context, path string, offset int64) (*Chunk, error) {
	target := position{path, offset}
	// The first pass searches the loaded pages, and the second the others.
	var unloaded [][2]int
	for track := range t.slots {
		for pageIndex := range t.slots[track] {
			record := &t.root.tracks[track].pages[pageIndex]
			if target.compare(record.lowest) < 0 || target.compare(record.highest) > 0 {
				continue
			}
			if chunks := t.slots[track][pageIndex].chunks.Load(); chunks == nil {
				unloaded = append(unloaded, [2]int{track, pageIndex})
			} else if chunk := chunks.findChunk(target); chunk != nil {
				return chunk, nil
			}
		}
	}
	for _, candidate := range unloaded {
		chunks, err := t.loadPage(ctx, candidate[0], candidate[1])
		if err != nil {
			return nil, err
		}
		if chunk := chunks.findChunk(target); chunk != nil {
			return chunk, nil
		}
	}
	return nil, fmt.Errorf("%s at offset %d is %w", path, offset, ErrNotListed)
}

// FetchChunk reads chunk from the title's source into buffer, which it
// allocates if it is too small, and returns the verified bytes.
func (t *Title) FetchChunk(ctx context.Context, chunk *Chunk, buffer []byte) ([]byte, error) {
	if cap(buffer) < chunk.Size {
		buffer = make([]byte, chunk.Size)
	}
	size, err := t.source.ReadRange(ctx, chunk.Path, chunk.Offset, buffer[:chunk.Size])
	if err == nil {
		err = chunk.Verify(buffer[:size])
	}
	if err != nil {
		return nil, err
	}
	return buffer[:size], nil
}

func (p page) findChunk(target position) *Chunk {
	for index := range p {
		if chunk := &p[index]; chunk.Offset <= target.offset && target.offset < chunk.Offset+int64(chunk.Size) && chunk.Path == target.path {
			return chunk
		}
	}
	return nil
}

func (t *Title) loadPage(ctx context.Context, track, pageIndex int) (page, error) {
	slot := &t.slots[track][pageIndex]
	if chunks := slot.chunks.Load(); chunks != nil {
		return *chunks, nil
	}
	select {
	case slot.loadLock <- struct{}{}:
		defer func() { <-slot.loadLock }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if chunks := slot.chunks.Load(); chunks != nil {
		return *chunks, nil
	}
	chunks, err := t.fetchPage(ctx, track, pageIndex)
	if err != nil {
		return nil, fmt.Errorf("manifest page %d of track %s: %w", pageIndex, t.tracks[track].Name, err)
	}
	slot.chunks.Store(&chunks)
	return chunks, nil
}

func (t *Title) fetchPage(ctx context.Context, track, pageIndex int) (page, error) {
	record := &t.root.tracks[track].pages[pageIndex]
	data := record.inlineData
	if len(data) == 0 {
		var err error
		if data, err = t.FetchChunk(ctx, &Chunk{Hash: record.hash, Path: record.getPath(), Size: int(record.size)}, nil); err != nil {
			return nil, err
		}
	}
	var chunks page
	if err := codec.Decode(data, &chunks); err != nil {
		return nil, err
	}
	firstIndex := pageIndex * PageLength
	if expected := min(PageLength, int(t.tracks[track].ChunkCount)-firstIndex); len(chunks) != expected {
		return nil, fmt.Errorf("%w: %d chunks, expected %d", codec.ErrInvalid, len(chunks), expected)
	}
	for index := range chunks {
		chunks[index].ID = ChunkID{Track: uint16(track), Index: uint32(firstIndex + index)}
	}
	return chunks, nil
}
