package diskstore

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

func openStore(t *testing.T, directory string, version byte) *Store {
	t.Helper()
	store, err := Open(directory, manifest.Hash{version})
	testutil.RequireNoError(t, err)
	return store
}

func TestChunksSurviveReopeningUntilTitleChanges(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, directory, 1)
	newer, older, deleted := manifest.ChunkID{Index: 1}, manifest.ChunkID{Track: 2, Index: 70000}, manifest.ChunkID{}
	for _, id := range []manifest.ChunkID{newer, older, deleted} {
		testutil.RequireNoError(t, store.Put(id, []byte("chunk")))
	}
	store.Delete(deleted)
	testutil.RequireNoError(t, os.Chtimes(store.resolvePath(older), time.Time{}, time.Now().Add(-time.Hour)))

	store = openStore(t, directory, 1)
	if listed, expected := store.List(), []peer.StoredChunk{{ID: older, Size: 5}, {ID: newer, Size: 5}}; !slices.Equal(listed, expected) {
		t.Errorf("List() = %v, expected %v", listed, expected)
	}
	if buffer := make([]byte, 5); !store.Get(older, buffer) || string(buffer) != "chunk" {
		t.Errorf("Get returned %q, expected the chunk", buffer)
	}
	if listed := append(openStore(t, directory, 2).List(), store.List()...); len(listed) != 0 {
		t.Errorf("%v remain after the title changed", listed)
	}
}

func TestDamagedChunkIsAbsent(t *testing.T) {
	store, id := openStore(t, t.TempDir(), 1), manifest.ChunkID{}
	for name, damage := range map[string]func([]byte) []byte{
		"altered":   func(data []byte) []byte { return append([]byte{'C'}, data[1:]...) },
		"truncated": func(data []byte) []byte { return data[:len(data)-1] },
	} {
		testutil.RequireNoError(t, store.Put(id, []byte("chunk")))
		data, err := os.ReadFile(store.resolvePath(id))
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, os.WriteFile(store.resolvePath(id), damage(data), 0o600))
		if store.Get(id, make([]byte, 5)) {
			t.Errorf("Get returned the %s chunk", name)
		}
	}
}
