package archive

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/storage/history"
)

func TestErasureDuringACaptureReachesTheCopy(t *testing.T) {
	t.Parallel()
	c, directory := newServingCluster(t, 0)
	c.writeTexts(firstAccount, "earlier")
	c.eraseAccount(firstAccount)
	c.writeTexts(secondAccount, "erased-text")
	c.advanceTime(24 * time.Hour)
	c.writeTexts(firstAccount, "later")
	c.advanceTime(24 * time.Hour)
	c.backUp(directory)
	c.eraseAccount(secondAccount)
	c.fetchEntries(directory)

	// The backup applies the erasure after the capture has opened the history file with the text.
	paths, catalog := listFiles(t, directory, "history/*.history"), c.keepers[0].GetCatalog()
	lastPath := paths[len(paths)-1]
	store := history.Store{Directory: filepath.Dir(lastPath)}
	captured := testutil.Must(captureArchive(t.Context(), directory, func(file FileInfo) bool {
		if filepath.Join(directory, file.Path) == lastPath {
			testutil.RequireNoError(t, store.ApplyErasures(catalog.Closed, catalog.Erasures))
		}
		return true
	}))
	defer captured.Close()
	testutil.RequireEqual(t, "original files with the text", fmt.Sprint(findText(store.Directory, "erased-text")), "[names]")
	copied := t.TempDir()
	for _, file := range captured.Files {
		path := filepath.Join(copied, file.Path)
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testutil.RequireNoError(t, os.WriteFile(path, testutil.Must(io.ReadAll(file.Content)), 0o600))
	}

	c.restore(copied, RestoreOptions{})
	requireNoText(t, c.keepers[0].Store.Directory, "erased-text")
	c.advanceTime(time.Minute)
	c.backUp(copied)
	requireNoText(t, copied, "erased-text")
}
