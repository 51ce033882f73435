package auth

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"

	"github.com/novellastream/chunkpay/internal/reload"
	"github.com/novellastream/chunkpay/protocol"
)

// Verifier checks tokens against a JSON Web Key Set. It accepts RS256, ES256
// and EdDSA, and is safe for concurrent use.
type Verifier struct {
	findKey jwt.Keyfunc
	parser  *jwt.Parser
}

// NewFileVerifier returns a Verifier for the key set in the file at path, whose
// changes it follows.
func NewFileVerifier(path, issuer, audience string) (*Verifier, error) {
	keys, err := reload.New(func() (keyfunc.Keyfunc, error) {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		keys, err := keyfunc.NewJWKSetJSON(data)
		if err != nil {
			return nil, fmt.Errorf("key set %s: %w", path, err)
		}
		return keys, nil
	})
	if err != nil {
		return nil, err
	}
	return newVerifier(func(token *jwt.Token) (any, error) { return keys.Get().Keyfunc(token) }, issuer, audience), nil
}

// NewRemoteVerifier returns a Verifier for the key set at url, which it
// refreshes every minute until ctx ends.
func NewRemoteVerifier(ctx context.Context, url, issuer, audience string) (*Verifier, error) {
	// With the default RateLimitWaitMax, a token with an unknown key ID would block for up to a minute.
	keys, err := keyfunc.NewDefaultOverrideCtx(ctx, []string{url},
		keyfunc.Override{RefreshInterval: time.Minute, RateLimitWaitMax: time.Second})
	if err != nil {
		return nil, fmt.Errorf("key set %s: %w", url, err)
	}
	return newVerifier(keys.Keyfunc, issuer, audience), nil
}

func newVerifier(findKey jwt.Keyfunc, issuer, audience string) *Verifier {
	return &Verifier{findKey: findKey, parser: jwt.NewParser(
		jwt.WithValidMethods([]string{"RS256", "ES256", "EdDSA"}), jwt.WithExpirationRequired(),
		jwt.WithIssuer(issuer), jwt.WithAudience(audience),
	)}
}

// VerifyToken returns the claims of token, or a refusal that names the cause.
func (v *Verifier) VerifyToken(token string) (*Claims, *protocol.Error) {
	if len(token) > protocol.MaxLoginTokenSize {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "token has %d bytes, maximum %d", len(token), protocol.MaxLoginTokenSize)
	}
	claims := new(Claims)
	_, err := v.parser.ParseWithClaims(token, claims, v.findKey)
	switch {
	case errors.Is(err, jwt.ErrTokenExpired):
		return nil, protocol.Errorf(protocol.CodeLoginExpired, "token expired at %s", claims.ExpiresAt.UTC().Format(time.RFC3339))
	case err != nil:
		return nil, protocol.Errorf(protocol.CodeUnauthenticated, "%v", err)
	}
	return claims, nil
}
