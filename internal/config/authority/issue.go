package authority

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/keystore"
)

const (
	certificateLifetime = 825 * 24 * time.Hour
)

// issueNodeCertificate creates the key and certificate with which a node
// authenticates to other services. It needs the authority's private key.
func issueNodeCertificate(cluster *config.Cluster, identity config.Identity) error {
	node, err := cluster.FindNode(identity)
	if err != nil {
		return err
	}
	template := newLeafTemplate(identity.String(), []string{parseHost(node.AdminAddress), identity.FormatServerName()})
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	return issueCertificate(cluster, identity.String(), template)
}

// issuePublicCertificate creates the certificate that gateways show to viewers.
// It covers the host of every gateway and cannot authenticate a service.
func issuePublicCertificate(cluster *config.Cluster) error {
	hosts := []string{"localhost", "127.0.0.1"}
	for _, address := range cluster.ListPublicAddresses() {
		hosts = append(hosts, parseHost(address))
	}
	return issueCertificate(cluster, keystore.PublicName, newLeafTemplate("chunkpay gateway", hosts))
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
		} else if host != "" {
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

func issueCertificate(cluster *config.Cluster, name string, template *x509.Certificate) error {
	authority, authorityKey, err := loadIssuingAuthority(cluster)
	if err != nil {
		return err
	}
	key, certificate, err := createCertificate(certificateLifetime, template, authority, authorityKey)
	if err != nil {
		return err
	}
	if err := cluster.KeyFiles().WritePrivateKey(name, key); err != nil {
		return err
	}
	return cluster.KeyFiles().WriteCertificates(name, certificate)
}
