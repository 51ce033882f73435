package references

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

func TestAdditionInSeveralPartsKeepsTheLatestRowOfEachKey(t *testing.T) {
	t.Parallel()
	const seed, rowCount = 1, 50_000
	random := rand.NewChaCha8([32]byte{seed})
	files, expected := [][]byte{nil}, map[op.ReferenceKey][]byte{}
	for number := range 6 {
		file := buildRandomFile(random, op.TableDeposits+op.ReferenceTable(number%2), rowCount)
		rowSize := len(file) / rowCount
		// Every eighth reference is in each file, and shares all but its last byte with others.
		for row := 0; row < rowCount; row += 8 {
			reference := ledger.Reference{0: byte(row / 8), 15: byte(row / 8 >> 8)}
			copy(file[1+row*rowSize:], reference[:])
		}
		for key, value := range ledger.ListSpilledRows(file) {
			expected[key] = value
		}
		files = append(files, file)
	}
	if _, size := distributeRows(files); size < 2*minPartSize {
		t.Fatalf("the rows have %d bytes, expected at least %d for two parts", size, 2*minPartSize)
	}
	index := NewIndex(t.TempDir(), slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(index.directory, "shard-0000-3"+ingestSuffix), []byte("left by a crash"), 0o600))
	next := progress{spillCount: uint32(len(files)), checksum: 7}
	testutil.RequireNoError(t, index.addSpills(0, progress{}, next, files))

	var lookups []*op.SpillLookup
	for key := range expected {
		lookups = append(lookups, &op.SpillLookup{Key: key})
	}
	testutil.RequireEqual(t, "progress", testutil.Must(index.readRows(0, len(files), lookups)), next)
	for _, lookup := range lookups {
		if !bytes.Equal(lookup.Row, expected[lookup.Key]) {
			t.Fatalf("seed %d: row of %v is %x, expected %x", seed, lookup.Key, lookup.Row, expected[lookup.Key])
		}
	}
	testutil.RequireNoError(t, index.Close())
	testutil.RequireEqual(t, "count of temporary tables", len(testutil.Must(filepath.Glob(filepath.Join(index.directory, "*"+ingestSuffix)))), 0)
}
