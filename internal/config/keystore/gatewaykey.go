package keystore

import (
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"io/fs"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/protocol/loginseal"
)

// The gateway key is derived from the ticket key, which every gateway of every release has, so an
// upgraded cluster needs no new file. Viewers keep an old key until their configuration changes, so
// a rotation stores the seed of the replaced gateway key. That seed reveals nothing of the old ticket key.
const (
	// PreviousGatewayName is the base name of that seed.
	PreviousGatewayName = "previous-gateway"
	gatewaySeedInfo     = "chunkpay gateway key 1"
)

func (s Store) deriveGatewaySeed() ([]byte, error) {
	ticketSecret, err := s.LoadTicketKey()
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, ticketSecret, nil, gatewaySeedInfo, secretSize)
}

func (s Store) loadCurrentGatewayKey() (*loginseal.PrivateKey, error) {
	seed, err := s.deriveGatewaySeed()
	if err != nil {
		return nil, err
	}
	return loginseal.DeriveKey(seed)
}

// LoadGatewayKeys returns the keys that open sealed logins, the current one first.
func (s Store) LoadGatewayKeys() ([]*loginseal.PrivateKey, error) {
	current, err := s.loadCurrentGatewayKey()
	if err != nil {
		return nil, err
	}
	seed, err := s.KeyFiles().ReadSecret(PreviousGatewayName, secretSize)
	if errors.Is(err, fs.ErrNotExist) {
		return []*loginseal.PrivateKey{current}, nil
	} else if err != nil {
		return nil, err
	}
	previous, err := loginseal.DeriveKey(seed)
	return []*loginseal.PrivateKey{current, previous}, err
}

// KeepGatewayKey stores the current gateway key as the previous one. It precedes the replacement of the ticket key.
// A ticket key that is missing or damaged has no gateway key to keep.
func (s Store) KeepGatewayKey() error {
	seed, err := s.deriveGatewaySeed()
	if err != nil {
		return nil //nolint:nilerr // The replacement repairs that file.
	}
	return durable.WriteSecret(s.KeyFiles().ResolvePath(PreviousGatewayName+".key"), encodeSecret(seed))
}

// LoadGatewayPublicKey returns the key to which viewers seal their logins, or nil if the directory has no ticket key.
func (s Store) LoadGatewayPublicKey() ([]byte, error) {
	current, err := s.loadCurrentGatewayKey()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return current.PublicKey(), nil
}
