package playback_test

import (
	"errors"
	"os"
	"testing"

	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/playback"
)

func TestReadRange(t *testing.T) {
	const size, maxLength = 600_000, 500_000
	// The first 100 bytes are an init section, and the last 99,900 belong to no segment.
	media := publishtest.GenerateBytes(1, size)
	directory := publishtest.WriteFiles(t, map[string]string{
		"a.m3u8": "#EXTM3U\n#EXT-X-MAP:URI=\"a.mp4\",BYTERANGE=\"100@0\"\n#EXTINF:2,\n#EXT-X-BYTERANGE:500000@100\na.mp4\n#EXT-X-ENDLIST\n",
		"a.mp4":  media,
	})
	publishtest.Publish(t, directory, "title", t.TempDir())
	title, err := manifest.Open(t.Context(), manifest.FileSource{FS: os.DirFS(directory)}, "title", publishtest.PublicKeys)
	if err != nil {
		t.Fatal(err)
	}
	files := playback.Files{Title: title}
	if files.Peer, err = peer.New(peer.Config{Title: title}); err != nil {
		t.Fatal(err)
	}
	defer files.Peer.Abort()
	for name, testCase := range map[string]struct {
		offset, length int64
		expected       string
		expectedErr    error
	}{
		"across tracks and chunks": {90, 300_000, media[90:300_090], nil},
		"rest of the file":         {500_000, 0, media[500_000:], nil},
		"past the end":             {size - 1, 2, "", playback.ErrRange},
		"above the maximum":        {0, 0, "", playback.ErrRange},
		"negative length":          {0, -1, "", playback.ErrRange},
		"offset at the end":        {size, 1, "", manifest.ErrNotListed},
	} {
		data, err := files.ReadRange(t.Context(), "a.mp4", testCase.offset, testCase.length, maxLength)
		if string(data) != testCase.expected || !errors.Is(err, testCase.expectedErr) {
			t.Errorf("%s: ReadRange returned %d bytes and %v, expected %d matching bytes and %v", name, len(data), err, len(testCase.expected), testCase.expectedErr)
		}
	}
}
