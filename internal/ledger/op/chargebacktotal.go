package op

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// RaiseChargeback is a ChargeBack for which billing states the amount. It charges the deposit
// back if that has not happened, and then takes what the chargeback lacks of Total. It never
// returns credit. Its result is that of a ChargeBack, without a shortfall. A Total above the
// requested amount of the deposit yields protocol.CodeInvalidArgument.
type RaiseChargeback struct {
	Account   payword.AccountID
	Reference Reference
	Total     int64
}

var raiseChargebackDefinition = define[RaiseChargeback](Definition{
	Kind: 66, Name: "raise_chargeback", Sender: SenderBroker, MinVersion: Version5, NeedsClock: true, Outcomes: StoreRefusals,
})

// Definition implements Operation.
func (*RaiseChargeback) Definition() *Definition { return raiseChargebackDefinition }

// RoutingKey implements Operation.
func (o *RaiseChargeback) RoutingKey() *payword.AccountID { return &o.Account }

// Transcode implements Operation.
func (o *RaiseChargeback) Transcode(c *codec.Codec) {
	c.Array(o.Account[:])
	c.Array(o.Reference[:])
	c.Int64(&o.Total)
}
