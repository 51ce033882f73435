package watch_test

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/internal/media/publish"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/internal/watch"
)

const forgedBody = "forged by the CDN, and longer than a key"

// forgeResponses makes the CDN answer with forgedBody for every path but those of the manifest and the playlists.
func (c *cdn) forgeResponses() {
	c.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
		isForged := !strings.Contains(request.URL.Path, "chunkpay.") && !playlist.IsPath(request.URL.Path)
		if isForged {
			_, _ = writer.Write([]byte(forgedBody))
		}
		return isForged
	})
}

// loadAll returns the body of each URL that a document names, as a player that skips none would load it.
func loadAll(t *testing.T, documentURL string) (bodies []string) {
	t.Helper()
	document := testutil.Must(playlist.Parse("document", []byte(requireBody(t, documentURL)), playlist.Environment{}))
	for _, reference := range document.References {
		target := testutil.Must(url.Parse(documentURL)).ResolveReference(reference.URL).String()
		if reference.Role == playlist.Rendition {
			bodies = append(bodies, loadAll(t, target)...)
			continue
		}
		for _, headers := range [][]string{{"Range", "bytes=1-"}, {"Range", "bytes=9-"}} {
			if _, body, _ := fetchFile(t, target, headers...); strings.Contains(body, forgedBody[9:]) {
				t.Errorf("%s with %q is forged", target, headers)
			}
		}
		if status, body, _ := fetchFile(t, target); status == http.StatusOK {
			bodies = append(bodies, body)
		}
	}
	return bodies
}

func TestNoFormOfTitlePlaysForgedBytes(t *testing.T) {
	formatMPD := func(base, media string) string {
		return `<MPD>` + base + `<Period duration="PT2S"><AdaptationSet><Representation><SegmentTemplate media="` + media +
			`" startNumber="0" duration="1"/></Representation></AdaptationSet></Period></MPD>`
	}
	// In each document, CDN stands for the URL of the title's directory.
	for name, document := range map[string]string{
		"HLS":                        formatMedia("v/0.ts", "v/1.ts"),
		"empty path element":         formatMedia("v//0.ts", ".//v/1.ts"),
		"empty element and query":    formatMedia("v//0.ts?s=1", "v/x//../1.ts?s=1"),
		"missing part":               formatMedia("v/0.ts", `#EXT-X-PART:DURATION=1,URI="v/1.0.ts"`, "v/1.ts"),
		"missing absolute part":      formatMedia("CDNv/0.ts", `#EXT-X-PART:DURATION=1,URI="CDNv/1.0.ts"`, "CDNv/1.ts"),
		"gaps":                       formatMedia("CDNv/0.ts", "#EXT-X-GAP", "CDNv/gap.ts", "#EXT-X-GAP", "CDN../gap.ts", "#EXT-X-GAP", "../gap.ts", "CDNv/1.ts"),
		"preload hint":               formatMedia("v/0.ts", "v/1.ts", `#EXT-X-PRELOAD-HINT:TYPE=PART,URI="CDNv/2.ts"`),
		"DASH template":              formatMPD("", "v/$Number$.ts"),
		"DASH template with a query": formatMPD("", "v//$Number$.ts?s=1"),
		"DASH with a base URL":       formatMPD("<BaseURL>CDN</BaseURL>", "v/$Number$.ts"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			content, entry := startCDN(t), "a.m3u8"
			if document[0] == '<' {
				entry = "a.mpd"
			}
			files := signFiles(t, map[string]string{entry: strings.ReplaceAll(document, "CDN", content.URL+"/t/"), "v/0.ts": "00", "v/1.ts": "11"})
			content.addFiles("/t/", files)
			content.addFiles("/t/", map[string]string{"v//0.ts": "00", "v//1.ts": "11", "/v/1.ts": "11", "v/x/1.ts": "11"})
			entryURL := newFixture(t, content.URL+"/t/").startEntry(t)
			testutil.RequireEqual(t, "bodies from an honest CDN", strings.Join(loadAll(t, entryURL), " "), "00 11")
			testutil.RequireEqual(t, "URL as a DASH player forms it", requireBody(t, strings.TrimSuffix(entryURL, entry)+"v//0.ts"), "00")

			content.forgeResponses()
			entryURL = newFixture(t, content.URL+"/t/").startEntry(t)
			testutil.RequireEqual(t, "bodies from a forging CDN", strings.Join(loadAll(t, entryURL), " "), "")
			requireStatus(t, strings.TrimSuffix(entryURL, entry)+"v/unknown.ts", http.StatusNotFound)
		})
	}
}

