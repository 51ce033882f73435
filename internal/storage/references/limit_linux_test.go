package references

import (
	"log/slog"
	"math"
	"syscall"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestIndexSurvivesTheOpenFileLimit(t *testing.T) {
	r := newTestReplica(t)
	r.upgrade()
	r.importDeposits(0, 40_000)
	testutil.Must(r.UpdateIndex(math.MaxInt))
	testutil.RequireNoError(t, r.Index.Close())
	r.Index = NewIndex(r.Index.directory, slog.New(slog.DiscardHandler))

	var limit syscall.Rlimit
	testutil.RequireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	testutil.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	_, err := r.UpdateIndex(0)
	testutil.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	if err == nil {
		t.Fatal("the index opened with an open-file limit of 0")
	}
	testutil.RequireEqual(t, "count of spills to index again", testutil.Must(r.UpdateIndex(0)), 0)
}
