package config

import (
	"context"
	"crypto/ed25519"
	"strings"

	"github.com/novellastream/chunkpay/internal/auth"
)

const adminAudience = "chunkpay-admin"

// LoadLoginVerifier returns the verifier of viewers' login tokens. If the key
// set is a URL, it is refreshed until ctx ends.
func (c *Cluster) LoadLoginVerifier(ctx context.Context) (*auth.Verifier, error) {
	if strings.HasPrefix(c.Login.JWKS, "https://") {
		return auth.NewRemoteVerifier(ctx, c.Login.JWKS, c.Login.Issuer, c.Login.Audience)
	}
	return auth.NewFileVerifier(c.ResolvePath(c.Login.JWKS), c.Login.Issuer, c.Login.Audience)
}

// LoadLoginIssuer returns an issuer of login tokens for tests and benchmarks. In
// production, the video service issues them.
func (c *Cluster) LoadLoginIssuer() (*auth.Issuer, error) {
	return c.loadIssuer(loginKeyName, c.Login.Issuer, c.Login.Audience)
}

// LoadAdminVerifier returns the verifier of admin tokens.
func (c *Cluster) LoadAdminVerifier() (*auth.Verifier, error) {
	return auth.NewFileVerifier(c.resolveKeyPath(adminKeyName+".jwks"), c.ID, adminAudience)
}

// LoadAdminIssuer returns the issuer of admin tokens.
func (c *Cluster) LoadAdminIssuer() (*auth.Issuer, error) {
	return c.loadIssuer(adminKeyName, c.ID, adminAudience)
}

func (c *Cluster) loadIssuer(keyName, issuer, audience string) (*auth.Issuer, error) {
	key, err := readPrivateKey[ed25519.PrivateKey](c, keyName)
	if err != nil {
		return nil, err
	}
	return auth.NewIssuer(key, issuer, audience), nil
}