func TestStitchedDocumentCannotNameUnverifiedMedia(t *testing.T) {
	content, stitcher := startCDN(t), startCDN(t)
	content.addFiles("/t/", signFiles(t, map[string]string{"a.m3u8": formatMedia(trueKey, `#EXT-X-MAP:URI="0.ts"`, "1.ts"), "0.ts": "0", "1.ts": "1"}))
	content.forgeResponses()
	formatMPD := func(representation string) string {
		return `<MPD><Period duration="PT1S"><AdaptationSet>` + representation + `</AdaptationSet></Period></MPD>`
	}
	const titleList = `<SegmentList><SegmentURL media="CDN0.ts"/></SegmentList>`
	startStitched := func(document string) string {
		stitcher.addFiles("/", map[string]string{"entry": strings.NewReplacer("CDN", content.URL+"/t/", "OTHER", content.URL+"/other/").Replace(document)})
		fixture := newFixture(t, content.URL+"/t/")
		fixture.options.Stitching = &watch.Stitching{PlaylistURL: stitcher.URL + "/entry", AdvertHosts: []string{"ads.example.com", "*.ads.example.com"}}
		return fixture.startEntry(t)
	}
	for name, document := range map[string]string{
		"gap":                    formatMedia("#EXT-X-GAP", "OTHER0.ts"),
		"data URI":               formatMedia("data:video/mp2t;base64,AAAA"),
		"carriage return":        formatMedia("#comment\r#EXTINF:1,\rOTHER0.ts"),
		"NUL":                    formatMedia("#comment\x00#EXTINF:1,\x00OTHER0.ts"),
		"preload hint":           formatMedia(`#EXT-X-PRELOAD-HINT:TYPE=PART,URI="OTHER0.ts"`),
		"repeated attribute":     formatMedia(`#EXT-X-MAP:URI="OTHER0.ts",URI="CDN0.ts"`),
		"unquoted attribute":     formatMedia(`#EXT-X-MAP:URI=OTHER0.ts,URI="CDN0.ts"`),
		"similar attribute":      formatMedia(`#EXT-X-MAP:X-URI="CDN0.ts",URI="CDN0.ts"`),
		"escaped quote":          formatMedia(`#EXT-X-MAP:URI="CDN0.ts",A="x\",B=",URI=OTHER0.ts,C="`),
		"quote in a bare value":  formatMedia(`#EXT-X-MAP:URI="CDN0.ts",A=x"y URI=OTHER0.ts z"`),
		"backslash in a query":   formatMedia(`#EXT-X-MAP:URI="CDN0.ts?\#",A=",URI=OTHER0.ts,"`),
		"element in a BaseURL":   formatMPD(`<BaseURL><x/>OTHER</BaseURL><Representation><BaseURL>CDN0.ts</BaseURL></Representation>`),
		"similar tag":            formatMedia(`#EXT-X-MAPS:URI="OTHER0.ts"`),
		"variant and segment":    formatMedia("#EXT-X-STREAM-INF:BANDWIDTH=1", "OTHER0.ts"),
		"host in an ID":          formatMPD(`<Representation id="CDN0.ts"><SegmentTemplate media="$RepresentationID$"/></Representation>`),
		"space before a host":    formatMPD(`<Representation><SegmentTemplate media=" CDN0.ts"/></Representation>`),
		"lower-case element":     formatMPD(`<Representation><baseurl>OTHER0.ts</baseurl><BaseURL>CDN0.ts</BaseURL></Representation>`),
		"data URI in an MPD":     formatMPD(`<Representation><BaseURL>CDN0.ts</BaseURL><SegmentBase><Initialization sourceURL="data:,AAAA"/></SegmentBase></Representation>`),
		"user information":       formatMedia("http://other:81x@ads.example.com/0.ts"),
		"long line":              formatMedia(`#EXT-X-MAP:ID="` + strings.Repeat("x", 4059) + `",URI="http://other.net.ads.example.com/0.ts"`),
		"long host":              formatMedia("http://" + strings.Repeat("0", 1024) + ".ads.example.com/0.ts"),
		"separator in a host":    formatMedia("http://other;.ads.example.com/0.ts"),
		"URI of a variant":       "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1,URI=\"OTHERa.m3u8\"\na.m3u8\n",
		"tag inside a tag":       formatMedia(`#EXT-X-CUE:#EXT-X-MAP:X=1`),
		"playlist as a segment":  formatMedia("CDNunlisted.m3u8"),
		"two templates":          formatMPD(`<Representation id="//other/"><SegmentTemplate media="http:$RepresentationID$"/><SegmentTemplate media="CDN0.ts"/></Representation>`),
		"template and list":      formatMPD(`<SegmentTemplate media="$RepresentationID$"/><Representation id="OTHER0.ts">` + titleList + `</Representation>`),
		"empty ID before a host": formatMPD(`<SegmentTemplate media="$RepresentationID$//other/0.ts"/><Representation id="">` + titleList + `</Representation>`),
		"ID in lower case":       formatMPD(`<SegmentTemplate media="$representationid$"/><Representation id="OTHER0.ts">` + titleList + `</Representation>`),
		"scheme in a bandwidth":  formatMPD(`<SegmentTemplate media="$Bandwidth$//other/0.ts"/><Representation bandwidth="http:">` + titleList + `</Representation>`),
		"empty bandwidth":        formatMPD(`<SegmentTemplate media="$Bandwidth$//other/0.ts"/><Representation bandwidth="">` + titleList + `</Representation>`),
		"missing bandwidth":      formatMPD(`<SegmentTemplate media="$Bandwidth$//other/0.ts"/><Representation>` + titleList + `</Representation>`),
		"scheme in a time":       formatMPD(`<SegmentTemplate media="$Time$//other/0.ts"><SegmentTimeline><S t="http:" d="1"/></SegmentTimeline></SegmentTemplate><Representation>` + titleList + `</Representation>`),
		"part named as a key":    formatMedia(`#EXT-X-PRELOAD-HINT:TYPE=PART,TYPE=KEY,URI="OTHER0.ts"`),
		"entity escaped twice":   formatMPD(`<BaseURL>http&amp;#58;//other/</BaseURL><Representation>` + titleList + `</Representation>`),
		"unused remote list":     formatMPD(`<SegmentList xlink:href="OTHERlist"/><Representation><SegmentTemplate media="CDN0.ts"/></Representation>`),
		"attribute in DOCTYPE":   `<!DOCTYPE MPD [<!ATTLIST SegmentBase media CDATA "OTHER0.ts">]>` + formatMPD(`<Representation><BaseURL>CDN0.ts</BaseURL></Representation>`),
	} {
		if status, body, _ := fetchFile(t, startStitched(document)); status != http.StatusBadGateway {
			t.Errorf("%s: status %d with %q, expected 502", name, status, body)
		}
	}
	withMarkup := requireBody(t, startStitched(formatMedia(`#EXT-X-CUE:<MPD><BaseURL>https:&#47;&#47;other/</BaseURL></MPD>`, "CDN0.ts")))
	if !strings.Contains(withMarkup, "\n#EXT-X-CUE:%3CMPD>%3CBaseURL>") || strings.Contains(withMarkup, "<") {
		t.Errorf("MPD inside a playlist: the player gets %q, expected the cue without markup", withMarkup)
	}
	const titleMap = `#EXT-X-MAP:URI="CDN0.ts"`
	for name, document := range map[string]string{
		"segment named again as a key": formatMedia("CDNunlisted.ts", `#EXT-X-KEY:METHOD=AES-128,URI="CDNunlisted.ts"`, titleMap, "CDN1.ts"),
		"relative gap":                 formatMedia("#EXT-X-GAP", "gap.ts"),
		"MPD":                          formatMPD(`<Representation><BaseURL>CDN0.ts</BaseURL></Representation>`),
	} {
		testutil.RequireEqual(t, name, strings.Join(loadAll(t, startStitched(document)), " "), "")
	}
	content.setIntercept(nil)
	content.addFiles("/t/", map[string]string{"key": titleFiles["key"]})
	for document, expected := range map[string]string{formatMedia("CDNkey"): "", formatMedia("CDNkey", `#EXT-X-KEY:METHOD=AES-128,URI="CDNkey"`, titleMap, "CDN1.ts"): "0 1"} {
		testutil.RequireEqual(t, "segment with the size of a key", strings.Join(loadAll(t, startStitched(document)), " "), expected)
	}
	honest := formatMedia(`#EXT-X-SESSION-DATA:DATA-ID="a",VALUE="/track?uri=1"`, `#EXT-X-KEY:METHOD=AES-128,URI="CDNkey?id=1"`, `#EXT-X-MAP:URI="CDN0.ts?URI=1"`, "CDN1.ts")
	testutil.RequireEqual(t, "honest playlist", strings.Join(loadAll(t, startStitched(honest)), " "), titleFiles["key"]+" 0 1")
}

