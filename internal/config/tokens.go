package config

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"os"
	"strings"

	"github.com/novellastream/chunkpay/internal/base/localpath"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/config/keystore"
)

const (
	adminAudience = "chunkpay-admin"
	// restoredAdminAudience is that of the tokens which release 0.5.0 has issued after a restore.
	restoredAdminAudience = "chunkpay-admin-restored"
)

// LoadLoginVerifier returns the verifier of viewers' login tokens. If the key
// set is a URL, it is refreshed until ctx ends.
func (c *Cluster) LoadLoginVerifier(ctx context.Context) (*auth.Verifier, error) {
	rules := auth.Rules{Issuer: c.Login.Issuer, Audience: c.Login.Audience, SubjectClaim: c.Login.SubjectClaim, TitlesClaim: c.Login.TitlesClaim}
	return c.loadProviderVerifier(ctx, "login.jwks", c.Login.JWKS, rules)
}

// loadProviderVerifier returns a verifier with the key set at location, which is the value of the setting settingName.
func (c *Cluster) loadProviderVerifier(ctx context.Context, settingName, location string, rules auth.Rules) (*auth.Verifier, error) {
	if strings.HasPrefix(location, "https://") {
		return auth.NewVerifier(auth.FollowKeySet(ctx, http.DefaultClient, location), rules), nil
	}
	if localpath.Check(location) != nil {
		return nil, fmt.Errorf("%s is %q, expected a path or a URL that starts with https://", settingName, location)
	}
	keys, err := auth.LoadKeySet(c.ResolvePath(location))
	if err != nil {
		return nil, err
	}
	return auth.NewVerifier(keys, rules), nil
}

// LoadLoginIssuer returns an issuer of login tokens for tests and benchmarks. In
// production, the video service issues them.
func (c *Cluster) LoadLoginIssuer() (*auth.Issuer, error) {
	key, err := keystore.ReadPrivateKey[ed25519.PrivateKey](c.KeyFiles(), keystore.LoginName)
	if err != nil {
		return nil, err
	}
	return auth.NewIssuer(key, c.Login.Issuer, c.Login.Audience), nil
}

// CheckOwnLoginIssuer returns an error unless LoadLoginIssuer is the only issuer whose
// tokens the gateways accept. A cluster with any other issuer may have real viewers.
func (c *Cluster) CheckOwnLoginIssuer() error {
	if localpath.Check(c.Login.JWKS) != nil {
		return fmt.Errorf("login.jwks is %s, which belongs to another issuer", c.Login.JWKS)
	}
	issuer, err := c.LoadLoginIssuer()
	if err != nil {
		return fmt.Errorf("the cluster's own login key: %w", err)
	}
	keySet, err := os.ReadFile(c.ResolvePath(c.Login.JWKS))
	if err == nil {
		err = issuer.CheckSoleKey(keySet)
	}
	if err != nil {
		return fmt.Errorf("login.jwks (%s): %w", c.Login.JWKS, err)
	}
	return nil
}

// LoadAdminVerifier returns the verifier of admin tokens. It trusts the staff key only with a [staff] table.
func (c *Cluster) LoadAdminVerifier() (*auth.Verifier, error) {
	keys, err := auth.LoadKeySet(c.KeyFiles().ResolvePath(keystore.AdminKeySetName))
	if err != nil {
		return nil, err
	}
	if c.Staff != nil {
		staffKey, err := c.FollowStaffKey()
		if err != nil {
			return nil, err
		}
		keys = auth.AddKey(keys, staffKey.Get)
	}
	return auth.NewVerifier(keys, auth.Rules{Issuer: c.ID, Audience: adminAudience, OtherAudiences: []string{restoredAdminAudience}}), nil
}

// LoadAdminIssuer returns the issuer of admin tokens. They name c.Restore, and only the brokers of that restore accept them.
func (c *Cluster) LoadAdminIssuer() (*auth.Issuer, error) {
	key, err := keystore.ReadPrivateKey[ed25519.PrivateKey](c.KeyFiles(), keystore.AdminName)
	if err != nil {
		return nil, err
	}
	return c.newAdminIssuer(key), nil
}

func (c *Cluster) newAdminIssuer(key ed25519.PrivateKey) *auth.Issuer {
	issuer := auth.NewIssuer(key, c.ID, adminAudience)
	if c.Restore != (Restore{}) {
		issuer.Restore = c.Restore.String()
	}
	return issuer
}
