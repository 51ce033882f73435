package broker

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// settingsShard stores the settings as its metadata record.
	settingsShard = 0
	// settingsFormat is the first byte of the record. JSON follows it.
	settingsFormat = 1

	settingsPollInterval  = time.Second
	settingsRetryInterval = 20 * time.Millisecond
)

// storedSettings is the metadata record. At revision 0, only its windows count,
// and the other settings follow the configuration file.
type storedSettings struct {
	admin.Settings
	Transition windowTransition `json:"window_transition,omitzero"`
}

// activeSettings is an immutable version of the settings.
type activeSettings struct {
	storedSettings
	// hasWindows is false until maintainWindows has first stored them.
	hasWindows bool
	policy     ledger.Policy
	// stamp is the Number of an op.GetMetadata.
	stamp          uint64
	metadataPacket []byte
}

// buildDefaultSettings returns revision 0, which follows the configuration file.
func (b *broker) buildDefaultSettings() *admin.Settings {
	payments, publicKeys := b.cluster.Payments, b.keys.listPublicKeys()
	settings := &admin.Settings{
		Price: payments.Price, Fee: payments.Fee, QualityPrice: uint32(min(payments.QualityPricePerHour, math.MaxUint32)),
		KeyID: publicKeys[0].ID, PublicKeys: publicKeys[:1], RolloutPercent: 100, Windows: b.readFileWindows(),
		Gateways: b.cluster.ListPublicAddresses(),
	}
	for _, node := range b.cluster.Brokers {
		settings.Brokers = append(settings.Brokers, wire.BrokerAddress{ID: node.ID, Address: node.Address})
	}
	return settings
}

func buildTariff(settings *admin.Settings) ledger.Tariff {
	return ledger.Tariff{Price: settings.Price, Fee: settings.Fee, QualityPrice: settings.QualityPrice, KeyID: settings.KeyID}
}

func (b *broker) checkSettings(settings *admin.Settings) error {
	tariff, payments := buildTariff(settings), b.cluster.Payments
	payments.SpendWindow, payments.RedemptionWindow, payments.EpochLength = settings.GetDurations()
	return errors.Join(settings.Validate(), tariff.Validate(), payments.ValidateWindows())
}

// getTariff returns the tariff for a new entry. With a failure, the entry must
// hold no open and no spend.
func (b *broker) getTariff() (ledger.Tariff, *protocol.Error) {
	settings := b.settings.Load()
	switch {
	case settings == nil:
		return ledger.DefaultTariff(), protocol.Errorf(protocol.CodeUnavailable, "broker %d has not read the settings from shard %d yet", b.id, settingsShard)
	case b.keys.findKey(settings.KeyID) == nil:
		return ledger.DefaultTariff(), protocol.Errorf(protocol.CodeUnknownKey, "key %d is not installed on broker %d", settings.KeyID, b.id)
	}
	return buildTariff(&settings.Settings), nil
}

