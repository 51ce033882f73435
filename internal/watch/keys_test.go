package watch_test

import (
	"crypto/sha256"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/manifest"
)

const (
	trueKey   = `#EXT-X-KEY:METHOD=AES-128,URI="https://keys.invalid/true"`
	falseKey  = `#EXT-X-KEY:METHOD=AES-128,URI="https://keys.invalid/false",IV=0x01`
	noKey     = "#EXT-X-KEY:METHOD=NONE"
	drmFormat = `KEYFORMAT="com.apple.streamingkeydelivery"`
	drmKey    = `#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://1",` + drmFormat

	advertSegmentURL = "http://ads.example.com/0.ts"
	// refusedKeys is the result of fetchKeyTags for status 502.
	refusedKeys = "refused"
)

var (
	encryptedTitle = map[string]string{"a.m3u8": formatMedia(trueKey, "0.ts", "1.ts"), "0.ts": "0", "1.ts": "1", "a.mpd": simpleTitle["a.mpd"]}
	keyTagPattern  = regexp.MustCompile(`.*EXT-X-KEY.*`)
)

// formatSignedKey returns the tag that a player gets for falseKey on the segment of encryptedTitle with sequenceNumber.
func formatSignedKey(sequenceNumber string) string {
	return "#EXT-X-KEY:METHOD=AES-128,IV=0x" + strings.Repeat("0", 31) + sequenceNumber + `,URI="https://keys.invalid/false"`
}

// startStitchedTitle returns the entry URL for the playlist stitched, with one advert host and a CDN that serves files.
func startStitchedTitle(t *testing.T, content *cdn, files map[string]string, stitched string) string {
	content.addFiles("/t/", files)
	content.addFiles("/", map[string]string{"stitched": stitched})
	fixture := newFixture(t, content.URL+"/t/")
	fixture.options.Stitching = &watch.Stitching{PlaylistURL: content.URL + "/stitched", AdvertHosts: []string{"ads.example.com"}}
	return fixture.startEntry(t)
}

// fetchKeyTags returns the key tags of the playlist at entryURL, separated by spaces.
func fetchKeyTags(t *testing.T, entryURL string) string {
	t.Helper()
	status, body, _ := fetchFile(t, entryURL)
	if status == http.StatusBadGateway {
		return refusedKeys
	}
	testutil.RequireEqual(t, "status with "+body, status, http.StatusOK)
	return strings.Join(keyTagPattern.FindAllString(body, -1), " ")
}

func requireKeyTags(t *testing.T, files map[string]string, stitched, expected string) {
	t.Helper()
	testutil.RequireEqual(t, stitched, fetchKeyTags(t, startStitchedTitle(t, startCDN(t), files, stitched)), expected)
}

// signWithoutKeyTables returns files with a manifest as release 0.4.0 wrote it.
func signWithoutKeyTables(t *testing.T, files map[string]string) map[string]string {
	signed := maps.Clone(files)
	builder := testutil.Must(manifest.NewBuilder("title", "a.m3u8", func(path string, data []byte) error {
		signed[path] = string(data)
		return nil
	}))
	for _, path := range slices.Sorted(maps.Keys(files)) {
		testutil.RequireNoError(t, builder.StartTrack(path, manifest.Auxiliary, false))
		size := len(files[path])
		testutil.RequireNoError(t, builder.AddChunk(manifest.Chunk{Path: path, Size: size, FileSize: int64(size), Hash: sha256.Sum256([]byte(files[path]))}))
	}
	testutil.Must(builder.Finish(publishtest.Key))
	return signed
}

func TestStitcherCannotAddAKeyToAClearTitle(t *testing.T) {
	files := signFiles(t, simpleTitle)
	for keyTag, expected := range map[string]string{
		falseKey: refusedKeys,
		`#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://1"`:                           refusedKeys,
		`#EXT-X-KEY:METHOD=AES-128,URI="skd://1",` + drmFormat:                 refusedKeys,
		`#EXT-X-KEY:URI="skd://METHOD=AES-128",METHOD=SAMPLE-AES,` + drmFormat: refusedKeys,
		drmKey: refusedKeys,
		noKey:  "",
	} {
		requireKeyTags(t, files, formatMedia(keyTag, "t/0.ts"), expected)
	}
}

