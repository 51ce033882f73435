package settings

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// recordFormat is the first byte of the record of ShardID. JSON follows it.
	recordFormat = 1
	// maxChangeIDCount limits storedSettings.ChangeIDs.
	maxChangeIDCount = 64
)

// storedSettings is the metadata record. At revision 0, only its windows and limits count,
// and the other settings follow the configuration file.
type storedSettings struct {
	admin.Settings
	Transition windowTransition `json:"window_transition,omitzero"`
	// SealTimes has, by key ID, the time by which the key's chains are sealed if the ledger has no outage.
	SealTimes map[uint16]time.Time `json:"seal_times,omitempty"`
	// SealDeadlines has, by the ID of a key that no longer signs, the ledger.SealRange.Latest of each shard from after its last chain.
	// The serving times of different shards are not comparable. They are rounded up to seconds, so that the record fits op.MaxPayloadSize.
	SealDeadlines map[uint16][]int64 `json:"seal_deadlines,omitempty"`
	// Order is the latest signed order, without its token. It thus outlasts the admin key that signed it.
	Order auth.RolloutOrder `json:"rollout_order,omitzero"`
	// AwaitsKeyCheck is true from a restore, which has no keys, until the signing key is known to be installed.
	AwaitsKeyCheck bool `json:"awaits_key_check,omitempty"`
	// ChangeIDs has the admin.SettingsRequest.ChangeID of the latest changes, oldest first.
	ChangeIDs []string `json:"change_ids,omitempty"`
	// RefusedChangeIDs has those of the latest refused changes that could have become valid, oldest first.
	RefusedChangeIDs []string `json:"refused_change_ids,omitempty"`
	// RemovedBrokerIDs has the latest IDs that have left Brokers, oldest first.
	RemovedBrokerIDs []uint16 `json:"removed_broker_ids,omitempty"`
	// HasAllRemovals is false if a release before 0.5.0 has written the record, and nobody has reported its removals.
	HasAllRemovals bool `json:"has_all_removals,omitempty"`
	// HasCopies is true once every shard keeps a copy. That waits for op.Version5, because a broker of
	// release 0.5 would change the record without the copies.
	HasCopies bool `json:"has_copies,omitempty"`
	// PendingRevision is the latest revision whose acknowledgement needs every shard, or 0 once all have it.
	PendingRevision uint64 `json:"pending_revision,omitempty"`
}

// decode leaves s unchanged if record is empty.
func (s *storedSettings) decode(record []byte) error {
	switch {
	case len(record) == 0:
		return nil
	case record[0] != recordFormat:
		return fmt.Errorf("format %d is not supported, expected %d", record[0], recordFormat)
	}
	return json.Unmarshal(record[1:], s)
}

func encodeSettings(settings any) []byte {
	data, _ := json.Marshal(settings) // No field can fail to encode.
	return append([]byte{recordFormat}, data...)
}

// Active is an immutable version of the settings.
type Active struct {
	storedSettings
	// HasWindows is false until maintainRecord has first stored them.
	HasWindows bool
	policy     ledger.Policy
	// Stamp is the Number of an op.GetMetadata on ShardID.
	Stamp          uint64
	MetadataPacket []byte
	// activatedAt is when the broker first read this Revision with this PendingRevision.
	activatedAt time.Time
	record      []byte
}

// CloneSettings returns the settings as the admin API shows them.
func (a *Active) CloneSettings() *admin.Settings {
	settings := a.Settings
	settings.IsPending = a.PendingRevision != 0
	return &settings
}

// decodeRecord returns the settings that ShardID has stored as record, under stamp.
func (s *Store) decodeRecord(stamp uint64, record []byte) (*Active, *protocol.Error) {
	settings := &Active{Stamp: stamp, activatedAt: time.Now(), record: record}
	if err := settings.decode(record); err != nil {
		return nil, protocol.Errorf(protocol.CodeUnsupportedVersion, "version %d of the settings: %v", uint32(stamp), err)
	}
	if stored := settings.Settings; stored.Revision == 0 {
		settings.Settings = *s.buildDefaultSettings()
		settings.Windows, settings.DepositLimit, settings.DailyLimit = stored.Windows, stored.DepositLimit, stored.DailyLimit
	}
	settings.HasWindows = settings.Windows != admin.Windows{}
	if !settings.HasWindows {
		s.adoptFileWindows(&settings.storedSettings)
	}
	settings.policy = settings.buildPolicy()
	spendWindowSeconds, _ := settings.getSpendWindowRange()
	s.loadMissingKeys(settings.PublicKeys)
	metadata := wire.Metadata{
		Revision: stamp, RolloutPercent: settings.computeRollout(), Brokers: settings.Brokers,
		Directory: protocol.Directory{Version: protocol.Version, Gateways: settings.Gateways},
		Parameters: protocol.Parameters{
			ShardCount: s.Cluster.ShardCount, Price: settings.Price, Fee: settings.Fee,
			SpendWindowSeconds: spendWindowSeconds, PublicKeys: settings.PublicKeys,
		},
	}
	settings.MetadataPacket = wire.AppendPacket(nil, wire.PacketMetadata, codec.Append(nil, &metadata))
	return settings, nil
}

// selectNewer returns the argument with the higher Stamp, or first if they are equal. Either may be nil.
func selectNewer(first, second *Active) *Active {
	if first == nil || second != nil && second.Stamp > first.Stamp {
		return second
	}
	return first
}

// buildDefaultSettings returns revision 0, which follows the configuration file.
func (s *Store) buildDefaultSettings() *admin.Settings {
	payments, publicKeys := s.Cluster.Payments, s.Keys.ListPublicKeys()
	settings := &admin.Settings{
		Price: payments.Price, Fee: payments.Fee, QualityPrice: uint32(min(payments.QualityPricePerHour, math.MaxUint32)),
		RolloutPercent: 100, Windows: s.readFileWindows(), Gateways: s.Cluster.ListPublicAddresses(), Brokers: listBrokerAddresses(s.Cluster),
	}
	if len(publicKeys) > 0 {
		settings.KeyID, settings.PublicKeys = publicKeys[0].ID, publicKeys[:1]
	}
	return settings
}

func buildTariff(settings *admin.Settings) ledger.Tariff {
	return ledger.Tariff{Price: settings.Price, Fee: settings.Fee, QualityPrice: settings.QualityPrice, KeyID: settings.KeyID}
}

func (s *Store) checkSettings(settings *admin.Settings) error {
	tariff, payments := buildTariff(settings), s.Cluster.Payments
	payments.SpendWindow, payments.RedemptionWindow, payments.EpochLength = settings.GetDurations()
	return errors.Join(settings.Validate(), tariff.Validate(), payments.ValidateWindows())
}
