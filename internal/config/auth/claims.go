// Package auth issues and verifies the JSON Web Tokens of viewers and of the
// admin API.
package auth

import (
	"fmt"
	"slices"

	"github.com/golang-jwt/jwt/v5"
)

// MaxSubjectLength is the limit on the subject of a token, in bytes.
const MaxSubjectLength = 255

// Role is a set of admin permissions.
type Role string

// The admin roles.
const (
	// RoleSupport reads accounts.
	RoleSupport Role = "support"
	// RoleFreeze reads and freezes accounts, and moves no money.
	RoleFreeze Role = "freeze"
	// RoleBilling moves money into and out of accounts.
	RoleBilling Role = "billing"
	// RoleOperator changes the cluster and its settings.
	RoleOperator Role = "operator"
	// RoleBackup reads the feed, and nothing else.
	RoleBackup Role = "backup"
	// RoleEvents reads the events, and nothing else.
	RoleEvents Role = "events"
)

// Roles lists every role.
var Roles = []Role{RoleSupport, RoleFreeze, RoleBilling, RoleOperator, RoleBackup, RoleEvents}

// ParseRole returns the role with the given name.
func ParseRole(name string) (Role, error) {
	if slices.Contains(Roles, Role(name)) {
		return Role(name), nil
	}
	return "", fmt.Errorf("role %q is not one of %v", name, Roles)
}

// Claims are the contents of a token. Subject names the viewer's account, or the
// actor of an admin request. A verified token has Subject and ExpiresAt.
type Claims struct {
	jwt.RegisteredClaims
	// Titles lists the titles that a viewer may share. If nil, all are allowed.
	Titles []string `json:"titles,omitzero"`
	// Roles lists the roles of an admin token.
	Roles []Role `json:"roles,omitempty"`
	// Groups lists the groups in a token of the staff's identity provider.
	Groups []string `json:"-"`
	// Restore is the cluster's last restore when an admin token was issued, as GENERATION-ID, or empty.
	Restore string `json:"restore,omitempty"`
}

// AllowsTitle reports whether the viewer may join the swarm of title.
func (c *Claims) AllowsTitle(title string) bool {
	return c.Titles == nil || slices.Contains(c.Titles, title)
}

// HasRole reports whether the token grants role.
func (c *Claims) HasRole(role Role) bool { return slices.Contains(c.Roles, role) }

// ValidateSubject checks the length of an account's subject.
func ValidateSubject(subject string) error {
	if subject == "" || len(subject) > MaxSubjectLength {
		return fmt.Errorf("subject has %d bytes, expected 1 to %d", len(subject), MaxSubjectLength)
	}
	return nil
}
