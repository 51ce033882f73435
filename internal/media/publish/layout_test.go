package publish_test

import (
	"encoding/hex"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/publish"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/manifest"
)

func signTitle(t *testing.T, files map[string]string, options publish.Options) *manifest.Title {
	t.Helper()
	directory := publishtest.WriteFiles(t, files)
	publishtest.Sign(t, directory, "title", options)
	return testutil.Must(manifest.Open(t.Context(), manifest.FileSource{FS: os.DirFS(directory)}, "title", publishtest.PublicKeys))
}

var twoRenditions = map[string]string{
	"master.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nsd.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nhd.m3u8\n",
	"sd.m3u8":     formatMedia(`#EXT-X-MAP:URI="init"`, "#EXTINF:2,", "advert", "#EXTINF:2,", "sd1", "#EXTINF:2,", "sd2"),
	"hd.m3u8":     formatMedia(`#EXT-X-MAP:URI="init"`, "#EXTINF:2,", "advert", "#EXTINF:2,", "hd1", "#EXTINF:2,", "hd2"),
	"init":        "init", "advert": "advert", "sd1": "a", "sd2": "b", "hd1": "c", "hd2": "d",
}

// Viewers exchange chunks only if their IDs are equal, so a title that
// is published again must keep the ID that release 0.2.0 gave it.
func TestManifestOfHLSTitleIsUnchanged(t *testing.T) {
	id := signTitle(t, twoRenditions, publish.Options{}).ID()
	testutil.RequireEqual(t, "title ID", hex.EncodeToString(id[:]), "2c95921cf2669a8c78560e13e30e0a8271e28ff14de78c333f3110cdc74cb9b6")
}

func TestHLSAndDASHShareTracksAndPremiumFiles(t *testing.T) {
	files := maps.Clone(twoRenditions)
	files["a.mpd"] = `<MPD><Period duration="PT2S"><AdaptationSet><BaseURL>advert</BaseURL><Representation id="sd" bandwidth="1"/><Representation id="hd" bandwidth="2"/></AdaptationSet></Period>
		<Period duration="PT4S"><AdaptationSet><SegmentTemplate media="$RepresentationID$$Number$" duration="2"/>
		<Representation id="sd" bandwidth="1"/><Representation id="hd" bandwidth="2"/><Representation id="only" bandwidth="3"/></AdaptationSet></Period></MPD>`
	files["only1"], files["only2"] = "e", "f"
	for _, premium := range []string{"hd.m3u8", "./a.mpd#hd"} {
		title := signTitle(t, files, publish.Options{Premium: []string{premium}})
		testutil.RequireEqual(t, "entry", title.Entry(), "master.m3u8")
		var premiumNames []string
		for _, track := range title.Tracks() {
			if track.Premium {
				premiumNames = append(premiumNames, track.Name)
			}
		}
		if expected := []string{"hd.m3u8", "a.mpd#hd"}; !slices.Equal(premiumNames, expected) {
			t.Errorf("premium tracks = %q, expected %q", premiumNames, expected)
		}
		for path, expectedTrack := range map[string]string{"advert": "sd.m3u8", "sd2": "sd.m3u8", "hd1": "hd.m3u8", "hd2": "hd.m3u8", "only1": "a.mpd#only"} {
			chunk := testutil.Must(title.LocateChunk(t.Context(), path, 0))
			testutil.RequireEqual(t, "track of "+path, title.Tracks()[chunk.ID.Track].Name, expectedTrack)
			testutil.RequireEqual(t, path+" is premium", testutil.Must(title.IsPremiumFile(t.Context(), path)), expectedTrack == "hd.m3u8")
		}
	}
}

func TestAbsoluteURIsBecomeSignedBaseURLs(t *testing.T) {
	for name, testCase := range map[string]struct {
		files              map[string]string
		baseURLs, expected []string
	}{
		"redundant variants": {files: map[string]string{
			"master.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nhttps://a.example/t%2F1/v/a.m3u8?s=1\n#EXT-X-STREAM-INF:BANDWIDTH=1\nhttps://b.example/v/a.m3u8\n",
			"v/a.m3u8":    formatMedia("#EXTINF:2,", "/t%2F1/v/0.ts?s=2"),
		}, expected: []string{"https://a.example/t%2F1/", "https://b.example/"}},
		"root-relative": {files: map[string]string{"a.m3u8": formatMedia("#EXTINF:2,", "/vod/v/0.ts")}, expected: []string{"/vod/"}},
		"explicit": {
			files:    map[string]string{"a.m3u8": formatMedia("#EXTINF:2,", "https://ads.example/v/0.ts", "#EXTINF:2,", "https://a.example/t/v/0.ts")},
			baseURLs: []string{"https://a.example/t"}, expected: []string{"https://a.example/t/"},
		},
		"two CDNs in an MPD": {
			files:    map[string]string{"a.mpd": formatMPD("<BaseURL>https://a.example/t/v/0.ts</BaseURL><BaseURL>//b.example/v/0.ts</BaseURL>")},
			expected: []string{"https://a.example/t/", "//b.example/"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			testCase.files["v/0.ts"] = "video"
			title := signTitle(t, testCase.files, publish.Options{BaseURLs: testCase.baseURLs})
			if baseURLs := title.ListBaseURLs(); !slices.Equal(baseURLs, testCase.expected) {
				t.Errorf("base URLs = %q, expected %q", baseURLs, testCase.expected)
			}
			testutil.RequireEqual(t, "chunks of the first track", title.Tracks()[0].ChunkCount, 1)
			testutil.RequireNoError(t, title.VerifyFile(t.Context(), "v/0.ts", []byte("video")))
		})
	}
}
