package watch_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/internal/watch"
)

// newAdvertFixture returns the fixture of a stitcher that serves document, with the advert host at advertURL.
func newAdvertFixture(t *testing.T, advertURL, document string) *fixture {
	content := startCDN(t)
	content.addFiles("/t/", signFiles(t, simpleTitle))
	content.addFiles("/", map[string]string{"stitched": document})
	fixture := newFixture(t, content.URL+"/t/")
	fixture.options.Stitching = &watch.Stitching{PlaylistURL: content.URL + "/stitched", AdvertHosts: []string{strings.TrimPrefix(advertURL, "http://")}}
	return fixture
}

func TestRangeOfAStitchedAdvertStartsASegment(t *testing.T) {
	media := []byte(strings.Repeat("0123456789", 100))
	for offset, header := range map[int]string{104: "sidx", 204: "moof", 376: "\x47\x40\x00", 400: "\x47\x40\x00", 564: "\x47\x41\x00"} {
		copy(media[offset:], header)
	}
	adverts := startCDN(t)
	adverts.addFiles("/", map[string]string{"a": string(media)})
	uri := adverts.URL + "/a"
	for _, document := range []string{
		formatMedia("#EXT-X-BYTERANGE:64@1", uri), formatMedia(`#EXT-X-MAP:URI="` + uri + `",BYTERANGE="64@1"`),
		formatMedia("#EXT-X-BYTERANGE:64@1", `#EXT-X-MAP:URI="`+uri+`"`), formatMedia(`#EXT-X-PRELOAD-HINT:TYPE=PART,URI="` + uri + `",BYTERANGE-START=1`),
		`<MPD><Period duration="PT1S"><AdaptationSet><Representation><SegmentList><SegmentURL media="` + uri + `" mediaRange="1-64"/></SegmentList></Representation></AdaptationSet></Period></MPD>`,
	} {
		played := requireBody(t, newAdvertFixture(t, adverts.URL, document).startEntry(t))
		advertURL := testutil.Must(playlist.Parse("document", []byte(played), playlist.Environment{})).References[0].URL.String()
		for _, isRangeIgnored := range []bool{false, true} {
			adverts.setIntercept(func(_ http.ResponseWriter, request *http.Request) bool {
				if isRangeIgnored {
					request.Header.Del("Range")
				}
				return false
			})
			// A server may accept these forms too, so they are not passed on.
			for _, byteRange := range []string{"112 - 117", "-5", "0-99,112-117"} {
				_, body, _ := fetchFile(t, advertURL, "Range", "bytes="+byteRange)
				testutil.RequireEqual(t, "whole file for bytes="+byteRange, body == string(media), true)
			}
			for byteRange, expected := range map[string][]byte{
				"0-99": media[:100], "100-143": media[100:144], "200-399": media[200:400], "376-9999": media[376:],
				"1-64": nil, "0-62": nil, "200-262": nil, "100-106": nil, "400-599": nil, "564-751": nil, "999-1099": nil, "2000-2099": nil,
			} {
				status, body, _ := fetchFile(t, advertURL, "Range", "bytes="+byteRange)
				if expected == nil && status != http.StatusBadGateway || expected != nil && (status != http.StatusPartialContent || body != string(expected)) {
					t.Errorf("%q, bytes=%s: status %d with %.20q, expected %.20q", document, byteRange, status, body, expected)
				}
			}
		}
	}
}