func TestRedirectCannotReplaceOneFileByAnother(t *testing.T) {
	files := map[string]string{
		"master.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na/v.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nb/v.m3u8\n",
		"a/v.m3u8":    formatMedia("0.ts", "/ads/0.ts"), "a/0.ts": "a", "b/v.m3u8": formatMedia("0.ts"), "b/0.ts": "b",
	}
	for _, directory := range []string{"/t/b/", "/ads/"} {
		content := startCDN(t)
		content.addFiles("/t/", signFiles(t, files))
		content.addFiles(directory, map[string]string{"moved.m3u8": files["a/v.m3u8"]})
		content.addFiles("/ads/", map[string]string{"0.ts": forgedBody})
		content.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
			isMoved := request.URL.Path == "/t/a/v.m3u8"
			if isMoved {
				http.Redirect(writer, request, directory+"moved.m3u8", http.StatusFound)
			}
			return isMoved
		})
		variants := listURLs(t, newFixture(t, content.URL+"/t/").startEntry(t))
		secondSegment := listURLs(t, variants[1])[0]
		if status, _, _ := fetchFile(t, variants[0]); status == http.StatusOK {
			requireStatus(t, listURLs(t, variants[0])[0], http.StatusBadGateway)
		}
		testutil.RequireEqual(t, "segment of the other variant", requireBody(t, secondSegment), "b")
	}
}

