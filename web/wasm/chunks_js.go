package main

import (
	"context"
	"syscall/js"

	"github.com/novellastream/chunkpay/internal/jsbridge"
)

// readChunks implements CoreSession.readChunks.
func (s *session) readChunks(arguments []js.Value) (any, error) {
	ids := convertArray(arguments[0], decodeKey)
	ctx, release := newSignalContext(arguments[1])
	defer release()
	ctx, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	// The page has these pages already. Loading them first lets a read that may not wait find a cached chunk.
	for _, id := range ids {
		if _, err := s.Title.LoadChunk(context.Background(), id); err != nil {
			return nil, err
		}
	}
	parts := make([]any, len(ids))
	hasReserved := false
	for index, id := range ids {
		err := s.Peer.WaitForChunk(ctx, id)
		// The store's arrays never change, so the page may read them.
		if parts[index] = s.store.chunks.Call("get", encodeKey(id)); err == nil || hasReserved {
			continue
		}
		// The player needs the whole segment, so one request to the origin takes all that is still missing.
		hasReserved = true
		stopWaiting()
		for _, id := range ids[index:] {
			s.Peer.ReserveChunk(id)
		}
	}
	return parts, nil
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
