package config

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"
)

const (
	authorityLifetime   = 10 * 365 * 24 * time.Hour
	certificateLifetime = 825 * 24 * time.Hour
)

func (c *Cluster) createAuthority() error {
	return c.issueCertificate(authorityKeyName, authorityLifetime, &x509.Certificate{
		Subject: pkix.Name{CommonName: "chunkpay " + c.ID},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign,
	})
}

// IssueNodeCertificate creates the key and certificate with which a node
// authenticates to other services. It needs the authority's private key.
func (c *Cluster) IssueNodeCertificate(identity Identity) error {
	node, err := c.FindNode(identity)
	if err != nil {
		return err
	}
	template := newLeafTemplate(identity.String(), []string{parseHost(node.AdminAddress), identity.formatServerName()})
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	return c.issueCertificate(identity.String(), certificateLifetime, template)
}

// issuePublicCertificate creates the certificate that gateways show to viewers.
// It covers the host of every gateway and cannot authenticate a service.
func (c *Cluster) issuePublicCertificate() error {
	hosts := []string{"localhost", "127.0.0.1"}
	for _, node := range c.Gateways {
		hosts = append(hosts, parseHost(node.Address))
	}
	return c.issueCertificate(publicKeyName, certificateLifetime, newLeafTemplate("chunkpay gateway", hosts))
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

func (c *Cluster) issueCertificate(name string, lifetime time.Duration, template *x509.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	parent, parentKey := template, any(key)
	if !template.IsCA {
		authority, err := c.loadCertificate(authorityKeyName)
		if err != nil {
			return err
		}
		parent, parentKey = authority.Leaf, authority.PrivateKey
	}
	// NotBefore allows for hosts whose clocks run behind.
	template.NotBefore = time.Now().Add(-24 * time.Hour)
	template.NotAfter = template.NotBefore.Add(lifetime)
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), parentKey)
	if err != nil {
		return fmt.Errorf("issue certificate %s: %w", name, err)
	}
	return errors.Join(c.writePrivateKey(name, key), c.writePEM(name+".crt", "CERTIFICATE", certificate))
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

// AuthorityPath returns the path of the cluster's CA certificate.
func (c *Cluster) AuthorityPath() string { return c.resolveKeyPath(authorityKeyName + ".crt") }

func (c *Cluster) addAuthority(pool *x509.CertPool) (*x509.CertPool, error) {
	data, err := os.ReadFile(c.AuthorityPath())
	if err != nil {
		return nil, err
	}
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no certificate", c.AuthorityPath())
	}
	return pool, nil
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
