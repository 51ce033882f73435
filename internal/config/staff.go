package config

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/novellastream/chunkpay/internal/config/auth"
)

// Staff is the [staff] table. It describes the identity provider whose tokens brokers exchange for admin tokens.
type Staff struct {
	Issuer string `toml:"issuer"`
	// Audience is also the client ID with which `chunkpay login` asks the provider for a token.
	Audience string `toml:"audience"`
	// JWKS and SubjectClaim are as in Login.
	JWKS         string `toml:"jwks"`
	SubjectClaim string `toml:"subject_claim,omitempty"`
	// GroupsClaim names the claim that lists a person's groups. The default is "groups".
	GroupsClaim string `toml:"groups_claim,omitempty"`
	// Scopes are those that `chunkpay login` asks for besides "openid".
	Scopes []string `toml:"scopes,omitempty"`
	// Groups maps the name of a group to the roles of its members.
	Groups map[string][]auth.Role `toml:"groups"`
}

func (c *Cluster) validateStaff() error {
	staff := c.Staff
	switch {
	case staff == nil:
		return nil
	case staff.Issuer == "" || staff.Audience == "" || staff.JWKS == "":
		return fmt.Errorf("staff.issuer (%q), staff.audience (%q) and staff.jwks (%q) must not be empty",
			staff.Issuer, staff.Audience, staff.JWKS)
	case staff.Audience == c.Login.Audience:
		return fmt.Errorf("staff.audience equals login.audience (%q), so a viewer's token could pass as a staff token; "+
			"register a separate application for the staff with the identity provider", staff.Audience)
	case len(staff.Groups) == 0:
		return errors.New(`[staff.groups] is empty, expected lines such as: support-team = ["freeze"]`)
	}
	for _, group := range slices.Sorted(maps.Keys(staff.Groups)) {
		if group == "" || len(staff.Groups[group]) == 0 {
			return fmt.Errorf("staff.groups.%q needs a name and at least one role", group)
		}
		for _, role := range staff.Groups[group] {
			if _, err := auth.ParseRole(string(role)); err != nil {
				return fmt.Errorf("staff.groups.%q: %w", group, err)
			}
		}
	}
	return nil
}

// LoadStaffExchanger returns the exchanger of the identity provider's tokens, or nil without a [staff] table.
// If the provider's key set is a URL, it is refreshed until ctx ends.
func (c *Cluster) LoadStaffExchanger(ctx context.Context) (*auth.Exchanger, error) {
	if c.Staff == nil {
		return nil, nil
	}
	key, err := c.FollowStaffKey()
	if err != nil {
		return nil, err
	}
	provider, err := c.loadProviderVerifier(ctx, "staff.jwks", c.Staff.JWKS, auth.Rules{
		Issuer: c.Staff.Issuer, Audience: c.Staff.Audience, RefusedAudience: c.Login.Audience,
		SubjectClaim: c.Staff.SubjectClaim, RefusesUnverifiedEmail: true, GroupsClaim: cmp.Or(c.Staff.GroupsClaim, "groups"),
	})
	if err != nil {
		return nil, err
	}
	return &auth.Exchanger{
		Provider: provider, GroupRoles: c.Staff.Groups,
		GetIssuer: func() *auth.Issuer { return c.newAdminIssuer(key.Get()) },
	}, nil
}