func TestStitcherChoosesOnlyTheKeyURIOfAnEncryptedTitle(t *testing.T) {
	for _, files := range []map[string]string{signFiles(t, encryptedTitle), signWithoutKeyTables(t, encryptedTitle)} {
		for stitched, expected := range map[string]string{
			formatMedia(falseKey, "t/0.ts", noKey, advertSegmentURL, trueKey, "t/1.ts"): formatSignedKey("0") + " " + noKey + " " + formatSignedKey("1"),
			formatMedia(falseKey, "t/0.ts", falseKey+"02", "t/./0.ts?again"):            refusedKeys,
			formatMedia(falseKey, "#EXT-X-BYTERANGE:192@0", "t/0.ts"):                   refusedKeys,
			formatMedia(falseKey, "t/0.ts", advertSegmentURL):                           refusedKeys,
			"#EXTM3U\n" + falseKey + "\n#EXTINF:1,\nt/0.ts\n":                           refusedKeys,
		} {
			requireKeyTags(t, files, stitched, expected)
		}
	}
}

func TestEncryptedTitlePlaysIfItsCDNRewritesOrWithholdsTheSignedPlaylists(t *testing.T) {
	for expected, files := range map[string]map[string]string{formatSignedKey("1"): signFiles(t, encryptedTitle), refusedKeys: signWithoutKeyTables(t, encryptedTitle)} {
		files["a.m3u8"] = formatMedia(falseKey, "0.ts", "1.ts")
		requireKeyTags(t, files, formatMedia(falseKey, "t/1.ts"), expected)
		delete(files, "a.m3u8")
		requireKeyTags(t, files, formatMedia(falseKey, "t/1.ts"), expected)
	}
}

func TestKeyTableIsVerifiedAndHasNoKeyURI(t *testing.T) {
	files := signFiles(t, map[string]string{"a.m3u8": formatMedia(trueKey, "#EXT-X-GAP", "gap.ts", "1.ts?secret"), "1.ts": "1"})
	requireKeyTags(t, files, formatMedia(falseKey, "t/1.ts"), formatSignedKey("1"))
	for path, text := range files {
		if strings.HasPrefix(path, manifest.KeyTablePrefix) {
			testutil.RequireEqual(t, "secret in "+text, strings.Contains(text, "keys.invalid") || strings.Contains(text, "secret"), false)
			files[path] = strings.ReplaceAll(text, "01,", "02,")
		}
	}
	requireKeyTags(t, files, formatMedia(falseKey, "t/1.ts"), refusedKeys)
}

func TestSignedKeysAreFoundInEveryFormOfTitle(t *testing.T) {
	files := map[string]string{
		"a.m3u8": "#EXTM3U\n" + `#EXT-X-DEFINE:NAME="token",VALUE="1"` + "\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv/a.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nb.m3u8\n" +
			`#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI="i.m3u8"` + "\n",
		"v/a.m3u8": formatMedia(`#EXT-X-DEFINE:IMPORT="token"`, trueKey, "a%20b.ts?t={$token}", "../{$token}.ts"), "v/a b.ts": "0", "1.ts": "1",
		"b.m3u8": formatMedia("#EXT-X-MEDIA-SEQUENCE:2", trueKey, "2.ts"), "2.ts": strings.Repeat("2", 100),
		"i.m3u8": formatMedia("#EXT-X-MEDIA-SEQUENCE:3", trueKey, "#EXT-X-BYTERANGE:64@0", "2.ts"),
	}
	for _, files := range []map[string]string{signFiles(t, files), signWithoutKeyTables(t, files)} {
		requireKeyTags(t, files, formatMedia(falseKey, "t/v/a%20b.ts", "t/1.ts"), formatSignedKey("0")+" "+formatSignedKey("1"))
		requireKeyTags(t, files, formatMedia(falseKey, "t/2.ts"), formatSignedKey("2"))
		requireKeyTags(t, files, formatMedia(falseKey, "#EXT-X-BYTERANGE:64@0", "t/2.ts"), formatSignedKey("3"))
		requireKeyTags(t, files, formatMedia(falseKey, "t/1.ts", "t/2.ts"), refusedKeys)
	}
}

