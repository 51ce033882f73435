package process_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/reload"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
)

// A FIFO without a writer blocks its readers, as a hung network file system does.
func TestGatewayReadsFromBrokersWhileItsConfigurationFileBlocks(t *testing.T) {
	t.Parallel()
	h, directory := startOneShard(t), t.TempDir()
	copyPaths(t, directory, os.DirFS(h.Config.Directory), config.FileName, "keys")
	connected := h.connectRouterOf(testutil.Must(config.Load(directory)))
	h.changePrice(connected, 110)
	path, fifoPath := filepath.Join(directory, config.FileName), filepath.Join(directory, "fifo")
	testutil.RequireNoError(t, syscall.Mkfifo(fifoPath, 0o600))
	testutil.RequireNoError(t, os.Rename(fifoPath, path))
	t.Cleanup(func() {
		// This ends the blocked reads.
		writer := testutil.Must(os.OpenFile(path, os.O_RDWR, 0))
		testutil.RequireNoError(t, os.Remove(path))
		writer.Close()
	})
	time.Sleep(2 * reload.MaxAge)
	h.changePrice(connected, 120)
}
