package admin

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// PathGatewayHosts precedes the admin address of a host of the gateway pool.
const PathGatewayHosts = "/v1/gateway-hosts/"

// Settings are the replicated settings of the cluster. Until the first change,
// they follow the configuration file, except for the windows, which it only initializes.
type Settings struct {
	// Revision counts the changes. A change names the revision that it replaces.
	Revision uint64 `json:"revision"`
	// Price and Fee are per token, and apply to new chains.
	Price uint32 `json:"price"`
	Fee   uint32 `json:"fee"`
	// QualityPrice is the price of one hour of premium quality.
	QualityPrice uint32 `json:"quality_price"`
	// KeyID selects the key of new commitments, among PublicKeys.
	KeyID uint16 `json:"key_id"`
	// PublicKeys are the ledger keys that viewers accept.
	PublicKeys []protocol.PublicKey `json:"public_keys"`
	// RolloutPercent is the share of accounts that may use peers.
	RolloutPercent uint8 `json:"rollout_percent"`
	// RolloutSetAtMillis is the Unix time of the last setting of RolloutPercent. It lifts the signed
	// orders up to that time. It never falls, and a change of RolloutPercent raises it.
	RolloutSetAtMillis int64 `json:"rollout_set_at_ms,omitempty"`
	// RolloutLimit is set while a signed order holds the rollout below RolloutPercent. It is not stored.
	RolloutLimit *uint8 `json:"rollout_limit,omitempty"`
	// IsPending is true while a shard may still use earlier prices, windows, limits or an earlier signing key. It is not stored.
	IsPending bool `json:"pending,omitempty"`
	// Gateways holds the host:port of each gateway that viewers may choose.
	Gateways []string `json:"gateways"`
	// Brokers tells running services where brokers are that their
	// configuration files do not list.
	Brokers []wire.BrokerAddress `json:"brokers"`
	// LeaderZones lists the zones whose brokers lead the shards and track the titles, the most preferred first.
	// In a change, nil keeps the current list, and an empty one removes it.
	LeaderZones []string `json:"leader_zones,omitzero"`
	// DepositLimit and DailyLimit are the op.IssuanceLimits, in which 0 is no limit. Both are nil until every broker
	// is upgraded. In a change, nil keeps the current value.
	DepositLimit *int64 `json:"deposit_limit,omitzero"`
	DailyLimit   *int64 `json:"daily_limit,omitzero"`
	Windows
}

// GetIssuanceLimits returns false until every broker is upgraded.
func (s *Settings) GetIssuanceLimits() (limits op.IssuanceLimits, exist bool) {
	if s.DepositLimit == nil || s.DailyLimit == nil {
		return limits, false
	}
	return op.IssuanceLimits{Deposit: *s.DepositLimit, Daily: *s.DailyLimit}, true
}

// MaxLeaderZones is the limit on Settings.LeaderZones.
const MaxLeaderZones = 8

// SettingsRequest is the body of a request that replaces the Settings.
type SettingsRequest struct {
	Settings
	// Force allows the removal of a key from PublicKeys before its chains are sealed.
	Force bool `json:"force,omitzero"`
	// TitleWidths is ignored. The command of release 0.5 sends it.
	TitleWidths []any `json:"title_widths,omitzero"`
	// ChangeID is set by the broker, and is equal for all attempts of one call. It may be empty.
	ChangeID string `json:"-"`
	// RemovedBrokerIDs is set by the broker, to BrokerChange.RemovedIDs.
	RemovedBrokerIDs []uint16 `json:"-"`
}

// Windows are the durations in the life of a chain. In a change, 0 keeps the current value.
type Windows struct {
	// SpendWindowSeconds is how long a payee accepts tokens under one handle.
	SpendWindowSeconds uint32 `json:"spend_window_s,omitempty"`
	// RedemptionWindowSeconds is how long an accepted token stays redeemable.
	RedemptionWindowSeconds uint32 `json:"redemption_window_s,omitempty"`
	// EpochLengthSeconds is the interval in which the chains that are sealed together are opened.
	EpochLengthSeconds uint32 `json:"epoch_length_s,omitempty"`
}