func TestRedirectCannotReplaceAFileOfTheRunBefore(t *testing.T) {
	files := signFiles(t, map[string]string{
		"master.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na/v.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nb/v.m3u8\n",
		"a/v.m3u8":    formatMedia("0.ts"), "a/0.ts": "a", "b/v.m3u8": formatMedia("0.ts"), "b/0.ts": "b",
	})
	content := startCDN(t)
	content.addFiles("/t/", files)
	content.addFiles("/edge/", map[string]string{"v.m3u8": files["a/v.m3u8"], "0.ts": "b"})
	content.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
		isMoved := request.URL.Path == "/t/a/v.m3u8" || request.URL.Path == "/t/b/v.m3u8"
		if isMoved {
			http.Redirect(writer, request, "/edge/v.m3u8", http.StatusFound)
		}
		return isMoved
	})
	fixture := newFixture(t, content.URL+"/t/")
	viewer, firstURL := fixture.startViewer(t)
	variants := listURLs(t, viewer.FormatEntryURL(firstURL))
	firstSegment := listURLs(t, variants[0])[0]
	for run := range 3 {
		testutil.RequireNoError(t, viewer.Close(t.Context()))
		var baseURL string
		if viewer, baseURL = fixture.startViewer(t); run > 0 {
			requireBody(t, viewer.FormatEntryURL(baseURL))
		}
		_, _, _ = fetchFile(t, strings.Replace(variants[1], firstURL, baseURL, 1)) // It must not change the meaning of firstSegment.
		requireStatus(t, strings.Replace(firstSegment, firstURL, baseURL, 1), http.StatusBadGateway)
	}
}

