package premiere

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer/seed"
)

const remoteKey = `#EXT-X-KEY:METHOD=AES-128,URI="https://keys.example.com/finale?token=secret"` + "\n"

// publishTitle publishes three segments of 4 s, with the given tags before the first and the second.
func publishTitle(t *testing.T, firstTags, secondTags string) (originDirectory string) {
	originDirectory = t.TempDir()
	publishtest.Publish(t, publishtest.WriteFiles(t, map[string]string{
		"index.m3u8": "#EXTM3U\n#EXT-X-VERSION:5\n#EXT-X-TARGETDURATION:4\n" + firstTags + "#EXTINF:4,\n0.ts\n" + secondTags + "#EXTINF:4,\n1.ts\n#EXTINF:4,\n2.ts\n#EXT-X-ENDLIST\n",
		"0.ts":       publishtest.GenerateBytes(0, 1000), "1.ts": publishtest.GenerateBytes(1, 1000), "2.ts": publishtest.GenerateBytes(2, 1000),
		"key.bin": publishtest.GenerateBytes(3, 16),
	}), "finale", originDirectory)
	return originDirectory
}

func newRequest() Request {
	return Request{Title: "finale", ReleaseAt: time.Now().Add(time.Hour), Opening: 5 * time.Second, Share: 0.5}
}

func TestAddAndRemove(t *testing.T) {
	directory := publishTitle(t, remoteKey, "")
	readList := func() []seed.Premiere {
		return testutil.Must(seed.ReadPremieres(t.Context(), manifest.FileSource{FS: os.DirFS(directory)}))
	}
	for range 2 {
		placement := testutil.Must(Add(t.Context(), directory, publishtest.PublicKeys[0], newRequest()))
		if placement.ChunkCount != 2 || !slices.Equal(placement.Keys, []string{"https://keys.example.com/finale"}) {
			t.Errorf("placement is %+v, expected 2 chunks and the key's URL without its query", placement)
		}
		if listed := readList(); !slices.Equal(listed, []seed.Premiere{placement.Premiere}) {
			t.Errorf("the list is %+v, expected only %+v", listed, placement.Premiere)
		}
	}
	if err := Remove(t.Context(), directory, "finale"); err != nil || len(readList()) > 0 || Remove(t.Context(), directory, "finale") == nil {
		t.Errorf("Remove returned %v and left %+v; expected it to succeed exactly once", err, readList())
	}
}

func TestOnlyCiphertextIsPlaced(t *testing.T) {
	for _, testCase := range []struct{ firstTags, secondTags, expectedError string }{
		{"", "", "line 5 is not encrypted"},
		{"", remoteKey, "line 5 is not encrypted"},
		{remoteKey, "#EXT-X-KEY:METHOD=NONE\n", "switches encryption off"},
		{remoteKey, `#EXT-X-KEY:METHOD=AES-128,URI="key.bin"` + "\n", "serves the key finale/key.bin"},
		{`#EXT-X-KEY:METHOD=AES-128,URI="data:text/plain;base64,AAAAAAAAAAAAAAAAAAAAAA=="` + "\n", "", "holds the key itself"},
		{`#EXT-X-KEY:METHOD=SAMPLE-AES,URI="data:text/plain;base64,AAAA",KEYFORMAT="com.example.drm"` + "\n", "", ""},
	} {
		directory := publishTitle(t, testCase.firstTags, testCase.secondTags)
		_, err := Add(t.Context(), directory, publishtest.PublicKeys[0], newRequest())
		_, statErr := os.Stat(filepath.Join(directory, manifest.PremieresPath))
		if isAccepted := testCase.expectedError == ""; isAccepted != (err == nil) || isAccepted != (statErr == nil) || err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("tags %q and %q: error is %v, and that of the list %v; expected %q", testCase.firstTags, testCase.secondTags, err, statErr, testCase.expectedError)
		}
	}
}

func TestEveryPlaylistOfTheTitleIsChecked(t *testing.T) {
	formatMedia := func(tags, path string) string {
		return "#EXTM3U\n" + tags + "#EXTINF:4,\n" + path + "\n#EXT-X-ENDLIST\n"
	}
	const iFrames = `#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI="other.m3u8"`
	for _, testCase := range []struct{ topTag, otherTags, expectedError string }{
		{iFrames, remoteKey, ""},
		{iFrames, "", "other.m3u8: the segment on line 3 is not encrypted"},
		{iFrames, `#EXT-X-PART:DURATION=1,URI="other.ts"` + "\n" + remoteKey, "other.m3u8: the segment on line 2 is not encrypted"},
		{`#EXT-X-MEDIA:TYPE=SUBTITLES,URI="other.m3u8"`, "", "other.m3u8: the segment on line 3 is not encrypted"},
		{`#EXT-X-SESSION-KEY:METHOD=AES-128,URI="data:;base64,AAAAAAAAAAAAAAAAAAAAAA=="`, "", "master.m3u8: line 2 holds the key itself"},
	} {
		directory := t.TempDir()
		publishtest.Publish(t, publishtest.WriteFiles(t, map[string]string{
			"master.m3u8": "#EXTM3U\n" + testCase.topTag + "\n#EXT-X-STREAM-INF:BANDWIDTH=1\nvideo.m3u8\n",
			"video.m3u8":  formatMedia(remoteKey, "video.ts"), "video.ts": "video", "other.m3u8": formatMedia(testCase.otherTags, "other.ts"), "other.ts": "other",
		}), "finale", directory)
		_, err := Add(t.Context(), directory, publishtest.PublicKeys[0], newRequest())
		if (err == nil) != (testCase.expectedError == "") || err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("%s: error is %v, expected %q", testCase.topTag, err, testCase.expectedError)
		}
	}
}