func TestStitchedPlaylistOfADRMTitleMayHaveOnlyDRMKeys(t *testing.T) {
	files := signFiles(t, map[string]string{"a.m3u8": formatMedia(drmKey, "0.ts"), "0.ts": "0"})
	requireKeyTags(t, files, formatMedia(drmKey+",IV=0x01", "t/0.ts"), "#EXT-X-KEY:METHOD=SAMPLE-AES,"+drmFormat+`,URI="skd://1"`)
	requireKeyTags(t, files, formatMedia(falseKey, "t/0.ts"), refusedKeys)

	formatMPD := func(scheme, uri string) string {
		return `<MPD><Period duration="PT1S"><AdaptationSet><ContentProtection schemeIdUri="` + scheme + `" value="cbcs"/>` +
			`<Representation><SegmentList><SegmentURL media="` + uri + `"/></SegmentList></Representation></AdaptationSet></Period></MPD>`
	}
	files = signFiles(t, map[string]string{"a.mpd": formatMPD("urn:mpeg:dash:mp4protection:2011", "0.ts"), "0.ts": "0"})
	requireKeyTags(t, files, formatMPD("urn:mpeg:dash:mp4protection:2011", "t/0.ts"), "")
	for _, stitched := range []string{formatMPD("urn:mpeg:dash:sea:2012", "t/0.ts"), formatMedia(drmKey, "t/0.ts"), formatMedia(falseKey, "t/0.ts")} {
		requireKeyTags(t, files, stitched, refusedKeys)
	}
}

func TestMissingOrRewrittenPlaylistOfAClearTitleDoesNotAdmitAKey(t *testing.T) {
	files := signFiles(t, simpleTitle)
	files["a.m3u8"] = encryptedTitle["a.m3u8"]
	for _, missingPath := range []string{"", "a.m3u8", "a.mpd"} {
		delete(files, missingPath)
		requireKeyTags(t, files, formatMedia(falseKey, "t/0.ts"), refusedKeys)
	}
}

func TestOutageDoesNotAdmitAFalseKey(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusInternalServerError, http.StatusBadRequest, http.StatusNotFound} {
		for expected, files := range map[string]map[string]string{refusedKeys: signFiles(t, simpleTitle), formatSignedKey("0"): signFiles(t, encryptedTitle)} {
			content := startCDN(t)
			var hasFailed atomic.Bool
			content.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
				fails := (request.URL.Path == "/t/a.m3u8" || strings.Contains(request.URL.Path, manifest.KeyTablePrefix)) && !hasFailed.Swap(true)
				if fails {
					writer.WriteHeader(status)
				}
				return fails
			})
			entryURL := startStitchedTitle(t, content, files, formatMedia(falseKey, "t/0.ts"))
			if status < http.StatusInternalServerError {
				testutil.RequireEqual(t, "keys after "+http.StatusText(status), fetchKeyTags(t, entryURL), refusedKeys)
			}
			testutil.RequireEqual(t, "keys", fetchKeyTags(t, entryURL), expected)
		}
	}
}

func TestStitcherCannotGiveAnAdvertAKey(t *testing.T) {
	const byteRange = "#EXT-X-BYTERANGE:192@0"
	files := signFiles(t, simpleTitle)
	for stitched, expected := range map[string]string{
		formatMedia(falseKey, advertSegmentURL, falseKey+"02", advertSegmentURL): refusedKeys,
		formatMedia(falseKey, advertSegmentURL, noKey, "t/0.ts"):                 refusedKeys,
		formatMedia(drmKey, advertSegmentURL, noKey, "t/0.ts"):                   refusedKeys,
		formatMedia("t/0.ts", falseKey, advertSegmentURL):                        refusedKeys,
		formatMedia(falseKey, byteRange, advertSegmentURL):                       refusedKeys,
		formatMedia(byteRange, drmKey, advertSegmentURL):                         refusedKeys,
		// These have no encrypted segment, so the player gets no key at all.
		formatMedia(falseKey, noKey+`,KEYFORMAT="other"`, "t/0.ts"):                                            "",
		formatMedia(falseKey, `#EXT-X-MAP:URI="t/0.ts"`, noKey, "t/1.ts"):                                      "",
		formatMedia(falseKey, `#EXT-X-MAP:URI="`+advertSegmentURL+`",BYTERANGE="192@0"`):                       "",
		formatMedia(falseKey, `#EXT-X-PRELOAD-HINT:TYPE=PART,URI="`+advertSegmentURL+`",BYTERANGE-LENGTH=192`): "",
	} {
		requireKeyTags(t, files, stitched, expected)
	}
}

