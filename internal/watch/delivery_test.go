package watch_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/publish"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

// cdn serves files by their escaped path, and records the requests.
type cdn struct {
	*httptest.Server
	mutex sync.Mutex
	files map[string]string
	// intercept, if not nil, reports whether it has answered a request.
	intercept func(http.ResponseWriter, *http.Request) bool
	requests  []*http.Request
}

func startCDN(t *testing.T) *cdn {
	c := &cdn{files: map[string]string{}}
	c.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		c.mutex.Lock()
		c.requests = append(c.requests, request)
		content, found := c.files[request.URL.EscapedPath()]
		intercept := c.intercept
		c.mutex.Unlock()
		switch {
		case intercept != nil && intercept(writer, request):
		case found:
			http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(content))
		default:
			http.NotFound(writer, request)
		}
	}))
	t.Cleanup(c.Close)
	return c
}

func (c *cdn) addFiles(prefix string, files map[string]string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for path, content := range files {
		c.files[prefix+path] = content
	}
}

func (c *cdn) setIntercept(intercept func(http.ResponseWriter, *http.Request) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.intercept = intercept
}

// listURIs returns the distinct request URIs that contain substring, sorted.
func (c *cdn) listURIs(substring string) (uris []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, request := range c.requests {
		if strings.Contains(request.RequestURI, substring) {
			uris = append(uris, request.RequestURI)
		}
	}
	slices.Sort(uris)
	return slices.Compact(uris)
}

func (c *cdn) requireURIs(t *testing.T, substring string, expected ...string) {
	t.Helper()
	if uris := c.listURIs(substring); !slices.Equal(uris, expected) {
		t.Fatalf("requests with %q = %q, expected %q", substring, uris, expected)
	}
}

// signFiles returns files with their manifest.
func signFiles(t *testing.T, files map[string]string, premium ...string) map[string]string {
	t.Helper()
	directory, signed := publishtest.WriteFiles(t, files), maps.Clone(files)
	publishtest.Sign(t, directory, "title", publish.Options{Premium: premium})
	for _, path := range append(testutil.Must(filepath.Glob(filepath.Join(directory, manifest.PageDirectory, "*"))), filepath.Join(directory, manifest.RootPath)) {
		signed[filepath.ToSlash(testutil.Must(filepath.Rel(directory, path)))] = string(testutil.Must(os.ReadFile(path)))
	}
	return signed
}

func newFixture(t *testing.T, titleURL string) *fixture {
	return &fixture{options: watch.Options{
		Name: "title", TitleURL: titleURL, PublisherKeys: publishtest.PublicKeys,
		CacheDirectory: t.TempDir(), Peer: peer.Config{Logger: slog.New(slog.DiscardHandler)},
	}}
}

// startEntry starts the viewer and returns the URL that a player opens.
func (f *fixture) startEntry(t *testing.T) string {
	t.Helper()
	f.options.PathPrefix = "/prefix"
	viewer, baseURL := f.startViewer(t)
	return viewer.FormatEntryURL(baseURL)
}

// formatMedia returns a media playlist with a segment of 1 s for each line that is not a tag.
func formatMedia(lines ...string) string {
	for index, line := range lines {
		if line[0] != '#' {
			lines[index] = "#EXTINF:1,\n" + line
		}
	}
	return "#EXTM3U\n" + strings.Join(lines, "\n") + "\n#EXT-X-ENDLIST\n"
}

func requireBody(t *testing.T, url string) string {
	t.Helper()
	status, body, err := fetchFile(t, url)
	if err != nil || status != http.StatusOK {
		t.Fatalf("GET %s = %d %.200q, %v", url, status, body, err)
	}
	return body
}

func requireStatus(t *testing.T, url string, expected int) {
	t.Helper()
	status, _, _ := fetchFile(t, url)
	testutil.RequireEqual(t, "status of "+url, status, expected)
}

