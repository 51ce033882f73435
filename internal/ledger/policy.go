package ledger

import (
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// Limits of the ledger.
const (
	// MaxShardCount is the largest number of shards in a cluster.
	MaxShardCount = 1024
	// MaxPrice is the highest price of one token, in micro-credits.
	MaxPrice = 1_000_000
	// MaxAmount is the largest deposit, spend or bill amount, in micro-credits.
	MaxAmount = 1_000_000_000_000_000
	// MaxTick is the most serving time that one tick adds.
	MaxTick = 10 * time.Second
	// MaxSessionsPerAccount is the number of sessions at which a new one replaces
	// the account's least recently used one.
	MaxSessionsPerAccount = 256
	// MaxNameLength is the limit on the name of an account, in bytes.
	MaxNameLength = 1024
	// MaxMetadataSize is the limit on the metadata record, in bytes.
	MaxMetadataSize = 1 << 20

	maxWindow = 366 * 24 * time.Hour
)

// Tariff holds the prices and the key for the opens and spends of one batch.
// Each chain keeps the tariff under which it was opened.
type Tariff struct {
	// Price is what one token costs the payer, in micro-credits.
	Price uint32 `json:"price"`
	// Fee is the part of Price that the payee does not receive.
	Fee uint32 `json:"fee"`
	// QualityPrice is the price of one hour of premium quality, in micro-credits.
	QualityPrice uint32 `json:"quality_price"`
	KeyID        uint16 `json:"key_id"`
}

// DefaultTariff returns the default prices, with KeyID 0.
func DefaultTariff() Tariff { return Tariff{Price: 100, Fee: 10, QualityPrice: 500_000} }

// Validate returns an error that names the first field out of range.
func (t *Tariff) Validate() error {
	switch {
	case t.Price == 0 || t.Price > MaxPrice:
		return fmt.Errorf("price %d is not between 1 and %d", t.Price, MaxPrice)
	case t.Fee > t.Price:
		return fmt.Errorf("fee %d exceeds price %d", t.Fee, t.Price)
	case t.QualityPrice == 0:
		return fmt.Errorf("quality price %d is not positive", t.QualityPrice)
	}
	return nil
}

// Transcode implements the binary encoding.
func (t *Tariff) Transcode(c *codec.Codec) {
	c.Uint32(&t.Price)
	c.Uint32(&t.Fee)
	c.Uint32(&t.QualityPrice)
	c.Uint16(&t.KeyID)
}

// Policy holds the limits of a shard. It is replicated state: a shard starts
// with DefaultPolicy, and only [Batch.SetPolicy] changes it. All durations but
// DisputeWindow are in serving time.
type Policy struct {
	// SpendWindow is how long a payee accepts tokens under one handle.
	SpendWindow time.Duration
	// RedemptionWindow is how long an accepted token stays redeemable.
	RedemptionWindow time.Duration
	// EpochDuration is the interval at which the shard ends its epochs.
	EpochDuration time.Duration
	// SessionTimeout is how long an unused session stays valid.
	SessionTimeout time.Duration
	// DisputeWindow is the minimum wall time for which a disputable deposit
	// counts towards DisputeLimit. It counts for less than twice that time.
	DisputeWindow time.Duration
	// DisputeLimit caps the disputable deposits of an account, in micro-credits.
	DisputeLimit int64
	// MaxOpenChains caps the unsettled chains that an account opened within one
	// spend window.
	MaxOpenChains uint16
}

// DefaultPolicy returns the policy of a new shard.
func DefaultPolicy() Policy {
	return Policy{
		SpendWindow:      time.Hour,
		RedemptionWindow: 24 * time.Hour,
		EpochDuration:    10 * time.Minute,
		SessionTimeout:   30 * time.Minute,
		DisputeWindow:    120 * 24 * time.Hour,
		DisputeLimit:     1_000_000_000,
		MaxOpenChains:    1024,
	}
}

// Validate returns an error that names the first field out of range.
func (p *Policy) Validate() error {
	for _, field := range []struct {
		name  string
		value time.Duration
	}{
		{"spend window", p.SpendWindow},
		{"redemption window", p.RedemptionWindow},
		{"epoch duration", p.EpochDuration},
		{"session timeout", p.SessionTimeout},
		{"dispute window", p.DisputeWindow},
	} {
		if field.value < time.Millisecond || field.value > maxWindow {
			return fmt.Errorf("%s %v is not between 1ms and %v", field.name, field.value, maxWindow)
		}
	}
	if p.DisputeLimit < 0 || p.DisputeLimit > MaxAmount {
		return fmt.Errorf("dispute limit %d is not between 0 and %d", p.DisputeLimit, int64(MaxAmount))
	}
	if p.MaxOpenChains == 0 {
		return fmt.Errorf("maximum of open chains %d is not positive", p.MaxOpenChains)
	}
	return nil
}

// Transcode implements the binary encoding.
func (p *Policy) Transcode(c *codec.Codec) {
	c.Int64((*int64)(&p.SpendWindow))
	c.Int64((*int64)(&p.RedemptionWindow))
	c.Int64((*int64)(&p.EpochDuration))
	c.Int64((*int64)(&p.SessionTimeout))
	c.Int64((*int64)(&p.DisputeWindow))
	c.Int64(&p.DisputeLimit)
	c.Uint16(&p.MaxOpenChains)
}

// sealDelay returns the serving time from the end of an epoch to its seal.
func (p *Policy) sealDelay() time.Duration { return p.SpendWindow + p.RedemptionWindow }

func init() { registerHandler((*Shard).setPolicy) }

func (s *Shard) setPolicy(change *op.SetPolicy, _ *Result) protocol.Code {
	var policy Policy
	if codec.Decode(change.Policy, &policy) != nil || policy.Validate() != nil {
		return protocol.CodeInvalidArgument
	}
	s.policy = policy
	if s.hasChainsInEpoch() {
		s.epochSealDelay = max(s.epochSealDelay, policy.sealDelay())
	} else {
		s.epochSealDelay = policy.sealDelay()
	}
	return protocol.CodeOK
}
