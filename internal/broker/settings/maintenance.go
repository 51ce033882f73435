package settings

import (
	"bytes"
	"context"
	"slices"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// maintainRecord stores the changes of the record that need no operator. Only the leader of the settings shard does so.
func (s *Store) maintainRecord(ctx context.Context, current *Active) {
	now, isAgreed := s.Clock.Read()
	if !isAgreed || !s.Shards[ShardID].IsServing() {
		return
	}
	next := current.storedSettings
	// The first entry of a new cluster sets the latest version.
	if status := s.Shards[ShardID].Ledger.Status(); status.Version >= op.Version5 || status.EntryCount == 0 {
		next.HasCopies = true
		next.adoptLimits(status)
	}
	s.maintainWindows(&next, current.HasWindows, now)
	s.adoptInstalledKey(&next)
	s.recordSealDeadlines(ctx, &next, current.activatedAt)
	next.adoptOrder(s.GetOrder())
	if next.PendingRevision != 0 && next.Revision == current.Revision && s.isInAllShards(ctx, current) {
		next.PendingRevision = 0
	}
	record := encodeSettings(&next)
	if current.HasWindows && bytes.Equal(record, encodeSettings(&current.storedSettings)) {
		return
	}
	s.ownRecord.Store(&record)
	_, _ = s.storeSettings(ctx, current, &next) // The next call repeats it.
}

// adoptOrder stores order, without its token, unless a setting or another order has followed it.
func (s *storedSettings) adoptOrder(order auth.RolloutOrder) {
	if order.IssuedAtMillis > max(s.RolloutSetAtMillis, s.Order.IssuedAtMillis) {
		s.Order = auth.RolloutOrder{MaxPercent: order.MaxPercent, IssuedAtMillis: order.IssuedAtMillis}
	}
}

// computeRollout returns the rollout within the limit of the stored order.
func (s *storedSettings) computeRollout() uint8 {
	if s.Order.IssuedAtMillis > s.RolloutSetAtMillis {
		return min(s.RolloutPercent, s.Order.MaxPercent)
	}
	return s.RolloutPercent
}

// AdaptToRestore returns the metadata record with which a restored shard starts. The archived one
// may be from before brokers were added or removed, or the signing key was replaced.
func AdaptToRestore(record []byte, cluster *config.Cluster) ([]byte, error) {
	if stamp, source, isCopy := decodeCopy(record); isCopy {
		adapted, err := adaptSourceToRestore(source, cluster)
		return encodeCopy(stamp, adapted), err
	}
	return adaptSourceToRestore(record, cluster)
}

func adaptSourceToRestore(record []byte, cluster *config.Cluster) ([]byte, error) {
	var stored storedSettings
	if err := stored.decode(record); err != nil || stored.Revision == 0 {
		return record, err
	}
	stored.Brokers, stored.AwaitsKeyCheck = listBrokerAddresses(cluster), true
	stored.markPending() // The shards may have ended at different revisions.
	return encodeSettings(&stored), nil
}

func listBrokerAddresses(cluster *config.Cluster) (addresses []wire.BrokerAddress) {
	for _, node := range cluster.Brokers {
		addresses = append(addresses, wire.BrokerAddress{ID: node.ID, Address: node.Address})
	}
	return addresses
}

// adoptInstalledKey repeats the rotations that a restore has lost, if they have deleted the restored signing key.
// It never returns to an earlier key, which may have leaked.
func (s *Store) adoptInstalledKey(next *storedSettings) {
	if !next.AwaitsKeyCheck {
		return
	}
	if s.Keys.FindKey(next.KeyID) == nil {
		later := slices.DeleteFunc(s.Keys.ListPublicKeys(), func(key protocol.PublicKey) bool { return key.ID < next.KeyID })
		if len(later) == 0 {
			return
		}
		s.Logger.Warn("the restored signing key is deleted, so a later one replaces it", "deleted_key", next.KeyID, "key", later[0].ID)
		published := slices.DeleteFunc(slices.Clone(next.PublicKeys), func(key protocol.PublicKey) bool { return key.ID == later[0].ID || s.Keys.FindKey(key.ID) == nil })
		next.KeyID, next.PublicKeys, next.Revision = later[0].ID, append(published, later[0]), next.Revision+1
		next.SealDeadlines = next.retainSealDeadlines(&next.Settings)
		next.markPending()
	}
	next.AwaitsKeyCheck = false
}