// listURLs fetches an HLS playlist and returns its URIs, resolved as a player does.
func listURLs(t *testing.T, playlistURL string) (urls []string) {
	t.Helper()
	for line := range strings.Lines(requireBody(t, playlistURL)) {
		if _, attribute, found := strings.Cut(line, `URI="`); found {
			line, _, _ = strings.Cut(attribute, `"`)
		}
		if line[0] != '#' {
			urls = append(urls, testutil.Must(testutil.Must(url.Parse(playlistURL)).Parse(strings.TrimSpace(line))).String())
		}
	}
	return urls
}

// requirePlayback loads all that a playlist refers to, and compares the bodies, joined by spaces.
func requirePlayback(t *testing.T, playlistURL, expected string) {
	t.Helper()
	var play func(url string) []string
	play = func(url string) (bodies []string) {
		if !strings.Contains(url, ".m3u8") {
			return []string{requireBody(t, url)}
		}
		for _, child := range listURLs(t, url) {
			bodies = append(bodies, play(child)...)
		}
		return bodies
	}
	testutil.RequireEqual(t, "played", strings.Join(play(playlistURL), " "), expected)
}

func TestURLsAreSentAsWritten(t *testing.T) {
	const prefix = "/acl=%2Fvod%2F*~hmac=1//t/"
	first, second := startCDN(t), startCDN(t)
	files := signFiles(t, map[string]string{
		"master.m3u8": "#EXTM3U\n" + `#EXT-X-DEFINE:QUERYPARAM="token"` + "\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv/a.m3u8?p=%7e\n#EXT-X-STREAM-INF:BANDWIDTH=2\nv/b.m3u8\n",
		"v/a.m3u8":    formatMedia(`#EXT-X-DEFINE:IMPORT="token"`, "0.ts?z=%2f&a={$token}", "1.ts?z=1", "2.ts"),
		"v/b.m3u8":    formatMedia(second.URL+"/x%2Fy/v/3.ts?s=3", second.URL+"/x%2Fy/v/4.ts?s=4"),
		"v/0.ts":      "0", "v/1.ts": "1", "v/2.ts": "2", "v/3.ts": "3", "v/4.ts": "4",
	})
	first.addFiles(prefix, files)
	second.addFiles("/x%2Fy/", files)
	requirePlayback(t, newFixture(t, first.URL+prefix+"?token=T").startEntry(t), "0 1 2 3 4")
	first.requireURIs(t, "/v/", prefix+"v/0.ts?z=%2f&a=T", prefix+"v/1.ts?z=1", prefix+"v/2.ts?token=T", prefix+"v/a.m3u8?p=%7e", prefix+"v/b.m3u8?token=T")
	second.requireURIs(t, "", "/x%2Fy/v/3.ts?s=3", "/x%2Fy/v/4.ts?s=4")

	second.addFiles("/x%2Fy/", map[string]string{"v/3.ts": "X"})
	requireStatus(t, listURLs(t, listURLs(t, newFixture(t, first.URL+prefix+"?token=T").startEntry(t))[1])[0], http.StatusBadGateway)
}

func TestKeysAndAdvertsOutsideTheTitleLoadAsUsual(t *testing.T) {
	content, adverts := startCDN(t), startCDN(t)
	content.addFiles("/t/", signFiles(t, map[string]string{
		"a.m3u8": formatMedia(`#EXT-X-KEY:METHOD=AES-128,URI="../keys/k"`, `#EXT-X-KEY:METHOD=AES-128,URI="k?id=1"`,
			`#EXT-X-DATERANGE:ID="1",X-ASSET-URI="`+adverts.URL+`/a.m3u8"`, `#EXT-X-DATERANGE:ID="2",X-ASSET-URI="promo/a.m3u8"`, adverts.URL+"/0.ts", "0.ts"),
		"0.ts": "title",
	}))
	content.addFiles("/", map[string]string{"keys/k": "outer", "t/k": "inner", "t/promo/a.m3u8": formatMedia("0.ts"), "t/promo/0.ts": "promo"})
	adverts.addFiles("/", map[string]string{"a.m3u8": formatMedia("1.ts"), "0.ts": "stitched", "1.ts": "interstitial"})
	viewer, baseURL := newFixture(t, content.URL+"/t").startViewer(t)
	requirePlayback(t, viewer.FormatEntryURL(baseURL), "outer inner interstitial promo stitched title")
	testutil.RequireEqual(t, "bytes that the peer could share", viewer.Peer.Statistics().CacheBytes, int64(len("title")))
	// The viewer is no proxy for what the playlists do not name.
	for _, path := range []string{"/../keys/k", "/%2e%2e/keys/k", "/.chunkpay/http/" + adverts.Listener.Addr().String() + "/1.ts"} {
		requireStatus(t, baseURL+path, http.StatusNotFound)
	}
}

