package keystore

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"os"
	"slices"
)

// Any bytes are a valid secret, so only a checksum shows damage. It is a line before the PEM block, which releases
// before 0.5.0 ignore, and which their files lack. The dashes hide it from tools that drop such lines to get the base64.
const secretBlockType, checksumPrefix = "CHUNKPAY SECRET", "-- checksum "

func formatChecksumLine(secret []byte) []byte {
	digest := sha256.Sum256(append([]byte("chunkpay key checksum"), secret...))
	return fmt.Appendf(nil, "%s%x", checksumPrefix, digest[:8])
}

func encodeSecret(secret []byte) []byte {
	return slices.Concat(formatChecksumLine(secret), []byte("\n"), pem.EncodeToMemory(&pem.Block{Type: secretBlockType, Bytes: secret}))
}

// verifyChecksum checks the block that was decoded from data, the content of the file at path.
func verifyChecksum(path string, data []byte, block *pem.Block) error {
	if bytes.HasPrefix(data, []byte(checksumPrefix)) && !bytes.HasPrefix(data, formatChecksumLine(block.Bytes)) {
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

// ReadKeyForCopy returns the content of the key file at path. It verifies the checksum of a secret, or adds one and sets isExtended.
func ReadKeyForCopy(path string) (content []byte, isExtended bool, err error) {
	if content, err = os.ReadFile(path); err != nil {
		return nil, false, err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return nil, false, fmt.Errorf("%s holds no PEM block", path)
	} else if block.Type == secretBlockType && !bytes.HasPrefix(content, []byte(checksumPrefix)) {
		return encodeSecret(block.Bytes), true, nil
	}
	return content, false, verifyChecksum(path, content, block)
}
