package keystore

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
)

// The files that `chunkpay bucket create-key` derives from the recovery key, which is not among them.
const (
	// IndexName signs the index of a bucket, and SealName its copy of the cluster's keys.
	IndexName, SealName = "backup", "seal"
	// RecipientFileName holds the public part of the recovery key.
	RecipientFileName = "recovery.pub"
)

// HasBucketKey reports whether the key with name, which is IndexName or SealName, exists.
func (s Store) HasBucketKey(name string) bool {
	_, err := os.Stat(s.KeyFiles().ResolvePath(name + ".key"))
	return err == nil
}

// ReplaceBucketKeys stores the keys that belong to the recovery key whose public part is recipient.
func (s Store) ReplaceBucketKeys(recipient string, indexKey, sealKey ed25519.PrivateKey) error {
	files := s.KeyFiles()
	// The recipient is removed first and written last, so an interrupted call leaves no mixed set that loads.
	if err := errors.Join(os.RemoveAll(files.ResolvePath(RecipientFileName)), files.RemoveKey(IndexName), files.RemoveKey(SealName)); err != nil {
		return err
	}
	if err := errors.Join(files.WritePrivateKey(IndexName, indexKey), files.WritePrivateKey(SealName, sealKey)); err != nil {
		return err
	}
	return files.ReplaceFile(RecipientFileName, []byte(recipient+"\n"))
}

// LoadBucketKey returns the public part of the recovery key, and the signing key with name, which is IndexName or SealName.
func (s Store) LoadBucketKey(name string) (recipient string, signingKey ed25519.PrivateKey, err error) {
	content, err := os.ReadFile(s.KeyFiles().ResolvePath(RecipientFileName))
	if err == nil {
		signingKey, err = ReadPrivateKey[ed25519.PrivateKey](s.KeyFiles(), name)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; run `chunkpay bucket create-key` on the operator's machine, and send the backup its bundle again", err)
	}
	return strings.TrimSpace(string(content)), signingKey, err
}