func TestRangeOfAStitchedAdvertLoadsAfterARestartAndABrokenResponse(t *testing.T) {
	adverts, media := startCDN(t), strings.Repeat("0000moof", 25)
	adverts.addFiles("/", map[string]string{"a": media})
	fixture := newAdvertFixture(t, adverts.URL, formatMedia("#EXT-X-BYTERANGE:120@80", adverts.URL+"/a", adverts.URL+"/whole"))
	viewer, firstURL := fixture.startViewer(t)
	urls := listURLs(t, viewer.FormatEntryURL(firstURL))
	testutil.RequireEqual(t, "URL of a whole file", urls[1], adverts.URL+"/whole")
	testutil.RequireNoError(t, viewer.Close(t.Context()))

	var hasFailed atomic.Bool
	adverts.setIntercept(func(writer http.ResponseWriter, _ *http.Request) bool {
		fails := !hasFailed.Swap(true)
		if fails {
			writer.Header().Set("Content-Length", "120")
			writer.WriteHeader(http.StatusPartialContent)
			_, _ = writer.Write([]byte(media[80:100]))
		}
		return fails
	})
	_, baseURL := fixture.startViewer(t)
	_, body, err := fetchFile(t, strings.Replace(urls[0], firstURL, baseURL, 1), "Range", "bytes=80-199")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "advert", body, media[80:])
}

func TestPackagedAdvertsWithRangesPlayInAStitchedDocument(t *testing.T) {
	sourceDirectory := encodeSource(t, "testsrc2", 440)
	for name, form := range map[string]packagedForm{
		"ffmpeg TS":   {command: ffmpegHLS + "-hls_flags single_file -hls_base_url CDN main.m3u8"},
		"ffmpeg fMP4": {command: ffmpegHLS + "-hls_flags single_file -hls_segment_type fmp4 -hls_base_url CDN main.m3u8"},
		"ffmpeg DASH": {command: ffmpegDASH + "-single_file 1 main.mpd", hasBaseURL: true},
		"Shaka fMP4":  {command: shakaFiles + shakaHLS + "--hls_base_url CDN"},
		"Shaka TS":    {command: strings.ReplaceAll(shakaFiles, ".mp4 ", ".ts ") + shakaHLS + "--hls_base_url CDN"},
		"Shaka list":  {command: shakaFiles + shakaDASH + "--dash_force_segment_list", hasBaseURL: true},
		"Shaka base":  {command: shakaFiles + shakaDASH, hasBaseURL: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			adverts := httptest.NewServer(http.FileServer(http.Dir(directory)))
			t.Cleanup(adverts.Close)
			form.run(t, sourceDirectory, directory, adverts.URL+"/")
			path := testutil.Must(filepath.Glob(filepath.Join(directory, "main.*")))[0] // It precedes main.m4s and main.ts.
			document := strings.Replace(string(testutil.Must(os.ReadFile(path))), `URI="main.`, `URI="`+adverts.URL+"/main.", 1)
			format := "-f " + map[string]string{".m3u8": "hls", ".mpd": "dash"}[filepath.Ext(path)] + " -i "
			expected := decodeFrames(t, t.TempDir(), format+adverts.URL+"/"+filepath.Base(path), "")
			frames := decodeFrames(t, t.TempDir(), format+newAdvertFixture(t, adverts.URL, document).startEntry(t), "")
			if len(expected) < videoFrameCount || !slices.Equal(frames, expected) {
				t.Errorf("the %d frames through the viewer differ from the %d from the advert host, or are too few", len(frames), len(expected))
			}
		})
	}
}

func TestOutageOfAnAdvertHostReachesThePlayer(t *testing.T) {
	adverts := startCDN(t)
	adverts.setIntercept(func(writer http.ResponseWriter, _ *http.Request) bool {
		writer.Header().Set("Retry-After", "60")
		writer.WriteHeader(http.StatusServiceUnavailable)
		return true
	})
	advertURL := listURLs(t, newAdvertFixture(t, adverts.URL, formatMedia("#EXT-X-BYTERANGE:100@0", adverts.URL+"/a")).startEntry(t))[0]
	for _, byteRange := range []string{"bytes=0-99", "bytes=0-99", "bytes=0-"} {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		request := testutil.Must(http.NewRequestWithContext(ctx, http.MethodGet, advertURL, nil))
		request.Header.Set("Range", byteRange)
		response, err := http.DefaultClient.Do(request)
		cancel()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, response.Body.Close())
		testutil.RequireEqual(t, "class of the status for "+byteRange, response.StatusCode/100, 5)
	}
}
