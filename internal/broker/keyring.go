package broker

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"sync/atomic"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/keystore"
	"github.com/novellastream/chunkpay/protocol"
)

// keyring holds the ledger keys that are installed on this broker.
type keyring struct {
	cluster *config.Cluster
	// keys is sorted by ID, and is replaced as a whole.
	keys atomic.Pointer[[]keystore.LedgerKey]
}

func loadKeyring(cluster *config.Cluster) (*keyring, error) {
	k := &keyring{cluster: cluster}
	return k, k.reload()
}

// reload reads the key files again.
func (k *keyring) reload() error {
	keys, err := k.cluster.LoadLedgerKeys()
	if err == nil {
		slices.SortFunc(keys, func(a, b keystore.LedgerKey) int { return cmp.Compare(a.ID, b.ID) })
		k.keys.Store(&keys)
	}
	return err
}

// findKey returns the key with the given ID, or nil.
func (k *keyring) findKey(id uint16) *keystore.LedgerKey {
	keys := *k.keys.Load()
	for index := range keys {
		if keys[index].ID == id {
			return &keys[index]
		}
	}
	return nil
}

func (k *keyring) listPublicKeys() (publicKeys []protocol.PublicKey) {
	for _, key := range *k.keys.Load() {
		publicKeys = append(publicKeys, protocol.PublicKey{ID: key.ID, Key: key.SigningKey.Public().(ed25519.PublicKey)})
	}
	return publicKeys
}