// listBrokers returns the brokers of the configuration file and of the settings.
func (b *broker) listBrokers() []config.Node {
	nodes := slices.Clone(b.cluster.Brokers)
	if settings := b.settings.Load(); settings != nil {
		for _, address := range settings.Brokers {
			if node := router.ResolveBroker(b.cluster, address); !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// followSettings keeps b.settings current.
func (b *broker) followSettings(ctx context.Context) {
	for {
		// The local replica is enough to start from while the shard has no leader.
		if local := b.shards[settingsShard].Ledger.Read(&op.GetMetadata{}); len(local.Record) > 0 {
			_ = b.activateSettings(local.Number, local.Record) // refreshSettings reports the same error.
		}
		b.refreshSettings(ctx)
		if !b.acceptsGateways.Swap(true) {
			b.broadcast((*connection).sendLeadership)
		}
		interval := settingsPollInterval
		if settings := b.settings.Load(); settings == nil {
			interval = settingsRetryInterval
		} else {
			b.loadMissingKeys(settings.PublicKeys)
		}
		if sleep.For(ctx, interval) != nil {
			return
		}
	}
}

func (b *broker) loadMissingKeys(publicKeys []protocol.PublicKey) {
	if slices.ContainsFunc(publicKeys, func(key protocol.PublicKey) bool { return b.keys.findKey(key.ID) == nil }) {
		if err := b.keys.reload(); err != nil {
			b.logger.Error("ledger keys cannot be read", "error", err)
		}
	}
}

func (b *broker) refreshSettings(ctx context.Context) {
	if _, failure := b.readSettings(ctx); failure == nil {
		b.maintainWindows(ctx)
	} else if !failure.Reason.Retryable() {
		b.logger.Error("settings cannot be read", "error", failure)
	}
}

// GetSettings implements adminserver.Backend.
func (b *broker) GetSettings(ctx context.Context) (*admin.Settings, *protocol.Error) {
	current, failure := b.readSettings(ctx)
	if failure != nil {
		return nil, failure
	}
	settings := current.Settings
	settings.RolloutLimit = b.gateways.findRolloutLimit(&settings)
	return &settings, nil
}

// readSettings makes a linearizable read, and activates its result.
func (b *broker) readSettings(ctx context.Context) (*activeSettings, *protocol.Error) {
	var read op.GetMetadata
	if current := b.settings.Load(); current != nil {
		read.KnownStamp = current.stamp
	}
	outcome, failure := b.callShard(ctx, settingsShard, &read)
	if failure == nil {
		failure = b.activateSettings(outcome.Number, outcome.Record)
	}
	return b.settings.Load(), failure
}

// activateSettings makes record the active settings, unless they are as recent.
func (b *broker) activateSettings(stamp uint64, record []byte) *protocol.Error {
	b.settingsMutex.Lock()
	defer b.settingsMutex.Unlock()
	if current := b.settings.Load(); current != nil && current.stamp >= stamp {
		return nil
	}
	settings := &activeSettings{stamp: stamp}
	if err := settings.decode(record); err != nil {
		return protocol.Errorf(protocol.CodeUnsupportedVersion, "version %d of the settings: %v", uint32(stamp), err)
	}
	if windows := settings.Windows; settings.Revision == 0 {
		settings.Settings = *b.buildDefaultSettings()
		settings.Windows = windows
	}
	if settings.hasWindows = settings.Windows != (admin.Windows{}); !settings.hasWindows {
		b.adoptFileWindows(&settings.storedSettings)
	}
	if settings.Revision == 0 && settings.Windows != b.readFileWindows() {
		b.logger.Warn("the windows in the configuration file are ignored; change them with `chunkpay settings`", "windows", settings.Windows)
	}
	settings.policy = settings.buildPolicy()
	spendWindowSeconds, _ := settings.getSpendWindowRange()
	b.loadMissingKeys(settings.PublicKeys)
	metadata := wire.Metadata{
		Revision: stamp, RolloutPercent: settings.RolloutPercent, Brokers: settings.Brokers,
		Directory: protocol.Directory{Version: protocol.Version, Gateways: settings.Gateways},
		Parameters: protocol.Parameters{
			ShardCount: b.cluster.ShardCount, Price: settings.Price, Fee: settings.Fee,
			SpendWindowSeconds: spendWindowSeconds, PublicKeys: settings.PublicKeys,
		},
	}
	settings.metadataPacket = wire.AppendPacket(nil, wire.PacketMetadata, codec.Append(nil, &metadata))
	b.settings.Store(settings)
	b.broadcast((*connection).sendMetadata)
	return nil
}

// decode leaves s unchanged if record is empty.
func (s *storedSettings) decode(record []byte) error {
	switch {
	case len(record) == 0:
		return nil
	case record[0] != settingsFormat:
		return fmt.Errorf("format %d is not supported, expected %d", record[0], settingsFormat)
	}
	return json.Unmarshal(record[1:], s)
}

func encodeSettings(settings any) []byte {
	data, _ := json.Marshal(settings) // No field can fail to encode.
	return append([]byte{settingsFormat}, data...)
}

// storeSettings replaces current with next, and activates the result. It fails
// with protocol.CodeConflict if the record has changed since current.
func (b *broker) storeSettings(ctx context.Context, current *activeSettings, next *storedSettings) *protocol.Error {
	change := op.SetMetadata{ExpectedVersion: uint64(uint32(current.stamp)), Record: encodeSettings(next)}
	if len(change.Record) > op.MaxPayloadSize {
		return protocol.Errorf(protocol.CodeTooLarge, "settings have %d bytes, maximum %d", len(change.Record), op.MaxPayloadSize)
	}
	_, failure := b.callShard(ctx, settingsShard, &change)
	if failure == nil {
		_, failure = b.readSettings(ctx)
	}
	return failure
}

// ReplaceSettings implements adminserver.Backend.
func (b *broker) ReplaceSettings(ctx context.Context, settings admin.Settings) (*admin.Settings, *protocol.Error) {
	settings.Revision, settings.RolloutLimit = settings.Revision+1, nil
	defer func() { settings.RolloutLimit = b.gateways.findRolloutLimit(&settings) }()
	for {
		current, failure := b.readSettings(ctx)
		if failure != nil {
			return nil, failure
		}
		settings.Windows = settings.FillFrom(current.Windows)
		settings.RolloutSetAtMillis = max(settings.RolloutSetAtMillis, current.RolloutSetAtMillis)
		if bytes.Equal(encodeSettings(current.Settings), encodeSettings(settings)) {
			return &settings, nil // An earlier attempt has made this change.
		}
		next, failure := b.buildNextSettings(ctx, current, &settings)
		if failure == nil {
			// A conflict here may be with an earlier attempt, or with maintainWindows.
			if failure = b.storeSettings(ctx, current, next); failure != nil && failure.Reason == protocol.CodeConflict {
				continue
			}
		}
		return &settings, failure
	}
}

// buildNextSettings returns the record that changes current to settings, or the reason to refuse that.
func (b *broker) buildNextSettings(ctx context.Context, current *activeSettings, settings *admin.Settings) (*storedSettings, *protocol.Error) {
	if err := b.checkSettings(settings); err != nil {
		return nil, protocol.Errorf(protocol.CodeInvalidArgument, "%v", err)
	}
	if settings.Revision != current.Revision+1 {
		return nil, protocol.Errorf(protocol.CodeConflict, "settings are at revision %d, not %d", current.Revision, settings.Revision-1)
	}
	if settings.RolloutPercent != current.RolloutPercent && settings.RolloutSetAtMillis == current.RolloutSetAtMillis {
		settings.RolloutSetAtMillis = max(b.ReadClock().UnixMilli(), current.RolloutSetAtMillis+1, b.gateways.getOrder().IssuedAtMillis)
	}
	next := &storedSettings{Settings: *settings}
	next.Windows = admin.Windows{}
	now, isTimeAgreed := b.clock.Read()
	if settings.Windows != current.Windows && (!current.hasWindows || !isTimeAgreed) {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "the windows can change only once every broker is upgraded and their clocks agree")
	}
	if current.hasWindows {
		next.Windows, next.Transition = current.Windows, current.Transition
		next.changeWindows(settings.Windows, now)
	}
	return next, b.checkKeyChange(ctx, &current.Settings, settings)
}

// checkKeyChange refuses a key that a broker lacks, and the use of a key that
// viewers have not been told about.
func (b *broker) checkKeyChange(ctx context.Context, current, next *admin.Settings) *protocol.Error {
	if !containsKeyID(current.PublicKeys, next.KeyID) {
		return protocol.Errorf(protocol.CodeInvalidArgument, "key_id %d must be in public_keys of an earlier revision", next.KeyID)
	}
	for _, key := range next.PublicKeys {
		if containsKey(current.PublicKeys, key) {
			continue
		}
		for _, answer := range b.describeBrokers(ctx) {
			if answer.err != nil {
				return protocol.Errorf(protocol.CodeUnavailable, "keys of broker %d cannot be checked: %v", answer.node.ID, answer.err)
			}
			if !containsKey(answer.result.PublicKeys, key) {
				return protocol.Errorf(protocol.CodeInvalidArgument, "key %d is not installed on broker %d", key.ID, answer.node.ID)
			}
		}
	}
	return nil
}

func containsKeyID(keys []protocol.PublicKey, id uint16) bool {
	return slices.ContainsFunc(keys, func(key protocol.PublicKey) bool { return key.ID == id })
}

func containsKey(keys []protocol.PublicKey, expected protocol.PublicKey) bool {
	return slices.ContainsFunc(keys, func(key protocol.PublicKey) bool { return key.ID == expected.ID && key.Key.Equal(expected.Key) })
}
