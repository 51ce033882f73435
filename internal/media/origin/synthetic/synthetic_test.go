package synthetic_test

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
)

func newCatalog(t testing.TB, seed uint64, duration time.Duration) *synthetic.Catalog {
	t.Helper()
	catalog, err := synthetic.NewCatalog(seed, 2, duration)
	if err != nil {
		t.Fatal(err)
	}
	return catalog
}

func TestChunksAreDistinctAndMatchManifestOfEqualCatalog(t *testing.T) {
	hashes := map[manifest.Hash]bool{}
	for seed := range uint64(2) {
		origin, viewer := newCatalog(t, seed, 2*time.Second), newCatalog(t, seed, 2*time.Second)
		for titleIndex := range 2 {
			title, err := manifest.Open(t.Context(), origin.NewSource(titleIndex), synthetic.FormatName(titleIndex), []ed25519.PublicKey{viewer.PublisherKey()})
			if err != nil {
				t.Fatal(err)
			}
			for index := range viewer.ChunkCount() {
				chunk, err := title.LoadChunk(t.Context(), manifest.ChunkID{Index: index})
				if err != nil {
					t.Fatal(err)
				}
				data, err := title.FetchChunk(t.Context(), chunk, nil)
				if err != nil || !bytes.Equal(data, viewer.AppendChunk(nil, titleIndex, index)) {
					t.Fatalf("chunk %d of title %d differs between origin and viewer; error %v", index, titleIndex, err)
				}
				hashes[chunk.Hash] = true
			}
		}
	}
	if len(hashes) != 32 {
		t.Errorf("32 chunks have %d distinct hashes", len(hashes))
	}
}

func TestRenditionsHaveSegmentsOfEqualChunks(t *testing.T) {
	catalog := testutil.Must(synthetic.NewRenditionCatalog(1, 1, 7*time.Second, []float64{8e6, 0.5e6, 0.5e6}))
	keys := []ed25519.PublicKey{catalog.PublisherKey()}
	title := testutil.Must(manifest.Open(t.Context(), catalog.NewSource(0), synthetic.FormatName(0), keys))
	hashes := map[manifest.Hash]bool{}
	for track, chunksPerSegment := range []uint32{16, 1, 1} {
		id := manifest.ChunkID{Track: uint16(track)}
		testutil.RequireEqual(t, "the chunk count", title.Tracks()[track].ChunkCount, 2*chunksPerSegment)
		testutil.RequireEqual(t, "the first chunk at 5 s", catalog.GetTrack(id.Track).FindChunk(5*time.Second), chunksPerSegment)
		for ; id.Index < 2*chunksPerSegment; id.Index++ {
			chunk := testutil.Must(title.LoadChunk(t.Context(), id))
			data := testutil.Must(title.FetchChunk(t.Context(), chunk, nil))
			expectedStart := time.Duration(id.Index/chunksPerSegment) * 4 * time.Second
			if len(data) != 250_000 || chunk.Start != expectedStart || chunk.Duration != 4*time.Second || !catalog.IsTrackChunk(data, 0, id) {
				t.Fatalf("chunk %+v is not 250,000 bytes of the catalog that play for 4 s from %v", chunk, expectedStart)
			}
			hashes[chunk.Hash] = true
		}
	}
	testutil.RequireEqual(t, "the number of distinct hashes", len(hashes), 36)
	if _, err := synthetic.NewRenditionCatalog(1, 1, 24*time.Hour, []float64{200e6}); err == nil {
		t.Error("a rendition with more chunks than a manifest holds was accepted")
	}
}

func TestParseName(t *testing.T) {
	catalog := newCatalog(t, 1, time.Second)
	for name, expected := range map[string]bool{"synthetic-1": true, "synthetic-2": false, "synthetic-01": false, "synthetic--1": false, "1": false} {
		if _, found := catalog.ParseName(name); found != expected {
			t.Errorf("ParseName(%q) found = %t, expected %t", name, found, expected)
		}
	}
}

func BenchmarkBuildManifest(b *testing.B) {
	for b.Loop() {
		if _, err := newCatalog(b, 1, 45*time.Minute).OpenFile(0, manifest.RootPath); err != nil {
			b.Fatal(err)
		}
	}
}
