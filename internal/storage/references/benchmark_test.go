package references

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// buildRandomFile returns a spill of table with rowCount random rows.
func buildRandomFile(random *rand.ChaCha8, table op.ReferenceTable, rowCount int) []byte {
	rowSize := 0
	for _, value := range ledger.ListSpilledRows(append([]byte{byte(table)}, make([]byte, 1024)...)) {
		rowSize = referenceSize + len(value)
		break
	}
	file := make([]byte, 1+rowCount*rowSize)
	testutil.Must(random.Read(file))
	file[0] = byte(table)
	return file
}

// BenchmarkAddSpills reports the time for each row in one round of a rebuild.
func BenchmarkAddSpills(b *testing.B) {
	const fileCount, rowsPerFile = 64, ledger.SpillRowCount / 2
	random := rand.NewChaCha8([32]byte{})
	var files [][]byte
	for range fileCount / 2 {
		files = append(files, buildRandomFile(random, op.TableDeposits, rowsPerFile), buildRandomFile(random, op.TableClaims, rowsPerFile))
	}
	index := NewIndex(b.TempDir(), slog.New(slog.DiscardHandler))
	for shard := uint16(0); b.Loop(); shard++ {
		testutil.RequireNoError(b, index.addSpills(shard, progress{}, progress{spillCount: fileCount}, files))
	}
	testutil.RequireNoError(b, index.Close())
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*fileCount*rowsPerFile), "ns/row")
}
