package op

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// GrantQuality extends the entitlement of Account by Seconds, at no cost and once
// for each Reference.
type GrantQuality struct {
	Account   payword.AccountID
	Reference Reference
	Seconds   int64
}

var grantQualityDefinition = define[GrantQuality](Definition{
	Kind: 27, Name: "grant_quality", Sender: SenderBroker, MinVersion: Version2, IsBulk: true, NeedsClock: true, Outcomes: StoreRefusals,
})

// Definition implements Operation.
func (*GrantQuality) Definition() *Definition { return grantQualityDefinition }

// RoutingKey implements Operation.
func (o *GrantQuality) RoutingKey() *payword.AccountID { return &o.Account }

// GetReference implements Referenced.
func (o *GrantQuality) GetReference() Reference { return o.Reference }

// Transcode implements Operation.
func (o *GrantQuality) Transcode(c *codec.Codec) {
	c.Array(o.Account[:])
	c.Array(o.Reference[:])
	c.Int64(&o.Seconds)
}