func TestRedirectCannotAddLinesThroughAVariable(t *testing.T) {
	for _, separator := range []string{"\x00", "\u2028", "\n"} {
		content := startCDN(t)
		content.addFiles("/t/", signFiles(t, map[string]string{"a.m3u8": formatMedia(`#EXT-X-DEFINE:QUERYPARAM="token"`, "0.ts?token={$token}"), "0.ts": "0"}))
		content.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
			isRedirected := request.RequestURI == "/t/a.m3u8"
			if isRedirected {
				http.Redirect(writer, request, "a.m3u8?token="+url.QueryEscape(separator+"#EXTINF:1,"+separator+"http://other/0.ts"), http.StatusFound)
			}
			return isRedirected
		})
		requireStatus(t, newFixture(t, content.URL+"/t/").startEntry(t), http.StatusBadGateway)
	}
}

func TestRootRelativeAdvertUnderABaseURLPlays(t *testing.T) {
	directory := publishtest.WriteFiles(t, map[string]string{"t/a.m3u8": formatMedia("/t/advert.ts", "0.ts"), "t/0.ts": "title"})
	server := httptest.NewServer(http.FileServer(http.Dir(directory)))
	defer server.Close()
	publishtest.Sign(t, filepath.Join(directory, "t"), "title", publish.Options{BaseURLs: []string{server.URL + "/t/"}})
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "t", "advert.ts"), []byte("advert"), 0o644))
	requirePlayback(t, newFixture(t, server.URL+"/t/").startEntry(t), "advert title")
}

func TestPlaylistSurvivesAFailureBesideACDNOfSegments(t *testing.T) {
	content, segments := startCDN(t), startCDN(t)
	content.addFiles("/t/", signFiles(t, map[string]string{"a.m3u8": formatMedia(segments.URL + "/t/0.ts"), "0.ts": "0"}))
	segments.addFiles("/t/", map[string]string{"0.ts": "0"})
	var requestCount atomic.Int32
	content.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
		fails := request.URL.Path == "/t/a.m3u8" && requestCount.Add(1) <= 3
		if fails {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		return fails
	})
	requirePlayback(t, newFixture(t, content.URL+"/t/").startEntry(t), "0")
}

func TestStitchedKeyLoadsAfterARestart(t *testing.T) {
	content := startCDN(t)
	content.addFiles("/t/", signFiles(t, encryptedTitle))
	content.addFiles("/t/", map[string]string{"key": titleFiles["key"]})
	content.addFiles("/", map[string]string{"stitched": formatMedia(`#EXT-X-KEY:METHOD=AES-128,URI="t/key"`, "t/0.ts")})
	fixture := newFixture(t, content.URL+"/t/")
	fixture.options.Stitching = &watch.Stitching{PlaylistURL: content.URL + "/stitched"}
	viewer, baseURL := fixture.startViewer(t)
	document := testutil.Must(playlist.Parse("document", []byte(requireBody(t, viewer.FormatEntryURL(baseURL))), playlist.Environment{}))
	keyURI := document.References[0].URL.RequestURI()
	testutil.RequireNoError(t, viewer.Close(t.Context()))

	_, baseURL = fixture.startViewer(t)
	testutil.RequireEqual(t, "key", requireBody(t, baseURL+keyURI), titleFiles["key"])
	requireStatus(t, baseURL+"/key", http.StatusNotFound)
	fixture.options.CacheDirectory = t.TempDir()
	_, baseURL = fixture.startViewer(t)
	requireStatus(t, baseURL+keyURI, http.StatusNotFound)
}

