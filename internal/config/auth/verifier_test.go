package auth_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/protocol"
)

var testRules = auth.Rules{Issuer: "issuer", Audience: "audience"}

func createVerifier(t *testing.T, keySet []byte, rules auth.Rules) *auth.Verifier {
	t.Helper()
	path := filepath.Join(t.TempDir(), "keys.jwks")
	if err := os.WriteFile(path, keySet, 0o600); err != nil {
		t.Fatal(err)
	}
	return auth.NewVerifier(testutil.Must(auth.LoadKeySet(path)), rules)
}

func TestVerifyToken(t *testing.T) {
	edKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	ecKey, rsaKey := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), testutil.Must(rsa.GenerateKey(rand.Reader, 2048))
	var keySet jwkset.JWKSMarshal
	for keyID, key := range map[string]crypto.Signer{"ed": edKey, "ec": ecKey, "rsa": rsaKey} {
		options := jwkset.JWKOptions{Metadata: jwkset.JWKMetadataOptions{KID: keyID}}
		keySet.Keys = append(keySet.Keys, testutil.Must(jwkset.NewJWKFromKey(key.Public(), options)).Marshal())
	}
	verifier := createVerifier(t, testutil.Must(json.Marshal(keySet)), testRules)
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
		{"just expired", signWithClaim("exp", time.Now().Unix()-1), protocol.CodeLoginExpired},
		{"issuer's clock is ahead", signWithClaim("nbf", time.Now().Unix()+30), protocol.CodeOK},
		{"not valid for an hour", signWithClaim("nbf", time.Now().Unix()+3600), protocol.CodeUnauthenticated},
		{"nbf exceeds an integer", signWithClaim("nbf", 1e300), protocol.CodeUnauthenticated},
		{"nbf overflows a time", signWithClaim("nbf", math.MaxInt64-1e9), protocol.CodeUnauthenticated},
		{"roles is a string", signWithClaim("roles", "subscriber"), protocol.CodeOK},
		{"roles is an object", signWithClaim("roles", map[string]int{"plan": 1}), protocol.CodeOK},
		{"jti is a number", signWithClaim("jti", 7), protocol.CodeOK},
		{"titles is a number", signWithClaim("titles", 7), protocol.CodeUnauthenticated},
		{"titles lacks a bracket", signWithClaim("titles", "[a,b"), protocol.CodeUnauthenticated},
		{"titles is damaged JSON", signWithClaim("titles", `["a",b]`), protocol.CodeUnauthenticated},
		{"no expiry", signWithClaim("exp", nil), protocol.CodeUnauthenticated},
		{"lone surrogate in the subject", signWithClaim("sub", json.RawMessage(`"Ren\ud800"`)), protocol.CodeUnauthenticated},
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

var testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func marshalKeySet(key ed25519.PrivateKey) []byte {
	return testutil.Must(auth.MarshalKeySet(key.Public().(ed25519.PublicKey)))
}

func TestClaimNamesAndForms(t *testing.T) {
	renamed := auth.Rules{Issuer: "issuer", Audience: "audience", SubjectClaim: "uid", TitlesClaim: "catalogue"}
	for _, testCase := range []struct {
		rules           auth.Rules
		claims          string
		expectedAllowed bool
	}{
		{testRules, `{}`, true},
		{testRules, `{"titles": null, "subtitles": "en"}`, true},
		{testRules, `{"titles": []}`, false},
		{testRules, `{"titles": ["pilot"]}`, false},
		{testRules, `{"titles": ["pilot", "finale"]}`, true},
		{testRules, `{"custom:titles": "pilot"}`, false},
		{testRules, `{"custom:titles": ""}`, false},
		{testRules, `{"custom:titles": "pilot, finale"}`, true},
		{testRules, `{"custom:titles": "[\"finale\"]"}`, true},
		{testRules, `{"custom:titles": "[pilot,finale]"}`, true},
		{testRules, `{"custom:titles": " [pilot, fin%61le] "}`, true},
		{testRules, `{"custom:titles": "[pilot,2]"}`, false},
		{testRules, `{"custom:titles": "[pilot%2Cfinale]"}`, false},
		{testRules, `{"custom:titles": "[]"}`, false},
		{testRules, `{"https://novella.example/titles": ["pilot"]}`, false},
		{testRules, `{"titles": ["finale"], "custom:titles": "pilot"}`, false},
		{renamed, `{"uid": "viewer", "sub": "other", "catalogue": ["finale"]}`, true},
		{renamed, `{"uid": "viewer", "titles": ["finale"]}`, false},
	} {
		content := jwt.MapClaims{"iss": "issuer", "aud": "audience", "sub": "viewer", "exp": time.Now().Add(time.Hour).Unix()}
		testutil.RequireNoError(t, json.Unmarshal([]byte(testCase.claims), &content))
		token := testutil.Must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, content).SignedString(testKey))
		claims, refusal := createVerifier(t, marshalKeySet(testKey), testCase.rules).VerifyToken(token)
		if refusal != nil || claims.Subject != "viewer" || claims.AllowsTitle("finale") != testCase.expectedAllowed {
			t.Errorf("%s: (%+v, %v), expected subject \"viewer\" and AllowsTitle = %t", testCase.claims, claims, refusal, testCase.expectedAllowed)
		}
	}
}