func TestClearTrickPlayIsFoundUnderAnyName(t *testing.T) {
	formatMPD := func(extraSet string) string {
		return `<MPD><Period duration="PT4S"><AdaptationSet><Representation id="1"><BaseURL>video.ts</BaseURL></Representation></AdaptationSet>` + extraSet + `</Period></MPD>`
	}
	const thumbnails = `<AdaptationSet contentType="image"><Representation id="2"><BaseURL>clear</BaseURL></Representation></AdaptationSet>`
	for _, testCase := range []struct{ topTag, mpd, expectedError string }{
		{"", formatMPD(""), ""},
		{"", formatMPD(thumbnails), "no HLS playlist lists clear"},
		{`#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI="iframes"`, formatMPD(""), "iframes: the segment on line 3 is not encrypted"},
	} {
		directory := t.TempDir()
		publishtest.Publish(t, publishtest.WriteFiles(t, map[string]string{
			"master.m3u8": "#EXTM3U\n" + testCase.topTag + "\n#EXT-X-STREAM-INF:BANDWIDTH=1\nvideo.m3u8\n", "main.mpd": testCase.mpd,
			"video.m3u8": "#EXTM3U\n" + remoteKey + "#EXTINF:4,\nvideo.ts\n#EXT-X-ENDLIST\n", "video.ts": "video",
			"iframes": "#EXTM3U\n#EXTINF:4,\nclear\n#EXT-X-ENDLIST\n", "clear": "clear",
		}), "finale", directory)
		_, err := Add(t.Context(), directory, publishtest.PublicKeys[0], newRequest())
		if (err == nil) != (testCase.expectedError == "") || err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("%+v: error is %v", testCase, err)
		}
	}
}

func TestMediaOutsideTheListedRangesIsRefused(t *testing.T) {
	const index, clearFragment, segment = "\x00\x00\x00\x0csidx0000", "\x00\x00\x00\x0cmdatlead", "ciphertext"
	for _, testCase := range []struct{ before, between, after, expectedError string }{
		{"", "", "", ""},
		{index, index + index, "\x00\x00\x00\x08mfra", ""},
		{"clear lead", "", "", "lists bytes 0 to 9"},
		{index + clearFragment, "", "", "lists bytes 12 to 23"},
		{"", clearFragment, "", "lists bytes 10 to 21"},
		{"", "", "clear", "lists bytes 20 to 24"},
	} {
		formatSegment := func(precedingText string) string {
			return fmt.Sprintf("#EXTINF:4,\n#EXT-X-BYTERANGE:%d@%d\nall\n", len(segment), len(precedingText))
		}
		directory, head := t.TempDir(), testCase.before+segment+testCase.between
		publishtest.Publish(t, publishtest.WriteFiles(t, map[string]string{
			"index.m3u8": "#EXTM3U\n" + remoteKey + formatSegment(testCase.before) + formatSegment(head) + "#EXT-X-ENDLIST\n", "all": head + segment + testCase.after,
		}), "finale", directory)
		_, err := Add(t.Context(), directory, publishtest.PublicKeys[0], newRequest())
		if (err == nil) != (testCase.expectedError == "") || err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("%#v: error is %v", testCase, err)
		}
	}
}

// A title that is published in place keeps the other files of its directory, and the origin serves them.
func TestUnlistedFileOnTheOriginIsRefused(t *testing.T) {
	const interstitial = `#EXT-X-DATERANGE:ID="1",CLASS="com.apple.hls.interstitial",X-ASSET-LIST="adverts/list.json"` + "\n"
	directory := t.TempDir()
	publishtest.Publish(t, publishtest.WriteFiles(t, map[string]string{
		"index.m3u8": "#EXTM3U\n" + interstitial + remoteKey + "#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n", "0.ts": publishtest.GenerateBytes(0, 1000),
		"adverts/list.json": `{"ASSETS":[{"URI":"a.m3u8"}]}`, "adverts/a.m3u8": "#EXTM3U\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n", "adverts/0.ts": "advert",
	}), "finale", directory)
	testutil.Must(Add(t.Context(), directory, publishtest.PublicKeys[0], newRequest()))
	for _, name := range []string{"source.mp4", "adverts/clear.ts"} {
		path := filepath.Join(directory, "finale", name)
		testutil.RequireNoError(t, os.WriteFile(path, []byte("clear video"), 0o644))
		if _, err := Add(t.Context(), directory, publishtest.PublicKeys[0], newRequest()); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("the error is %v, expected one that names %s", err, name)
		}
		testutil.RequireNoError(t, os.Remove(path))
	}
}