// NewWindows rounds each duration up to whole seconds.
func NewWindows(spendWindow, redemptionWindow, epochLength time.Duration) Windows {
	convert := func(duration time.Duration) uint32 {
		return uint32(min(max(math.Ceil(duration.Seconds()), 0), math.MaxUint32))
	}
	return Windows{convert(spendWindow), convert(redemptionWindow), convert(epochLength)}
}

// GetDurations is the inverse of NewWindows.
func (w Windows) GetDurations() (spendWindow, redemptionWindow, epochLength time.Duration) {
	return time.Duration(w.SpendWindowSeconds) * time.Second, time.Duration(w.RedemptionWindowSeconds) * time.Second,
		time.Duration(w.EpochLengthSeconds) * time.Second
}

// FillFrom returns w with each 0 replaced by the value in current.
func (w Windows) FillFrom(current Windows) Windows {
	return Windows{
		cmp.Or(w.SpendWindowSeconds, current.SpendWindowSeconds), cmp.Or(w.RedemptionWindowSeconds, current.RedemptionWindowSeconds),
		cmp.Or(w.EpochLengthSeconds, current.EpochLengthSeconds),
	}
}

// Validate returns an error that names each field out of range.
func (s *Settings) Validate() error {
	var errs []error
	require := func(condition bool, format string, arguments ...any) {
		if !condition {
			errs = append(errs, fmt.Errorf(format, arguments...))
		}
	}
	requireAddress := func(name, address string) {
		_, _, err := net.SplitHostPort(address)
		require(err == nil && len(address) <= protocol.MaxAddressLength, "%s %q is not host:port", name, address)
	}
	require(s.Fee < s.Price, "fee %d is not less than price %d", s.Fee, s.Price)
	require(s.RolloutPercent <= 100, "rollout_percent %d exceeds 100", s.RolloutPercent)
	require(len(s.PublicKeys) <= protocol.MaxPublicKeys, "public_keys has %d keys, maximum %d", len(s.PublicKeys), protocol.MaxPublicKeys)
	require(s.HasKey(s.KeyID), "key_id %d is not in public_keys", s.KeyID)
	require(len(s.Gateways) <= protocol.MaxDirectoryGateways, "gateways has %d addresses, maximum %d", len(s.Gateways), protocol.MaxDirectoryGateways)
	require(len(s.Brokers) <= wire.MaxBrokers, "brokers has %d entries, maximum %d", len(s.Brokers), wire.MaxBrokers)
	require(len(s.LeaderZones) <= MaxLeaderZones, "leader_zones has %d zones, maximum %d", len(s.LeaderZones), MaxLeaderZones)
	if limits, exist := s.GetIssuanceLimits(); exist {
		errs = append(errs, validateAmount("deposit_limit", limits.Deposit, 0), validateAmount("daily_limit", limits.Daily, 0))
	}
	for index, zone := range s.LeaderZones {
		require(zone != "" && !slices.Contains(s.LeaderZones[:index], zone), "leader zone %q is empty or repeated", zone)
	}
	for _, address := range s.Gateways {
		requireAddress("gateway", address)
	}
	for _, broker := range s.Brokers {
		require(broker.ID != 0, "broker at %q has ID 0", broker.Address)
		requireAddress("broker address", broker.Address)
	}
	return errors.Join(errs...)
}

// HasKey reports whether PublicKeys has a key with the given ID.
func (s *Settings) HasKey(id uint16) bool {
	return slices.ContainsFunc(s.PublicKeys, func(key protocol.PublicKey) bool { return key.ID == id })
}

// RemoveKey stops publishing a key. Brokers redeem its chains for as long as
// its file is installed.
func (s *Settings) RemoveKey(id uint16) {
	s.PublicKeys = slices.DeleteFunc(s.PublicKeys, func(key protocol.PublicKey) bool { return key.ID == id })
}

// SetGatewayListed adds the gateway at address to the directory, or removes it.
func (s *Settings) SetGatewayListed(address string, listed bool) {
	s.Gateways = slices.DeleteFunc(s.Gateways, func(other string) bool { return other == address })
	if listed {
		s.Gateways = append(s.Gateways, address)
	}
}

// MaxRolloutTimeLead is how far Settings.RolloutSetAtMillis may be ahead of the brokers' time, so that an order can always follow it.
const MaxRolloutTimeLead = 100 * 365 * 24 * time.Hour
