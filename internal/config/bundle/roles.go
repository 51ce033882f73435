// Package bundle packs the files that one role needs, and no others, into a single
// file, and installs that file on a host.
package bundle

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/keystore"
)

// backupEnvironmentName is the file with the backup's admin token, in backupTokenVariable.
const backupEnvironmentName, backupTokenVariable = "backup.env", "CHUNKPAY_ADMIN_TOKEN"

// entitlementKeyPattern matches the public keys with which the origin verifies entitlements.
const entitlementKeyPattern = "keys/ledger-*.pub"

// ParseName parses broker-ID, gateway-ID, gateway (a host of the pool), origin, stun or backup.
func ParseName(name string) (config.Identity, error) {
	switch role := config.Role(name); role {
	case config.RoleGateway, config.RoleOrigin, config.RoleSTUN, config.RoleBackup:
		return config.Identity{Role: role}, nil
	default:
	}
	identity, err := config.ParseIdentity(name)
	if err != nil {
		return identity, fmt.Errorf("name %q is not broker-ID, gateway, gateway-ID, origin, stun or backup", name)
	}
	return identity, nil
}

// listPatterns returns the files of a node, as slash-separated glob patterns in
// the cluster directory. Each matches at least one file.
func listPatterns(cluster *config.Cluster, node config.Identity) []string {
	patterns := []string{config.FileName, "keys/ca.crt"}
	ownKey := "keys/" + node.String()
	switch node.Role {
	case config.RoleBroker:
		if cluster.Staff != nil {
			patterns = append(appendLocalFiles(patterns, cluster.Staff.JWKS), "keys/"+keystore.StaffName+".key")
		}
		return append(patterns, ownKey+".key", ownKey+".crt", "keys/ledger-*.key", "keys/account.key", "keys/admin.jwks")
	case config.RoleGateway:
		patterns = appendLocalFiles(patterns, cluster.Login.JWKS, cluster.Gateway.NetworkList)
		patterns = appendLocalFiles(patterns, cluster.Gateway.NetworkDatabases...)
		previousKey := "keys/" + keystore.PreviousGatewayName + ".key"
		if _, err := os.Stat(cluster.ResolvePath(previousKey)); err == nil {
			patterns = append(patterns, previousKey)
		}
		return append(patterns, ownKey+".key", ownKey+".crt", "keys/public.key", "keys/public.crt", "keys/account.key", "keys/ticket.key")
	case config.RoleOrigin:
		return append(patterns, "keys/publisher.pub", entitlementKeyPattern)
	case config.RoleBackup:
		if cluster.HasBucketKey(keystore.IndexName) {
			return append(patterns, "keys/"+keystore.IndexName+".key", "keys/"+keystore.RecipientFileName)
		}
	default:
	}
	return patterns
}

// appendLocalFiles appends those of locations that are paths in the cluster directory.
func appendLocalFiles(patterns []string, locations ...string) []string {
	for _, name := range locations {
		if filepath.IsLocal(name) && !strings.HasPrefix(name, "https://") {
			patterns = append(patterns, path.Clean(filepath.ToSlash(name)))
		}
	}
	return patterns
}

// privilegedPatterns matches the keys that can create credit, logins, titles or nodes.
var privilegedPatterns = []string{
	"ledger-*.key*", "broker-*.key*", "ca.key", "ca-next.key", "admin*.key", "staff*.key", "login.key", "publisher.key", "seal.key",
}

// listPrivilegedKeys returns the privileged keys in a cluster directory that this process can read.
func listPrivilegedKeys(directory string) (names []string) {
	for _, pattern := range privilegedPatterns {
		matches, _ := fs.Glob(os.DirFS(directory), "keys/"+pattern) // The patterns are valid.
		for _, name := range matches {
			if file, err := os.Open(filepath.Join(directory, name)); err == nil {
				names = append(names, name)
				file.Close()
			}
		}
	}
	return names
}

// isPublic reports whether the internet reaches the processes of role.
func isPublic(role config.Role) bool {
	return role == config.RoleGateway || role == config.RoleOrigin || role == config.RoleSTUN
}

// CheckPublicRole returns an error if a role that the internet reaches could read a
// privileged key. The roles of a local cluster share one directory.
func CheckPublicRole(cluster *config.Cluster, role config.Role) error {
	if names := listPrivilegedKeys(cluster.Directory); !cluster.IsLocal() && len(names) > 0 {
		return fmt.Errorf("the %[1]s faces the internet, but can read %[2]s in %[3]s; give it a directory and a user of its own, with `chunkpay bundle` and `chunkpay join`",
			role, strings.Join(names, ", "), cluster.Directory)
	}
	return nil
}
