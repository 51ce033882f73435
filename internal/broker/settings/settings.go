// Package settings keeps a broker current with the prices, windows, keys and addresses that are
// stored in the ledger, and changes them.
package settings

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// ShardID stores the settings as its metadata record.
	ShardID = 0
	// recordFormat is the first byte of the record. JSON follows it.
	recordFormat = 1
	// maxChangeIDCount limits storedSettings.ChangeIDs.
	maxChangeIDCount = 64

	pollInterval  = time.Second
	RetryInterval = 20 * time.Millisecond
)

// storedSettings is the metadata record. At revision 0, only its windows count,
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
}

// Active is an immutable version of the settings.
type Active struct {
	storedSettings
	// HasWindows is false until maintainRecord has first stored them.
	HasWindows bool
	policy     ledger.Policy
	// Stamp is the Number of an op.GetMetadata.
	Stamp          uint64
	MetadataPacket []byte
	activatedAt    time.Time
	record         []byte
}

// Options holds the dependencies of a Store.
type Options struct {
	Cluster  *config.Cluster
	BrokerID uint16
	Logger   *slog.Logger
	Clock    *clusterclock.Clock
	// Shard is the local copy of ShardID.
	Shard *shardstate.Shard
	// Router may be set later, but before the first call that takes a context.
	Router interface {
		Call(ctx context.Context, shard uint16, account payword.AccountID, request, reply protocol.Message) *protocol.Error
	}
	// ReadCopies returns the result of GetCopy on each other broker that answers. It may be set as late as Router.
	ReadCopies func(context.Context) []Copy
	// IsLeader reports whether the broker serves any shard.
	IsLeader func() bool
	// OnChange is called after each change of the result of GetActive.
	OnChange func()
	// GetOrder returns the latest signed order that this broker has verified. It and ReadSealRange may be set like Router.
	GetOrder func() auth.RolloutOrder
	// ReadSealRange returns the range of each shard, as its leader has it.
	ReadSealRange func(context.Context) ([]ledger.SealRange, *protocol.Error)
}

// Store is a broker's view of the settings. Its methods are safe for concurrent use.
type Store struct {
	Options
	Keys *Keyring

	// mutex orders the changes of active.
	mutex  sync.Mutex
	active atomic.Pointer[Active]
	// windowsRecord is the record that maintainRecord is storing, or nil.
	windowsRecord atomic.Pointer[[]byte]
	// confirmedAt is the start of the last linearizable read. checkedAt is that, or the start of
	// a later search for newer settings. Both are nil before the first.
	confirmedAt, checkedAt atomic.Pointer[time.Time]
}

// NewStore loads the ledger keys, and checks the settings in the configuration file.
func NewStore(options Options) (*Store, error) {
	keys, err := loadKeyring(options.Cluster)
	if err != nil {
		return nil, err
	}
	s := &Store{Options: options, Keys: keys}
	if err := s.checkSettings(s.buildDefaultSettings()); err != nil {
		return nil, fmt.Errorf("%s: %w", config.FileName, err)
	}
	return s, nil
}

// GetActive returns nil until ShardID has been read.
func (s *Store) GetActive() *Active { return s.active.Load() }

