package keystore

import (
	"crypto"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/novellastream/chunkpay/internal/base/durable"
)

// Files is the path of a key directory. A parameter called name has no
// extension: a private key is name.key, a public key name.pub, and a certificate name.crt.
type Files string

// ResolvePath returns the path of a file in the directory.
func (f Files) ResolvePath(fileName string) string { return filepath.Join(string(f), fileName) }

// CreateFile durably creates a file at mode 0600. It never replaces a key.
func (f Files) CreateFile(fileName string, data []byte) error {
	file, err := os.OpenFile(f.ResolvePath(fileName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close(), durable.SyncDirectory(string(f)))
}

// ReplaceFile replaces a file atomically.
func (f Files) ReplaceFile(fileName string, data []byte) error {
	return durable.WriteFile(f.ResolvePath(fileName), data)
}

// RenameKey durably replaces the private key newName by oldName.
func (f Files) RenameKey(oldName, newName string) error {
	if err := os.Rename(f.ResolvePath(oldName+".key"), f.ResolvePath(newName+".key")); err != nil {
		return err
	}
	return durable.SyncDirectory(string(f))
}

// RemoveKey removes a private key, if it exists.
func (f Files) RemoveKey(name string) error { return os.RemoveAll(f.ResolvePath(name + ".key")) }

func (f Files) createPEM(fileName, blockType string, data []byte) error {
	return f.CreateFile(fileName, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data}))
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
	return block.Bytes, verifyChecksum(path, data, block)
}

// CreateSigningKey stores a new Ed25519 key, and returns its public part.
func (f Files) CreateSigningKey(name string) (ed25519.PublicKey, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return publicKey, f.WritePrivateKey(name, privateKey)
}

// WritePrivateKey stores key, unless the name is taken.
func (f Files) WritePrivateKey(name string, key crypto.Signer) error {
	data, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return f.createPEM(name+".key", "PRIVATE KEY", data)
}

// ReadPrivateKey returns a private key of type Key.
func ReadPrivateKey[Key any](f Files, name string) (Key, error) {
	return readKey[Key](f.ResolvePath(name+".key"), x509.ParsePKCS8PrivateKey)
}

func (f Files) readPublicKey(name string) (ed25519.PublicKey, error) {
	return readKey[ed25519.PublicKey](f.ResolvePath(name+".pub"), x509.ParsePKIXPublicKey)
}

func (f Files) writePublicKey(name string, key crypto.PublicKey) error {
	data, err := x509.MarshalPKIXPublicKey(key)
	if err != nil {
		return err
	}
	return f.createPEM(name+".pub", "PUBLIC KEY", data)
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

// WriteCertificates replaces name.crt.
func (f Files) WriteCertificates(name string, certificates ...*x509.Certificate) error {
	var data []byte
	for _, certificate := range certificates {
		data = append(data, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	return f.ReplaceFile(name+".crt", data)
}

// ReadCertificates returns the certificates in name.crt, at least one.
func (f Files) ReadCertificates(name string) (certificates []*x509.Certificate, err error) {
	path := f.ResolvePath(name + ".crt")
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

// LoadKeyPair returns a certificate chain with its private key.
func (f Files) LoadKeyPair(name string) (tls.Certificate, error) {
	keyPath := f.ResolvePath(name + ".key")
	if _, err := readPEM(keyPath); err != nil {
		return tls.Certificate{}, err
	}
	certificate, err := tls.LoadX509KeyPair(f.ResolvePath(name+".crt"), keyPath)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("%s: %w", keyPath, err)
	}
	return certificate, nil
}
