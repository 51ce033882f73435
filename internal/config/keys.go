package config

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"

	"github.com/novellastream/chunkpay/internal/durable"
)

// Base names of the files in the key directory.
const (
	keyDirectory     = "keys"
	authorityKeyName = "ca"
	publicKeyName    = "public"
	accountKeyName   = "account"
	ticketKeyName    = "ticket"
	loginKeyName     = "login"
	adminKeyName     = "admin"
	publisherKeyName = "publisher"

	secretSize = 32
)

// LedgerKey is the pair of keys that one key ID selects.
type LedgerKey struct {
	ID         uint16
	SigningKey ed25519.PrivateKey
	MACKey     []byte
}

// LoadLedgerKeys returns every installed ledger key. Only brokers have them.
func (c *Cluster) LoadLedgerKeys() ([]LedgerKey, error) {
	entries, err := os.ReadDir(c.ResolvePath(keyDirectory))
	if err != nil {
		return nil, err
	}
	var keys []LedgerKey
	for _, entry := range entries {
		var key LedgerKey
		if _, err := fmt.Sscanf(entry.Name(), "ledger-%d.key", &key.ID); err != nil || filepath.Ext(entry.Name()) != ".key" {
			continue
		}
		secret, err := c.readSecret(formatLedgerKeyName(key.ID), ed25519.SeedSize+secretSize)
		if err != nil {
			return nil, err
		}
		key.SigningKey, key.MACKey = ed25519.NewKeyFromSeed(secret[:ed25519.SeedSize]), secret[ed25519.SeedSize:]
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s holds no ledger-ID.key file", c.ResolvePath(keyDirectory))
	}
	return keys, nil
}

// CreateLedgerKey generates the ledger key with the given ID. The first has ID 1.
func (c *Cluster) CreateLedgerKey(id uint16) error {
	name := formatLedgerKeyName(id)
	secret, err := c.createSecret(name, ed25519.SeedSize+secretSize)
	if err != nil {
		return err
	}
	return c.writePublicKey(name, ed25519.NewKeyFromSeed(secret[:ed25519.SeedSize]).Public())
}

// LoadLedgerPublicKey returns the key that verifies the commitments and
// entitlements with the given key ID.
func (c *Cluster) LoadLedgerPublicKey(id uint16) (ed25519.PublicKey, error) {
	return c.readPublicKey(formatLedgerKeyName(id))
}

func formatLedgerKeyName(id uint16) string { return fmt.Sprintf("ledger-%d", id) }

// LoadAccountKey returns the key for payword.DeriveAccountID. It never changes.
func (c *Cluster) LoadAccountKey() ([]byte, error) { return c.readSecret(accountKeyName, secretSize) }

// LoadTicketKey returns the secret from which all gateways derive their TLS session ticket keys.
func (c *Cluster) LoadTicketKey() ([]byte, error) { return c.readSecret(ticketKeyName, secretSize) }

// LoadPublisherKey returns the key that signs manifests.
func (c *Cluster) LoadPublisherKey() (ed25519.PrivateKey, error) {
	return readPrivateKey[ed25519.PrivateKey](c, publisherKeyName)
}

// LoadPublisherPublicKey returns the key that verifies manifests.
func (c *Cluster) LoadPublisherPublicKey() (ed25519.PublicKey, error) {
	return c.readPublicKey(publisherKeyName)
}

func (c *Cluster) readPublicKey(name string) (ed25519.PublicKey, error) {
	return readKey[ed25519.PublicKey](c.resolveKeyPath(name+".pub"), x509.ParsePKIXPublicKey)
}

func (c *Cluster) writePublicKey(name string, key crypto.PublicKey) error {
	data, err := x509.MarshalPKIXPublicKey(key)
	if err != nil {
		return err
	}
	return c.writePEM(name+".pub", "PUBLIC KEY", data)
}

func (c *Cluster) resolveKeyPath(fileName string) string {
	return filepath.Join(c.Directory, keyDirectory, fileName)
}

// writeKeyFile durably creates a file at mode 0600. It never replaces a key.
func (c *Cluster) writeKeyFile(fileName string, data []byte) error {
	file, err := os.OpenFile(c.resolveKeyPath(fileName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close(), durable.SyncDirectory(c.ResolvePath(keyDirectory)))
}

func (c *Cluster) replaceKeyFile(fileName string, data []byte) error {
	return replaceFile(c.resolveKeyPath(fileName), data)
}

// replaceFile replaces the file at path atomically.
func replaceFile(path string, data []byte) error {
	return durable.ReplaceFile(path, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

// renameKey durably replaces the private key newName by oldName.
func (c *Cluster) renameKey(oldName, newName string) error {
	if err := os.Rename(c.resolveKeyPath(oldName+".key"), c.resolveKeyPath(newName+".key")); err != nil {
		return err
	}
	return durable.SyncDirectory(c.ResolvePath(keyDirectory))
}

// removeKey removes the private key name, if it exists.
func (c *Cluster) removeKey(name string) error { return os.RemoveAll(c.resolveKeyPath(name + ".key")) }

func (c *Cluster) writePEM(fileName, blockType string, data []byte) error {
	return c.writeKeyFile(fileName, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data}))
}

// readPEM returns the first block of the file at path. It refuses a .key file
// that other users can access.
func readPEM(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if filepath.Ext(path) == ".key" && runtime.GOOS != "windows" && info.Mode().Perm()&0o007 != 0 {
		return nil, fmt.Errorf("%s has mode %04o, expected 0600", path, info.Mode().Perm())
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(data)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM block", path)
	}
	return block.Bytes, nil
}

func (c *Cluster) createSecret(name string, size int) ([]byte, error) {
	secret := make([]byte, size)
	rand.Read(secret)
	return secret, c.writePEM(name+".key", "CHUNKPAY SECRET", secret)
}

func (c *Cluster) readSecret(name string, size int) ([]byte, error) {
	path := c.resolveKeyPath(name + ".key")
	secret, err := readPEM(path)
	if err == nil && len(secret) != size {
		return nil, fmt.Errorf("%s holds %d bytes, expected %d", path, len(secret), size)
	}
	return secret, err
}

func (c *Cluster) writePrivateKey(name string, key crypto.Signer) error {
	data, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return c.writePEM(name+".key", "PRIVATE KEY", data)
}

func readPrivateKey[Key any](c *Cluster, name string) (Key, error) {
	return readKey[Key](c.resolveKeyPath(name+".key"), x509.ParsePKCS8PrivateKey)
}

func readKey[Key any](path string, parse func([]byte) (any, error)) (key Key, err error) {
	data, err := readPEM(path)
	if err != nil {
		return key, err
	}
	parsed, err := parse(data)
	if err != nil {
		return key, fmt.Errorf("%s: %w", path, err)
	}
	key, matches := parsed.(Key)
	if !matches {
		return key, fmt.Errorf("%s holds a %T, expected a %T", path, parsed, key)
	}
	return key, nil
}
