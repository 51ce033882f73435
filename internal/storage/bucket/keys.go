package bucket

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"
)

// Encryption to a public key does not authenticate the writer, so records are signed. Both signing keys
// are derived from the recovery key, which therefore suffices to verify a bucket as well as to decrypt it.
const indexKeyLabel, sealKeyLabel = "chunkpay bucket index 1", "chunkpay bucket keys 1"

// RecoveryKey is the private key that reads a bucket.
type RecoveryKey struct{ identity *age.HybridIdentity }

// WriterKey encrypts and signs one kind of record. It cannot decrypt.
type WriterKey struct {
	Recipient  *age.HybridRecipient
	SigningKey ed25519.PrivateKey
}

// NewWriterKey returns the key that encrypts to recipient, which is the public part of a recovery key as text.
func NewWriterKey(recipient string, signingKey ed25519.PrivateKey) (WriterKey, error) {
	parsed, err := age.ParseHybridRecipient(recipient)
	if err != nil {
		return WriterKey{}, fmt.Errorf("the public part of the recovery key is damaged: %w", err)
	}
	return WriterKey{parsed, signingKey}, nil
}

// GenerateRecoveryKey returns a new key.
func GenerateRecoveryKey() (RecoveryKey, error) {
	identity, err := age.GenerateHybridIdentity()
	return RecoveryKey{identity}, err
}

// Encode returns the key in the format of age-keygen.
func (k RecoveryKey) Encode() []byte {
	return fmt.Appendf(nil, "# chunkpay recovery key\n# public key: %s\n%s\n", k.identity.Recipient(), k.identity)
}

// ReadRecoveryKey reads a file with the result of Encode, or of `age-keygen -pq`.
func ReadRecoveryKey(path string) (RecoveryKey, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && strings.HasPrefix(path, "AGE-SECRET-KEY-") {
		return RecoveryKey{}, errors.New("expected the path of a file with the recovery key, and not the key itself")
	} else if err != nil {
		return RecoveryKey{}, err
	}
	// A key that has passed through a password manager or an editor can gain spaces and a byte order mark.
	var lines []string
	for line := range strings.Lines(strings.TrimPrefix(string(content), "\ufeff")) {
		lines = append(lines, strings.TrimSpace(line))
	}
	identities, err := age.ParseIdentities(strings.NewReader(strings.Join(lines, "\n")))
	if err != nil {
		return RecoveryKey{}, fmt.Errorf("%s is not a recovery key: %w", path, err)
	}
	identity, isSupported := identities[0].(*age.HybridIdentity)
	if !isSupported || len(identities) > 1 {
		return RecoveryKey{}, fmt.Errorf("%s must hold exactly one key, a post-quantum one that starts with AGE-SECRET-KEY-PQ-1", path)
	}
	return RecoveryKey{identity}, nil
}

// DeriveIndexKey returns the key of the backup, which writes the index.
func (k RecoveryKey) DeriveIndexKey() WriterKey { return k.deriveWriterKey(indexKeyLabel) }

// DeriveSealKey returns the key of the operator's machine, which uploads the cluster's keys.
func (k RecoveryKey) DeriveSealKey() WriterKey { return k.deriveWriterKey(sealKeyLabel) }

func (k RecoveryKey) deriveWriterKey(label string) WriterKey {
	seed, _ := hkdf.Key(sha256.New, []byte(k.identity.String()), nil, label, ed25519.SeedSize) // The length is valid.
	return WriterKey{k.identity.Recipient(), ed25519.NewKeyFromSeed(seed)}
}

func (k WriterKey) getPublicKey() ed25519.PublicKey { return k.SigningKey.Public().(ed25519.PublicKey) }

// The options are valid, so neither constructor fails.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(transferConcurrency))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxObjectSize))
)

// encryptContent compresses and encrypts content.
func (k WriterKey) encryptContent(content []byte) ([]byte, error) {
	compressed := compressor.EncodeAll(content, nil)
	// The format adds a header, and 16 bytes for each 64 KiB.
	output := bytes.NewBuffer(make([]byte, 0, len(compressed)+len(compressed)>>10+2048))
	writer, err := age.Encrypt(output, k.Recipient)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(compressed)
	err = errors.Join(err, writer.Close())
	return output.Bytes(), err
}

// decryptContent reverses encryptContent.
func (k RecoveryKey) decryptContent(encrypted []byte) ([]byte, error) {
	reader, err := age.Decrypt(bytes.NewReader(encrypted), k.identity)
	if err != nil {
		return nil, err
	}
	compressed, err := io.ReadAll(reader)
	if err != nil {
		return nil, err
	}
	return decompressor.DecodeAll(compressed, nil)
}
