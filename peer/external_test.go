package peer

import (
	"errors"
	"testing"

	"github.com/novellastream/chunkpay/manifest"
)

func TestExternalOriginLeavesLoadsToTheCaller(t *testing.T) {
	origin := newTestOrigin(t)
	p := origin.startPeer(t, Config{ExternalOrigin: true})
	id := manifest.ChunkID{Index: 3}
	expectNeedsOrigin := func() {
		t.Helper()
		if _, _, err := p.ReadChunk(t.Context(), id, nil); !errors.Is(err, ErrNeedsOrigin) {
			t.Fatalf("ReadChunk = %v, expected ErrNeedsOrigin", err)
		}
	}
	expectNeedsOrigin()
	if readCount := origin.readCount.Load(); readCount != 0 {
		t.Fatalf("the Peer made %d reads of the origin, expected 0", readCount)
	}
	data, err := p.title.FetchChunk(t.Context(), p.title.PeekChunk(id), nil)
	if err != nil {
		t.Fatal(err)
	}

	p.ReserveChunk(id)
	if err := p.AddChunk(t.Context(), id, data[1:]); !errors.Is(err, manifest.ErrHashMismatch) {
		t.Fatalf("AddChunk of altered bytes = %v, expected ErrHashMismatch", err)
	}
	expectNeedsOrigin()

	p.ReserveChunk(id)
	if err := p.AddChunk(t.Context(), id, data); err != nil {
		t.Fatal(err)
	}
	origin.expectChunk(t, p, id.Index, SourceOrigin)
}
