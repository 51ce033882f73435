package tlstcp

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

// fingerprint is the SHA-256 of a DER certificate.
type fingerprint [sha256.Size]byte

// identity is a self-signed certificate. Only its fingerprint has a meaning.
type identity struct {
	certificate tls.Certificate
	fingerprint fingerprint
}

func generateIdentity() (identity, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return identity{}, fmt.Errorf("generate peer key: %w", err)
	}
	template := new(x509.Certificate)
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return identity{}, fmt.Errorf("create peer certificate: %w", err)
	}
	return identity{tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey}, sha256.Sum256(encoded)}, nil
}

func (i identity) buildServerConfig() *tls.Config {
	return &tls.Config{
		Certificates:                []tls.Certificate{i.certificate},
		MinVersion:                  tls.VersionTLS13,
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

func (i identity) buildClientConfig(expected fingerprint) *tls.Config {
	return &tls.Config{
		Certificates:       []tls.Certificate{i.certificate},
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, //nolint:gosec // VerifyConnection pins the certificate.
		VerifyConnection: func(state tls.ConnectionState) error {
			if presented := computeRemoteFingerprint(state); presented != expected {
				return fmt.Errorf("certificate has fingerprint %x, expected %x", presented, expected)
			}
			return nil
		},
	}
}

// computeRemoteFingerprint requires a state with a certificate, which both
// configurations of identity guarantee.
func computeRemoteFingerprint(state tls.ConnectionState) fingerprint {
	return sha256.Sum256(state.PeerCertificates[0].Raw)
}
