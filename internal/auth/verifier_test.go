package auth_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"

	"github.com/novellastream/chunkpay/internal/auth"
	"github.com/novellastream/chunkpay/internal/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func createVerifier(t *testing.T, keySet []byte) *auth.Verifier {
	t.Helper()
	path := filepath.Join(t.TempDir(), "keys.jwks")
	if err := os.WriteFile(path, keySet, 0o600); err != nil {
		t.Fatal(err)
	}
	return testutil.Must(auth.NewFileVerifier(path, "issuer", "audience"))
}

func TestVerifyToken(t *testing.T) {
	edKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	ecKey, rsaKey := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), testutil.Must(rsa.GenerateKey(rand.Reader, 2048))
	var keySet jwkset.JWKSMarshal
	for keyID, key := range map[string]crypto.Signer{"ed": edKey, "ec": ecKey, "rsa": rsaKey} {
		options := jwkset.JWKOptions{Metadata: jwkset.JWKMetadataOptions{KID: keyID}}
		keySet.Keys = append(keySet.Keys, testutil.Must(jwkset.NewJWKFromKey(key.Public(), options)).Marshal())
	}
	verifier := createVerifier(t, testutil.Must(json.Marshal(keySet)))
	signToken := func(method jwt.SigningMethod, keyID string, key any, claim string, value any) string {
		claims := jwt.MapClaims{"iss": "issuer", "aud": "audience", "sub": "viewer", "exp": time.Now().Add(time.Hour).Unix()}
		if claims[claim] = value; value == nil {
			delete(claims, claim)
		}
		token := jwt.NewWithClaims(method, claims)
		token.Header["kid"] = keyID
		return testutil.Must(token.SignedString(key))
	}
	signWithClaim := func(claim string, value any) string {
		return signToken(jwt.SigningMethodEdDSA, "ed", edKey, claim, value)
	}
	for _, testCase := range []struct {
		name, token  string
		expectedCode protocol.Code
	}{
		{"EdDSA", signWithClaim("", nil), protocol.CodeOK},
		{"ES256", signToken(jwt.SigningMethodES256, "ec", ecKey, "", nil), protocol.CodeOK},
		{"RS256", signToken(jwt.SigningMethodRS256, "rsa", rsaKey, "", nil), protocol.CodeOK},
		{"expired", signWithClaim("exp", 1), protocol.CodeLoginExpired},
		{"no expiry", signWithClaim("exp", nil), protocol.CodeUnauthenticated},
		{"no subject", signWithClaim("sub", nil), protocol.CodeUnauthenticated},
		{"other issuer", signWithClaim("iss", "other"), protocol.CodeUnauthenticated},
		{"other audience", signWithClaim("aud", "other"), protocol.CodeUnauthenticated},
		{"other key", signToken(jwt.SigningMethodES256, "ec", testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), "", nil), protocol.CodeUnauthenticated},
		{"HMAC with the public key", signToken(jwt.SigningMethodHS256, "ed", []byte(edKey.Public().(ed25519.PublicKey)), "", nil), protocol.CodeUnauthenticated},
		{"unsigned", signToken(jwt.SigningMethodNone, "ed", jwt.UnsafeAllowNoneSignatureType, "", nil), protocol.CodeUnauthenticated},
		{"oversized", strings.Repeat("a", protocol.MaxLoginTokenSize+1), protocol.CodeTooLarge},
	} {
		code := protocol.CodeOK
		if _, refusal := verifier.VerifyToken(testCase.token); refusal != nil {
			code = refusal.Reason
		}
		if code != testCase.expectedCode {
			t.Errorf("%s: code is %v, expected %v", testCase.name, code, testCase.expectedCode)
		}
	}
}

func TestTitleClaim(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	verifier := createVerifier(t, testutil.Must(auth.MarshalKeySet(key.Public().(ed25519.PublicKey))))
	for _, testCase := range []struct {
		titles   []string
		expected bool
	}{{nil, true}, {[]string{}, false}, {[]string{"pilot"}, false}, {[]string{"pilot", "finale"}, true}} {
		token := testutil.Must(auth.NewIssuer(key, "issuer", "audience").IssueToken("viewer", time.Hour, auth.Claims{Titles: testCase.titles}))
		claims, refusal := verifier.VerifyToken(token)
		if refusal != nil || claims.AllowsTitle("finale") != testCase.expected {
			t.Errorf("titles %#v: (%+v, %v), expected AllowsTitle = %t", testCase.titles, claims, refusal, testCase.expected)
		}
	}
}
