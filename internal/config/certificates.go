package config

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
)

const (
	certificateLifetime  = 825 * 24 * time.Hour
	certificateBlockType = "CERTIFICATE"
)

// IssueNodeCertificate creates the key and certificate with which a node
// authenticates to other services. It needs the authority's private key.
func (c *Cluster) IssueNodeCertificate(identity Identity) error {
	node, err := c.FindNode(identity)
	if err != nil {
		return err
	}
	template := newLeafTemplate(identity.String(), []string{parseHost(node.AdminAddress), identity.formatServerName()})
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	return c.issueCertificate(identity.String(), template)
}

// issuePublicCertificate creates the certificate that gateways show to viewers.
// It covers the host of every gateway and cannot authenticate a service.
func (c *Cluster) issuePublicCertificate() error {
	hosts := []string{"localhost", "127.0.0.1"}
	for _, node := range c.Gateways {
		hosts = append(hosts, parseHost(node.Address))
	}
	return c.issueCertificate(publicKeyName, newLeafTemplate("chunkpay gateway", hosts))
}

// parseHost returns the host of an address that validate has accepted.
func parseHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func newLeafTemplate(commonName string, hosts []string) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: commonName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// createCertificate generates a key and its certificate, which is self-signed if issuer is nil.
func createCertificate(
	lifetime time.Duration, template, issuer *x509.Certificate, issuerKey *ecdsa.PrivateKey,
) (*ecdsa.PrivateKey, *x509.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	// NotBefore allows for hosts whose clocks run behind.
	template.NotBefore = time.Now().Add(-24 * time.Hour)
	template.NotAfter = template.NotBefore.Add(lifetime)
	data, err := x509.CreateCertificate(rand.Reader, template, cmp.Or(issuer, template), key.Public(), cmp.Or(issuerKey, key))
	if err != nil {
		return nil, nil, fmt.Errorf("issue certificate %q: %w", template.Subject.CommonName, err)
	}
	certificate, err := x509.ParseCertificate(data)
	return key, certificate, err
}

func (c *Cluster) issueCertificate(name string, template *x509.Certificate) error {
	authority, authorityKey, err := c.loadIssuingAuthority()
	if err != nil {
		return err
	}
	key, certificate, err := createCertificate(certificateLifetime, template, authority, authorityKey)
	if err != nil {
		return err
	}
	return errors.Join(c.writePrivateKey(name, key), c.writePEM(name+".crt", certificateBlockType, certificate.Raw))
}

func (c *Cluster) loadCertificate(name string) (tls.Certificate, error) {
	keyPath := c.resolveKeyPath(name + ".key")
	if _, err := readPEM(keyPath); err != nil {
		return tls.Certificate{}, err
	}
	certificate, err := tls.LoadX509KeyPair(c.resolveKeyPath(name+".crt"), keyPath)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("%s: %w", keyPath, err)
	}
	return certificate, nil
}

// LoadPublicCertificate returns the certificate that gateways show to viewers.
func (c *Cluster) LoadPublicCertificate() (tls.Certificate, error) {
	return c.loadCertificate(publicKeyName)
}

func (c *Cluster) addAuthority(pool *x509.CertPool) (*x509.CertPool, error) {
	authorities, err := c.readCertificates(authorityKeyName)
	for _, authority := range authorities {
		pool.AddCert(authority)
	}
	return pool, err
}

// LoadViewerTLS returns the TLS configuration of a client of the gateways. It
// trusts the cluster's authority and the system's.
func (c *Cluster) LoadViewerTLS() (*tls.Config, error) {
	pool, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	if pool, err = c.addAuthority(pool); err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: pool, MinVersion: tls.VersionTLS13}, nil
}

// LoadAdminTLS returns the TLS configuration of a client of the admin APIs.
func (c *Cluster) LoadAdminTLS() (*tls.Config, error) {
	pool, err := c.addAuthority(x509.NewCertPool())
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: pool, MinVersion: tls.VersionTLS13}, nil
}
