package main

import (
	"context"
	"syscall/js"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/jsbridge"
	"github.com/novellastream/chunkpay/manifest"
)

// readChunks implements CoreSession.readChunks.
func (s *session) readChunks(arguments []js.Value) (any, error) {
	ids := convertArray(arguments[0], decodeKey)
	ctx, release := newSignalContext(context.Background(), arguments[1])
	defer release()
	// The page has these pages already. Loading them first lets a read that may not wait find a cached chunk.
	sizes := make([]int, len(ids))
	for index, id := range ids {
		chunk, err := s.Title.LoadChunk(context.Background(), id)
		if err != nil {
			return nil, err
		}
		sizes[index] = chunk.Size
	}
	parts := make([]any, len(ids))
	isWaiting := true
	for index, id := range ids {
		// The player needs the whole segment, so after the first miss the origin sends all that is missing. The
		// position stays at that chunk, because the Peer announces the run of cached chunks that ends there.
		if isWaiting = isWaiting && s.Peer.WaitForChunk(ctx, id) == nil; !isWaiting {
			s.Peer.ReserveChunk(id)
		}
		parts[index] = s.readCached(id, sizes[index])
	}
	return parts, nil
}

// readCached returns a chunk that the session or the page's seeder holds, or undefined.
func (s *session) readCached(id manifest.ChunkID, size int) js.Value {
	// The store's arrays never change, so the page may read them.
	data := s.store.chunks.Call("get", encodeKey(id))
	if data.Truthy() || !s.hasOverlay {
		return data
	}
	if buffer := make([]byte, size); s.Peer.ReadCached(id, buffer) {
		return jsbridge.NewByteArray(buffer)
	}
	return data
}

func (s *session) addChunk(arguments []js.Value) (any, error) {
	return nil, s.Peer.AddChunk(context.Background(), decodeKey(arguments[0]), jsbridge.CopyByteArray(arguments[1]))
}

func (s *session) releaseChunks(arguments []js.Value) (any, error) {
	for _, id := range convertArray(arguments[0], decodeKey) {
		s.Peer.ReleaseChunk(id)
	}
	return nil, nil
}

func (s *session) addOriginBytes(arguments []js.Value) (any, error) {
	s.Peer.AddOriginBytes(int64(arguments[0].Float()))
	return nil, nil
}

func (s *session) recordOriginLoad(arguments []js.Value) (any, error) {
	duration := time.Duration(arguments[1].Float() * float64(time.Millisecond))
	estimate, share := s.Peer.RecordOriginLoad(arguments[0].Int(), duration)
	return map[string]any{
		"latencyMs": 1000 * estimate.Latency.Seconds(), "bytesPerMs": estimate.BytesPerSecond / 1000, "share": share,
	}, nil
}

func (s *session) planProbe(arguments []js.Value) (any, error) {
	return s.Peer.PlanProbe(uint16(arguments[0].Int())), nil
}
