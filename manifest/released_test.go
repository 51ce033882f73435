package manifest_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"io/fs"
	"os"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/manifest"
)

// Release 0.2.0 published testdata/title-v1, and release 0.6.0 the same files as testdata/title-numbered.
// Neither directory may change.
func TestReleasedManifestOpensWhole(t *testing.T) {
	t.Run("0.2.0", func(t *testing.T) {
		checkReleasedManifest(t, "title-v1", "fUnbMkk9itQ5Mw8y4EN5JhWftNT6UC0VruZwtq/UnGc=", 0)
	})
	t.Run("0.6.0", func(t *testing.T) {
		checkReleasedManifest(t, "title-numbered", "sEBVvkkCRDeCJnkOQupDUpj4JWGszcgTxje+UnEeNao=", 1799559883250)
	})
}

func checkReleasedManifest(t *testing.T, directory, encodedKey string, publicationNumber uint64) {
	key := testutil.Must(base64.StdEncoding.DecodeString(encodedKey))
	files := os.DirFS("testdata/" + directory)
	title := testutil.Must(manifest.Open(t.Context(), manifest.FileSource{FS: files}, "pinned", []ed25519.PublicKey{key}))
	testutil.RequireEqual(t, "publication number", title.PublicationNumber(), publicationNumber)
	testutil.RequireEqual(t, "entry", title.Entry(), "master.m3u8")
	for path, isPremium := range map[string]bool{"sd-0.bin": false, "sd-1.bin": false, "hd-0.bin": true, "hd-1.bin": true, "sd.m3u8": false} {
		chunk := testutil.Must(title.LocateChunk(t.Context(), path, 0))
		testutil.RequireNoError(t, chunk.Verify(testutil.Must(fs.ReadFile(files, path))))
		testutil.RequireEqual(t, "premium flag of "+path, title.Tracks()[chunk.ID.Track].Premium, isPremium)
	}
}
