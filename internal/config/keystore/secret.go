package keystore

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"os"
)

// Any bytes are a valid secret, so only a checksum shows damage. It is a PEM header, which releases
// before 0.5.0 ignore, and which their files lack.
const secretBlockType, checksumHeader = "CHUNKPAY SECRET", "Checksum"

func computeChecksum(secret []byte) string {
	digest := sha256.Sum256(append([]byte("chunkpay key checksum"), secret...))
	return hex.EncodeToString(digest[:8])
}

func encodeSecret(secret []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: secretBlockType, Headers: map[string]string{checksumHeader: computeChecksum(secret)}, Bytes: secret})
}

func verifyChecksum(path string, block *pem.Block) error {
	if stored, found := block.Headers[checksumHeader]; found && stored != computeChecksum(block.Bytes) {
		return fmt.Errorf("%s is damaged, because its checksum does not match; replace it with another copy, on a host by sending its bundle again", path)
	}
	return nil
}

// CreateSecret stores and returns size random bytes.
func (f Files) CreateSecret(name string, size int) ([]byte, error) {
	secret := make([]byte, size)
	rand.Read(secret)
	return secret, f.CreateFile(name+".key", encodeSecret(secret))
}

// ReadSecret returns what CreateSecret stored.
func (f Files) ReadSecret(name string, size int) ([]byte, error) {
	path := f.ResolvePath(name + ".key")
	secret, err := readPEM(path)
	if err == nil && len(secret) != size {
		return nil, fmt.Errorf("%s holds %d bytes, expected %d", path, len(secret), size)
	}
	return secret, err
}

// ReadKeyForCopy returns the content of the key file at path. It verifies the checksum of a secret, or adds one.
func ReadKeyForCopy(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if block, _ := pem.Decode(data); err == nil && block != nil && block.Type == secretBlockType {
		return encodeSecret(block.Bytes), verifyChecksum(path, block)
	}
	return data, err
}