// IsOwnRecord reports whether the broker is storing record by itself, without an operator.
func (s *Store) IsOwnRecord(record []byte) bool {
	own := s.windowsRecord.Load()
	return own != nil && bytes.Equal(*own, record)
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

// GetTariff returns the tariff for a new entry. With a failure, the entry must
// hold no open and no spend.
func (s *Store) GetTariff() (ledger.Tariff, *protocol.Error) {
	settings := s.active.Load()
	switch {
	case settings == nil || !s.IsCurrent():
		return ledger.DefaultTariff(), protocol.Errorf(protocol.CodeUnavailable, "broker %d has not read the current settings from shard %d yet", s.BrokerID, ShardID)
	case s.Keys.FindKey(settings.KeyID) == nil:
		return ledger.DefaultTariff(), protocol.Errorf(protocol.CodeUnknownKey, "key %d is not installed on broker %d", settings.KeyID, s.BrokerID)
	}
	return buildTariff(&settings.Settings), nil
}

// ListBrokers returns the brokers of the configuration file and of the settings.
func (s *Store) ListBrokers() []config.Node {
	nodes := slices.Clone(s.Cluster.Brokers)
	if settings := s.active.Load(); settings != nil {
		for _, address := range settings.Brokers {
			if node := router.ResolveBroker(s.Cluster, address); !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// Run polls the settings until ctx ends. It calls afterPoll after each read, also a failed one.
func (s *Store) Run(ctx context.Context, afterPoll func()) {
	goroutines := new(sync.WaitGroup)
	defer goroutines.Wait()
	goroutines.Go(func() { s.followKeyFiles(ctx) })
	var fallback fallbackState
	for {
		startedAt := time.Now()
		s.activateLocalCopy()
		if !s.Refresh(ctx) {
			s.searchOtherCopies(ctx, &fallback, startedAt)
		}
		afterPoll()
		interval := pollInterval
		if s.active.Load() == nil || !s.IsCurrent() {
			interval = RetryInterval
		}
		if sleep.For(ctx, interval) != nil {
			return
		}
	}
}

// followKeyFiles reloads the keys until ctx ends, so that a deleted key verifies no further tag.
func (s *Store) followKeyFiles(ctx context.Context) {
	for isFailing := false; sleep.For(ctx, pollInterval) == nil; {
		err := s.Keys.Reload()
		if err != nil && !isFailing {
			s.Logger.Error("ledger keys cannot be read", "error", err)
		}
		isFailing = err != nil
	}
}

func (s *Store) loadMissingKeys(publicKeys []protocol.PublicKey) {
	if slices.ContainsFunc(publicKeys, func(key protocol.PublicKey) bool { return s.Keys.FindKey(key.ID) == nil }) {
		if err := s.Keys.Reload(); err != nil {
			s.Logger.Error("ledger keys cannot be read", "error", err)
		}
	}
}

// Refresh reports whether its linearizable read has succeeded.
func (s *Store) Refresh(ctx context.Context) bool {
	_, failure := s.Read(ctx)
	if failure == nil {
		// A paused broker must not delay the next read until the settings no longer count as current.
		ctx, cancel := context.WithTimeout(ctx, maxCheckAge/3)
		defer cancel()
		s.maintainRecord(ctx)
	} else if !failure.Reason.Retryable() {
		s.Logger.Error("settings cannot be read", "error", failure)
	}
	return failure == nil
}

// Read makes a linearizable read, and activates its result.
func (s *Store) Read(ctx context.Context) (*Active, *protocol.Error) {
	var read op.GetMetadata
	if current := s.active.Load(); current != nil {
		read.KnownStamp = current.Stamp
	}
	startedAt := time.Now()
	outcome, failure := s.callShard(ctx, &read)
	if failure == nil {
		failure = s.Activate(outcome.Number, outcome.Record)
	}
	if failure == nil {
		s.confirmedAt.Store(&startedAt)
		s.checkedAt.Store(&startedAt)
	}
	return s.active.Load(), failure
}

// Activate makes record the active settings, unless they are as recent.
func (s *Store) Activate(stamp uint64, record []byte) *protocol.Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.active.Load(); current != nil && current.Stamp >= stamp {
		return nil
	}
	settings := &Active{Stamp: stamp, activatedAt: time.Now(), record: record}
	if err := settings.decode(record); err != nil {
		return protocol.Errorf(protocol.CodeUnsupportedVersion, "version %d of the settings: %v", uint32(stamp), err)
	}
	// A refusal changes only the record, and must not delay recordSealDeadlines.
	if current := s.active.Load(); current != nil && current.Revision == settings.Revision && current.Stamp>>32 == stamp>>32 {
		settings.activatedAt = current.activatedAt
	}
	if windows := settings.Windows; settings.Revision == 0 {
		settings.Settings = *s.buildDefaultSettings()
		settings.Windows = windows
	}
	if settings.HasWindows = settings.Windows != (admin.Windows{}); !settings.HasWindows {
		s.adoptFileWindows(&settings.storedSettings)
	}
	if settings.Revision == 0 && settings.Windows != s.readFileWindows() {
		s.Logger.Warn("the windows in the configuration file are ignored; change them with `chunkpay settings`", "windows", settings.Windows)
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
	s.active.Store(settings)
	s.OnChange()
	return nil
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

// storeSettings replaces current with next, and activates the result. It fails
// with protocol.CodeConflict if the record has changed since current.
func (s *Store) storeSettings(ctx context.Context, current *Active, next *storedSettings) *protocol.Error {
	change := op.SetMetadata{ExpectedVersion: uint64(uint32(current.Stamp)), Record: encodeSettings(next)}
	if len(change.Record) > op.MaxPayloadSize {
		return protocol.Errorf(protocol.CodeTooLarge, "settings have %d bytes, maximum %d", len(change.Record), op.MaxPayloadSize)
	}
	_, failure := s.callShard(ctx, &change)
	if failure == nil {
		_, failure = s.Read(ctx)
	}
	return failure
}

// callShard sends operation to the leader of ShardID.
func (s *Store) callShard(ctx context.Context, operation op.Operation) (outcome op.Outcome, failure *protocol.Error) {
	failure = s.Router.Call(ctx, ShardID, payword.AccountID{}, &op.Request{Operation: operation}, &outcome)
	return outcome, failure
}