var simpleTitle = map[string]string{
	"a.m3u8": formatMedia("0.ts", "1.ts"), "0.ts": "0", "1.ts": "1",
	"a.mpd": `<MPD><Period duration="PT2S"><AdaptationSet><Representation><SegmentTemplate media="$Number$.ts" startNumber="0" duration="1"/></Representation></AdaptationSet></Period></MPD>`,
}

func TestRedirectedPlaylistKeepsItsSegmentsVerified(t *testing.T) {
	first, edge := startCDN(t), startCDN(t)
	first.addFiles("/t/", signFiles(t, simpleTitle))
	first.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
		isPlaylist := strings.HasPrefix(request.URL.Path, "/t/a.")
		if isPlaylist {
			http.Redirect(writer, request, edge.URL+"/session/renamed"+filepath.Ext(request.URL.Path), http.StatusFound)
		}
		return isPlaylist
	})
	edge.addFiles("/session/", map[string]string{"renamed.m3u8": simpleTitle["a.m3u8"], "renamed.mpd": simpleTitle["a.mpd"], "0.ts": "0", "1.ts": "X"})
	urls := listURLs(t, newFixture(t, first.URL+"/t/").startEntry(t))
	testutil.RequireEqual(t, "first segment", requireBody(t, urls[0]), "0")
	requireStatus(t, urls[1], http.StatusBadGateway)

	response, err := http.Get(newFixture(t, first.URL+"/t/a.mpd").startEntry(t))
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	testutil.RequireEqual(t, "first segment of the MPD", requireBody(t, testutil.Must(response.Request.URL.Parse("0.ts")).String()), "0")
	requireStatus(t, testutil.Must(response.Request.URL.Parse("1.ts")).String(), http.StatusBadGateway)
	first.requireURIs(t, ".ts")
}

// A player keeps its playlists, and the CDN would redirect a new request elsewhere.
func TestRedirectedTitleWithVariablesPlaysAfterRestarts(t *testing.T) {
	media := formatMedia(`#EXT-X-DEFINE:IMPORT="version"`, "0.ts?v={$version}", "1.ts?v={$version}")
	files := signFiles(t, map[string]string{
		"master.m3u8": "#EXTM3U\n" + `#EXT-X-DEFINE:NAME="version",VALUE="1"` + "\n#EXT-X-STREAM-INF:BANDWIDTH=1\na/v.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nb/v.m3u8\n",
		"a/v.m3u8":    media, "a/0.ts": "a0", "a/1.ts": "a1", "b/v.m3u8": media, "b/0.ts": "b0", "b/1.ts": "b1",
	})
	first, edge := startCDN(t), startCDN(t)
	for path, content := range files {
		if strings.HasPrefix(path, "chunkpay.") {
			first.addFiles("/t/", map[string]string{path: content})
		}
	}
	first.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
		isEntry := request.URL.Path == "/t/master.m3u8"
		if isEntry {
			http.Redirect(writer, request, edge.URL+"/session/master.m3u8", http.StatusFound)
		}
		return isEntry
	})
	files["a/1.ts"] = "XX"
	edge.addFiles("/session/", files)
	fixture := newFixture(t, first.URL+"/t/")
	viewer, firstURL := fixture.startViewer(t)
	variants := listURLs(t, viewer.FormatEntryURL(firstURL))
	segments := listURLs(t, variants[0])
	first.setIntercept(nil)
	for run := range 3 {
		testutil.RequireNoError(t, viewer.Close(t.Context()))
		var baseURL string
		viewer, baseURL = fixture.startViewer(t)
		if run == 1 {
			// Another player starts meanwhile.
			first.addFiles("/t/", files)
			requireBody(t, viewer.FormatEntryURL(baseURL))
		}
		moveURL := strings.NewReplacer(firstURL, baseURL).Replace
		testutil.RequireEqual(t, "next segment", requireBody(t, moveURL(segments[0])), "a0")
		requireStatus(t, moveURL(segments[1]), http.StatusBadGateway)
		testutil.RequireEqual(t, "segment of the other variant", requireBody(t, listURLs(t, moveURL(variants[1]))[1]), "b1")
	}
}

