package peer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/payword"
)

// ChunkID identifies a chunk within a title.
type ChunkID struct {
	Rendition uint16
	Index     uint32
}

func (id ChunkID) String() string {
	return fmt.Sprintf("chunk %d of rendition %d", id.Index, id.Rendition)
}

// Rendition describes one sequence of chunks, in playback order.
type Rendition struct {
	ChunkCount uint32
	// ChunkDuration is the mean playback time of a chunk. It is positive.
	ChunkDuration time.Duration
	// Premium is true if the rendition requires an entitlement.
	Premium bool
}

// ChunkInfo is the manifest entry of a chunk.
type ChunkInfo struct {
	// Size is between 1 and payword.ChunkSize.
	Size int
	Hash [sha256.Size]byte
}

// Content gives a Peer the verified manifest and the origin of one title.
// Implementations are safe for concurrent use.
type Content interface {
	// Renditions lists the renditions; ChunkID.Rendition is an index into it.
	Renditions() []Rendition
	// LookUpChunk returns the manifest entry of id. It may block to load a page.
	LookUpChunk(ctx context.Context, id ChunkID) (ChunkInfo, error)
	// FetchChunk fills buffer, whose length is the size of the chunk, from the
	// origin. The Peer verifies the bytes.
	FetchChunk(ctx context.Context, id ChunkID, buffer []byte) error
}

// ErrCorruptChunk reports bytes that do not match the manifest.
var ErrCorruptChunk = errors.New("bytes do not match the manifest")

// verify returns an error that wraps ErrCorruptChunk unless data is the chunk.
func (info ChunkInfo) verify(id ChunkID, data []byte) error {
	if len(data) != info.Size || sha256.Sum256(data) != info.Hash {
		return fmt.Errorf("%v: %w", id, ErrCorruptChunk)
	}
	return nil
}

// lookUpChunk returns the manifest entry of id after checking its size.
func lookUpChunk(ctx context.Context, content Content, id ChunkID) (ChunkInfo, error) {
	info, err := content.LookUpChunk(ctx, id)
	if err == nil && (info.Size < 1 || info.Size > payword.ChunkSize) {
		err = fmt.Errorf("%v has size %d, expected 1 to %d", id, info.Size, payword.ChunkSize)
	}
	return info, err
}
