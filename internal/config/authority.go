package config

import (
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

const (
	authorityLifetime = 10 * 365 * 24 * time.Hour
	// nextAuthorityKeyName is the key of an authority that issues nothing yet.
	nextAuthorityKeyName = "ca-next"
)

// AuthorityStep is one step of [Cluster.RotateAuthority].
type AuthorityStep int

// The steps, in order. Nodes on either side of one step accept each other.
const (
	// AuthorityAdded adds a new authority to ca.crt.
	AuthorityAdded AuthorityStep = iota + 1
	// CertificatesReissued replaces every certificate of the old authority.
	CertificatesReissued
	// AuthorityRetired removes the old authority from ca.crt.
	AuthorityRetired
)

// AuthorityPath returns the path of the cluster's CA certificate. During a
// rotation, the file holds the old one and then the new one.
func (c *Cluster) AuthorityPath() string { return c.resolveKeyPath(authorityKeyName + ".crt") }

// createAuthority writes a new key with keyName, and lists its certificate in
// ca.crt after trusted.
func (c *Cluster) createAuthority(keyName string, trusted ...*x509.Certificate) error {
	key, authority, err := createCertificate(authorityLifetime, &x509.Certificate{
		// A TLS server names the authorities that it trusts by their subjects.
		Subject: pkix.Name{CommonName: "chunkpay " + c.ID, SerialNumber: rand.Text()[:8]},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign,
	}, nil, nil)
	if err == nil {
		err = c.writePrivateKey(keyName, key)
	}
	if err != nil {
		return err
	}
	return c.writeAuthorities(append(trusted, authority)...)
}

func (c *Cluster) writeAuthorities(authorities ...*x509.Certificate) error {
	var data []byte
	for _, authority := range authorities {
		data = append(data, pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: authority.Raw})...)
	}
	return c.replaceKeyFile(authorityKeyName+".crt", data)
}

// readCertificates returns the certificates in name.crt, at least one.
func (c *Cluster) readCertificates(name string) (certificates []*x509.Certificate, err error) {
	path := c.resolveKeyPath(name + ".crt")
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		certificates = append(certificates, certificate)
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return certificates, nil
}

// loadIssuingAuthority returns ca.key and its certificate.
func (c *Cluster) loadIssuingAuthority() (*x509.Certificate, *ecdsa.PrivateKey, error) {
	key, keyErr := readPrivateKey[*ecdsa.PrivateKey](c, authorityKeyName)
	authorities, err := c.readCertificates(authorityKeyName)
	if err := errors.Join(keyErr, err); err != nil {
		return nil, nil, err
	}
	for _, authority := range authorities {
		if key.PublicKey.Equal(authority.PublicKey) {
			return authority, key, nil
		}
	}
	return nil, nil, fmt.Errorf("%s holds no certificate for %s.key", c.AuthorityPath(), authorityKeyName)
}

// RotateAuthority takes the next step of replacing the authority, and returns it.
// The key directory is the only state, so a repeat completes an interrupted step.
// Unless force is set, it first checks that every node has the files of the
// previous step, and otherwise changes nothing.
func (c *Cluster) RotateAuthority(ctx context.Context, force bool) (AuthorityStep, error) {
	issuer, _, err := c.loadIssuingAuthority()
	if err != nil {
		return 0, err
	}
	authorities, err := c.readCertificates(authorityKeyName)
	if err != nil {
		return 0, err
	}
	if len(authorities) == 1 {
		if err := c.removeKey(nextAuthorityKeyName); err != nil {
			return 0, err
		}
		return AuthorityAdded, c.createAuthority(nextAuthorityKeyName, issuer)
	}
	if len(authorities) != 2 {
		return 0, fmt.Errorf("%s holds %d certificates, expected 1 or 2", c.AuthorityPath(), len(authorities))
	}
	old, next := authorities[0], authorities[1]
	if issuer.Equal(old) {
		if err := c.checkNodes(ctx, force, func(node *nodeProbe) error { return node.checkTrust(next) }); err != nil {
			return 0, err
		}
		if err := c.renameKey(nextAuthorityKeyName, authorityKeyName); err != nil {
			return 0, err
		}
	}
	if names := c.listCertificatesToReissue(old); len(names) > 0 {
		for _, name := range names {
			err = errors.Join(err, c.RenewCertificate(name))
		}
		return CertificatesReissued, err
	}
	if err := c.checkNodes(ctx, force, func(node *nodeProbe) error { return node.checkIssuerIsNot(old) }); err != nil {
		return 0, err
	}
	return AuthorityRetired, c.writeAuthorities(next)
}

// listCertificatesToReissue names the certificates that are missing or that old issued.
func (c *Cluster) listCertificatesToReissue(old *x509.Certificate) []string {
	names := []string{publicKeyName}
	for _, identity := range c.listIdentities() {
		names = append(names, identity.String())
	}
	return slices.DeleteFunc(names, func(name string) bool {
		chain, err := c.readCertificates(name)
		if err != nil {
			// A public authority's chain may exist only on the gateways.
			return name == publicKeyName
		}
		return chain[0].CheckSignatureFrom(old) != nil
	})
}
