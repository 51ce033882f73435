package watch_test

import (
	"errors"
	"net/http"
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
