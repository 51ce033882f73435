package auth_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/protocol"
)

func TestSetWithoutUsableKeysRevokesTheLastKey(t *testing.T) {
	for _, document := range []string{`{"keys": []}`, `{"keys": [{"kty": "unknown"}]}`} {
		synctest.Test(t, func(t *testing.T) {
			issuer, path := new(fakeIssuer), filepath.Join(t.TempDir(), "jwks.json")
			publishKeys := func(document []byte) {
				issuer.configure(document, 0)
				testutil.RequireNoError(t, os.WriteFile(path, document, 0o600))
				time.Sleep(time.Minute + time.Second)
			}
			publishKeys(marshalKeySet(testKey))
			remoteKeys := auth.FollowKeySet(t.Context(), &http.Client{Transport: issuer}, "https://issuer.example/keys")
			for _, keys := range []auth.KeySet{remoteKeys, testutil.Must(auth.LoadKeySet(path))} {
				verifier := auth.NewVerifier(keys, testRules)
				synctest.Wait()
				requireCode(t, verifier, testKey, protocol.CodeOK)
				publishKeys([]byte(document))
				requireCode(t, verifier, testKey, protocol.CodeUnavailable)
				publishKeys(marshalKeySet(testKey))
				requireCode(t, verifier, testKey, protocol.CodeOK)
			}
		})
	}
}

func TestKeySetFollowsRedirectsOnlyOverHTTPS(t *testing.T) {
	serveKeys := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(marshalKeySet(testKey)) })
	for _, target := range []*httptest.Server{httptest.NewServer(serveKeys), httptest.NewTLSServer(serveKeys)} {
		t.Cleanup(target.Close)
		issuer := httptest.NewTLSServer(http.RedirectHandler(target.URL, http.StatusMovedPermanently))
		t.Cleanup(issuer.Close)
		keys := auth.FollowKeySet(t.Context(), issuer.Client(), issuer.URL)
		for keys.DescribeKeys() == (auth.KeyState{}) {
			time.Sleep(time.Millisecond)
		}
		if err := keys.CheckLoaded(); target.TLS != nil {
			testutil.RequireNoError(t, err)
		} else if err == nil || !strings.Contains(err.Error(), "expected an https URL") {
			t.Errorf("CheckLoaded() = %v after a redirect to %s, expected a refusal", err, target.URL)
		}
	}
}
