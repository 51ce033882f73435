package adminclient

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/keystore"
	"github.com/novellastream/chunkpay/protocol"
)

const pollInterval = 250 * time.Millisecond

// SetDraining starts or cancels the draining of a broker, and keeps its other settings.
func (c *Client) SetDraining(ctx context.Context, id uint16, draining bool) error {
	return c.UpdateMember(ctx, id, func(member *admin.Member) { member.Draining = draining })
}

// UpdateMember applies change to the current settings of a broker.
func (c *Client) UpdateMember(ctx context.Context, id uint16, change func(*admin.Member)) error {
	status, err := c.GetBestStatus(ctx)
	if err != nil {
		return err
	}
	if shard := status.Shards[0]; shard.Leader == 0 {
		return protocol.Errorf(protocol.CodeUnavailable, "shard 0, which has the list of members, does not serve: %s", shard.WaitReason)
	}
	broker, err := status.FindBroker(id)
	if err != nil {
		return err
	}
	change(&broker.Member)
	return c.SetBroker(ctx, id, admin.BrokerChange{Member: broker.Member})
}

// WaitUntilDrained returns once a broker hosts no replica. It calls
// reportProgress whenever the number of its replicas changes.
func (c *Client) WaitUntilDrained(ctx context.Context, id uint16, reportProgress func(replicaCount int)) error {
	for reportedCount := -1; ; {
		status, err := c.GetBestStatus(ctx)
		if err != nil {
			return err
		}
		broker, err := status.FindBroker(id)
		if err != nil {
			return err
		}
		if broker.ReplicaCount != reportedCount {
			reportedCount = broker.ReplicaCount
			reportProgress(reportedCount)
		}
		if broker.ReplicaCount == 0 && status.Serving {
			return nil
		}
		if sleep.For(ctx, pollInterval) != nil {
			return ctx.Err()
		}
	}
}

// ErrKeyAwaitsCopy reports that RotateKey has created a key, which the operator must now copy to the brokers.
var ErrKeyAwaitsCopy = errors.New("the new ledger key is not installed on every broker")

// RotateKey makes a new ledger key the one that signs, and returns its ID. It
// creates the key in the directory of cluster, publishes it once every broker
// has it, and activates it after propagationDelay, in which viewers learn it.
// After an error, such as ErrKeyAwaitsCopy, a repeat continues with the same key.
func (c *Client) RotateKey(ctx context.Context, cluster *config.Cluster, propagationDelay time.Duration) (uint16, error) {
	settings, err := c.GetSettings(ctx)
	if err != nil {
		return 0, err
	}
	key, isNew, err := prepareKey(cluster, settings.KeyID)
	if err != nil {
		return 0, err
	}
	if isNew {
		status, err := c.GetBestStatus(ctx)
		if err != nil {
			return 0, err
		}
		if slices.ContainsFunc(status.Brokers, func(broker admin.BrokerStatus) bool { return !slices.Contains(broker.KeyIDs, key.ID) }) {
			return key.ID, ErrKeyAwaitsCopy
		}
	}
	if _, err := c.UpdateSettings(ctx, func(s *admin.Settings) {
		s.RemoveKey(key.ID)
		s.PublicKeys = append(s.PublicKeys, key)
	}); err != nil {
		return 0, fmt.Errorf("publish key %[1]d (copy keys/ledger-%[1]d.key to every broker and keys/ledger-%[1]d.pub to the origin, then repeat): %[2]w", key.ID, err)
	}
	if sleep.For(ctx, propagationDelay) != nil {
		return 0, ctx.Err()
	}
	_, err = c.UpdateSettings(ctx, func(s *admin.Settings) { s.KeyID = key.ID })
	return key.ID, err
}

// prepareKey returns the newest local key, which it creates unless that is newer than activeID.
func prepareKey(cluster *config.Cluster, activeID uint16) (key protocol.PublicKey, isNew bool, err error) {
	keys, err := cluster.LoadLedgerKeys()
	if err != nil {
		return key, false, err
	}
	newest := slices.MaxFunc(keys, func(a, b keystore.LedgerKey) int { return cmp.Compare(a.ID, b.ID) })
	if newest.ID > activeID {
		return protocol.PublicKey{ID: newest.ID, Key: newest.SigningKey.Public().(ed25519.PublicKey)}, false, nil
	}
	key.ID = activeID + 1
	if err = cluster.CreateLedgerKey(key.ID); err == nil {
		key.Key, err = cluster.LoadLedgerPublicKey(key.ID)
	}
	return key, true, err
}

// WaitUntilErased returns once the files of every broker reflect the erasures that
// were acknowledged before the call. With an error, it lists the other brokers.
func (c *Client) WaitUntilErased(ctx context.Context) (pendingIDs []uint16, err error) {
	for {
		status, err := c.GetBestStatus(ctx)
		if err != nil {
			return pendingIDs, cmp.Or(ctx.Err(), err)
		}
		pendingIDs = nil
		for _, broker := range status.Brokers {
			if broker.ErasurePending {
				pendingIDs = append(pendingIDs, broker.ID)
			}
		}
		// Only a serving leader is sure to have applied the erasure.
		if len(pendingIDs) == 0 && status.Serving {
			return nil, nil
		}
		if sleep.For(ctx, pollInterval) != nil {
			return pendingIDs, ctx.Err()
		}
	}
}
