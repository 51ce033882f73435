// Package keystore reads and writes the key files of a cluster directory. Keys
// are read on demand, so each host needs only the files of its own role.
package keystore

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// DirectoryName is the name of the key directory in a cluster directory.
const DirectoryName = "keys"

// Base names of the files in the key directory.
const (
	AuthorityName = "ca"
	PublicName    = "public"
	TicketName    = "ticket"
	LoginName     = "login"
	AdminName     = "admin"
	accountName   = "account"
	publisherName = "publisher"
)

const secretSize = 32

// Store gives access to the keys of one cluster.
type Store struct {
	// Directory is the absolute path of the cluster directory.
	Directory string
}

// KeyFiles returns the key directory.
func (s Store) KeyFiles() Files { return Files(filepath.Join(s.Directory, DirectoryName)) }

// CreateKeys creates the key directory, with every key that has no certificate.
func (s Store) CreateKeys() error {
	files := s.KeyFiles()
	if err := os.Mkdir(string(files), 0o700); err != nil {
		return err
	}
	_, accountErr := files.CreateSecret(accountName, secretSize)
	publisherKey, publisherErr := files.CreateSigningKey(publisherName)
	return errors.Join(accountErr, publisherErr, files.writePublicKey(publisherName, publisherKey),
		s.CreateTicketKey(), s.CreateLedgerKey(1), files.createTokenKey(LoginName), files.createTokenKey(AdminName))
}

// LedgerKey is the pair of keys that one key ID selects.
type LedgerKey struct {
	ID         uint16
	SigningKey ed25519.PrivateKey
	MACKey     []byte
}

// LoadLedgerKeys returns every installed ledger key. Only brokers have them.
func (s Store) LoadLedgerKeys() ([]LedgerKey, error) {
	entries, err := os.ReadDir(string(s.KeyFiles()))
	if err != nil {
		return nil, err
	}
	var keys []LedgerKey
	for _, entry := range entries {
		var key LedgerKey
		if _, err := fmt.Sscanf(entry.Name(), "ledger-%d.key", &key.ID); err != nil || filepath.Ext(entry.Name()) != ".key" {
			continue
		}
		secret, err := s.KeyFiles().ReadSecret(formatLedgerKeyName(key.ID), ed25519.SeedSize+secretSize)
		if err != nil {
			return nil, err
		}
		key.SigningKey, key.MACKey = ed25519.NewKeyFromSeed(secret[:ed25519.SeedSize]), secret[ed25519.SeedSize:]
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s holds no ledger-ID.key file", s.KeyFiles())
	}
	return keys, nil
}

// CreateLedgerKey generates the ledger key with the given ID. The first has ID 1.
func (s Store) CreateLedgerKey(id uint16) error {
	name := formatLedgerKeyName(id)
	secret, err := s.KeyFiles().CreateSecret(name, ed25519.SeedSize+secretSize)
	if err == nil {
		// A deleted key with this ID may have left its public part.
		err = s.RemoveLedgerPublicKey(id)
	}
	if err != nil {
		return err
	}
	return s.KeyFiles().writePublicKey(name, ed25519.NewKeyFromSeed(secret[:ed25519.SeedSize]).Public())
}

// LoadLedgerPublicKey returns the key that verifies the commitments and
// entitlements with the given key ID.
func (s Store) LoadLedgerPublicKey(id uint16) (ed25519.PublicKey, error) {
	return s.KeyFiles().readPublicKey(formatLedgerKeyName(id))
}

// IsLedgerKeyAbsent reports whether the file of the ledger key with the given ID certainly does not exist.
func (s Store) IsLedgerKeyAbsent(id uint16) bool {
	_, err := os.Stat(s.KeyFiles().ResolvePath(formatLedgerKeyName(id) + ".key"))
	return errors.Is(err, fs.ErrNotExist)
}

// RemoveLedgerPublicKey removes the file of LoadLedgerPublicKey, if it exists.
func (s Store) RemoveLedgerPublicKey(id uint16) error {
	return os.RemoveAll(s.KeyFiles().ResolvePath(formatLedgerKeyName(id) + ".pub"))
}

func formatLedgerKeyName(id uint16) string { return fmt.Sprintf("ledger-%d", id) }

// LoadAccountKey returns the key for payword.DeriveAccountID. It never changes.
func (s Store) LoadAccountKey() ([]byte, error) {
	return s.KeyFiles().ReadSecret(accountName, secretSize)
}

// CreateTicketKey creates the secret that LoadTicketKey returns.
func (s Store) CreateTicketKey() error {
	_, err := s.KeyFiles().CreateSecret(TicketName, secretSize)
	return err
}

// LoadTicketKey returns the secret from which all gateways derive their TLS session ticket keys.
func (s Store) LoadTicketKey() ([]byte, error) {
	return s.KeyFiles().ReadSecret(TicketName, secretSize)
}

// LoadPublisherKey returns the key that signs manifests.
func (s Store) LoadPublisherKey() (ed25519.PrivateKey, error) {
	return ReadPrivateKey[ed25519.PrivateKey](s.KeyFiles(), publisherName)
}

// LoadPublisherPublicKey returns the key that verifies manifests.
func (s Store) LoadPublisherPublicKey() (ed25519.PublicKey, error) {
	return s.KeyFiles().readPublicKey(publisherName)
}

// LoadPublicCertificate returns the certificate that gateways show to viewers.
func (s Store) LoadPublicCertificate() (tls.Certificate, error) {
	return s.KeyFiles().LoadKeyPair(PublicName)
}

// AuthorityPath returns the path of the cluster's CA certificate. During a
// rotation, the file holds the old one and then the new one.
func (s Store) AuthorityPath() string { return s.KeyFiles().ResolvePath(AuthorityName + ".crt") }

// LoadViewerTLS returns the TLS configuration of a client of the gateways. It
// trusts the cluster's authority and the system's. A load balancer may have only TLS 1.2.
func (s Store) LoadViewerTLS() (*tls.Config, error) {
	pool, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	return s.loadClientTLS(pool, tls.VersionTLS12)
}

// LoadAdminTLS returns the TLS configuration of a client of the admin APIs.
func (s Store) LoadAdminTLS() (*tls.Config, error) {
	return s.loadClientTLS(x509.NewCertPool(), tls.VersionTLS13)
}

func (s Store) loadClientTLS(pool *x509.CertPool, minVersion uint16) (*tls.Config, error) {
	authorities, err := s.KeyFiles().ReadCertificates(AuthorityName)
	if err != nil {
		return nil, err
	}
	for _, authority := range authorities {
		pool.AddCert(authority)
	}
	return &tls.Config{RootCAs: pool, MinVersion: minVersion}, nil
}
