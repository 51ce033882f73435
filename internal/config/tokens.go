package config

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"

	"github.com/novellastream/chunkpay/internal/auth"
)

const (
	adminAudience   = "chunkpay-admin"
	adminKeySetName = adminKeyName + ".jwks"
)

// LoadLoginVerifier returns the verifier of viewers' login tokens. If the key
// set is a URL, it is refreshed until ctx ends.
func (c *Cluster) LoadLoginVerifier(ctx context.Context) (*auth.Verifier, error) {
	rules := auth.Rules{Issuer: c.Login.Issuer, Audience: c.Login.Audience, SubjectClaim: c.Login.SubjectClaim, TitlesClaim: c.Login.TitlesClaim}
	if strings.HasPrefix(c.Login.JWKS, "https://") {
		return auth.NewVerifier(auth.FollowKeySet(ctx, http.DefaultClient, c.Login.JWKS), rules), nil
	}
	return loadVerifier(c.ResolvePath(c.Login.JWKS), rules)
}

func loadVerifier(keySetPath string, rules auth.Rules) (*auth.Verifier, error) {
	keys, err := auth.LoadKeySet(keySetPath)
	if err != nil {
		return nil, err
	}
	return auth.NewVerifier(keys, rules), nil
}

// LoadLoginIssuer returns an issuer of login tokens for tests and benchmarks. In
// production, the video service issues them.
func (c *Cluster) LoadLoginIssuer() (*auth.Issuer, error) {
	return c.loadIssuer(loginKeyName, c.Login.Issuer, c.Login.Audience)
}

// LoadAdminVerifier returns the verifier of admin tokens.
func (c *Cluster) LoadAdminVerifier() (*auth.Verifier, error) {
	return loadVerifier(c.resolveKeyPath(adminKeySetName), auth.Rules{Issuer: c.ID, Audience: adminAudience})
}

// LoadAdminIssuer returns the issuer of admin tokens.
func (c *Cluster) LoadAdminIssuer() (*auth.Issuer, error) {
	return c.loadIssuer(adminKeyName, c.ID, adminAudience)
}

// RotateAdminKey replaces the key that signs admin tokens, and adds it to the key
// set, so that earlier tokens stay valid.
func (c *Cluster) RotateAdminKey() error {
	const nextKeyName = adminKeyName + "-next"
	keySet, err := os.ReadFile(c.resolveKeyPath(adminKeySetName))
	if err := errors.Join(err, c.removeKey(nextKeyName)); err != nil {
		return err
	}
	publicKey, err := c.createSigningKey(nextKeyName)
	if err != nil {
		return err
	}
	if keySet, err = auth.ExtendKeySet(keySet, publicKey); err != nil {
		return fmt.Errorf("%s: %w", c.resolveKeyPath(adminKeySetName), err)
	}
	if err := c.replaceKeyFile(adminKeySetName, keySet); err != nil {
		return err
	}
	return c.renameKey(nextKeyName, adminKeyName)
}

// RetireAdminKeys removes every key but the current one from the key set.
func (c *Cluster) RetireAdminKeys() error {
	key, err := readPrivateKey[ed25519.PrivateKey](c, adminKeyName)
	if err != nil {
		return err
	}
	keySet, err := auth.MarshalKeySet(key.Public().(ed25519.PublicKey))
	if err != nil {
		return err
	}
	return c.replaceKeyFile(adminKeySetName, keySet)
}

func (c *Cluster) loadIssuer(keyName, issuer, audience string) (*auth.Issuer, error) {
	key, err := readPrivateKey[ed25519.PrivateKey](c, keyName)
	if err != nil {
		return nil, err
	}
	return auth.NewIssuer(key, issuer, audience), nil
}