func TestStitcherCannotJoinSingleBytesOfVerifiedFiles(t *testing.T) {
	content, media := startCDN(t), strings.Repeat("0123456789", 20)
	content.addFiles("/t/", signFiles(t, map[string]string{"a.m3u8": formatMedia("0.ts"), "0.ts": media}))
	startStitched := func(document string) string {
		content.addFiles("/", map[string]string{"stitched": document})
		fixture := newFixture(t, content.URL+"/t/")
		fixture.options.Stitching = &watch.Stitching{PlaylistURL: content.URL + "/stitched"}
		return fixture.startEntry(t)
	}
	formatMPD := func(mediaRange string) string {
		return `<MPD><Period duration="PT1S"><AdaptationSet><Representation><SegmentList><SegmentURL media="t/0.ts" mediaRange="` + mediaRange +
			`"/></SegmentList></Representation></AdaptationSet></Period></MPD>`
	}
	for _, document := range []string{
		formatMedia("#EXT-X-BYTERANGE:63@1", "t/0.ts"), formatMedia(`#EXT-X-MAP:URI="t/0.ts",BYTERANGE="1@1",BYTERANGE="64@1"`),
		formatMedia(`#EXT-X-PART:DURATION=1,URI="t/0.ts",BYTERANGE="1@1"`), formatMPD("1-63"), formatMPD("199-"),
		strings.Replace(formatMPD("0-199"), "<SegmentURL", `<Initialization sourceURL="t/0.ts" range="199-"/><SegmentURL`, 1),
	} {
		if status, _, _ := fetchFile(t, startStitched(document)); status != http.StatusBadGateway {
			t.Errorf("%q: status %d, expected 502", document, status)
		}
	}
	requireStatus(t, startStitched(formatMPD("1-64")), http.StatusOK)
}

func TestStitchedRangesAreThoseOfThePublisher(t *testing.T) {
	// The file has a header with an index at 100, and segments at 200 and 400. A part overlaps the first.
	media := []byte(strings.Repeat("0123456789", 60))
	copy(media[104:], "sidx")
	content := startCDN(t)
	content.addFiles("/t/", signFiles(t, map[string]string{"0.ts": string(media), "a.m3u8": formatMedia(
		`#EXT-X-PART:DURATION=1,URI="0.ts",BYTERANGE="80@250"`, "#EXT-X-BYTERANGE:200@200", "0.ts", "#EXT-X-BYTERANGE:200@400", "0.ts")}))
	content.addFiles("/", map[string]string{"stitched": formatMedia("#EXT-X-BYTERANGE:124@210", "t/0.ts")})
	fixture := newFixture(t, content.URL+"/t/")
	fixture.options.Stitching = &watch.Stitching{PlaylistURL: content.URL + "/stitched"}
	segmentURL := listURLs(t, fixture.startEntry(t))[0]
	for byteRange, expected := range map[string][]byte{
		"200-399": media[200:400], "200-599": media[200:], "400-999": media[400:], "250-329": media[250:330],
		"0-99": media[:100], "100-143": media[100:144], "390-599": media[390:], "599-": media[599:],
		"210-333": nil, "200-263": nil, "276-399": nil, "1-64": nil, "599-662": nil, "500-662": nil, "0-0": nil, "0-62": nil, "100-100": nil, "101-164": nil,
	} {
		status, body, _ := fetchFile(t, segmentURL, "Range", "bytes="+byteRange)
		if expected == nil && status != http.StatusBadGateway || expected != nil && body != string(expected) {
			t.Errorf("bytes=%s: status %d with %q, expected %q", byteRange, status, body, expected)
		}
	}
}

// A player in JavaScript converts an array to the text of its element.
func TestSteeringServerCannotNameAHostInAnotherType(t *testing.T) {
	content := startCDN(t)
	content.addFiles("/t/", signFiles(t, map[string]string{
		"master.m3u8": "#EXTM3U\n" + `#EXT-X-CONTENT-STEERING:SERVER-URI="/steer"` + "\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n", "a.m3u8": formatMedia("0.ts"), "0.ts": "0",
	}))
	steeringURL := listURLs(t, newFixture(t, content.URL+"/t/").startEntry(t))[0]
	for _, steering := range []string{
		`{"RELOAD-URI":["http://unlisted/"]}`, `{"PATHWAY-CLONES":[{"URI-REPLACEMENT":{"HOST":["unlisted"]}}]}`,
		`{"PATHWAY-CLONES":{"length":1,"0":{"URI-REPLACEMENT":{"HOST":"unlisted"}}}}`, `{"NEXT-URI":"http://unlisted/"}`,
	} {
		content.addFiles("/", map[string]string{"steer": steering})
		if _, body, _ := fetchFile(t, steeringURL); strings.Contains(body, "unlisted") {
			t.Errorf("%s reached the player as %s", steering, body)
		}
	}
}

