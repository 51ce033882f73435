package settings

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"sync/atomic"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/keystore"
	"github.com/novellastream/chunkpay/protocol"
)

// Keyring holds the ledger keys that are installed on this broker.
type Keyring struct {
	cluster *config.Cluster
	// keys is sorted by ID, and is replaced as a whole.
	keys atomic.Pointer[[]keystore.LedgerKey]
}

func loadKeyring(cluster *config.Cluster) (*Keyring, error) {
	k := &Keyring{cluster: cluster}
	return k, k.Reload()
}

// Reload reads the key files again.
func (k *Keyring) Reload() error {
	keys, err := k.cluster.LoadLedgerKeys()
	if err == nil {
		slices.SortFunc(keys, func(a, b keystore.LedgerKey) int { return cmp.Compare(a.ID, b.ID) })
		k.keys.Store(&keys)
	}
	return err
}

// FindKey returns the key with the given ID, or nil.
func (k *Keyring) FindKey(id uint16) *keystore.LedgerKey {
	keys := *k.keys.Load()
	for index := range keys {
		if keys[index].ID == id {
			return &keys[index]
		}
	}
	return nil
}

func (k *Keyring) ListPublicKeys() (publicKeys []protocol.PublicKey) {
	for _, key := range *k.keys.Load() {
		publicKeys = append(publicKeys, protocol.PublicKey{ID: key.ID, Key: key.SigningKey.Public().(ed25519.PublicKey)})
	}
	return publicKeys
}
