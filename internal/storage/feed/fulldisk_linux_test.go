package feed

import (
	"errors"
	"syscall"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
)

// The limit on the size of files applies to the whole process, so this test is not parallel.
func TestFailedWritesLeaveNoFiles(t *testing.T) {
	directory, history := t.TempDir(), buildHistory(ledger.Position{}, 20, "main")
	log := testutil.Must(OpenLog(directory, LogOptions{SegmentSize: 1 << 20}))
	testutil.RequireNoError(t, log.Append(encodeRecords(history[:5])))
	var original syscall.Rlimit
	testutil.RequireNoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &original))
	for _, maxSize := range []uint64{0, 0, 500, 0, 0, 0} {
		testutil.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: maxSize, Max: original.Max}))
		err := log.Append(encodeRecords(history[5:]))
		testutil.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &original))
		testutil.RequireEqual(t, "failure of the write", errors.Is(err, syscall.EFBIG), true)
	}
	testutil.RequireEqual(t, "file count", len(listSegments(t, directory)), 1)
	testutil.RequireNoError(t, errors.Join(log.Append(encodeRecords(history[5:])), log.Close()))
	expectRecords(t, testutil.Must(OpenSpool(directory, 1<<20)), ledger.Position{}, history)
}
