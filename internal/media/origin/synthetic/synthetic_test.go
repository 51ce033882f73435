package synthetic_test

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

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
