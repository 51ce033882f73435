// Package authority is a cluster's certificate authority. It creates a cluster
// directory, and issues, renews and rotates its certificates. Only the operator's
// copy of the directory has its key.
package authority

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/keystore"
)

// CreateCluster gives cluster an ID and writes its keys, certificates and
// configuration to directory, which must not hold a cluster.
func CreateCluster(cluster *config.Cluster, directory string) (err error) {
	cluster.ID = rand.Text()[:16]
	if err := cluster.Validate(); err != nil {
		return err
	}
	if cluster.Directory, err = filepath.Abs(directory); err != nil {
		return err
	}
	if err := os.MkdirAll(cluster.OriginDirectory(), 0o755); err != nil {
		return err
	}
	if err := cluster.CreateKeys(); err != nil {
		return fmt.Errorf("create a cluster in %s: %w", directory, err)
	}
	errs := []error{createAuthority(cluster, keystore.AuthorityName), issuePublicCertificate(cluster)}
	for _, identity := range cluster.ListIdentities() {
		errs = append(errs, issueNodeCertificate(cluster, identity))
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return cluster.Save()
}

// AddNode lists node in the configuration file and issues its certificate.
// Repeating it with the same node has no further effect.
func AddNode(cluster *config.Cluster, role config.Role, node config.Node) error {
	identity := config.Identity{Role: role, ID: node.ID}
	// A removed node with this ID has left its key, which its host still has, and a certificate for that host.
	if _, err := cluster.FindNode(identity); err != nil {
		if _, _, err := loadIssuingAuthority(cluster); err == nil {
			if err := checkBrokerIDIsUnused(cluster, identity); err != nil {
				return err
			}
			if err := renameKeyPair(cluster, identity.String()); err != nil {
				return err
			}
		}
	}
	if err := cluster.ListNode(role, node); err != nil {
		return err
	}
	return EnsureNodeCertificate(cluster, identity)
}

// ListRemovedBrokers returns the IDs of the brokers that have a certificate in the cluster directory, and are not listed. The result is not nil.
func ListRemovedBrokers(cluster *config.Cluster) []uint16 {
	ids := []uint16{}
	names, _ := fs.Glob(os.DirFS(cluster.KeyFiles().ResolvePath(".")), "broker-*.crt") // The pattern is valid.
	for _, name := range names {
		if identity, err := config.ParseIdentity(strings.TrimSuffix(name, ".crt")); err == nil {
			if _, err := cluster.FindNode(identity); err != nil {
				ids = append(ids, identity.ID)
			}
		}
	}
	return ids
}

// checkBrokerIDIsUnused refuses the ID of a removed broker. Certificates cannot be revoked, so the removed host
// could return and answer for the new one, with a log that lacks what the new one has acknowledged.
func checkBrokerIDIsUnused(cluster *config.Cluster, identity config.Identity) error {
	if identity.Role == config.RoleBroker && slices.Contains(ListRemovedBrokers(cluster), identity.ID) {
		return fmt.Errorf("ID %d has belonged to a removed broker, whose host could still answer for it; choose an ID that has never been used", identity.ID)
	}
	return nil
}

// EnsureNodeCertificate issues the certificate of a node, unless it has one.
func EnsureNodeCertificate(cluster *config.Cluster, identity config.Identity) error {
	if _, err := os.Stat(cluster.KeyFiles().ResolvePath(identity.String() + ".key")); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return issueNodeCertificate(cluster, identity)
}

// RenewCertificate replaces the key and certificate of a node, such as
// "broker-2", or with the name "public" those that gateways show to viewers. The
// name "ticket" replaces the secret of their TLS session tickets, and with it the
// gateway key. The previous files stay, with the suffix ".old".
func RenewCertificate(cluster *config.Cluster, name string) error {
	var issue func() error
	switch name {
	case keystore.PublicName:
		if err := checkPublicIssuer(cluster); err != nil {
			return err
		}
		issue = func() error { return issuePublicCertificate(cluster) }
	case keystore.TicketName:
		issue = cluster.CreateTicketKey
	default:
		identity, err := config.ParseIdentity(name)
		if err == nil {
			_, err = cluster.FindNode(identity)
		}
		if err != nil {
			return err
		}
		issue = func() error { return issueNodeCertificate(cluster, identity) }
	}
	// Without the authority's key, the files must stay where they are.
	if _, _, err := loadIssuingAuthority(cluster); err != nil {
		return err
	}
	if name == keystore.TicketName {
		if err := cluster.KeepGatewayKey(); err != nil {
			return err
		}
	}
	if err := renameKeyPair(cluster, name); err != nil {
		return err
	}
	return issue()
}

// checkPublicIssuer fails if the public certificate is from an authority other than the cluster's, which no browser trusts.
func checkPublicIssuer(cluster *config.Cluster) error {
	authorities, err := cluster.KeyFiles().ReadCertificates(keystore.AuthorityName)
	if err != nil {
		return err
	}
	chain, _ := cluster.KeyFiles().ReadCertificates(keystore.PublicName) // A missing or damaged one may be replaced.
	if len(chain) > 0 && !slices.ContainsFunc(authorities, func(authority *x509.Certificate) bool { return chain[0].CheckSignatureFrom(authority) == nil }) {
		return fmt.Errorf("keys/public.crt was issued by %q, so get its replacement there; to use the cluster's own authority, which browsers do not trust, delete that file first", chain[0].Issuer)
	}
	return nil
}

// renameKeyPair gives the key and the certificate with name, if they exist, the suffix ".old".
func renameKeyPair(cluster *config.Cluster, name string) error {
	for _, extension := range []string{".key", ".crt"} {
		path := cluster.KeyFiles().ResolvePath(name + extension)
		if err := os.Rename(path, path+".old"); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
