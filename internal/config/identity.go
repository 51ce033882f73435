package config

import (
	"fmt"
	"strconv"
	"strings"
)

// Role is the kind of a service.
type Role string

// The roles that hold a node certificate.
const (
	RoleBroker  Role = "broker"
	RoleGateway Role = "gateway"
)

// The other roles.
const (
	RoleOrigin Role = "origin"
	RoleBackup Role = "backup"
	RoleSTUN   Role = "stun"
)

// Identity names a node. Its text form, such as "broker-2", is the common name
// of the node's certificate.
type Identity struct {
	Role Role
	ID   uint16
}

func (i Identity) String() string { return fmt.Sprintf("%s-%d", i.Role, i.ID) }

// FormatServerName returns the DNS name in the node's certificate, which does not resolve.
func (i Identity) FormatServerName() string { return i.String() + ".chunkpay.internal" }

// ParseIdentity parses the text form of an Identity.
func ParseIdentity(text string) (Identity, error) {
	role, number, _ := strings.Cut(text, "-")
	id, err := strconv.ParseUint(number, 10, 16)
	if err != nil || (Role(role) != RoleBroker && Role(role) != RoleGateway) {
		return Identity{}, fmt.Errorf("node name %q is not broker-ID or gateway-ID", text)
	}
	return Identity{Role(role), uint16(id)}, nil
}
