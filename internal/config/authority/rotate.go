package authority

import (
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/keystore"
)

const (
	authorityLifetime = 10 * 365 * 24 * time.Hour
	// nextAuthorityKeyName is the key of an authority that issues nothing yet.
	nextAuthorityKeyName = "ca-next"
)

// Step is one step of [Rotate].
type Step int

// The steps, in order. Nodes on either side of one step accept each other.
const (
	// AuthorityAdded adds a new authority to ca.crt.
	AuthorityAdded Step = iota + 1
	// CertificatesReissued replaces every certificate of the old authority.
	CertificatesReissued
	// AuthorityRetired removes the old authority from ca.crt.
	AuthorityRetired
)

// createAuthority writes a new key with keyName, and lists its certificate in
// ca.crt after trusted.
func createAuthority(cluster *config.Cluster, keyName string, trusted ...*x509.Certificate) error {
	key, authority, err := createCertificate(authorityLifetime, &x509.Certificate{
		// A TLS server names the authorities that it trusts by their subjects.
		Subject: pkix.Name{CommonName: "chunkpay " + cluster.ID, SerialNumber: rand.Text()[:8]},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign,
	}, nil, nil)
	if err == nil {
		err = cluster.KeyFiles().WritePrivateKey(keyName, key)
	}
	if err != nil {
		return err
	}
	return cluster.KeyFiles().WriteCertificates(keystore.AuthorityName, append(trusted, authority)...)
}

// loadIssuingAuthority returns ca.key and its certificate.
func loadIssuingAuthority(cluster *config.Cluster) (*x509.Certificate, *ecdsa.PrivateKey, error) {
	key, keyErr := keystore.ReadPrivateKey[*ecdsa.PrivateKey](cluster.KeyFiles(), keystore.AuthorityName)
	authorities, err := cluster.KeyFiles().ReadCertificates(keystore.AuthorityName)
	if err := errors.Join(keyErr, err); err != nil {
		return nil, nil, err
	}
	for _, authority := range authorities {
		if key.PublicKey.Equal(authority.PublicKey) {
			return authority, key, nil
		}
	}
	return nil, nil, fmt.Errorf("%s holds no certificate for %s.key", cluster.AuthorityPath(), keystore.AuthorityName)
}

// Rotate takes the next step of replacing the authority, and returns it.
// The key directory is the only state, so a repeat completes an interrupted step.
// Unless force is set, it first checks that every listed node, and the pool's hosts,
// have the files of the previous step, and otherwise changes nothing.
func Rotate(ctx context.Context, cluster *config.Cluster, force bool, poolAdminAddresses ...string) (Step, error) {
	var targets []target
	if !force {
		targets = listTargets(cluster, poolAdminAddresses)
	}
	issuer, _, err := loadIssuingAuthority(cluster)
	if err != nil {
		return 0, err
	}
	authorities, err := cluster.KeyFiles().ReadCertificates(keystore.AuthorityName)
	if err != nil {
		return 0, err
	}
	if len(authorities) == 1 {
		if err := cluster.KeyFiles().RemoveKey(nextAuthorityKeyName); err != nil {
			return 0, err
		}
		return AuthorityAdded, createAuthority(cluster, nextAuthorityKeyName, issuer)
	}
	if len(authorities) != 2 {
		return 0, fmt.Errorf("%s holds %d certificates, expected 1 or 2", cluster.AuthorityPath(), len(authorities))
	}
	old, next := authorities[0], authorities[1]
	if issuer.Equal(old) {
		if err := checkNodes(ctx, cluster, targets, func(node *nodeProbe) error { return node.checkTrust(next) }); err != nil {
			return 0, err
		}
		if err := cluster.KeyFiles().RenameKey(nextAuthorityKeyName, keystore.AuthorityName); err != nil {
			return 0, err
		}
	}
	if names := listCertificatesToReissue(cluster, old); len(names) > 0 {
		for _, name := range names {
			err = errors.Join(err, RenewCertificate(cluster, name))
		}
		return CertificatesReissued, err
	}
	if err := checkNodes(ctx, cluster, targets, func(node *nodeProbe) error { return node.checkIssuerIsNot(old) }); err != nil {
		return 0, err
	}
	return AuthorityRetired, cluster.KeyFiles().WriteCertificates(keystore.AuthorityName, next)
}

// listCertificatesToReissue names the certificates that are missing or that old issued.
func listCertificatesToReissue(cluster *config.Cluster, old *x509.Certificate) []string {
	names := []string{keystore.PublicName}
	for _, identity := range cluster.ListIdentities() {
		names = append(names, identity.String())
	}
	return slices.DeleteFunc(names, func(name string) bool {
		chain, err := cluster.KeyFiles().ReadCertificates(name)
		if err != nil {
			// A public authority's chain may exist only on the gateways.
			return name == keystore.PublicName
		}
		return chain[0].CheckSignatureFrom(old) != nil
	})
}
