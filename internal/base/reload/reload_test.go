package reload

import (
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestGetKeepsTheLastLoadedContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stored, loadErr := 1, error(nil)
		value := testutil.Must(New(func() (int, error) { return stored, loadErr }))
		stored = 2
		testutil.RequireEqual(t, "content before MaxAge", value.Get(), 1)
		time.Sleep(MaxAge)
		testutil.RequireEqual(t, "content after MaxAge", value.Get(), 2)
		stored, loadErr = 0, fs.ErrNotExist
		time.Sleep(MaxAge)
		testutil.RequireEqual(t, "content after a failed load", value.Get(), 2)
	})
}

func TestPeekAfterLoadSeesAChangeAtOnceUnlessTheLoadBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		contents := make(chan int, 2)
		contents <- 1
		contents <- 2
		value, _ := New(func() (int, error) { return <-contents, nil })
		for range 2 {
			if content := value.PeekAfterLoad(MaxAge / 10); content != 2 {
				t.Errorf("content is %d, expected 2", content)
			}
		}
		close(contents)
	})
}
