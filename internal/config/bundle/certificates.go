package bundle

import (
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/keystore"
)

// checkCertificates returns an error if a key of node does not match its certificate, or the
// cluster's authority has not issued the node's. A running node would keep its previous files,
// and so fail only at its next start.
func checkCertificates(cluster *config.Cluster, node config.Identity) error {
	if node.Role != config.RoleBroker && node.Role != config.RoleGateway {
		return nil
	}
	files := cluster.KeyFiles()
	own, err := files.LoadKeyPair(node.String())
	if err != nil {
		return err
	}
	authorities, err := files.ReadCertificates(keystore.AuthorityName)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(authorities, func(authority *x509.Certificate) bool { return own.Leaf.CheckSignatureFrom(authority) == nil }) {
		return fmt.Errorf("no authority in %s has issued %v.crt", cluster.AuthorityPath(), node)
	}
	if node.Role == config.RoleGateway {
		_, err = cluster.LoadPublicCertificate()
	}
	return err
}
