package auth_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/protocol"
)

func requireCode(t *testing.T, verifier *auth.Verifier, key ed25519.PrivateKey, expected protocol.Code) {
	t.Helper()
	code := protocol.CodeOK
	token := testutil.Must(auth.NewIssuer(key, "issuer", "audience").IssueToken("viewer", time.Hour, auth.Claims{}))
	if _, refusal := verifier.VerifyToken(token); refusal != nil {
		code = refusal.Reason
	}
	testutil.RequireEqual(t, "code", code, expected)
}

func TestUnusableKeysAndThumbprintsDoNotDiscardTheSet(t *testing.T) {
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}
	certificate := testutil.Must(x509.CreateCertificate(rand.Reader, template, template, testKey.Public(), testKey))
	document := "\uFEFF" + strings.NewReplacer(
		`"keys": [`, `"keys": [{"kty": "RSA", "n": "!"}, {"kty": "unknown"}, {"kty": 7},`,
		`"kid"`, fmt.Sprintf(`"x5c": [%q], "x5t": "AAAA", "kid"`, base64.StdEncoding.EncodeToString(certificate)),
	).Replace(string(marshalKeySet(testKey)))
	requireCode(t, createVerifier(t, []byte(document), testRules), testKey, protocol.CodeOK)
}

// fakeIssuer serves document after delay, or fails if document is nil.
type fakeIssuer struct {
	mutex      sync.Mutex
	document   []byte
	delay      time.Duration
	fetchCount int
}

func (f *fakeIssuer) configure(document []byte, delay time.Duration) (fetchCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.document, f.delay = document, delay
	return f.fetchCount
}

func (f *fakeIssuer) RoundTrip(request *http.Request) (*http.Response, error) {
	f.mutex.Lock()
	f.fetchCount++
	document, delay := f.document, f.delay
	f.mutex.Unlock()
	if document == nil {
		return nil, errors.New("connection refused")
	}
	if err := sleep.For(request.Context(), delay); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(document))}, nil
}

func TestValidTokenIsNeverCalledInvalidBecauseOfItsIssuer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer, nextKey := new(fakeIssuer), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
		verifier := auth.NewVerifier(auth.FollowKeySet(t.Context(), &http.Client{Transport: issuer}, "https://issuer.example/keys"), testRules)
		time.Sleep(time.Minute)
		requireCode(t, verifier, testKey, protocol.CodeUnavailable)
		testutil.RequireEqual(t, "keys are loaded", verifier.CheckLoaded() == nil, false)

		// A slow issuer returns.
		issuer.configure(marshalKeySet(testKey), 8*time.Second)
		time.Sleep(11 * time.Second)
		requireCode(t, verifier, testKey, protocol.CodeOK)
		testutil.RequireNoError(t, verifier.CheckLoaded())

		// Known keys outlast an outage, and a document that is no key set counts as one.
		for _, document := range [][]byte{nil, []byte(`{"error": "overloaded"}`), []byte(`{"keys": null}`), []byte(`<html>`)} {
			issuer.configure(document, 0)
			time.Sleep(10 * time.Minute)
			requireCode(t, verifier, testKey, protocol.CodeOK)
			requireCode(t, verifier, nextKey, protocol.CodeUnavailable)
		}

		// A rotation takes effect with the first token of the new key.
		issuer.configure(marshalKeySet(testKey), 0)
		requireCode(t, verifier, nextKey, protocol.CodeUnauthenticated)
		fetchCount := issuer.configure(marshalKeySet(nextKey), 0)
		requireCode(t, verifier, nextKey, protocol.CodeOK)

		var logins sync.WaitGroup
		for range 100 {
			logins.Go(func() { requireCode(t, verifier, testKey, protocol.CodeUnauthenticated) })
		}
		logins.Wait()
		if count := issuer.configure(nil, 0) - fetchCount; count > 3 {
			t.Errorf("101 tokens with unknown keys caused %d fetches, expected at most 3", count)
		}
	})
}

func TestKeyThatIsReplacedUnderItsIDWorksAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer, nextKey := new(fakeIssuer), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
		keyID := regexp.MustCompile(`"kid": *"[^"]+"`)
		issuer.configure(keyID.ReplaceAllLiteral(marshalKeySet(testKey), keyID.Find(marshalKeySet(nextKey))), 0)
		verifier := auth.NewVerifier(auth.FollowKeySet(t.Context(), &http.Client{Transport: issuer}, "https://issuer.example/keys"), testRules)
		time.Sleep(5 * time.Second)
		var logins sync.WaitGroup
		for range 100 {
			logins.Go(func() { requireCode(t, verifier, nextKey, protocol.CodeUnauthenticated) })
		}
		logins.Wait()
		if count := issuer.configure(marshalKeySet(nextKey), 0); count > 4 {
			t.Errorf("100 tokens with a wrong signature caused %d fetches, expected at most 4", count)
		}
		requireCode(t, verifier, nextKey, protocol.CodeOK)
	})
}

// joinKeySets returns one document with the keys of all documents.
func joinKeySets(documents ...[]byte) []byte {
	var keys []json.RawMessage
	for _, document := range documents {
		var set struct{ Keys []json.RawMessage }
		if err := json.Unmarshal(document, &set); err != nil {
			panic(err)
		}
		keys = append(keys, set.Keys...)
	}
	return testutil.Must(json.Marshal(map[string]any{"keys": keys}))
}

var secondKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, ed25519.SeedSize))

func TestKeysMayShareAnID(t *testing.T) {
	keyID := regexp.MustCompile(`"kid": *"[^"]+"`)
	own := marshalKeySet(testKey)
	other := keyID.ReplaceAllLiteral(marshalKeySet(secondKey), keyID.Find(own))
	for _, document := range [][]byte{joinKeySets(own, other), joinKeySets(other, own)} {
		requireCode(t, createVerifier(t, document, testRules), testKey, protocol.CodeOK)
	}
	requireCode(t, createVerifier(t, joinKeySets(other, other), testRules), testKey, protocol.CodeUnauthenticated)
}

func TestDigestDependsOnlyOnTheKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fetchDigest := func(document []byte) string {
			keys := auth.FollowKeySet(t.Context(), &http.Client{Transport: &fakeIssuer{document: document}}, "https://issuer.example/keys")
			time.Sleep(time.Second)
			testutil.RequireNoError(t, keys.CheckLoaded())
			return keys.DescribeKeys().Digest
		}
		first, second := marshalKeySet(testKey), marshalKeySet(secondKey)
		digest := fetchDigest(joinKeySets(first, second))
		testutil.RequireEqual(t, "digest of another order", fetchDigest(append(joinKeySets(second, first), '\n')), digest)
		testutil.RequireEqual(t, "a revoked key leaves the digest unchanged", fetchDigest(first) == digest, false)
	})
}

// A connection that is reused could lead to a server that has since hung.
func TestEachFetchHasANewConnection(t *testing.T) {
	t.Parallel()
	addresses := make(chan string, 8)
	issuer := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		addresses <- request.RemoteAddr
		writer.WriteHeader(http.StatusServiceUnavailable) // The next fetch follows in 2 s.
	}))
	issuer.EnableHTTP2 = true
	issuer.StartTLS()
	t.Cleanup(issuer.Close)
	auth.FollowKeySet(t.Context(), issuer.Client(), issuer.URL)
	if first, second := <-addresses, <-addresses; first == second {
		t.Errorf("two fetches have come from %s, expected two connections", first)
	}
}
