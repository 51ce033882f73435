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
	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/router"
	"github.com/novellastream/chunkpay/internal/sleep"
	"github.com/novellastream/chunkpay/internal/wire"
	"github.com/novellastream/chunkpay/payword"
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

// activeSettings is an immutable revision of the settings.
type activeSettings struct {
	admin.Settings
	// stamp is the value of readMetadata.
	stamp          uint64
	metadataPacket []byte
}

// readMetadata returns the metadata record and a stamp that orders records: the
// shard's generation above 32 bits of version. The version alone can fall when a
// new generation starts.
func readMetadata(state *ledger.Shard) (stamp uint64, record []byte) {
	generation := state.Status().Generation
	version, record := state.Metadata()
	return uint64(generation)<<32 | version, record
}

// buildDefaultSettings returns revision 0, which follows the configuration file.
func (b *broker) buildDefaultSettings() *admin.Settings {
	payments, publicKeys := b.cluster.Payments, b.keys.listPublicKeys()
	settings := &admin.Settings{
		Price: payments.Price, Fee: payments.Fee, QualityPrice: uint32(min(payments.QualityPricePerHour, math.MaxUint32)),
		KeyID: publicKeys[0].ID, PublicKeys: publicKeys[:1], RolloutPercent: 100,
		Gateways: b.cluster.ListPublicAddresses(), TitleWidths: []protocol.TitleWidth{},
	}
	for _, node := range b.cluster.Brokers {
		settings.Brokers = append(settings.Brokers, wire.BrokerAddress{ID: node.ID, Address: node.Address})
	}
	return settings
}

func buildTariff(settings *admin.Settings) ledger.Tariff {
	return ledger.Tariff{Price: settings.Price, Fee: settings.Fee, QualityPrice: settings.QualityPrice, KeyID: settings.KeyID}
}

func checkSettings(settings *admin.Settings) error {
	tariff := buildTariff(settings)
	return errors.Join(settings.Validate(), tariff.Validate())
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
		if stamp, record := readMetadata(b.shards[settingsShard].ledger); len(record) > 0 {
			_ = b.activateSettings(stamp, record) // GetSettings reports the same error.
		}
		if _, failure := b.GetSettings(ctx); failure != nil && !failure.Reason.Retryable() {
			b.logger.Error("settings cannot be read", "error", failure)
		}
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

// GetSettings implements admin.Backend with a linearizable read.
func (b *broker) GetSettings(ctx context.Context) (*admin.Settings, *protocol.Error) {
	command := wire.Command{Kind: wire.CommandGetMetadata}
	if current := b.settings.Load(); current != nil {
		command.Number = current.stamp
	}
	var outcome wire.Outcome
	if failure := b.router.Call(ctx, settingsShard, payword.AccountID{}, &command, &outcome); failure != nil {
		return nil, failure
	}
	if failure := b.activateSettings(outcome.Number, outcome.Payload); failure != nil {
		return nil, failure
	}
	settings := b.settings.Load().Settings
	return &settings, nil
}

// activateSettings makes record the active settings, unless they are as recent.
func (b *broker) activateSettings(stamp uint64, record []byte) *protocol.Error {
	b.settingsMutex.Lock()
	defer b.settingsMutex.Unlock()
	if current := b.settings.Load(); current != nil && current.stamp >= stamp {
		return nil
	}
	settings, version := b.buildDefaultSettings(), uint64(uint32(stamp))
	if version > 0 {
		var err error
		if settings, err = decodeSettings(record); err != nil {
			return protocol.Errorf(protocol.CodeUnsupportedVersion, "revision %d of the settings: %v", version, err)
		}
	}
	settings.Revision = version
	b.loadMissingKeys(settings.PublicKeys)
	metadata := wire.Metadata{
		Revision: stamp, RolloutPercent: settings.RolloutPercent, Brokers: settings.Brokers,
		Directory: protocol.Directory{Version: protocol.Version, Gateways: settings.Gateways, Widths: settings.TitleWidths},
		Parameters: protocol.Parameters{
			ShardCount: b.cluster.ShardCount, Price: settings.Price, Fee: settings.Fee,
			SpendWindowSeconds: uint32(b.policy.SpendWindow / time.Second), PublicKeys: settings.PublicKeys,
		},
	}
	b.settings.Store(&activeSettings{*settings, stamp, wire.AppendPacket(nil, wire.PacketMetadata, codec.Append(nil, &metadata))})
	b.broadcast((*connection).sendMetadata)
	return nil
}

func decodeSettings(record []byte) (*admin.Settings, error) {
	data, isSupported := bytes.CutPrefix(record, []byte{settingsFormat})
	if !isSupported {
		return nil, fmt.Errorf("format %v is not supported, expected %d", record[:min(1, len(record))], settingsFormat)
	}
	settings := new(admin.Settings)
	return settings, json.Unmarshal(data, settings)
}

func encodeSettings(settings *admin.Settings) []byte {
	data, _ := json.Marshal(settings) // No field can fail to encode.
	return append([]byte{settingsFormat}, data...)
}

// ReplaceSettings implements admin.Backend.
func (b *broker) ReplaceSettings(ctx context.Context, settings admin.Settings) (*admin.Settings, *protocol.Error) {
	if err := checkSettings(&settings); err != nil {
		return nil, protocol.Errorf(protocol.CodeInvalidArgument, "%v", err)
	}
	command := wire.Command{Kind: wire.CommandSetMetadata, Number: settings.Revision}
	settings.Revision++
	if command.Payload = encodeSettings(&settings); len(command.Payload) > wire.MaxCommandPayload {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "settings have %d bytes, maximum %d", len(command.Payload), wire.MaxCommandPayload)
	}
	current, failure := b.GetSettings(ctx)
	switch {
	case failure != nil:
		return nil, failure
	case bytes.Equal(encodeSettings(current), command.Payload):
		return current, nil // An earlier attempt has made this change.
	case current.Revision != command.Number:
		return nil, protocol.Errorf(protocol.CodeConflict, "settings are at revision %d, not %d", current.Revision, command.Number)
	}
	if failure := b.checkKeyChange(ctx, current, &settings); failure != nil {
		return nil, failure
	}
	refusal := b.router.Call(ctx, settingsShard, payword.AccountID{}, &command, new(wire.Outcome))
	if refusal != nil && refusal.Reason != protocol.CodeConflict {
		return nil, refusal
	}
	// A conflict may be with an earlier attempt that was committed after the first read.
	if current, failure = b.GetSettings(ctx); failure == nil && refusal != nil && !bytes.Equal(encodeSettings(current), command.Payload) {
		return nil, refusal
	}
	return current, failure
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