func TestPlaylistFromAnAdvertHostKeepsItsKeys(t *testing.T) {
	content, adverts := startCDN(t), startCDN(t)
	content.addFiles("/t/", signFiles(t, simpleTitle))
	adverts.addFiles("/", map[string]string{"stitched": formatMedia(falseKey, "0.ts", noKey, content.URL+"/t/0.ts")})
	fixture := newFixture(t, content.URL+"/t/")
	fixture.options.Stitching = &watch.Stitching{PlaylistURL: adverts.URL + "/stitched", AdvertHosts: []string{adverts.Listener.Addr().String()}}
	testutil.RequireEqual(t, "keys", fetchKeyTags(t, fixture.startEntry(t)), falseKey+" "+noKey)
}

func TestKeyTableComesFromASecondCDNInAnOutage(t *testing.T) {
	first, second, stitcher := startCDN(t), startCDN(t), startCDN(t)
	files := signFiles(t, map[string]string{"a.m3u8": formatMedia(trueKey, second.URL+"/t/0.ts"), "0.ts": "0"})
	first.addFiles("/t/", files)
	second.addFiles("/t/", files)
	stitcher.addFiles("/", map[string]string{"stitched": formatMedia(falseKey, second.URL+"/t/0.ts")})
	fixture := newFixture(t, first.URL+"/t/")
	fixture.options.Stitching = &watch.Stitching{PlaylistURL: stitcher.URL + "/stitched"}
	entryURL := fixture.startEntry(t)
	first.setIntercept(func(writer http.ResponseWriter, _ *http.Request) bool {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return true
	})
	testutil.RequireEqual(t, "keys", fetchKeyTags(t, entryURL), formatSignedKey("0"))
}

func TestKeyTableIsReadDespiteFaultsOfTheCDNs(t *testing.T) {
	for name, test := range map[string]struct {
		// The first CDN answers faultCount requests for the table with status.
		status, faultCount int
		// secondTable is what the second CDN has instead of the table, or "" for nothing.
		secondTable  string
		isOnThirdCDN bool
	}{
		"one status 500":              {status: http.StatusInternalServerError, faultCount: 1},
		"status 500 for good":         {status: http.StatusInternalServerError, faultCount: 1000, isOnThirdCDN: true},
		"rewritten on the second CDN": {status: http.StatusServiceUnavailable, faultCount: 2, secondTable: "#EXTM3U\n"},
		"only on the third CDN":       {status: http.StatusServiceUnavailable, faultCount: 1000, isOnThirdCDN: true},
	} {
		t.Run(name, func(t *testing.T) {
			first, second, third, stitcher := startCDN(t), startCDN(t), startCDN(t), startCDN(t)
			segmentURLs := []string{second.URL + "/t/0.ts", third.URL + "/t/1.ts"}
			files := signFiles(t, map[string]string{"a.m3u8": formatMedia(trueKey, segmentURLs[0], segmentURLs[1]), "0.ts": "0", "1.ts": "1"})
			first.addFiles("/t/", files)
			for path := range files {
				if strings.HasPrefix(path, manifest.KeyTablePrefix) && test.secondTable != "" {
					second.addFiles("/t/", map[string]string{path: test.secondTable})
				}
			}
			if test.isOnThirdCDN {
				third.addFiles("/t/", files)
			}
			var requestCount atomic.Int64
			first.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
				isFault := strings.Contains(request.URL.Path, manifest.KeyTablePrefix) && requestCount.Add(1) <= int64(test.faultCount)
				if isFault {
					writer.WriteHeader(test.status)
				}
				return isFault
			})
			stitcher.addFiles("/", map[string]string{"stitched": formatMedia(falseKey, segmentURLs[0])})
			fixture := newFixture(t, first.URL+"/t/")
			fixture.options.Stitching = &watch.Stitching{PlaylistURL: stitcher.URL + "/stitched"}
			testutil.RequireEqual(t, "keys", fetchKeyTags(t, fixture.startEntry(t)), formatSignedKey("0"))
		})
	}
}
