package watch_test

import (
	"context"
	"crypto/ed25519"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/origin"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
)

// fixture is an origin with one title, and the options of a viewer without a gateway.
type fixture struct {
	// installedDirectory is the origin's copy of the title.
	installedDirectory string
	options            watch.Options
}

func startOrigin(t *testing.T, titleDirectory string, premiumPlaylists ...string) *fixture {
	t.Helper()
	directory := t.TempDir()
	publishtest.Publish(t, titleDirectory, "title", directory, premiumPlaylists...)
	server := httptest.NewServer(origin.NewHandler(origin.Options{
		Directory: directory, PublisherKeys: publishtest.PublicKeys,
		LoadEntitlementKey: func(uint16) (ed25519.PublicKey, error) { return publishtest.PublicKeys[0], nil },
	}))
	t.Cleanup(server.Close)
	started := newFixture(t, origin.FormatTitleURL(server.URL, "title"))
	started.installedDirectory = filepath.Join(directory, "title")
	return started
}

func (f *fixture) startViewer(t *testing.T) (viewer *watch.Viewer, baseURL string) {
	t.Helper()
	viewer, err := watch.Start(t.Context(), f.options)
	testutil.RequireNoError(t, err)
	server := httptest.NewServer(viewer.NewHandler())
	t.Cleanup(func() {
		server.Close()
		_ = viewer.Close(context.Background()) // Some tests have closed it.
	})
	return viewer, server.URL
}

// fetchFile returns the status and as much of the body as arrived. headers holds pairs of name and value.
func fetchFile(t *testing.T, url string, headers ...string) (status int, body string, readErr error) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	testutil.RequireNoError(t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	return response.StatusCode, string(data), err
}

var (
	segment    = publishtest.GenerateBytes(1, 2*manifest.ChunkSize)
	titleFiles = map[string]string{
		"master.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nsd.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nhd.m3u8\n",
		"sd.m3u8":     "#EXTM3U\n#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n#EXTINF:2,\nsd.ts\n#EXT-X-ENDLIST\n",
		"hd.m3u8":     "#EXTM3U\n#EXTINF:2,\nhd.ts\n#EXT-X-ENDLIST\n",
		"sd.ts":       segment, "hd.ts": "premium", "key": "0123456789abcdef",
	}
)

func TestResponses(t *testing.T) {
	fixture := startOrigin(t, publishtest.WriteFiles(t, titleFiles), "hd.m3u8")
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(fixture.installedDirectory, "unlisted.ts"), []byte(segment), 0o644))
	_, baseURL := fixture.startViewer(t)
	for _, testCase := range []struct {
		path           string
		headers        []string
		expectedStatus int
		expectedBody   string
	}{
		{"/", nil, 200, "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nsd.m3u8\n"},
		{"/sd.ts?token=1", nil, 200, segment},
		{"/sd.ts", []string{"Range", "bytes=262140-262149"}, 206, segment[262140:262150]},
		{"/sd.ts", []string{"Range", "bytes=-3"}, 206, segment[len(segment)-3:]},
		{"/sd.ts", []string{"Range", "bytes=0-1,5-6"}, 200, segment},
		{"/sd.ts", []string{"Range", "bytes=524288-"}, 416, ""},
		{"/key", nil, 200, titleFiles["key"]},
		{"/unlisted.ts", nil, 404, ""},
		{"/absent.ts", nil, 404, ""},
		{"/hd.m3u8", nil, 403, ""},
		{"/hd.ts", nil, 403, ""},
		{"/sd.ts", []string{"Host", "rebound.example"}, 403, ""},
	} {
		status, body, err := fetchFile(t, baseURL+testCase.path, testCase.headers...)
		if err != nil || status != testCase.expectedStatus || status < 300 && body != testCase.expectedBody {
			t.Errorf("GET %s %v = %d %.60q, %v; expected %d %.60q", testCase.path, testCase.headers, status, body, err, testCase.expectedStatus, testCase.expectedBody)
		}
	}
}

