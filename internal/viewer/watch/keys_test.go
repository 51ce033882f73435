package watch_test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/watch"
)

const falseKey = `#EXT-X-KEY:METHOD=AES-128,URI="https://keys.invalid/false",IV=0x01`

var encryptedTitle = map[string]string{
	"a.m3u8": formatMedia(`#EXT-X-KEY:METHOD=AES-128,URI="https://keys.invalid/true"`, "0.ts", "1.ts"), "0.ts": "0", "1.ts": "1", "a.mpd": simpleTitle["a.mpd"],
}

// fetchStitchedKey returns the status of a stitched playlist with keyTag, for a title whose CDN serves files.
func fetchStitchedKey(t *testing.T, files map[string]string, keyTag string) int {
	content := startCDN(t)
	content.addFiles("/t/", files)
	content.addFiles("/", map[string]string{"stitched": formatMedia(keyTag, "t/0.ts")})
	fixture := newFixture(t, content.URL+"/t/")
	fixture.options.Stitching = &watch.Stitching{PlaylistURL: content.URL + "/stitched"}
	status, _, _ := fetchFile(t, fixture.startEntry(t))
	return status
}

func TestStitcherCannotAddAKeyToAClearTitle(t *testing.T) {
	const drmFormat = `KEYFORMAT="com.apple.streamingkeydelivery"`
	files := signFiles(t, simpleTitle)
	for keyTag, expected := range map[string]int{
		falseKey: http.StatusBadGateway,
		`#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://1"`:                           http.StatusBadGateway,
		`#EXT-X-KEY:METHOD=AES-128,URI="skd://1",` + drmFormat:                 http.StatusBadGateway,
		`#EXT-X-KEY:URI="skd://METHOD=AES-128",METHOD=SAMPLE-AES,` + drmFormat: http.StatusBadGateway,
		`#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://1",` + drmFormat:              http.StatusOK,
		"#EXT-X-KEY:METHOD=NONE":                                               http.StatusOK,
	} {
		testutil.RequireEqual(t, keyTag, fetchStitchedKey(t, files, keyTag), expected)
	}
}

func TestStitcherCannotReplaceTheKeyOfAnEncryptedTitle(t *testing.T) {
	var violation error
	if fetchStitchedKey(t, signFiles(t, encryptedTitle), falseKey) == http.StatusOK {
		violation = errors.New("the player gets a playlist with another key and IV than the signed one")
	}
	testutil.ExpectBug(t, "K176", violation)
}

func TestEncryptedTitlePlaysIfItsCDNRewritesTheSignedPlaylists(t *testing.T) {
	files := signFiles(t, encryptedTitle)
	files["a.m3u8"] = formatMedia(`#EXT-X-KEY:METHOD=AES-128,URI="https://keys.invalid/true?viewer=1"`, "0.ts", "1.ts")
	testutil.RequireEqual(t, "status", fetchStitchedKey(t, files, `#EXT-X-KEY:METHOD=AES-128,URI="https://keys.invalid/true?viewer=1"`), http.StatusOK)
}

func TestOutageDoesNotAdmitAFalseKey(t *testing.T) {
	content := startCDN(t)
	content.addFiles("/t/", signFiles(t, simpleTitle))
	content.addFiles("/", map[string]string{"stitched": formatMedia(falseKey, "t/0.ts")})
	var hasFailed atomic.Bool
	content.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
		fails := request.URL.Path == "/t/a.m3u8" && !hasFailed.Swap(true)
		if fails {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		return fails
	})
	fixture := newFixture(t, content.URL+"/t/")
	fixture.options.Stitching = &watch.Stitching{PlaylistURL: content.URL + "/stitched"}
	requireStatus(t, fixture.startEntry(t), http.StatusBadGateway)
}

func TestAdvertOfAClearTitleMayHaveAKey(t *testing.T) {
	const advertURL, noKey = "http://ads.example.com/0.ts", "#EXT-X-KEY:METHOD=NONE"
	content := startCDN(t)
	content.addFiles("/t/", signFiles(t, simpleTitle))
	for stitched, expected := range map[string]int{
		formatMedia(falseKey, advertURL, noKey, "t/0.ts"):                      http.StatusOK,
		formatMedia("t/0.ts", falseKey, advertURL):                             http.StatusOK,
		formatMedia(falseKey, advertURL, "t/0.ts"):                             http.StatusBadGateway,
		formatMedia(falseKey, advertURL, noKey+`,KEYFORMAT="other"`, "t/0.ts"): http.StatusBadGateway,
		formatMedia(falseKey, `#EXT-X-MAP:URI="t/0.ts"`, noKey, "t/1.ts"):      http.StatusBadGateway,
		formatMedia(falseKey, advertURL, noKey, "t/0.ts", falseKey, "t/1.ts"):  http.StatusBadGateway,
	} {
		content.addFiles("/", map[string]string{"stitched": stitched})
		fixture := newFixture(t, content.URL+"/t/")
		fixture.options.Stitching = &watch.Stitching{PlaylistURL: content.URL + "/stitched", AdvertHosts: []string{"ads.example.com"}}
		status, _, _ := fetchFile(t, fixture.startEntry(t))
		testutil.RequireEqual(t, stitched, status, expected)
	}
}