func TestStitchedFilesUnderABaseURLLoadAfterARestart(t *testing.T) {
	content, sessions := startCDN(t), startCDN(t)
	content.addFiles("/t/", signFiles(t, encryptedTitle))
	sessions.addFiles("/42/t/", map[string]string{"key": titleFiles["key"], "0.ts": "0"})
	content.addFiles("/", map[string]string{"stitched": formatMedia(`#EXT-X-KEY:METHOD=AES-128,URI="`+sessions.URL+`/42/t/key"`, sessions.URL+"/42/t/0.ts")})
	fixture := newFixture(t, content.URL+"/t/")
	fixture.options.Stitching = &watch.Stitching{PlaylistURL: content.URL + "/stitched", BaseURLs: []string{sessions.URL + "/*/t/"}}
	viewer, baseURL := fixture.startViewer(t)
	references := testutil.Must(playlist.Parse("document", []byte(requireBody(t, viewer.FormatEntryURL(baseURL))), playlist.Environment{})).References
	testutil.RequireNoError(t, viewer.Close(t.Context()))

	_, baseURL = fixture.startViewer(t)
	keyURL, segmentURL := baseURL+references[0].URL.RequestURI(), baseURL+references[1].URL.RequestURI()
	testutil.RequireEqual(t, "key and segment", requireBody(t, keyURL)+requireBody(t, segmentURL), titleFiles["key"]+"0")
	sessions.addFiles("/", map[string]string{"key": titleFiles["key"]})
	requireStatus(t, strings.Replace(keyURL, "/42/t/", "/", 1), http.StatusNotFound)
}

func TestPathwayCloneCannotMoveAnAdvertToAnotherHost(t *testing.T) {
	for _, isStitched := range []bool{false, true} {
		content, adverts, unlisted := startCDN(t), startCDN(t), startCDN(t)
		formatPeriod := func(uri string) string {
			return `<Period duration="PT1S"><AdaptationSet><Representation><SegmentList><SegmentURL media="` + uri + `"/></SegmentList></Representation></AdaptationSet></Period>`
		}
		mpd := `<MPD><ContentSteering>/steer</ContentSteering>` + formatPeriod(adverts.URL+"/advert.ts") + formatPeriod("0.ts") + `</MPD>`
		content.addFiles("/t/", signFiles(t, map[string]string{"a.mpd": mpd, "0.ts": "0"}))
		content.addFiles("/", map[string]string{"steer": `{"PATHWAY-CLONES":[{"URI-REPLACEMENT":{"HOST":"` + unlisted.Listener.Addr().String() + `"}}]}`})
		adverts.addFiles("/", map[string]string{"advert.ts": "advert"})
		unlisted.addFiles("/", map[string]string{"advert.ts": forgedBody})
		fixture := newFixture(t, content.URL+"/t/")
		if isStitched {
			fixture.options.Stitching = &watch.Stitching{PlaylistURL: content.URL + "/t/a.mpd", AdvertHosts: []string{adverts.Listener.Addr().String()}}
		}
		references := testutil.Must(playlist.Parse("a.mpd", []byte(requireBody(t, fixture.startEntry(t))), playlist.Environment{})).References
		requireBody(t, references[0].URL.String())
		testutil.RequireEqual(t, "advert", requireBody(t, references[1].URL.String()+"?chunkpay-host="+url.QueryEscape(unlisted.Listener.Addr().String())), "advert")
		adverts.requireURIs(t, "advert.ts", "/advert.ts")
	}
}
