// Package identityprovider is a mock OpenID Connect provider on loopback, with the device authorization grant.
package identityprovider

import (
	"crypto/ed25519"
	"encoding/json"
	"encoding/pem"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
)

const (
	// ClientID is the audience of the staff's tokens.
	ClientID = "chunkpay-staff"
	// UserCode is the code of every device login, which DeviceUser of the group support-team confirms at once.
	UserCode   = "WDJB-MJHT"
	DeviceUser = "device-user@example.com"
)

// Provider signs tokens, and serves its keys and the device grant over HTTPS.
type Provider struct {
	URL string
	// CertificatePath has the server's certificate, and KeySetPath the provider's keys.
	CertificatePath, KeySetPath string

	key ed25519.PrivateKey
}

// Start returns a provider that stops when the test ends.
func Start(t testing.TB) *Provider {
	publicKey, key, err := ed25519.GenerateKey(nil)
	testutil.RequireNoError(t, err)
	mux, directory := http.NewServeMux(), t.TempDir()
	server := httptest.NewTLSServer(mux)
	t.Cleanup(server.Close)
	p := &Provider{server.URL, filepath.Join(directory, "provider.crt"), filepath.Join(directory, "provider.jwks"), key}
	keySet := testutil.Must(auth.MarshalKeySet(publicKey))
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	testutil.RequireNoError(t, os.WriteFile(p.KeySetPath, keySet, 0o600))
	testutil.RequireNoError(t, os.WriteFile(p.CertificatePath, certificate, 0o600))

	serveJSON := func(pattern string, value any) {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost && request.FormValue("client_id") != ClientID {
				http.Error(writer, "unknown client_id", http.StatusBadRequest)
				return
			}
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(value) // It fails only if the client has gone.
		})
	}
	serveJSON("GET /keys", json.RawMessage(keySet))
	serveJSON("GET /.well-known/openid-configuration", map[string]any{
		"device_authorization_endpoint": p.URL + "/device", "token_endpoint": p.URL + "/token",
	})
	serveJSON("POST /device", map[string]any{
		"device_code": "device", "user_code": UserCode, "verification_uri": p.URL + "/activate", "expires_in": 600, "interval": 1,
	})
	serveJSON("POST /token", map[string]any{
		"access_token": "opaque", "token_type": "Bearer", "id_token": p.IssueToken(DeviceUser, jwt.MapClaims{"groups": []string{"support-team"}}),
	})
	return p
}

// IssueToken returns a staff token of email that is valid for an hour. claims adds to its claims, or replaces them.
func (p *Provider) IssueToken(email string, claims jwt.MapClaims) string {
	content := jwt.MapClaims{"iss": p.URL, "aud": ClientID, "sub": "00u1", "email": email, "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(content, claims)
	return testutil.Must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, content).SignedString(p.key))
}

// BuildSettings returns a [staff] table with the groups support-team and finance.
func (p *Provider) BuildSettings() *config.Staff {
	return &config.Staff{
		Issuer: p.URL, Audience: ClientID, JWKS: p.KeySetPath, SubjectClaim: "email",
		Groups: map[string][]auth.Role{"support-team": {auth.RoleFreeze}, "finance": {auth.RoleBilling}},
	}
}
