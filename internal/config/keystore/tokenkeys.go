package keystore

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"

	"github.com/novellastream/chunkpay/internal/config/auth"
)

// AdminKeySetName is the file with the keys that verify admin tokens.
const AdminKeySetName = AdminName + ".jwks"

func (f Files) createTokenKey(name string) error {
	publicKey, err := f.CreateSigningKey(name)
	if err != nil {
		return err
	}
	keySet, err := auth.MarshalKeySet(publicKey)
	if err != nil {
		return err
	}
	return f.CreateFile(name+".jwks", keySet)
}

// RotateAdminKey replaces the key that signs admin tokens, and adds it to the key
// set, so that earlier tokens stay valid.
func (s Store) RotateAdminKey() error {
	const nextKeyName = AdminName + "-next"
	files := s.KeyFiles()
	keySet, err := os.ReadFile(files.ResolvePath(AdminKeySetName))
	if err := errors.Join(err, files.RemoveKey(nextKeyName)); err != nil {
		return err
	}
	publicKey, err := files.CreateSigningKey(nextKeyName)
	if err != nil {
		return err
	}
	if keySet, err = auth.ExtendKeySet(keySet, publicKey); err != nil {
		return fmt.Errorf("%s: %w", files.ResolvePath(AdminKeySetName), err)
	}
	if err := files.ReplaceFile(AdminKeySetName, keySet); err != nil {
		return err
	}
	return files.RenameKey(nextKeyName, AdminName)
}

// RetireAdminKeys removes every key but the current one from the key set.
func (s Store) RetireAdminKeys() error {
	key, err := ReadPrivateKey[ed25519.PrivateKey](s.KeyFiles(), AdminName)
	if err != nil {
		return err
	}
	keySet, err := auth.MarshalKeySet(key.Public().(ed25519.PublicKey))
	if err != nil {
		return err
	}
	return s.KeyFiles().ReplaceFile(AdminKeySetName, keySet)
}
