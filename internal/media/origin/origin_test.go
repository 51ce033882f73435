package origin_test

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/media/origin"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
)

var titleFiles = map[string]string{
	"master.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nsd.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nhd.m3u8\n",
	"sd.m3u8":     "#EXTM3U\n#EXTINF:2,\nsd.ts\n#EXT-X-ENDLIST\n",
	"hd.m3u8":     "#EXTM3U\n#EXTINF:2,\nhd/0.ts\n#EXT-X-ENDLIST\n",
	"sd.ts":       "standard", "hd/0.ts": "premium",
}

func newHandler(t *testing.T) (handler http.Handler, directory string) {
	t.Helper()
	directory = t.TempDir()
	publishtest.Publish(t, publishtest.WriteFiles(t, titleFiles), "title", directory, "hd.m3u8")
	catalog, err := synthetic.NewCatalog(1, 1, time.Second)
	if err != nil {
		t.Fatal(err)
	}
	return origin.NewHandler(origin.Options{
		Directory: directory, PublisherKeys: publishtest.PublicKeys, Synthetic: catalog,
		LoadEntitlementKey: func(keyID uint16) (ed25519.PublicKey, error) {
			if keyID != 1 {
				return nil, os.ErrNotExist
			}
			return publishtest.PublicKeys[0], nil
		},
	}), directory
}

func sendRequest(handler http.Handler, target, headerName, headerValue string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, target, nil), httptest.NewRecorder()
	request.Header.Set(headerName, headerValue)
	handler.ServeHTTP(response, request)
	return response
}

func formatEntitlement(keyID uint16, lifetime time.Duration, key ed25519.PrivateKey) string {
	entitlement := payword.Entitlement{ExpiresAt: time.Now().Add(lifetime).Unix(), KeyID: keyID}
	entitlement.Sign(key)
	text, _ := entitlement.MarshalText()
	return string(text)
}

func TestRangesAndCORS(t *testing.T) {
	handler, _ := newHandler(t)
	for target, testCase := range map[string]struct{ byteRange, expected string }{
		"/titles/title/sd.ts":           {"bytes=2-4", "and"},
		"/titles/synthetic-0/media.bin": {"bytes=524284-524287", "\x01\x00\x00\x00"},
	} {
		response := sendRequest(handler, target, "Range", testCase.byteRange)
		if response.Code != http.StatusPartialContent || response.Body.String() != testCase.expected || response.Header().Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("%s returned %d %q with headers %v, expected 206 %q with CORS", target, response.Code, response.Body, response.Header(), testCase.expected)
		}
	}
}

func TestAccessControl(t *testing.T) {
	handler, _ := newHandler(t)
	valid := formatEntitlement(1, time.Hour, publishtest.Key)
	_, otherKey, _ := ed25519.GenerateKey(nil)
	const premium = "/titles/title/hd/0.ts?entitlement="
	for name, testCase := range map[string]struct {
		target, cookie string
		expectedStatus int
	}{
		"premium playlist is public": {"/titles/title/hd.m3u8", "", 200},
		"entitlement in the query":   {premium + valid, "", 200},
		"entitlement in a cookie":    {premium, manifest.EntitlementCookie + "=" + valid, 200},
		"no entitlement":             {premium, "", 403},
		"expired":                    {premium + formatEntitlement(1, -time.Second, publishtest.Key), "", 403},
		"other signer":               {premium + formatEntitlement(1, time.Hour, otherKey), "", 403},
		"unknown key ID":             {premium + formatEntitlement(2, time.Hour, publishtest.Key), "", 403},
		"truncated":                  {premium + valid[:40], "", 403},
		"escaped separator":          {"/titles/title/hd%2F0.ts", "", 403},
		"other case":                 {"/titles/title/HD/0.TS", "", 403},
		"non-canonical path":         {"/titles/title/hd/%2E/0.ts", "", 404},
		"parent directory":           {"/titles/title/%2E%2E/title/hd/0.ts", "", 404},
		"directory":                  {"/titles/title/hd", "", 404},
		"unknown title":              {"/titles/other/sd.ts", "", 404},
	} {
		if response := sendRequest(handler, testCase.target, "Cookie", testCase.cookie); response.Code != testCase.expectedStatus {
			t.Errorf("%s: status %d %q, expected %d", name, response.Code, response.Body, testCase.expectedStatus)
		}
	}
	if response := sendRequest(handler, premium, manifest.EntitlementHeader, valid); response.Code != http.StatusOK {
		t.Errorf("entitlement in a header: status %d %q, expected 200", response.Code, response.Body)
	}
}

func TestPremiumFilesFollowCurrentManifest(t *testing.T) {
	handler, directory := newHandler(t)
	expectStatus := func(expected int) {
		t.Helper()
		if response := sendRequest(handler, "/titles/title/sd.ts", "Cookie", ""); response.Code != expected {
			t.Fatalf("status %d, expected %d", response.Code, expected)
		}
	}
	expectStatus(http.StatusOK)
	publishtest.Publish(t, publishtest.WriteFiles(t, titleFiles), "title", directory, "sd.m3u8")
	expectStatus(http.StatusForbidden)
	if err := os.Remove(filepath.Join(directory, "title", "chunkpay.manifest")); err != nil {
		t.Fatal(err)
	}
	expectStatus(http.StatusNotFound)
}
