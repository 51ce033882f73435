package watch

import (
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/peer"
)

func TestUploadCountIsLoadedFromItsFile(t *testing.T) {
	directory, uplink := t.TempDir(), new(peer.Uplink)
	testutil.Must(CreateAccountDirectory(directory, "alice"))
	writeRecord := func(string) string { return time.Now().Format("2006-01") + " 1234\r\n" }
	testutil.RequireNoError(t, updateFile(filepath.Join(directory, "viewers", uploadCountName), writeRecord))
	StoreUploadCount(uplink, directory, slog.Default())
	testutil.RequireEqual(t, "size", uplink.Counter.Size(), 1234)
}

func TestConcurrentUpdatesOfAFileAreNotLost(t *testing.T) {
	const updateCount = 8
	path := filepath.Join(t.TempDir(), uploadCountName)
	var updates sync.WaitGroup
	for range updateCount {
		updates.Go(func() {
			// An update that times out has no effect, and a counter repeats it.
			for updateFile(path, func(record string) string { return record + "x" }) != nil {
				time.Sleep(counterLockRetryDelay)
			}
		})
	}
	updates.Wait()
	testutil.RequireNoError(t, updateFile(path, func(record string) string {
		testutil.RequireEqual(t, "record", record, strings.Repeat("x", updateCount))
		return record
	}))
}
