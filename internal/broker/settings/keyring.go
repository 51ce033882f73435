package settings

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/keystore"
	"github.com/novellastream/chunkpay/protocol"
)

// Keyring holds the ledger keys that are installed on this broker.
type Keyring struct {
	cluster *config.Cluster
	// reloadMutex keeps a slow Reload from storing a key that a later one has dropped.
	reloadMutex sync.Mutex
	// keys is sorted by ID, and is replaced as a whole.
	keys atomic.Pointer[[]*keystore.LedgerKey]
}

func loadKeyring(cluster *config.Cluster) (*Keyring, error) {
	k := &Keyring{cluster: cluster}
	k.keys.Store(new([]*keystore.LedgerKey))
	return k, k.Reload()
}

// Reload reads the key files again. After an error it adds no key, but still drops those whose file is deleted.
func (k *Keyring) Reload() error {
	k.reloadMutex.Lock()
	defer k.reloadMutex.Unlock()
	loaded, err := k.cluster.LoadLedgerKeys()
	var keys []*keystore.LedgerKey
	if err != nil {
		keys = slices.DeleteFunc(slices.Clone(*k.keys.Load()), func(key *keystore.LedgerKey) bool { return k.cluster.IsLedgerKeyAbsent(key.ID) })
	}
	for _, key := range loaded {
		if current := k.FindKey(key.ID); current != nil && current.SigningKey.Equal(key.SigningKey) && bytes.Equal(current.MACKey, key.MACKey) {
			keys = append(keys, current)
		} else {
			keys = append(keys, &key)
		}
	}
	slices.SortFunc(keys, func(a, b *keystore.LedgerKey) int { return cmp.Compare(a.ID, b.ID) })
	k.keys.Store(&keys)
	return err
}

// FindKey returns the key with the given ID, or nil. The pointer stays the same while the key's file does.
func (k *Keyring) FindKey(id uint16) *keystore.LedgerKey {
	for _, key := range *k.keys.Load() {
		if key.ID == id {
			return key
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
