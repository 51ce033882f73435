package wire

import (
	"encoding/binary"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Metadata is the part of the cluster settings that gateways need.
type Metadata struct {
	// Revision increases with every change of the settings.
	Revision   uint64              `json:"revision"`
	Parameters protocol.Parameters `json:"parameters"`
	// RolloutPercent is the share of accounts that may use peers, from 0 to 100.
	RolloutPercent uint8              `json:"rollout_percent"`
	Directory      protocol.Directory `json:"directory"`
	// Brokers tells a running router about brokers that were added.
	Brokers []BrokerAddress `json:"brokers"`
}

// MaxBrokers is the limit on Metadata.Brokers.
const MaxBrokers = 1024

// BrokerAddress is where services reach the broker with the given ID.
type BrokerAddress struct {
	ID      uint16 `json:"id"`
	Address string `json:"address"`
}

// Transcode implements the binary encoding.
func (m *Metadata) Transcode(c *codec.Codec) {
	c.Uint64(&m.Revision)
	m.Parameters.Transcode(c)
	c.Uint8(&m.RolloutPercent)
	m.Directory.Transcode(c)
	for index := range codec.List(c, "brokers", &m.Brokers, MaxBrokers) {
		c.Uint16(&m.Brokers[index].ID)
		c.String("broker address", &m.Brokers[index].Address, protocol.MaxAddressLength)
	}
}

// IsInRollout reports whether a rollout of percent includes account. Raising the
// percentage excludes no account that was included.
func IsInRollout(account payword.AccountID, percent uint8) bool {
	// The first four bytes select the shard; the rollout is independent of it.
	return binary.LittleEndian.Uint64(account[8:])%100 < uint64(percent)
}

// RouteRequest returns the shard that serves a viewer's ledger request. It
// refuses every other type of message.
func RouteRequest(message protocol.RawMessage, account payword.AccountID, shardCount uint16) (uint16, *protocol.Error) {
	switch message.Type() {
	case protocol.TypeStartSession, protocol.TypeOpen, protocol.TypeGetBalance, protocol.TypeSpend, protocol.TypeGetEntitlement, protocol.TypePurchase,
		protocol.TypeRetireHandles, protocol.TypeShortRedeem:
		return account.Shard(shardCount), nil
	case protocol.TypeRedeem, protocol.TypePackedRedeem:
		if len(message.Body()) < 2 {
			return 0, protocol.ClassifyDecodeError(message.Type(), codec.ErrTruncated)
		}
		shard := binary.LittleEndian.Uint16(message.Body())
		if shard >= shardCount {
			return 0, protocol.Errorf(protocol.CodeInvalidArgument, "shard %d is not below the shard count %d", shard, shardCount)
		}
		return shard, nil
	default:
	}
	return 0, protocol.Errorf(protocol.CodeMalformed, "message type %d is not a ledger request", message.Type())
}
