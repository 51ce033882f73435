package keystore

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"

	"github.com/novellastream/chunkpay/internal/base/reload"
)

// StaffName is the base name of the key with which brokers sign the admin tokens of the staff.
const StaffName = "staff"

// ReplaceStaffKey creates the staff key, or replaces it and so invalidates its tokens.
func (s Store) ReplaceStaffKey() error {
	const nextKeyName = StaffName + "-next"
	files := s.KeyFiles()
	if err := files.RemoveKey(nextKeyName); err != nil {
		return err
	}
	if _, err := files.CreateSecret(nextKeyName, ed25519.SeedSize); err != nil {
		return err
	}
	return files.RenameKey(nextKeyName, StaffName)
}

// FollowStaffKey returns the staff key, which follows the changes of its file.
func (s Store) FollowStaffKey() (*reload.Value[ed25519.PrivateKey], error) {
	return reload.New(func() (ed25519.PrivateKey, error) {
		seed, err := s.KeyFiles().ReadSecret(StaffName, ed25519.SeedSize)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("[staff] needs a key, which `chunkpay staff-key` creates: %w", err)
		} else if err != nil {
			return nil, err
		}
		return ed25519.NewKeyFromSeed(seed), nil
	})
}