func TestSecondCDNServesWhileTheFirstIsDown(t *testing.T) {
	first, second := startCDN(t), startCDN(t)
	files := maps.Clone(simpleTitle)
	files["a.mpd"] = strings.Replace(files["a.mpd"], "<Period", fmt.Sprintf("<BaseURL>%s/t/</BaseURL><BaseURL>%s/u/</BaseURL><Period", first.URL, second.URL), 1)
	files = signFiles(t, files)
	first.addFiles("/t/", files)
	second.addFiles("/u/", files)
	mpd := requireBody(t, newFixture(t, first.URL+"/t/a.mpd").startEntry(t))
	first.Close()
	_, base, _ := strings.Cut(mpd, "<BaseURL>")
	base, _, _ = strings.Cut(base, "<")
	testutil.RequireEqual(t, "segments", requireBody(t, base+"0.ts")+requireBody(t, base+"1.ts"), "01")
}

func TestSteeredPathwaysAreVerified(t *testing.T) {
	first, clone := startCDN(t), startCDN(t)
	files := signFiles(t, map[string]string{
		"master.m3u8": "#EXTM3U\n" + `#EXT-X-CONTENT-STEERING:SERVER-URI="/steer?id=1"` + "\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv/a.m3u8\n",
		"v/a.m3u8":    formatMedia("0.ts", "1.ts"), "v/0.ts": "0", "v/1.ts": "1",
	})
	first.addFiles("/t/", files)
	first.addFiles("/steer", map[string]string{"": fmt.Sprintf(`{"RELOAD-URI":"steer?id=2","PATHWAY-CLONES":[{"URI-REPLACEMENT":
		{"HOST":%q,"PER-VARIANT-URIS":{"a":"%s/other/v/a.m3u8","b":"%[2]s/forged.m3u8"}}}]}`, clone.Listener.Addr(), clone.URL)})
	files["v/1.ts"] = "X"
	clone.addFiles("/t/", files)
	clone.addFiles("/other/", files)
	for _, useHost := range []bool{true, false} {
		urls := listURLs(t, newFixture(t, first.URL+"/t/").startEntry(t))
		var steering struct {
			ReloadURI string `json:"RELOAD-URI"`
			Clones    []struct {
				Replacement struct {
					Host     string
					Params   map[string]string
					Variants map[string]string `json:"PER-VARIANT-URIS"`
				} `json:"URI-REPLACEMENT"`
			} `json:"PATHWAY-CLONES"`
		}
		testutil.RequireNoError(t, json.Unmarshal([]byte(requireBody(t, urls[0]+"&_HLS_pathway=a")), &steering))
		requireBody(t, steering.ReloadURI)
		replacement := steering.Clones[0].Replacement
		testutil.RequireEqual(t, "replacements that bypass the viewer", replacement.Host+replacement.Variants["b"], "")
		variantURL := replacement.Variants["a"]
		for name, value := range replacement.Params {
			if useHost {
				variantURL = urls[1] + "?" + url.Values{name: {value}}.Encode()
			}
		}
		segmentURLs := listURLs(t, variantURL)
		testutil.RequireEqual(t, "first segment", requireBody(t, segmentURLs[0]), "0")
		requireStatus(t, segmentURLs[1], http.StatusBadGateway)
	}
	first.requireURIs(t, "steer", "/steer?id=1&_HLS_pathway=a", "/steer?id=2")
	first.requireURIs(t, "/v/")
	clone.requireURIs(t, "0.ts", "/other/v/0.ts", "/t/v/0.ts")
}

