package publish_test

import (
	"maps"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/publish"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/manifest"
)

func TestPublicationNumberRisesAndKeepsTheID(t *testing.T) {
	originDirectory, changed := t.TempDir(), maps.Clone(twoRenditions)
	changed["sd1"] = "changed"
	first, second := publishtest.WriteFiles(t, twoRenditions), publishtest.WriteFiles(t, changed)
	publishTitle := func(directory string) *manifest.Title {
		publishtest.Publish(t, directory, "title", originDirectory)
		source := manifest.FileSource{FS: os.DirFS(filepath.Join(originDirectory, "title"))}
		return testutil.Must(manifest.Open(t.Context(), source, "title", publishtest.PublicKeys))
	}
	startedAt := time.Now()
	original := publishTitle(first)
	if number := original.PublicationNumber(); number < uint64(startedAt.UnixMilli()) {
		t.Fatalf("the first number is %d, expected at least the time %d", number, startedAt.UnixMilli())
	}
	// The clock of a bubble shows the year 2000, as after a step of the publisher's clock.
	synctest.Test(t, func(t *testing.T) {
		testutil.RequireEqual(t, "number from a new directory", publishTitle(second).PublicationNumber(), original.PublicationNumber()+1)
		reverted := publishTitle(first)
		testutil.RequireEqual(t, "number of the reverted title", reverted.PublicationNumber(), original.PublicationNumber()+2)
		testutil.RequireEqual(t, "ID of the reverted title", reverted.ID(), original.ID())
		signed := publishtest.Sign(t, first, "title", publish.Options{})
		testutil.RequireEqual(t, "number without an origin", signed.Number, original.PublicationNumber()+3)
	})
}