func TestEntitlementUnlocksPremiumRendition(t *testing.T) {
	fixture := startOrigin(t, publishtest.WriteFiles(t, titleFiles), "hd.m3u8")
	fixture.options.Entitlement = &payword.Entitlement{ExpiresAt: time.Now().Add(time.Hour).Unix()}
	fixture.options.Entitlement.Sign(publishtest.Key)
	_, baseURL := fixture.startViewer(t)
	for _, path := range []string{"hd.m3u8", "hd.ts"} {
		if status, body, err := fetchFile(t, baseURL+"/"+path); err != nil || body != titleFiles[path] {
			t.Errorf("GET %s = %d %q, %v", path, status, body, err)
		}
	}
}

func TestAlteredBytesNeverReachPlayer(t *testing.T) {
	for name, testCase := range map[string]struct {
		path   string
		offset int
	}{"top playlist": {"master.m3u8", 36}, "media playlist": {"sd.m3u8", 50}, "first chunk": {"sd.ts", 0}, "last chunk": {"sd.ts", len(segment) - 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture := startOrigin(t, publishtest.WriteFiles(t, titleFiles))
			original := titleFiles[testCase.path]
			altered := []byte(original)
			altered[testCase.offset] ^= 1
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(fixture.installedDirectory, testCase.path), altered, 0o644))
			_, baseURL := fixture.startViewer(t)
			status, body, err := fetchFile(t, baseURL+"/"+testCase.path)
			if isAborted := err != nil && strings.HasPrefix(original, body); status != http.StatusBadGateway && !isAborted {
				t.Errorf("GET returned %d with %d bytes and error %v, expected 502 or an aborted prefix", status, len(body), err)
			}
		})
	}
}

func TestCacheSurvivesRestart(t *testing.T) {
	fixture := startOrigin(t, publishtest.WriteFiles(t, titleFiles))
	for _, expectedOriginBytes := range []int64{int64(len(segment)), 0} {
		viewer, baseURL := fixture.startViewer(t)
		if _, body, err := fetchFile(t, baseURL+"/sd.ts"); err != nil || body != segment {
			t.Fatalf("received %d bytes and error %v, expected the segment", len(body), err)
		}
		testutil.RequireNoError(t, viewer.Peer.Close(context.Background()))
		if originBytes := viewer.Peer.Statistics().OriginBytes; originBytes != expectedOriginBytes {
			t.Errorf("OriginBytes = %d, expected %d", originBytes, expectedOriginBytes)
		}
	}
}

func TestUnusableWalletOrCacheDoesNotPreventPlayback(t *testing.T) {
	const damagedWallet = "not a wallet"
	walletPath := filepath.Join(t.TempDir(), "wallet")
	testutil.RequireNoError(t, os.WriteFile(walletPath, []byte(damagedWallet), 0o600))
	clientConfig := testutil.Must(watch.NewClientConfig(strings.Replace(startCDN(t).URL, "http", "https", 1), nil))
	clientConfig.Login = func(context.Context) (string, error) { return "", nil }
	connection := testutil.Must(watch.Connect(clientConfig, walletPath))
	defer connection.Client().Abort()
	for name, damage := range map[string]func(*watch.Options){
		"wallet": func(options *watch.Options) { options.Peer.Connection = connection },
		"cache":  func(options *watch.Options) { options.CacheDirectory = filepath.Join(walletPath, "cache") },
	} {
		t.Run(name, func(t *testing.T) {
			content := startCDN(t)
			content.addFiles("/t/", signFiles(t, simpleTitle))
			content.addFiles("/t/", map[string]string{"1.ts": "X"})
			fixture := newFixture(t, content.URL+"/t/")
			damage(&fixture.options)
			urls := listURLs(t, fixture.startEntry(t))
			testutil.RequireEqual(t, "intact segment", requireBody(t, urls[0]), "0")
			requireStatus(t, urls[1], http.StatusBadGateway)
		})
	}
	testutil.RequireEqual(t, "wallet file", string(testutil.Must(os.ReadFile(walletPath))), damagedWallet)
}
