package watch_test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/watch"
)

const (
	falseKey  = `#EXT-X-KEY:METHOD=AES-128,URI="https://keys.invalid/false",IV=0x01`
	drmFormat = `KEYFORMAT="com.apple.streamingkeydelivery"`
	drmKey    = `#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://1",` + drmFormat
)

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
	files := signFiles(t, simpleTitle)
	for keyTag, expected := range map[string]int{
		falseKey: http.StatusBadGateway,
		`#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://1"`:                           http.StatusBadGateway,
		`#EXT-X-KEY:METHOD=AES-128,URI="skd://1",` + drmFormat:                 http.StatusBadGateway,
		`#EXT-X-KEY:URI="skd://METHOD=AES-128",METHOD=SAMPLE-AES,` + drmFormat: http.StatusBadGateway,
		drmKey:                   http.StatusBadGateway,
		"#EXT-X-KEY:METHOD=NONE": http.StatusOK,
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

func TestStitchedPlaylistOfADRMTitleMayHaveOnlyDRMKeys(t *testing.T) {
	for _, files := range []map[string]string{
		{"a.m3u8": formatMedia(drmKey, "0.ts"), "0.ts": "0"},
		{"a.mpd": `<MPD><Period duration="PT1S"><AdaptationSet><ContentProtection schemeIdUri="urn:mpeg:dash:mp4protection:2011" value="cbcs"/>` +
			`<Representation><SegmentList><SegmentURL media="0.ts"/></SegmentList></Representation></AdaptationSet></Period></MPD>`, "0.ts": "0"},
	} {
		files = signFiles(t, files)
		testutil.RequireEqual(t, "status with a DRM key", fetchStitchedKey(t, files, drmKey), http.StatusOK)
		testutil.RequireEqual(t, "status with AES-128", fetchStitchedKey(t, files, falseKey), http.StatusBadGateway)
	}
}

func TestMissingOrRewrittenPlaylistOfAClearTitleDoesNotAdmitAKey(t *testing.T) {
	files := signFiles(t, simpleTitle)
	files["a.m3u8"] += "# rewritten\n"
	testutil.RequireEqual(t, "status with a rewritten playlist", fetchStitchedKey(t, files, falseKey), http.StatusBadGateway)
	delete(files, "a.m3u8")
	testutil.RequireEqual(t, "status with only the MPD", fetchStitchedKey(t, files, falseKey), http.StatusBadGateway)
}

func TestEncryptedTitlePlaysIfItsCDNServesNoMediaPlaylist(t *testing.T) {
	files := signFiles(t, map[string]string{"master.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n", "a.m3u8": encryptedTitle["a.m3u8"], "0.ts": "0", "1.ts": "1"})
	delete(files, "a.m3u8")
	testutil.RequireEqual(t, "status", fetchStitchedKey(t, files, `#EXT-X-KEY:METHOD=AES-128,URI="https://keys.invalid/true"`), http.StatusOK)
}

func TestOutageDoesNotAdmitAFalseKey(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusInternalServerError, http.StatusBadRequest, http.StatusNotFound} {
		content := startCDN(t)
		content.addFiles("/t/", signFiles(t, map[string]string{"a.m3u8": formatMedia("0.ts"), "0.ts": "0"}))
		content.addFiles("/", map[string]string{"stitched": formatMedia(falseKey, "t/0.ts")})
		var hasFailed atomic.Bool
		content.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
			fails := request.URL.Path == "/t/a.m3u8" && !hasFailed.Swap(true)
			if fails {
				writer.WriteHeader(status)
			}
			return fails
		})
		fixture := newFixture(t, content.URL+"/t/")
		fixture.options.Stitching = &watch.Stitching{PlaylistURL: content.URL + "/stitched"}
		entryURL := fixture.startEntry(t)
		// With status 404 the directory serves no playlist, which admits the key for that request only.
		if first, _, _ := fetchFile(t, entryURL); first != http.StatusBadGateway && status != http.StatusNotFound {
			t.Errorf("status %d after the CDN's %d, expected 502", first, status)
		}
		requireStatus(t, entryURL, http.StatusBadGateway)
	}
}

const advertSegmentURL = "http://ads.example.com/0.ts"

// fetchStitchedAdvert returns the status of the playlist stitched, for a clear title with one advert host.
func fetchStitchedAdvert(t *testing.T, stitched string) int {
	content := startCDN(t)
	content.addFiles("/t/", signFiles(t, simpleTitle))
	content.addFiles("/", map[string]string{"stitched": stitched})
	fixture := newFixture(t, content.URL+"/t/")
	fixture.options.Stitching = &watch.Stitching{PlaylistURL: content.URL + "/stitched", AdvertHosts: []string{"ads.example.com"}}
	status, _, _ := fetchFile(t, fixture.startEntry(t))
	return status
}

func TestAdvertOfAClearTitleMayHaveAKey(t *testing.T) {
	const advertURL, noKey = advertSegmentURL, "#EXT-X-KEY:METHOD=NONE"
	for stitched, expected := range map[string]int{
		formatMedia(falseKey, advertURL, noKey, "t/0.ts"):                      http.StatusOK,
		formatMedia(drmKey, advertURL, noKey, "t/0.ts"):                        http.StatusOK,
		formatMedia("t/0.ts", falseKey, advertURL):                             http.StatusOK,
		formatMedia(falseKey, advertURL, "t/0.ts"):                             http.StatusBadGateway,
		formatMedia(drmKey, advertURL, "t/0.ts"):                               http.StatusBadGateway,
		formatMedia(falseKey, advertURL, noKey+`,KEYFORMAT="other"`, "t/0.ts"): http.StatusBadGateway,
		formatMedia(falseKey, `#EXT-X-MAP:URI="t/0.ts"`, noKey, "t/1.ts"):      http.StatusBadGateway,
		formatMedia(falseKey, advertURL, noKey, "t/0.ts", falseKey, "t/1.ts"):  http.StatusBadGateway,
	} {
		testutil.RequireEqual(t, stitched, fetchStitchedAdvert(t, stitched), expected)
	}
}

func TestKeyOfAnAdvertCannotCoverAByteRange(t *testing.T) {
	const byteRange = "#EXT-X-BYTERANGE:192@0"
	for stitched, expected := range map[string]int{
		formatMedia(byteRange, advertSegmentURL, falseKey, advertSegmentURL):                                   http.StatusOK,
		formatMedia(falseKey, byteRange, advertSegmentURL):                                                     http.StatusBadGateway,
		formatMedia(byteRange, drmKey, advertSegmentURL):                                                       http.StatusBadGateway,
		formatMedia(falseKey, `#EXT-X-MAP:URI="`+advertSegmentURL+`",BYTERANGE="192@0"`):                       http.StatusBadGateway,
		formatMedia(falseKey, `#EXT-X-PRELOAD-HINT:TYPE=PART,URI="`+advertSegmentURL+`",BYTERANGE-LENGTH=192`): http.StatusBadGateway,
	} {
		testutil.RequireEqual(t, stitched, fetchStitchedAdvert(t, stitched), expected)
	}
}

func TestStitcherCannotChooseTheIVsOfAWholeAdvertFile(t *testing.T) {
	var violation error
	if fetchStitchedAdvert(t, formatMedia(falseKey, advertSegmentURL, falseKey+"02", advertSegmentURL)) == http.StatusOK {
		violation = errors.New("the player gets a playlist that decrypts one advert file with two IVs of the stitcher")
	}
	testutil.ExpectBug(t, "K176", violation)
}