func TestStitchedPlaylistNeedsOptInAndKeepsTitleVerified(t *testing.T) {
	content, stitcher, adverts := startCDN(t), startCDN(t), startCDN(t)
	files := signFiles(t, simpleTitle)
	content.addFiles("/t/", files)
	content.addFiles("/viewer7/t/", map[string]string{"0.ts": "0", "1.ts": "X", "unlisted.ts": "X"})
	adverts.addFiles("/", map[string]string{"0.ts": "advert"})
	stitched := formatMedia(adverts.URL+"/0.ts", content.URL+"/viewer7/t/0.ts?s=1")
	stitcher.addFiles("/", map[string]string{
		"master.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8?session=1\n", "v.m3u8": stitched,
		"altered.m3u8": formatMedia(content.URL+"/viewer7/t/1.ts", content.URL+"/viewer7/t/unlisted.ts"), "foreign.m3u8": formatMedia("0.ts"),
	})
	startStitched := func(name string) string {
		fixture := newFixture(t, content.URL+"/t/")
		fixture.options.Stitching = &watch.Stitching{
			PlaylistURL: stitcher.URL + name, BaseURLs: []string{content.URL + "/*/t"}, AdvertHosts: []string{adverts.Listener.Addr().String()},
		}
		return fixture.startEntry(t)
	}
	requirePlayback(t, startStitched("/master.m3u8"), "advert 0")
	content.requireURIs(t, "0.ts", "/viewer7/t/0.ts?s=1")
	urls := listURLs(t, startStitched("/altered.m3u8"))
	requireStatus(t, urls[0], http.StatusBadGateway)
	requireStatus(t, urls[1], http.StatusNotFound)
	if status, body, _ := fetchFile(t, startStitched("/foreign.m3u8")); status != http.StatusBadGateway || !strings.Contains(body, "foreign.m3u8:3: ") {
		t.Errorf("a segment on an unknown host gave %d %q, expected 502 with its line", status, body)
	}
	content.addFiles("/t/", map[string]string{"a.m3u8": stitched})
	requireStatus(t, newFixture(t, content.URL+"/t/").startEntry(t), http.StatusBadGateway)
}

func TestQueryThatSignsOnlySomeFilesDoesNotBlockTheOthers(t *testing.T) {
	for _, signedPrefixes := range [][]string{{"/t/a."}, {"/t/a.", "/t/chunkpay."}} {
		for _, isOff := range []bool{false, true} {
			content := startCDN(t)
			content.addFiles("/t/", signFiles(t, simpleTitle))
			content.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
				isSigned := slices.ContainsFunc(signedPrefixes, func(prefix string) bool { return strings.HasPrefix(request.URL.Path, prefix) })
				isRefused := isSigned != (request.URL.RawQuery == "s=%2F")
				if isRefused {
					writer.WriteHeader(http.StatusForbidden)
				}
				return isRefused
			})
			fixture := newFixture(t, content.URL+"/t/a.m3u8?s=%2F")
			fixture.options.Peer.Settings.OriginOnly = isOff
			entryURL := fixture.startEntry(t)
			requirePlayback(t, entryURL, "0 1")
			requirePlayback(t, entryURL, "0 1")
		}
	}
}
